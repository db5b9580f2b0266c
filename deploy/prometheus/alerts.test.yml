# Each network is healthy at 5 minutes and faulty at 20.
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - interval: 5s
    input_series:
      - series: up{job="vireo",instance="a"}
        values: 1x60 0x200
    alert_rule_test:
      - { eval_time: 5m, alertname: VireoNodeDown }
      - eval_time: 20m
        alertname: VireoNodeDown
        exp_alerts:
          - exp_labels: { job: "vireo", instance: "a", severity: "warning" }
            exp_annotations:
              summary: "a does not answer, or its event loop is stuck"
              runbook: docs/monitoring.md#vireonodedown

  - interval: 5s
    input_series:
      - series: vireo_ready{instance="a"}
        values: 1x60 0x200
      - series: vireo_live{instance="a"}
        values: 1x261
    alert_rule_test:
      - { eval_time: 5m, alertname: VireoNodeNotReady }
      - eval_time: 20m
        alertname: VireoNodeNotReady
        exp_alerts:
          - exp_labels: { instance: "a", severity: "warning" }
            exp_annotations:
              summary: "a has not caught up"
              runbook: docs/monitoring.md#vireonodenotready

  - interval: 5s
    input_series:
      - series: vireo_ledger_block_age_seconds{instance="a"}
        values: 0.2x60 30x200
      - series: vireo_ledger_block_age_seconds{instance="b"}
        values: 40x261
    alert_rule_test:
      - { eval_time: 5m, alertname: VireoLedgerHalted }
      - eval_time: 20m
        alertname: VireoLedgerHalted
        exp_alerts:
          - exp_labels: { severity: "critical" }
            exp_annotations:
              summary: "No node has seen a new block for 30s"
              runbook: docs/monitoring.md#vireoledgerhalted

  - interval: 5s
    input_series:
      - series: vireo_consensus_peers{instance="a"}
        values: 12x60 11x200
    alert_rule_test:
      - { eval_time: 5m, alertname: VireoQuorumAtRisk }
      - eval_time: 20m
        alertname: VireoQuorumAtRisk
        exp_alerts:
          - exp_labels: { instance: "a", severity: "critical" }
            exp_annotations:
              summary: "a hears only 11 of 15 peers, and 10 are needed"
              runbook: docs/monitoring.md#vireoquorumatrisk

  - interval: 5s
    input_series:
      - series: vireo_ledger_block_age_seconds{instance="a"}
        values: 2x60 30x200
      - series: vireo_ledger_block_age_seconds{instance="b"}
        values: 0.2x261
    alert_rule_test:
      - { eval_time: 5m, alertname: VireoNodeLagging }
      - eval_time: 20m
        alertname: VireoNodeLagging
        exp_alerts:
          - exp_labels: { instance: "a", severity: "warning" }
            exp_annotations:
              summary: "a is behind the ledger"
              runbook: docs/monitoring.md#vireonodelagging

  - interval: 5s
    input_series:
      - series: vireo_consensus_view{instance="a"}
        values: 0+53x60 3255+75x200
      - series: vireo_ledger_height{instance="a"}
        values: 0+50x261
    alert_rule_test:
      - { eval_time: 5m, alertname: VireoViewsSkipped }
      - eval_time: 20m
        alertname: VireoViewsSkipped
        exp_alerts:
          - exp_labels: { instance: "a", severity: "warning" }
            exp_annotations:
              summary: "Over a fifth of the views at a end without a block"
              runbook: docs/monitoring.md#vireoviewsskipped

  - interval: 5s
    input_series:
      - series: vireo_claim_deadline_seconds{status="challenged",instance="a"}
        values: Inf+0x60 7x200
      - series: vireo_claim_deadline_seconds{status="pending",instance="a"}
        values: 0x261
    alert_rule_test:
      - { eval_time: 5m, alertname: VireoResponseDeadlineNear }
      - eval_time: 20m
        alertname: VireoResponseDeadlineNear
        exp_alerts:
          - exp_labels: { severity: "critical" }
            exp_annotations:
              summary: "A challenge must be answered within 7 s"
              runbook: docs/monitoring.md#vireoresponsedeadlinenear

  - interval: 5s
    input_series:
      - series: vireo_ledger_events_total{kind="claim_rejected",instance="a"}
        values: 0x200 1x60
    alert_rule_test:
      - { eval_time: 5m, alertname: VireoClaimRejected }
      - eval_time: 20m
        alertname: VireoClaimRejected
        exp_alerts:
          - exp_labels: { severity: "critical" }
            exp_annotations:
              summary: "A claim was rejected, and its venue forfeited a bond"
              runbook: docs/monitoring.md#vireoclaimrejected

  - interval: 5s
    input_series:
      - series: vireo_venue_bond_free_claims{venue="3",instance="a"}
        values: 900x60 100x200
      - series: vireo_venue_bond_locked_claims{venue="3",instance="a"}
        values: 100x60 900x200
    alert_rule_test:
      - { eval_time: 5m, alertname: VireoBondLow }
      - eval_time: 20m
        alertname: VireoBondLow
        exp_alerts:
          - exp_labels: { venue: "3", severity: "warning" }
            exp_annotations:
              summary: "Venue 3 has under a fifth of its bond free"
              runbook: docs/monitoring.md#vireobondlow

  - interval: 5s
    input_series:
      - series: vireo_issuer_unannounced_coupons{instance="a"}
        values: 0x60 1x200
      - series: vireo_gateway_unpaid_coupon_age_seconds{instance="b",stage="announcement"}
        values: 5+5x261
      - series: vireo_gateway_unpaid_coupon_age_seconds{instance="b",stage="payment"}
        values: 0x60 5+5x200
    alert_rule_test:
      - { eval_time: 8m, alertname: VireoCouponUnannounced }
      - { eval_time: 8m, alertname: VireoCouponUnpaid }
      - eval_time: 20m
        alertname: VireoCouponUnannounced
        exp_alerts:
          - exp_labels: { instance: "a", severity: "warning" }
            exp_annotations:
              summary: "a has a due coupon of a corrected bond that no announcement covers"
              runbook: docs/monitoring.md#vireocouponunannounced
      - eval_time: 20m
        alertname: VireoCouponUnpaid
        exp_alerts:
          - exp_labels: { instance: "b", stage: "payment", severity: "warning" }
            exp_annotations:
              summary: "A coupon of a member of b is waiting for its payment"
              runbook: docs/monitoring.md#vireocouponunpaid

  - interval: 5s
    input_series:
      - series: process_open_fds{job="vireo",instance="a"}
        values: 10x60 900x200
      - series: process_max_fds{job="vireo",instance="a"}
        values: 1024x261
    alert_rule_test:
      - { eval_time: 5m, alertname: VireoFileDescriptorsLow }
      - eval_time: 20m
        alertname: VireoFileDescriptorsLow
        exp_alerts:
          - exp_labels: { job: "vireo", instance: "a", severity: "warning" }
            exp_annotations:
              summary: "a is near its limit on open files"
              runbook: docs/monitoring.md#vireofiledescriptorslow
