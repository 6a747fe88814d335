# At Prometheus's default interval. Time begins at 0.
rule_files: [../../deploy/follower-alerts.yml, ../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="tidewater-follower", instance="restarted"}', values: 1x16 0 1x3 }
      - { series: 'up{job="tidewater-follower", instance="looping"}', values: 1x8 0 0 1 0 0 1 0 0 1 0 0 1 }
      - { series: 'tidewater_follower_height_timestamp_seconds{instance="current"}', values: -60+60x20 }
      - { series: 'tidewater_follower_height_timestamp_seconds{instance="stuck"}', values: 0x20 }
      - { series: 'tidewater_follower_key_expiry_timestamp_seconds{instance="fresh"}', values: 2592000x20 }
      - { series: 'tidewater_follower_key_expiry_timestamp_seconds{instance="old"}', values: 500000x20 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="FollowerDown", instance="looping"}', value: 1 }
          - { labels: '{alertname="FollowerBehind", instance="stuck"}', value: 1 }
          - { labels: '{alertname="ReadKeyExpires", instance="old"}', value: 1 }

  # It fails each minute and is back at once, so one scrape in four finds nothing.
  - interval: 1m
    input_series:
      - series: 'up{job="tidewater-follower", instance="timing out"}'
        values: 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1 1 1 0 1
      - series: 'tidewater_follower_height_timestamp_seconds{instance="timing out"}'
        values: 1 1 1 stale 0 0 0 stale 0 0 0 stale 0 0 0 stale 0 0 0 stale 0
      - series: 'tidewater_follower_height_timestamp_seconds{instance="just restarted"}'
        values: 0+60x13 stale 0 0 0 0 0 1200
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples:
          - { labels: '{alertname="FollowerBehind", instance="timing out"}', value: 1 }

  # It is never down or unhealthy for a minute on end.
  - interval: 1m
    input_series:
      - { series: 'tidewater_gateway_start_time_seconds{instance="looping"}', values: 0+60x9 }
      - { series: 'tidewater_gateway_start_time_seconds{instance="restarted"}', values: 0x4 300x4 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="GatewayCrashLoop", instance="looping"}', value: 1 }
