# Alert rules for maskstore. They expect the daemons to be scraped by a job named "maskstore".
# docs/monitoring.md says what to do about each alert.
groups:
  - name: maskstore-integrity
    rules:
      - alert: MaskstoreForgeryDetected
        expr: >-
          max by (server, site) (maskstore_repair_forged_replies_total) > 0
          or max by (server, site) (maskstore_client_forgery_evidence_total) > 0
        labels: {severity: critical}
        annotations:
          summary: "Server {{ $labels.server }} at {{ $labels.site }} sent replies that no correct server sends."
      - alert: MaskstoreServerLagging
        expr: max(maskstore_repair_lagging_servers) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers stay behind although they are being repaired."
      - alert: MaskstoreUndecidedRecords
        expr: max(maskstore_repair_undecided_records) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Some servers abstain on {{ $value }} records, which may be unreadable."
      - alert: MaskstoreDiskPositionsUnsaved
        expr: maskstore_repair_positions_unsaved == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot save the disk positions with which it detects restored disks."
      - alert: MaskstoreArchiveFailing
        expr: maskstore_repair_archive_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.instance }} is stopped, damaged or full, so earlier values are being lost."

      - alert: MaskstoreArchiveLagging
        expr: maskstore_repair_archive_lag_seconds > 30
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.instance }} is over 30 s behind the servers."

      - alert: MaskstoreArchiveLostData
        # The second term covers a loss before the first scrape of a restarted agent.
        expr: >-
          increase(maskstore_repair_archive_losses_total[15m]) > 0
          or (maskstore_repair_archive_losses_total > 0 unless maskstore_repair_archive_losses_total offset 15m)
        labels: {severity: warning}
        annotations:
          summary: "The servers have dropped data that the archive of {{ $labels.instance }} had not read."

  - name: maskstore-availability
    rules:
      - alert: MaskstoreNoWriteQuorum
        expr: min(maskstore_repair_partitions_below_quorum) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions lack a write quorum, so their records cannot be written."
      - alert: MaskstoreDaemonDown
        expr: up{job="maskstore"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: MaskstoreNoRepairAgent
        expr: absent(maskstore_repair_map_epoch)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No repair agent is running, so a restarted server cannot become active."
      - alert: MaskstoreServersUnreachable
        expr: min(maskstore_repair_servers{state="unreachable"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Every repair agent fails to reach {{ $value }} or more servers."
      - alert: MaskstoreServerNotActive
        expr: sum by (instance) (maskstore_server_partitions{state!="active"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} partitions that are not active."
      - alert: MaskstoreStorageFailure
        expr: maskstore_server_storage_failed == 1 or increase(maskstore_server_storage_failures_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} failed."
      - alert: MaskstoreDiskFull
        expr: maskstore_server_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, so it refuses writes."
      - alert: MaskstoreSlowDisk
        expr: histogram_quantile(0.99, rate(maskstore_server_sync_duration_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 fsync time of {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: MaskstoreMapOutdated
        expr: maskstore_server_map_epoch < scalar(max(maskstore_repair_map_epoch))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} still has the map of epoch {{ $value }}."
      - alert: MaskstoreCertificateExpiring
        expr: maskstore_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."

  - name: maskstore-gateway
    rules:
      - alert: MaskstoreOperationsFailing
        expr: sum by (instance) (rate(maskstore_gateway_operations_total{outcome=~"unavailable|outcome_unknown|internal_error"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Operations through {{ $labels.instance }} are failing."
      - alert: MaskstoreCommandUnfinished
        expr: max by (kind) (maskstore_gateway_unfinished_command) == 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "A bulk command of the kind {{ $labels.kind }} is unfinished, and keeps others from starting."
      - alert: MaskstoreTokenExpiring
        expr: 0 < maskstore_gateway_token_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The token {{ $labels.client }} of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: MaskstoreHTTPSCertificateExpiring
        expr: maskstore_gateway_https_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The HTTPS certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."

      - alert: MaskstoreAuditLogFailing
        expr: increase(maskstore_gateway_audit_log_errors_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log and refuses operations."
      - alert: MaskstoreGatewayRefusingRequests
        expr: rate(maskstore_gateway_refused_requests_total{code=~"overloaded|unauthorized|forbidden"}[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests as {{ $labels.code }}."
