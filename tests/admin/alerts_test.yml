# Input of `promtool test rules`: no alert fires on a healthy server, and each fires on its fault.
rule_files: [../../packaging/prometheus/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="rangefs",instance="a"}', values: 1x20 0x20}
      - {series: 'rangefs_health_problems{instance="a"}', values: 0x20 1x20}
      - {series: 'rangefs_health_warnings{instance="a"}', values: 0x20 1x20}
      - {series: 'rangefs_certificate_remaining_seconds{instance="a",kind="server"}', values: 1300000x20 1200000x20}
      - {series: 'rangefs_certificate_remaining_seconds{instance="a",kind="revocation_list"}', values: 60x20 -60x20}
      - {series: 'rangefs_overdue_recalls{instance="a"}', values: 0x20 3x20}
      - {series: 'rangefs_revocations_total{instance="a"}', values: 5x20 6+1x20}
      - {series: 'rangefs_handoff_wait_seconds_bucket{instance="a",le="0.01"}', values: 0+100x20 2000x20}
      - {series: 'rangefs_handoff_wait_seconds_bucket{instance="a",le="1"}', values: 0+100x41}
      - {series: 'rangefs_handoff_wait_seconds_bucket{instance="a",le="+Inf"}', values: 0+100x41}
      - {series: 'rangefs_grace_missing_clients{instance="a"}', values: 1x41}
      - {series: 'rangefs_files_in_grace{instance="a"}', values: 0x20 7x20}
      - {series: 'rangefs_disk_available_bytes{instance="a"}', values: 50x20 9x20}
      - {series: 'rangefs_disk_size_bytes{instance="a"}', values: 100x41}
      - {series: 'rangefs_quota_used_bytes{instance="a",kind="tree",id="2"}', values: 89x20 90x20}
      - {series: 'rangefs_quota_limit_bytes{instance="a",kind="tree",id="2"}', values: 100x41}
      - {series: 'rangefs_quota_used_files{instance="a",kind="user",id="2"}', values: 8x20 10x20}
      - {series: 'rangefs_quota_limit_files{instance="a",kind="user",id="2"}', values: 10x41}
      - {series: 'rangefs_connections_refused_total{instance="a"}', values: 2x20 3+1x20}
      - {series: 'rangefs_audit_events_lost_total{instance="a"}', values: 0x20 1x20}
      - {series: 'rangefs_replication_in_sync{instance="a"}', values: 1x20 0x20}
      - {series: 'rangefs_replication_etcd_available{instance="a"}', values: 1x20 0x20}
      - {series: 'rangefs_replication_serving{instance="a"}', values: 1x20 0x20}
      - {series: 'rangefs_replication_serving{instance="b"}', values: 0x41}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 19m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="RangefsDown"}', value: 1}
          - {labels: '{alertname="RangefsHealthWarning"}', value: 1}
          - {labels: '{alertname="RangefsCertificateExpiring"}', value: 1}
          - {labels: '{alertname="RangefsRevocationListExpired"}', value: 1}
          - {labels: '{alertname="RangefsUnhealthy"}', value: 1}
          - {labels: '{alertname="RangefsRecallOverdue"}', value: 1}
          - {labels: '{alertname="RangefsClientRevoked"}', value: 1}
          - {labels: '{alertname="RangefsSlowHandoff"}', value: 1}
          - {labels: '{alertname="RangefsGraceWaitsForClients"}', value: 1}
          - {labels: '{alertname="RangefsDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="RangefsQuotaNearlyFull"}', value: 2}
          - {labels: '{alertname="RangefsConnectionsRefused"}', value: 1}
          - {labels: '{alertname="RangefsAuditEventsLost"}', value: 1}
          - {labels: '{alertname="RangefsReplicaOutOfSync"}', value: 1}
          - {labels: '{alertname="RangefsEtcdUnreachable"}', value: 1}
          - {labels: '{alertname="RangefsNoPrimary"}', value: 1}
