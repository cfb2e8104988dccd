# promtool test rules alerts_test.yml
# Each story lists every alert that fires, so it also shows which ones stay quiet.
rule_files: [alerts.yml]
tests:
  - name: one node is slow, and finds the others slow
    interval: 1m
    input_series:
      - {series: 'embedps_peer_round_trip_seconds{job="embedps", instance="a", peer="b"}', values: 0.0002x10}
      - {series: 'embedps_peer_round_trip_seconds{job="embedps", instance="a", peer="c"}', values: 0.009x10}
      - {series: 'embedps_peer_round_trip_seconds{job="embedps", instance="b", peer="a"}', values: 0.0002x10}
      - {series: 'embedps_peer_round_trip_seconds{job="embedps", instance="b", peer="c"}', values: 0.009x10}
      - {series: 'embedps_peer_round_trip_seconds{job="embedps", instance="c", peer="a"}', values: 0.009x10}
      - {series: 'embedps_peer_round_trip_seconds{job="embedps", instance="c", peer="b"}', values: 0.009x10}
      # A cluster whose nodes are all far apart has no slow one.
      - {series: 'embedps_peer_round_trip_seconds{job="embedps-far", instance="x", peer="y"}', values: 0.02x10}
      - {series: 'embedps_peer_round_trip_seconds{job="embedps-far", instance="y", peer="x"}', values: 0.02x10}
    promql_expr_test:
      - expr: count by (alertname, peer) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="EmbedpsSlowNode", peer="c"}', value: 1}]

  - name: a shard has halted after a rollback
    interval: 30s
    input_series:
      - {series: 'embedps_replicas{job="embedps", instance="a", phase="halted"}', values: 0 2x4}
      - {series: 'embedps_replicas{job="embedps", instance="b", phase="following"}', values: 2x5}
    promql_expr_test:
      - expr: count by (alertname, instance, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="EmbedpsShardHalted", instance="a", severity="critical"}', value: 1}]

  - name: a node that is cut off stops no shard
    interval: 1m
    input_series:
      - {series: 'embedps_replicas_without_majority{job="embedps", instance="a"}', values: 5x5}
      - {series: 'embedps_cluster_shards{job="embedps", instance="a"}', values: 5x5}
      - {series: 'embedps_shards_led{job="embedps", instance="b"}', values: 5x5}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="EmbedpsNodeCutOff", instance="a"}', value: 1}]

  - name: disks are too small or give errors, a table is lost, and a node crashes again and again
    interval: 1m
    input_series:
      - {series: 'embedps_disk_outgrown{job="embedps", instance="a"}', values: 1x10}
      - {series: 'embedps_copy_lacks_room{job="embedps", instance="b"}', values: 1x10}
      - {series: 'embedps_disk_unreadable{job="embedps", instance="c"}', values: 1x10}
      - {series: 'embedps_replicas_refusing_tables{job="embedps", instance="d"}', values: 2x10}
      - {series: 'embedps_uptime_seconds{job="embedps", instance="e"}', values: 70 10 70 10 70 10 70 10 70 10 70}
      - {series: 'embedps_uptime_seconds{job="embedps", instance="once"}', values: 700 10+60x9}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="EmbedpsDiskTooSmall", instance="a"}', value: 1}
          - {labels: '{alertname="EmbedpsDiskTooSmall", instance="b"}', value: 1}
          - {labels: '{alertname="EmbedpsDiskUnreadable", instance="c"}', value: 1}
          - {labels: '{alertname="EmbedpsTableRefused", instance="d"}', value: 1}
          - {labels: '{alertname="EmbedpsNodeRestarting", instance="e"}', value: 1}

  - name: a quick restart wakes nobody, and a lasting outage does
    interval: 30s
    input_series:
      - {series: 'up{job="embedps", instance="a"}', values: 1 1 1 1 1 1 1 1 1 1 1 1 0 0 0 0 0}
      - {series: 'up{job="embedps", instance="b"}', values: 1 1 0 1 1 1 0x10}
      - {series: 'up{job="other", instance="z"}', values: 0x16}
      - {series: 'embedps_replicas_without_majority{job="embedps", instance="a"}', values: 0 0 0 0 0 0 4x5 stale}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 2m, exp_samples: []}
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="EmbedpsNodeDown"}', value: 1}
          - {labels: '{alertname="EmbedpsShardWithoutMajority"}', value: 1}
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="EmbedpsNodeDown"}', value: 2}
          - {labels: '{alertname="EmbedpsNoNodeAnswers"}', value: 1}

  - name: everything is wrong in one cluster, and nothing in the other
    interval: 1m
    input_series:
      - {series: 'embedps_out_of_memory{job="bad"}', values: 1x30}
      - {series: 'embedps_out_of_memory{job="good"}', values: 0x30}
      - {series: 'embedps_set_aside{job="bad"}', values: 2x30}
      - {series: 'embedps_set_aside{job="good"}', values: 0x30}
      - {series: 'embedps_disk_trouble{job="bad"}', values: 1x30}
      - {series: 'embedps_disk_trouble{job="good"}', values: 0x30}
      - {series: 'embedps_ready{job="bad"}', values: 0x30}
      - {series: 'embedps_ready{job="good"}', values: 1x15 0x14}
      - {series: 'embedps_row_bytes{job="bad"}', values: 90x30}
      - {series: 'embedps_row_bytes{job="good"}', values: 80x30}
      - {series: 'embedps_row_limit_bytes{job="bad"}', values: 100x30}
      - {series: 'embedps_row_limit_bytes{job="good"}', values: 100x30}
      - {series: 'embedps_sync_seconds_sum{job="bad"}', values: 0+20x30}
      - {series: 'embedps_sync_seconds_sum{job="good"}', values: 0+1x30}
      - {series: 'embedps_sync_seconds_count{job="bad"}', values: 0+100x30}
      - {series: 'embedps_sync_seconds_count{job="good"}', values: 0+100x30}
      - {series: 'embedps_declines_total{job="bad", reason="busy"}', values: 0+600x30}
      - {series: 'embedps_declines_total{job="good", reason="wrong_node"}', values: 0+600x30}
      - {series: 'embedps_replicas{job="bad", phase="leading"}', values: 10x30}
      - {series: 'embedps_replicas{job="good", phase="leading"}', values: 10x30}
      - {series: 'embedps_elections_won_total{job="bad"}', values: 0+5x30}
      - {series: 'embedps_elections_won_total{job="good"}', values: 0+1x30}
      - {series: 'embedps_pulled_rows_total{job="bad"}', values: 0+6000000x30}
      - {series: 'embedps_pulled_rows_total{job="good"}', values: 0+6000000x30}
      - {series: 'embedps_busiest_shard_pulled_rows_per_second{job="bad"}', values: 53000x30}
      - {series: 'embedps_busiest_shard_pulled_rows_per_second{job="good"}', values: 12000x30}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="EmbedpsOutOfMemory", job="bad"}', value: 1}
          - {labels: '{alertname="EmbedpsFilesSetAside", job="bad"}', value: 1}
          - {labels: '{alertname="EmbedpsDiskTrouble", job="bad"}', value: 1}
          - {labels: '{alertname="EmbedpsNodeNotReady", job="bad"}', value: 1}
          - {labels: '{alertname="EmbedpsMemoryNearLimit", job="bad"}', value: 1}
          - {labels: '{alertname="EmbedpsSlowDisk", job="bad"}', value: 1}
          - {labels: '{alertname="EmbedpsOverloaded", job="bad"}', value: 1}
          - {labels: '{alertname="EmbedpsLeadersUnstable", job="bad"}', value: 1}
          - {labels: '{alertname="EmbedpsHotShard", job="bad"}', value: 1}

  - name: pushes that wait are an overload though none is declined, and a short burst is not
    interval: 1m
    input_series:
      - {series: 'embedps_overloaded_seconds_total{job="lasting"}', values: 0+50x10}
      - {series: 'embedps_overloaded_seconds_total{job="burst"}', values: 0x7 60 120 120}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="EmbedpsOverloaded", job="lasting"}', value: 1}]

  - name: rows that keep coming are noticed hours ahead, and one large load is not
    interval: 1m
    input_series:
      - {series: 'embedps_row_bytes{job="growing"}', values: 500+2x60}
      - {series: 'embedps_row_limit_bytes{job="growing"}', values: 1000x60}
      - {series: 'embedps_row_bytes{job="loaded"}', values: 100x30 700x30}
      - {series: 'embedps_row_limit_bytes{job="loaded"}', values: 1000x60}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="EmbedpsMemoryFillingUp", job="growing"}', value: 1}

  - name: an election wakes nobody, and a shard that stays without a leader does
    interval: 30s
    input_series:
      - {series: 'embedps_cluster_shards{job="election", instance="a"}', values: 5x6}
      - {series: 'embedps_shards_led{job="election", instance="a"}', values: 5 5 5 5 3 5 5}
      - {series: 'embedps_cluster_shards{job="stuck", instance="a"}', values: 5x6}
      - {series: 'embedps_shards_led{job="stuck", instance="a"}', values: 3x6}
      - {series: 'embedps_shards_led{job="stuck", instance="b"}', values: 2 1x5}
      - {series: 'embedps_cluster_shards{job="emptied", instance="a"}', values: 5 0x5}
      - {series: 'embedps_shards_led{job="emptied", instance="a"}', values: 5 0x5}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="EmbedpsShardRefuses", job="stuck"}', value: 1}
          - {labels: '{alertname="EmbedpsShardRefuses", job="emptied"}', value: 1}

  - name: a renewal has failed on one node, and another has no certificate at all
    interval: 1m
    input_series:
      - {series: 'embedps_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400x5}
      - {series: 'embedps_certificate_expiry_timestamp_seconds{instance="b"}', values: 8640000x5}
      - {series: 'embedps_certificate_expiry_timestamp_seconds{instance="c"}', values: 0x5}
      - {series: 'embedps_credentials_rejected{instance="a"}', values: 1x5}
      - {series: 'embedps_credentials_rejected{instance="b"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="EmbedpsCertificateExpiresSoon", instance="a"}', value: 1}
          - {labels: '{alertname="EmbedpsCredentialsRejected", instance="a"}', value: 1}

  - name: one table's follower is stuck, another rides out a failover, and a third follower is gone
    interval: 30s
    input_series:
      - {series: 'embedps_follow_lag_seconds{job="follow", table="stuck"}', values: 0.3+30x6}
      - {series: 'embedps_follow_lag_seconds{job="follow", table="well"}', values: 0.3 0.3 0.3 0.3 0.3 0.3 12}
      - {series: 'up{job="follow", instance="a"}', values: 1x6}
      - {series: 'up{job="follow", instance="fenced"}', values: 0x6}
      - {series: 'up{job="follow-gone", instance="b"}', values: 1 0x5}
    promql_expr_test:
      - expr: count by (alertname, job, table) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="EmbedpsFollowerBehind", job="follow", table="stuck"}', value: 1}
          - {labels: '{alertname="EmbedpsFollowerDown", job="follow-gone"}', value: 1}

  - name: pods are gone from jobs of any name
    interval: 1m
    input_series:
      # The two that are left have given the third up, and miss no voter.
      - {series: 'embedps_cluster_replicas{job="short", instance="a"}', values: 18x20}
      - {series: 'embedps_replicas{job="short", instance="a", phase="following"}', values: 6x20}
      - {series: 'embedps_replicas{job="short", instance="b", phase="following"}', values: 6x20}
      - {series: 'embedps_replicas{job="short", instance="c", phase="following"}', values: 6x4 stale}
      # This one has only got another address, and another program's pod is down.
      - {series: 'embedps_ready{job="moved", instance="a"}', values: 1x4 stale}
      - {series: 'embedps_ready{job="moved", instance="b"}', values: _x5 1x15}
      - {series: 'up{job="moved", instance="z"}', values: 0x20}
      - {series: 'embedps_ready{job="gone", instance="a"}', values: 1x4 stale}
      - {series: 'embedps_follow_lag_seconds{job="copies", instance="f"}', values: 0x4 stale}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="EmbedpsReplicasMissing", job="short"}', value: 1}
          - {labels: '{alertname="EmbedpsNoNodeAnswers", job="gone"}', value: 1}
          - {labels: '{alertname="EmbedpsFollowerDown", job="copies"}', value: 1}

  - name: one set's backlog grows, another's is level, and a third has a burst
    interval: 30s
    input_series:
      - {series: 'embedps_set_backlog_seconds{job="embedps", instance="a", set="a"}', values: 0x30 0.2+0.2x10}
      - {series: 'embedps_set_backlog_seconds{job="embedps", instance="b", set="a"}', values: 0x41}
      - {series: 'embedps_set_backlog_seconds{job="embedps", instance="c", set="c"}', values: 2x41}
      - {series: 'embedps_set_backlog_seconds{job="embedps", instance="d", set="d"}', values: 0x38 5 5 0}
    promql_expr_test:
      - expr: count by (alertname, set) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="EmbedpsBacklogGrowing", set="a"}', value: 1}

  - name: hourly backups go on, keep failing, have never worked, keep restarting, or have lost their command
    interval: 1m
    input_series:
      - {series: 'embedps_backup_age_seconds{job="well"}', values: 600+60x59 600+60x59 600+60x59 600+60x59}
      - {series: 'embedps_backup_period_seconds{job="well"}', values: 3600x240}
      - {series: 'embedps_backup_age_seconds{job="failing"}', values: 600+60x240}
      - {series: 'embedps_backup_period_seconds{job="failing"}', values: 3600x240}
      - {series: 'embedps_backup_age_seconds{job="never"}', values: Inf+0x240}
      - {series: 'embedps_backup_period_seconds{job="never"}', values: 3600x240}
      - {series: 'embedps_backup_age_seconds{job="restarting"}', values: _x210 Inf+0x2 stale _x2 Inf+0x2 stale _x2 Inf+0x2 stale _x2 Inf+0x2 stale _x2}
      - {series: 'embedps_backup_period_seconds{job="restarting"}', values: _x210 3600+0x2 stale _x2 3600+0x2 stale _x2 3600+0x2 stale _x2 3600+0x2 stale _x2}
      - {series: 'embedps_backup_period_seconds{job="gone"}', values: 3600x9 stale}
      - {series: 'up{job="backup-down"}', values: 0x240}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 230m
        exp_samples:
          - {labels: '{alertname="EmbedpsBackupMissed", job="failing"}', value: 1}
          - {labels: '{alertname="EmbedpsBackupMissed", job="never"}', value: 1}
          - {labels: '{alertname="EmbedpsBackupMissed", job="restarting"}', value: 1}
          - {labels: '{alertname="EmbedpsBackupsDown", job="gone"}', value: 1}
          - {labels: '{alertname="EmbedpsBackupsDown", job="backup-down"}', value: 1}

  - name: one upgrade is finalized after some hours, and another is forgotten
    interval: 4m
    input_series:
      - {series: 'embedps_level{job="done"}', values: 2x100 3x300}
      - {series: 'embedps_newest_level{job="done"}', values: 3x400}
      - {series: 'embedps_cluster_shards{job="done"}', values: 5x400}
      - {series: 'embedps_level{job="forgotten"}', values: 2x400}
      - {series: 'embedps_newest_level{job="forgotten"}', values: 3x400}
      - {series: 'embedps_cluster_shards{job="forgotten"}', values: 5x400}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 23h
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples:
          - {labels: '{alertname="EmbedpsUpgradeUnfinished", job="forgotten"}', value: 1}

  - name: one cluster's expiry waits for a push that never comes
    interval: 1m
    input_series:
      - {series: 'embedps_expiry_wait_seconds{job="held", instance="a"}', values: 0+60x15}
      - {series: 'embedps_expiry_wait_seconds{job="busy", instance="b"}', values: 12x15}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="EmbedpsExpiryHeldBack", job="held"}', value: 1}
