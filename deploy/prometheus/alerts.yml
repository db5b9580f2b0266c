# Each rule has an entry in the runbook of docs/monitoring.md. The thresholds suit the default ledger parameters.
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
          runbook: docs/monitoring.md#vireonodedown

      - alert: VireoNodeNotReady
        expr: vireo_ready == 0 and vireo_live == 1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has not caught up"
          runbook: docs/monitoring.md#vireonodenotready

      - alert: VireoLedgerHalted
        expr: min(vireo_ledger_block_age_seconds) > 10
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: "No node has seen a new block for {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#vireoledgerhalted

      - alert: VireoQuorumAtRisk
        expr: vireo_consensus_peers < 12
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} hears only {{ $value }} of 15 peers, and 10 are needed"
          runbook: docs/monitoring.md#vireoquorumatrisk

      - alert: VireoNodeLagging
        expr: >-
          vireo_consensus_lag_blocks > 50
          or vireo_ledger_block_age_seconds - scalar(min(vireo_ledger_block_age_seconds)) > 10
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is behind the ledger"
          runbook: docs/monitoring.md#vireonodelagging

      - alert: VireoViewsSkipped
        expr: delta(vireo_consensus_view[5m]) > 1.25 * delta(vireo_ledger_height[5m]) + 20
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Over a fifth of the views at {{ $labels.instance }} end without a block"
          runbook: docs/monitoring.md#vireoviewsskipped

      - alert: VireoClockBehind
        expr: vireo_ledger_block_age_seconds < -0.5
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "The ledger's timestamps are ahead of the clock of {{ $labels.instance }}"
          runbook: docs/monitoring.md#vireoclockbehind

      - alert: VireoResponseDeadlineNear
        expr: min(vireo_claim_deadline_seconds{status="challenged"}) < 10
        labels:
          severity: critical
        annotations:
          summary: "A challenge must be answered within {{ $value }} s"
          runbook: docs/monitoring.md#vireoresponsedeadlinenear

      - alert: VireoClaimRejected
        expr: max(increase(vireo_ledger_events_total{kind="claim_rejected"}[10m])) > 0
        labels:
          severity: critical
        annotations:
          summary: "A claim was rejected, and its venue forfeited a bond"
          runbook: docs/monitoring.md#vireoclaimrejected

      - alert: VireoVenueSuspended
        expr: max by (venue) (vireo_venue_suspended) == 1
        labels:
          severity: warning
        annotations:
          summary: "Venue {{ $labels.venue }} may not make claims"
          runbook: docs/monitoring.md#vireovenuesuspended

      - alert: VireoBondLow
        expr: >-
          min by (venue) (vireo_venue_bond_free_claims / (vireo_venue_bond_free_claims + vireo_venue_bond_locked_claims + 1)) < 0.2
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "Venue {{ $labels.venue }} has under a fifth of its bond free"
          runbook: docs/monitoring.md#vireobondlow

      - alert: VireoCouponUnannounced
        expr: vireo_issuer_unannounced_coupons > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has a due coupon of a corrected bond that no announcement covers"
          runbook: docs/monitoring.md#vireocouponunannounced

      - alert: VireoCouponUnpaid
        expr: vireo_gateway_unpaid_coupon_age_seconds{stage=~"attestation|payment"} > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "A coupon of a member of {{ $labels.instance }} is waiting for its {{ $labels.stage }}"
          runbook: docs/monitoring.md#vireocouponunpaid

      - alert: VireoEvidenceCapNear
        expr: max by (venue) (vireo_venue_evidence_weight_ratio) > 0.9
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Venue {{ $labels.venue }} is at its cap on pending evidence"
          runbook: docs/monitoring.md#vireoevidencecapnear

      - alert: VireoSettlementSlow
        expr: histogram_quantile(0.99, rate(vireo_block_latency_seconds_bucket{stage="certified"}[5m])) > 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The slowest 1% of blocks take over 1 s at {{ $labels.instance }}"
          runbook: docs/monitoring.md#vireosettlementslow

      - alert: VireoSlowDisk
        expr: histogram_quantile(0.99, rate(vireo_disk_sync_seconds_bucket[5m])) > 0.25
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The slowest 1% of syncs take over 250 ms at {{ $labels.instance }}"
          runbook: docs/monitoring.md#vireoslowdisk

      - alert: VireoDiskFilling
        expr: >-
          vireo_disk_free_bytes / vireo_disk_size_bytes < 0.1
          or predict_linear(vireo_disk_free_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be in 6 hours"
          runbook: docs/monitoring.md#vireodiskfilling

      - alert: VireoOrdersRefused
        expr: >-
          rate(vireo_gateway_call_errors_total{code="overloaded"}[2m]) > 1
          or ignoring (code, reason) rate(vireo_decision_refusals_total{reason="busy"}[2m]) > 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} refuses orders as overloaded"
          runbook: docs/monitoring.md#vireoordersrefused

      - alert: VireoVenueTakeovers
        expr: rate(vireo_decision_takeovers_total[5m]) > 1 or rate(vireo_instruction_turn_timeouts_total[5m]) > 0.2
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} keeps taking over from a silent member"
          runbook: docs/monitoring.md#vireovenuetakeovers

      - alert: VireoMarketUpdateMissing
        expr: vireo_market_missing_updates > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} lacks a market update"
          runbook: docs/monitoring.md#vireomarketupdatemissing

      - alert: VireoFileDescriptorsLow
        expr: process_open_fds{job="vireo"} / process_max_fds > 0.8
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is near its limit on open files"
          runbook: docs/monitoring.md#vireofiledescriptorslow
