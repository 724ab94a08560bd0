# Alert rules for servers that Prometheus scrapes as the job "rangefs". The page docs/operations.md
# says what to do about each alert.
groups:
  - name: rangefs
    rules:
      - alert: RangefsDown
        expr: up{job="rangefs"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      - alert: RangefsUnhealthy
        expr: rangefs_health_problems > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports a problem: run `rangefs admin health`."

      - alert: RangefsHealthWarning
        expr: rangefs_health_warnings > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports a warning: run `rangefs admin health`."

      - alert: RangefsCertificateExpiring
        expr: rangefs_certificate_remaining_seconds{kind!="revocation_list"} < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.kind }} certificate expires within 14 days: run `rangefs admin health`."

      - alert: RangefsRevocationListExpired
        expr: rangefs_certificate_remaining_seconds{kind="revocation_list"} < 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses an outdated revocation list: renew it and reload."

      - alert: RangefsRecallOverdue
        expr: rangefs_overdue_recalls > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} files are blocked: run `rangefs admin delegations --overdue`."

      - alert: RangefsClientRevoked
        expr: increase(rangefs_revocations_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A client of {{ $labels.instance }} lost its locks: see audit.log."

      - alert: RangefsSlowHandoff
        expr: histogram_quantile(0.99, rate(rangefs_handoff_wait_seconds_bucket[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 handoff wait is above 0.5 s: run `rangefs admin contention`."

      - alert: RangefsGraceWaitsForClients
        expr: rangefs_grace_missing_clients > 0 and rangefs_files_in_grace > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} clients have not reclaimed: run `rangefs admin grace`."

      - alert: RangefsDiskNearlyFull
        expr: rangefs_disk_available_bytes / rangefs_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Less than 10% of the disk of {{ $labels.instance }} is available."

      - alert: RangefsQuotaNearlyFull
        expr: >
          rangefs_quota_used_bytes / rangefs_quota_limit_bytes >= 0.9
          or rangefs_quota_used_files / rangefs_quota_limit_files >= 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The quota of {{ $labels.kind }} {{ $labels.id }} on {{ $labels.instance }} is at least 90% used."

      - alert: RangefsConnectionsRefused
        expr: increase(rangefs_connections_refused_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused connections: its log names the limit."

      - alert: RangefsAuditEventsLost
        expr: increase(rangefs_audit_events_lost_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write audit.log: its log has the events."

      - alert: RangefsReplicaOutOfSync
        expr: rangefs_replication_in_sync == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A member of the group of {{ $labels.instance }} is behind: run `rangefs admin group`."

      - alert: RangefsEtcdUnreachable
        expr: rangefs_replication_etcd_available == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd, so its group cannot fail over."

      # With several replica groups, give each scrape target the label "group".
      - alert: RangefsNoPrimary
        expr: sum by (group) (rangefs_replication_serving) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No member of the replica group {{ $labels.group }} serves files."
