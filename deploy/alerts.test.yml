# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: one node is cut off, and later the others lose leaders too
    interval: 1m
    input_series:
      - {series: 'forklog_leaderless_shards{job="forklog", instance="a"}', values: 48x9}
      - {series: 'forklog_leaderless_shards{job="forklog", instance="b"}', values: 0x4 3x4}
      - {series: 'forklog_leaderless_shards{job="forklog", instance="c"}', values: 0x4 3x4}
      - {series: 'forklog_live_nodes{job="forklog", instance="a"}', values: 1x9}
      - {series: 'forklog_live_nodes{job="forklog", instance="b"}', values: 2x9}
      - {series: 'forklog_member_nodes{job="forklog", instance="a"}', values: 3x9}
      - {series: 'forklog_member_nodes{job="forklog", instance="b"}', values: 3x9}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="ForklogNodeCutOff", instance="a"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="ForklogShardsWithoutLeader"}', value: 1}
  - name: retried errors and a steady lag are no alert
    interval: 15s
    input_series:
      - {series: 'forklog_production_append_errors_total{job="forklog", error="NotLeaderOrFollower"}', values: 0+900x100}
      - {series: 'forklog_production_append_errors_total{job="forklog", error="NotEnoughReplicas"}', values: 0+900x100}
      - {series: 'forklog_consumer_lag_records{job="forklog", group="steady", topic="t"}', values: 200000x100}
      - {series: 'forklog_consumer_lag_records{job="forklog", group="stuck", topic="t"}', values: 0+9000x100}
    promql_expr_test:
      - expr: count by (alertname, error, group) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="ForklogProductionAppendsFail", error="NotEnoughReplicas"}', value: 1}
          - {labels: '{alertname="ForklogConsumerLagGrowing", group="stuck"}', value: 1}
  - name: one replay node fails, and later the other
    interval: 1m
    input_series:
      - {series: 'forklog_active_replay_nodes{job="forklog", instance="a"}', values: 2x9}
      - {series: 'forklog_serving_replay_nodes{job="forklog", instance="a"}', values: 1x4 0x4}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="ForklogReplayNodeDown"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="ForklogAgentsNotServed"}', value: 1}
  - name: uploads stop, and later an object is lost
    interval: 1m
    input_series:
      - {series: 'forklog_object_upload_lag_seconds{job="forklog", instance="a"}', values: 30+60x12}
      - {series: 'forklog_object_upload_lag_seconds{job="forklog", instance="b"}', values: 30x12}
      - {series: 'forklog_missing_objects{job="forklog", instance="b"}', values: 0x9 1x2}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="ForklogUploadsLag", instance="a"}', value: 1}
          - {labels: '{alertname="ForklogObjectsMissing", instance="b"}', value: 1}
