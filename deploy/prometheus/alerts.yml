# docs/monitoring.md says what to do about each, under its name.
groups:
  - name: embedps
    rules:
      # It counts the shards that work, since a shard whose nodes are gone or empty has nobody to speak for it.
      - alert: EmbedpsShardRefuses
        expr: clamp_min(max by (job) (embedps_cluster_shards), 1) - sum by (job) (embedps_shards_led) > 0
        for: 40s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.job }} have no working leader, and refuse requests; see `embedps status`"

      - alert: EmbedpsShardWithoutMajority
        expr: |
          embedps_replicas_without_majority > 0
            unless on (job) sum by (job) (embedps_shards_led) >= max by (job) (embedps_cluster_shards)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has replicas that hear too few others, so their shards refuse requests"

      # The same replicas, while every shard goes on without them.
      - alert: EmbedpsNodeCutOff
        expr: |
          embedps_replicas_without_majority > 0
            and on (job) sum by (job) (embedps_shards_led) >= max by (job) (embedps_cluster_shards)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hears too few other nodes, and its shards go on without it"

      - alert: EmbedpsTableRefused
        expr: embedps_replicas_refusing_tables > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shards on {{ $labels.instance }} have lost the rows of a table, and refuse it; see `embedps status`"

      - alert: EmbedpsShardHalted
        expr: embedps_replicas{phase="halted"} > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Shards on {{ $labels.instance }} have lost acknowledged pushes and refuse everybody; see `embedps status`"

      - alert: EmbedpsFilesSetAside
        expr: embedps_set_aside > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps files that may hold pushes which the cluster has lost; see `embedps status`"

      # A pod that is gone has no `up`, and a job may have any name, so a day's memory tells which jobs are clusters.
      - alert: EmbedpsNoNodeAnswers
        expr: |
          max by (job) (up{job=~"embedps.*"}) == 0
            or (count by (job) (last_over_time(embedps_ready[1d])) unless count by (job) (embedps_ready))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node of {{ $labels.job }} answers"

      - alert: EmbedpsFollowerBehind
        expr: embedps_follow_lag_seconds > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The copy of table {{ $labels.table }} is {{ $value | humanize }} s behind; see the log of {{ $labels.instance }}"

      # A follower that is gone reports no lag.
      - alert: EmbedpsFollowerDown
        expr: |
          max by (job) (up{job=~"follow.*"}) == 0
            or (count by (job) (last_over_time(embedps_follow_lag_seconds[1d]))
              unless count by (job) (embedps_follow_lag_seconds))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "No follower of {{ $labels.job }} answers, so its copies grow old"

      # A snapshot is a period old when the next begins, and that one takes time too.
      # A command that keeps being restarted answers only some scrapes, and the gaps must not reset the alert.
      - alert: EmbedpsBackupMissed
        expr: last_over_time(embedps_backup_age_seconds[15m]) > 3 * last_over_time(embedps_backup_period_seconds[15m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has no recent backup; see the log of {{ $labels.instance }}"

      - alert: EmbedpsBackupsDown
        expr: |
          max by (job) (up{job=~"backup.*"}) == 0
            or (count by (job) (last_over_time(embedps_backup_period_seconds[1d]))
              unless count by (job) (embedps_backup_period_seconds))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The command of {{ $labels.job }} does not answer, so no backups are taken"

      - alert: EmbedpsOutOfMemory
        expr: embedps_out_of_memory == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is at its memory limit, so its shards refuse new rows"

      - alert: EmbedpsDiskTrouble
        expr: embedps_disk_trouble == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or does not answer"

      - alert: EmbedpsDiskTooSmall
        expr: embedps_disk_outgrown == 1 or embedps_copy_lacks_room == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has no room for more rows or replicas; see `embedps status`"

      - alert: EmbedpsDiskUnreadable
        expr: embedps_disk_unreadable == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} gives errors when a replica is read"

      # Each start resets the waits of the other alerts, so they miss a crash loop.
      - alert: EmbedpsNodeRestarting
        expr: resets(embedps_uptime_seconds[30m]) > 3 or changes(up{job=~"embedps.*"}[30m]) > 8
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting; see its log"

      - alert: EmbedpsNodeDown
        expr: up{job=~"embedps.*"} == 0 or (up == 0 and on (job, instance) last_over_time(embedps_ready[1d]))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      # The others speak for a node that is no target any more, both before and after they have given it up.
      - alert: EmbedpsReplicasMissing
        expr: |
          max by (job) (embedps_replicas_missing_a_voter) > 0
            or max by (job) (embedps_replicas_short_of_voters) > 0
            or max by (job) (embedps_cluster_replicas) > sum by (job) (embedps_replicas)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shards of {{ $labels.job }} lack replicas; see `embedps status`"

      - alert: EmbedpsNodeNotReady
        expr: embedps_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has replicas that do not catch up, or belongs to no cluster"

      - alert: EmbedpsCertificateExpiresSoon
        expr: (embedps_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends in {{ $value | humanizeDuration }}"

      - alert: EmbedpsCredentialsRejected
        expr: embedps_credentials_rejected == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its new certificate or secret, and keeps the old one"

      - alert: EmbedpsMemoryNearLimit
        expr: embedps_row_bytes / embedps_row_limit_bytes > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its memory for rows"

      - alert: EmbedpsMemoryFillingUp
        # Both trends must agree, so a load or a new table that has ended wakes nobody.
        expr: |
          predict_linear(embedps_row_bytes[1h], 6 * 3600) > embedps_row_limit_bytes
          and predict_linear(embedps_row_bytes[5m], 6 * 3600) > embedps_row_limit_bytes
          and embedps_row_bytes > embedps_row_limit_bytes / 2
          and embedps_row_bytes < embedps_row_limit_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will have no memory for new rows within six hours, if they keep coming"

      - alert: EmbedpsSlowNode
        expr: |
          min by (job, peer) (embedps_peer_round_trip_seconds) > 0.002
            and min by (job, peer) (embedps_peer_round_trip_seconds)
              > on (job) group_left 3 * quantile by (job) (0.5, min by (job, peer) (embedps_peer_round_trip_seconds))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} takes {{ $value | humanizeDuration }} to answer other nodes"

      - alert: EmbedpsSlowDisk
        expr: rate(embedps_sync_seconds_sum[2m]) / rate(embedps_sync_seconds_count[2m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} takes {{ $value | humanizeDuration }} to sync"

      - alert: EmbedpsHotShard
        expr: |
          max by (job) (embedps_busiest_shard_pulled_rows_per_second) > 1000
            and max by (job) (embedps_busiest_shard_pulled_rows_per_second)
              > 4 * sum by (job) (rate(embedps_pulled_rows_total[1m])) / sum by (job) (embedps_replicas)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A shard of {{ $labels.job }} has over four times the usual load"

      - alert: EmbedpsOverloaded
        expr: |
          rate(embedps_overloaded_seconds_total[2m]) > 0.25
            or sum without (reason) (rate(embedps_declines_total{reason="busy"}[2m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps requests waiting, and slows workers down"

      # One that stays level is left to EmbedpsOverloaded.
      - alert: EmbedpsBacklogGrowing
        expr: |
          max by (job, set) (avg_over_time(embedps_set_backlog_seconds[1m])) > 0.5
            and max by (job, set) (avg_over_time(embedps_set_backlog_seconds[1m]))
              > 1.5 * max by (job, set) (avg_over_time(embedps_set_backlog_seconds[15m]))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Requests wait {{ $value | humanizeDuration }} at the replica set of {{ $labels.set }}; `embedps status` shows who loads it"

      - alert: EmbedpsExpiryHeldBack
        expr: max by (job) (embedps_expiry_wait_seconds) > 600
        labels: {severity: warning}
        annotations:
          summary: "For {{ $value | humanizeDuration }}, rows of {{ $labels.job }} have been kept from expiring for a push that does not come"

      - alert: EmbedpsUpgradeUnfinished
        expr: max by (job) (embedps_newest_level) > max by (job) (embedps_level) and max by (job) (embedps_cluster_shards) > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has run a new release for a day without `embedps upgrade finalize`"

      - alert: EmbedpsLeadersUnstable
        expr: |
          sum by (job) (increase(embedps_elections_won_total[10m]))
            > 3 * sum by (job) (embedps_replicas{phase="leading"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The shards of {{ $labels.job }} keep changing their leaders"
