# Alert rules for a scrape job named "twoshape". See docs/reference/monitoring.md.
groups:
  - name: twoshape-availability
    rules:
      - alert: TwoshapeNoWritableSite
        expr: twoshape_sealed == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: A cutover is undecided, so no site accepts writes.
      - alert: TwoshapePrimaryShardWithoutLeader
        expr: twoshape_shards_leaderless > 0 and twoshape_site_primary == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards at primary site {{ $labels.site }} have no leader."
      - alert: TwoshapeEpochPending
        expr: twoshape_epoch_active == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The newest epoch has not reached every primary shard.
      - alert: TwoshapeNoControlLeader
        expr: absent(twoshape_control_leader == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No control node leads, so migration steps, repairs and cluster-wide alerts have stopped.
      - alert: TwoshapeShardsDegraded
        expr: twoshape_shards_degraded > 0 and twoshape_site_in_use == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards at site {{ $labels.site }} have an unhealthy replica."
      - alert: TwoshapeDiskAlmostFull
        expr: disk_free_bytes{job="twoshape"} / disk_total_bytes < 0.15
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk free. A full disk stops the node."
      - alert: TwoshapeRetainedLogAlmostFull
        expr: twoshape_log_covered_outage_seconds < 900
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The log of {{ $labels.instance }} covers under 15 more minutes of an outage. After that, shards are copied again."
      - alert: TwoshapeLogErasureWaiting
        expr: twoshape_log_erasure_waiting == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps purged columns in its log for a replica or a standby that is behind."
      - alert: TwoshapeWriteLatencyHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(twoshape_write_duration_seconds_bucket[1m]))) > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The write p99 is over 50 ms.

  - name: twoshape-migration
    rules:
      - alert: TwoshapeVerificationMismatch
        expr: twoshape_verification_mismatch == 1
        labels: {severity: page}
        annotations:
          summary: Verification found rows that differ. Run `twoshape migrate status`.
      - alert: TwoshapeReplicationLagHigh
        expr: twoshape_replication_lag_seconds > 5 unless ignoring (task) twoshape_task_running{task="copy"} == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The standby is over 5 s behind, or unreachable.
      - alert: TwoshapeTaskStalled
        expr: >-
          twoshape_task_running == 1 and changes(twoshape_task_completed[5m]) == 0
          unless ignoring (task) twoshape_work_paused == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.task }} makes no progress."
      - alert: TwoshapeStragglersRefused
        expr: sum by (table, shape) (rate(twoshape_shape_refusals_total[5m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "App servers use shape {{ $labels.shape }} of {{ $labels.table }} and are refused."
