# Prometheus alert rules. They expect one scrape job for each cluster, with a name that starts with
# `forklog`. docs/operations/operations.md has the procedures.
groups:
  - name: forklog-availability
    rules:
      - alert: ForklogShardsWithoutLeader
        # The median, so that one node that is cut off does not report all shards.
        expr: quantile by (job) (0.5, forklog_leaderless_shards) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Shards have no leader, so their partitions refuse appends and reads."
          action: "Run `forklog cluster status`, and start the nodes that it names."
      - alert: ForklogDiskFull
        expr: forklog_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, so it refuses production appends."
          action: "Drop forks, shorten retention or add space."
      - alert: ForklogProductionAppendsFail
        # A change of leader causes NotLeaderOrFollower, which clients retry.
        expr: >
          sum by (job, error)
          (rate(forklog_production_append_errors_total{error!="NotLeaderOrFollower"}[1m])) > 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Production appends fail with {{ $labels.error }}."
          action: "Look the error up in docs/guide/kafka-clients.md."
      - alert: ForklogProductionAppendsSlow
        expr: >
          histogram_quantile(0.99, rate(forklog_production_append_seconds_bucket[5m])) > 0.032
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of production appends on {{ $labels.instance }} is above 32 ms."
          action: "Compare the WAL sync latency, CPU and network of the node and its followers."
      - alert: ForklogControllerWithoutLeader
        expr: max by (job) (forklog_controller_has_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The controller has no leader: forks, retention and repair have stopped."
          action: "Start the controller's voters before the disks fill."
      - alert: ForklogAgentsNotServed
        expr: >
          quantile by (job) (0.5, forklog_active_replay_nodes) > 0
          and quantile by (job) (0.5, forklog_serving_replay_nodes) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "All replay nodes are down, so agents get only retriable errors."
          action: "Start a replay node, or remove them all to return agents to the storage nodes."

  - name: forklog-redundancy
    rules:
      - alert: ForklogNodeDown
        expr: up{job=~"forklog.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: "Start or replace the node, and stop no other until then."
      - alert: ForklogNodeCutOff
        expr: 2 * forklog_live_nodes <= forklog_member_nodes
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has reports from no majority of the nodes."
          action: "Check the network to the other nodes' peer_address."
      - alert: ForklogShardsUnderReplicated
        expr: sum by (job) (forklog_under_replicated_shards) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have a replica that is not in sync."
          action: "Run `forklog cluster status`, and stop no other node."
      - alert: ForklogSegmentsDamaged
        expr: forklog_damaged_segments > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has damaged segments that no peer has replaced."
          action: "Check its disk, and start the nodes that are down."
      - alert: ForklogLeadershipUnstable
        # A rolling restart moves each leadership twice.
        expr: >
          sum by (job) (increase(forklog_gained_leaderships_total[15m]))
          > 4 * sum by (job) (forklog_leaders)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shards change their leader more than four times in 15 minutes."
          action: "Look for pauses and packet loss, or raise election_timeout_ms."
      - alert: ForklogClockOffset
        expr: abs(forklog_clock_offset_seconds) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the cluster's."
          action: "Check its time synchronization."
      - alert: ForklogMixedReleases
        expr: count by (job) (count by (job, version) (forklog_build_info)) > 1
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: "Nodes run different releases."
          action: "Finish or undo the upgrade."

  - name: forklog-capacity
    rules:
      - alert: ForklogWalSyncsSlow
        expr: rate(forklog_wal_sync_seconds_total[5m]) / rate(forklog_wal_syncs_total[5m]) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A WAL sync on {{ $labels.instance }} takes more than 10 ms on average."
          action: "Check the disk and its other users."
      - alert: ForklogForksRefused
        expr: forklog_pin_budget_exhausted == 1 or forklog_memory_exhausted == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks disk space or memory, so forks are refused."
          action: "Run `forklog fork usage`, and drop forks or add capacity."
      - alert: ForklogReplayNodeDown
        expr: >
          quantile by (job) (0.5, forklog_active_replay_nodes - forklog_serving_replay_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A replay node is down or cut off, so the others serve its agents."
          action: "Run `forklog cluster status`, and start or remove the node that it names."
      - alert: ForklogLinkLags
        expr: forklog_link_lag_seconds > 120 or forklog_link_stopped_partitions > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The copy of {{ $labels.topic }} is behind its source."
          action: "Run `forklog link status {{ $labels.link }}`, and see the output of `forklog link run`."
      - alert: ForklogUploadsLag
        expr: forklog_object_upload_lag_seconds > 120 or forklog_object_store_unusable == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot move records to the object store, so its disk fills."
          action: "Run `forklog cluster status` as an administrator. It names the store's error."
      - alert: ForklogObjectsMissing
        expr: forklog_missing_objects > 0
        labels: {severity: critical}
        annotations:
          summary: "The object store lacks objects, so their records cannot be read."
          action: "Restore them in the bucket. The log of {{ $labels.instance }} names them."
      - alert: ForklogReplayBacklog
        expr: avg_over_time(forklog_replay_backlog[5m]) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Replays keep waiting on {{ $labels.instance }}."
          action: "Check the hit rate in `forklog cluster status`; add replay nodes or cache."
      - alert: ForklogConsumerLagGrowing
        # A group's series moves to another node with its coordinator.
        expr: >
          max by (job, group, topic) (forklog_consumer_lag_records) > 100000
          and max by (job, group, topic) (forklog_consumer_lag_records)
          > max by (job, group, topic) (forklog_consumer_lag_records offset 10m)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The group {{ $labels.group }} keeps falling behind {{ $labels.topic }}."
          action: "Run `forklog group describe`."
      - alert: ForklogFileDescriptorsScarce
        expr: process_open_fds{job=~"forklog.*"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more than 80% of its file descriptors."
          action: "Raise LimitNOFILE."
      - alert: ForklogCertificateExpires
        # Lower the threshold for certificates that are renewed less than 14 days before their expiry.
        expr: forklog_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} has less than 14 days left."
          action: "Replace its TLS files. It needs no restart."
      - alert: ForklogCertificateReloadFails
        expr: forklog_tls_reload_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The TLS files of {{ $labels.instance }} are invalid, so it may not start again."
          action: "Correct them. Its log names the cause."
