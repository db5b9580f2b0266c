# Each rule has an entry in the runbook of docs/operating/monitoring.md. The thresholds suit the default ledger parameters.
groups:
  - name: vireo
    interval: 5s
    rules:
      - alert: VireoNodeDown
        expr: up{job="vireo"} == 0 or vireo_live == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not answer, or its event loop is stuck"
          runbook: docs/operating/monitoring.md#vireonodedown

      - alert: VireoNodeNotReady
        expr: vireo_ready == 0 and vireo_live == 1 unless on (instance) vireo_replica_state{state="standby"} == 1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has not caught up"
          runbook: docs/operating/monitoring.md#vireonodenotready

      - alert: VireoGatewayDegraded
        expr: >-
          (vireo_replicas_current < vireo_replica_count or vireo_replica_voters < vireo_replica_count)
          and on (instance) vireo_replica_state{state="active"} == 1
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "The gateway of {{ $labels.instance }} has only {{ $value }} current replicas, and stops if one more fails"
          runbook: docs/operating/monitoring.md#vireogatewaydegraded

      - alert: VireoGatewayInactive
        expr: max by (node) (vireo_replica_state{state="active"}) == 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "No replica of {{ $labels.node }} is active"
          runbook: docs/operating/monitoring.md#vireogatewayinactive

      - alert: VireoReplicaObstructed
        expr: vireo_replica_obstacle == 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} cannot recover, or has another members.json than the active replica"
          runbook: docs/operating/monitoring.md#vireoreplicaobstructed

      - alert: VireoLedgerHalted
        expr: min(vireo_ledger_block_age_seconds) > 10
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: "No node has seen a new block for {{ $value | humanizeDuration }}"
          runbook: docs/operating/monitoring.md#vireoledgerhalted

      - alert: VireoQuorumAtRisk
        expr: vireo_consensus_peers < 12
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} hears only {{ $value }} of 15 peers, and 10 are needed"
          runbook: docs/operating/monitoring.md#vireoquorumatrisk

      - alert: VireoNodeLagging
        expr: >-
          vireo_consensus_lag_blocks > 50
          or vireo_ledger_block_age_seconds - scalar(min(vireo_ledger_block_age_seconds)) > 10
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is behind the ledger"
          runbook: docs/operating/monitoring.md#vireonodelagging

      - alert: VireoViewsSkipped
        expr: delta(vireo_consensus_view[5m]) > 1.25 * delta(vireo_ledger_height[5m]) + 20
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Over a fifth of the views at {{ $labels.instance }} end without a block"
          runbook: docs/operating/monitoring.md#vireoviewsskipped

      - alert: VireoClockBehind
        expr: vireo_ledger_block_age_seconds < -0.5
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "The ledger's timestamps are ahead of the clock of {{ $labels.instance }}"
          runbook: docs/operating/monitoring.md#vireoclockbehind

      - alert: VireoResponseDeadlineNear
        expr: min(vireo_claim_deadline_seconds{status="challenged"}) < 10
        labels:
          severity: critical
        annotations:
          summary: "A challenge must be answered within {{ $value }} s"
          runbook: docs/operating/monitoring.md#vireoresponsedeadlinenear

      - alert: VireoClaimRejected
        expr: max(increase(vireo_ledger_events_total{kind="claim_rejected"}[10m])) > 0
        labels:
          severity: critical
        annotations:
          summary: "A claim was rejected, and its venue forfeited a bond"
          runbook: docs/operating/monitoring.md#vireoclaimrejected

      - alert: VireoVenueSuspended
        expr: max by (venue) (vireo_venue_suspended) == 1
        labels:
          severity: warning
        annotations:
          summary: "Venue {{ $labels.venue }} may not make claims"
          runbook: docs/operating/monitoring.md#vireovenuesuspended

      - alert: VireoBondLow
        expr: >-
          min by (venue) (vireo_venue_bond_free_claims / (vireo_venue_bond_free_claims + vireo_venue_bond_locked_claims + 1)) < 0.2
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "Venue {{ $labels.venue }} has under a fifth of its bond free"
          runbook: docs/operating/monitoring.md#vireobondlow

      - alert: VireoCouponUnannounced
        expr: vireo_issuer_unannounced_coupons > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has a due coupon of a corrected bond that no announcement covers"
          runbook: docs/operating/monitoring.md#vireocouponunannounced

      - alert: VireoCouponUnpaid
        expr: vireo_gateway_unpaid_coupon_age_seconds{stage=~"attestation|payment"} > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "A coupon of a member of {{ $labels.instance }} is waiting for its {{ $labels.stage }}"
          runbook: docs/operating/monitoring.md#vireocouponunpaid

      - alert: VireoEvidenceCapNear
        expr: max by (venue) (vireo_venue_evidence_weight_ratio) > 0.9
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Venue {{ $labels.venue }} is at its cap on pending evidence"
          runbook: docs/operating/monitoring.md#vireoevidencecapnear

      - alert: VireoSettlementSlow
        expr: histogram_quantile(0.99, rate(vireo_block_latency_seconds_bucket{stage="certified"}[5m])) > 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The slowest 1% of blocks take over 1 s at {{ $labels.instance }}"
          runbook: docs/operating/monitoring.md#vireosettlementslow

      - alert: VireoSlowDisk
        expr: histogram_quantile(0.99, rate(vireo_disk_sync_seconds_bucket[5m])) > 0.25
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The slowest 1% of syncs take over 250 ms at {{ $labels.instance }}"
          runbook: docs/operating/monitoring.md#vireoslowdisk

      - alert: VireoDiskFilling
        expr: >-
          vireo_disk_free_bytes / vireo_disk_size_bytes < 0.1
          or predict_linear(vireo_disk_free_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be in 6 hours"
          runbook: docs/operating/monitoring.md#vireodiskfilling

      - alert: VireoOrdersRefused
        expr: >-
          rate(vireo_gateway_call_errors_total{code="overloaded"}[2m]) > 1
          or ignoring (code, reason) rate(vireo_decision_refusals_total{reason="busy"}[2m]) > 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} refuses orders as overloaded"
          runbook: docs/operating/monitoring.md#vireoordersrefused

      - alert: VireoVenueTakeovers
        expr: rate(vireo_decision_takeovers_total[5m]) > 1 or rate(vireo_instruction_turn_timeouts_total[5m]) > 0.2
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} keeps taking over from a silent member"
          runbook: docs/operating/monitoring.md#vireovenuetakeovers

      - alert: VireoMarketUpdateMissing
        expr: vireo_market_missing_updates > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} lacks a market update"
          runbook: docs/operating/monitoring.md#vireomarketupdatemissing

      - alert: VireoFileDescriptorsLow
        expr: process_open_fds{job="vireo"} / process_max_fds > 0.8
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is near its limit on open files"
          runbook: docs/operating/monitoring.md#vireofiledescriptorslow
