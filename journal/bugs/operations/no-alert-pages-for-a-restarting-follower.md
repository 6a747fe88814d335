# No alert paged for an indexer whose database hung

**State:** mended
**Cost:** none. A follower that stands still pages after 15 minutes, as before

## How it showed

An independent test of the files in `deploy/` froze PostgreSQL, and restarted the indexer as its unit does. The books stood still for 20 minutes, through 19 starts, and a real Prometheus paged nobody.

## The cause

The indexer was up 92% of the time, so `FollowerDown` was false. Each failed scrape marked its series stale, which began the five minutes of `FollowerBehind` again.

## The fix

That rule now reads the highest time of the last ten minutes, which outlasts a restart. A gateway's two rules had the same gap, so it exports its start time, and `GatewayCrashLoop` pages.

## The test

`check/deploy/alerts.yml`, which `promtool` runs.
