# Prometheus alert rules for `index` and `history export`, scraped under the job "tidewater-follower".
groups:
  - name: tidewater-follower
    rules:
      - alert: FollowerDown
        expr: avg_over_time(up{job="tidewater-follower"}[5m]) < 0.6
        for: 2m
        labels: { severity: page }
        annotations: { summary: It has stopped or keeps stopping. Its last log line says why., runbook: deploying.md#alerts }

      - alert: FollowerBehind
        # A range outlasts a restart. A failed scrape would end the bare series, and so the wait.
        expr: time() - max_over_time(tidewater_follower_height_timestamp_seconds[10m]) > 600
        for: 5m
        labels: { severity: page }
        annotations: { summary: Validators may prune heights before it has them., runbook: deploying.md#alerts }

      - alert: ReadKeyExpires
        expr: tidewater_follower_key_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: ticket }
        annotations: { summary: Its read key has under a week left., runbook: deploying.md#alerts }
