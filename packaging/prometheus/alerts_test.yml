# Run with: promtool test rules packaging/prometheus/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: partitions without a write quorum are critical once every agent reports them
    interval: 1m
    input_series:
      - series: maskstore_repair_partitions_below_quorum{instance="repair-1"}
        values: 8192x10
      - series: maskstore_repair_partitions_below_quorum{instance="repair-2"}
        values: 0x4 8192x5
    alert_rule_test:
      - {alertname: MaskstoreNoWriteQuorum, eval_time: 4m}
      - alertname: MaskstoreNoWriteQuorum
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "8192 partitions lack a write quorum, so their records cannot be written."}
  - name: an agent that cannot save the disk positions is critical after a minute
    interval: 1m
    input_series:
      - series: maskstore_repair_positions_unsaved{instance="repair-1"}
        values: 0 1 1 1
    alert_rule_test:
      - {alertname: MaskstoreDiskPositionsUnsaved, eval_time: 1m}
      - alertname: MaskstoreDiskPositionsUnsaved
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, instance: repair-1}
            exp_annotations: {summary: "repair-1 cannot save the disk positions with which it detects restored disks."}
  - name: a failing archive is critical after a minute
    interval: 1m
    input_series:
      - series: maskstore_repair_archive_failing{instance="repair-1"}
        values: 0 1 1 1
    alert_rule_test:
      - {alertname: MaskstoreArchiveFailing, eval_time: 1m}
      - alertname: MaskstoreArchiveFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, instance: repair-1}
            exp_annotations: {summary: "The archive of repair-1 is stopped, damaged or full, so earlier values are being lost."}
  - name: an archive that lags and then loses values is reported
    interval: 1m
    input_series:
      - series: maskstore_repair_archive_lag_seconds{instance="repair-1"}
        values: 1 60 120 180
      - series: maskstore_repair_archive_losses_total{instance="repair-1", kind="value"}
        values: 0 0 0 7
    alert_rule_test:
      - {alertname: MaskstoreArchiveLostData, eval_time: 2m}
      - alertname: MaskstoreArchiveLagging
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: repair-1}
            exp_annotations: {summary: "The archive of repair-1 is over 30 s behind the servers."}
      - alertname: MaskstoreArchiveLostData
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: repair-1, kind: value}
            exp_annotations: {summary: "The servers have dropped data that the archive of repair-1 had not read."}
  - name: a bulk command is reported once it has been unfinished for two hours
    interval: 1m
    input_series:
      - series: maskstore_gateway_unfinished_command{instance="gateway", kind="restore"}
        values: 1x130
    alert_rule_test:
      - {alertname: MaskstoreCommandUnfinished, eval_time: 119m}
      - alertname: MaskstoreCommandUnfinished
        eval_time: 122m
        exp_alerts:
          - exp_labels: {severity: warning, kind: restore}
            exp_annotations: {summary: "A bulk command of the kind restore is unfinished, and keeps others from starting."}
