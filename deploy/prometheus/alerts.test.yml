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
              runbook: docs/operating/monitoring.md#vireonodedown

  - interval: 5s
    input_series:
      - series: vireo_ready{instance="a"}
        values: 1x60 0x200
      - series: vireo_live{instance="a"}
        values: 1x261
      - series: vireo_ready{instance="g.1"}
        values: 0x261
      - series: vireo_live{instance="g.1"}
        values: 1x261
      - series: vireo_replica_state{instance="g.1",state="standby"}
        values: 1x261
    alert_rule_test:
      - { eval_time: 5m, alertname: VireoNodeNotReady }
      - eval_time: 20m
        alertname: VireoNodeNotReady
        exp_alerts:
          - exp_labels: { instance: "a", severity: "warning" }
            exp_annotations:
              summary: "a has not caught up"
              runbook: docs/operating/monitoring.md#vireonodenotready

  - interval: 5s
    input_series:
      - series: vireo_replica_state{instance="g.0",node="g",state="active"}
        values: 1x261
      - series: vireo_replica_state{instance="g.1",node="g",state="active"}
        values: 0x261
      - series: vireo_replica_state{instance="h.0",node="h",state="active"}
        values: 1x60 0x200
      - series: vireo_replica_count{instance="g.0",node="g"}
        values: 3x261
      - series: vireo_replica_count{instance="g.1",node="g"}
        values: 3x261
      - series: vireo_replicas_current{instance="g.0",node="g"}
        values: 3x60 2x200
      - series: vireo_replicas_current{instance="g.1",node="g"}
        values: 0x261
    alert_rule_test:
      - { eval_time: 5m, alertname: VireoGatewayDegraded }
      - { eval_time: 5m, alertname: VireoGatewayInactive }
      - eval_time: 20m
        alertname: VireoGatewayDegraded
        exp_alerts:
          - exp_labels: { instance: "g.0", node: "g", severity: "warning" }
            exp_annotations:
              summary: "The gateway of g.0 has only 2 current replicas, and stops if one more fails"
              runbook: docs/operating/monitoring.md#vireogatewaydegraded
      - eval_time: 20m
        alertname: VireoGatewayInactive
        exp_alerts:
          - exp_labels: { node: "h", severity: "critical" }
            exp_annotations:
              summary: "No replica of h is active"
              runbook: docs/operating/monitoring.md#vireogatewayinactive

  - interval: 5s
    input_series:
      - series: vireo_replica_obstacle{instance="g.1"}
        values: 0x60 1x200
    alert_rule_test:
      - { eval_time: 5m, alertname: VireoReplicaObstructed }
      - eval_time: 20m
        alertname: VireoReplicaObstructed
        exp_alerts:
          - exp_labels: { instance: "g.1", severity: "warning" }
            exp_annotations:
              summary: "g.1 cannot recover, or has another members.json than the active replica"
              runbook: docs/operating/monitoring.md#vireoreplicaobstructed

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
              runbook: docs/operating/monitoring.md#vireoledgerhalted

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
              runbook: docs/operating/monitoring.md#vireoquorumatrisk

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
              runbook: docs/operating/monitoring.md#vireonodelagging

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
              runbook: docs/operating/monitoring.md#vireoviewsskipped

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
              runbook: docs/operating/monitoring.md#vireoresponsedeadlinenear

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
              runbook: docs/operating/monitoring.md#vireoclaimrejected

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
              runbook: docs/operating/monitoring.md#vireobondlow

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
              runbook: docs/operating/monitoring.md#vireocouponunannounced
      - eval_time: 20m
        alertname: VireoCouponUnpaid
        exp_alerts:
          - exp_labels: { instance: "b", stage: "payment", severity: "warning" }
            exp_annotations:
              summary: "A coupon of a member of b is waiting for its payment"
              runbook: docs/operating/monitoring.md#vireocouponunpaid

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
              runbook: docs/operating/monitoring.md#vireofiledescriptorslow
