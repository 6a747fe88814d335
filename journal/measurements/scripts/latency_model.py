#!/usr/bin/env python3
"""What delay alone costs: due-to-receipt latency on an uncertified DAG with free CPU and disk.

Honest and crashed validators only, anchors never crashed (reputation has settled).
Usage: latency_model.py [world.csv]      Needs numpy.
"""
import csv
import sys
from pathlib import Path

import numpy as np

WORLD = Path(__file__).resolve().parents[3] / "crates/settings/profiles/world.csv"
N, F = 150, 49
QUORUM, ONE_HONEST = N - F, F + 1
ROUNDS = 240


def one_way_delays(path, live):
    rtt = np.array([row[1:] for row in list(csv.reader(open(path)))[1:]], float)
    region = live % len(rtt)
    delay = rtt[np.ix_(region, region)] / 2
    np.fill_diagonal(delay, 0)
    return delay


def kth_arrival(sent, delay, k):
    """When each validator has heard from k senders."""
    return np.sort(sent[:, None] + delay, axis=0)[k - 1]


def floor(delay):
    """No protocol's rounds: the venue's own validator proposes at once, two votes, 50 replies."""
    waits = []
    for home in range(len(delay)):
        committed = kth_arrival(kth_arrival(delay[home], delay, QUORUM), delay, QUORUM)
        waits.append(kth_arrival(committed, delay, ONE_HONEST)[home])
    return np.percentile(waits, [50, 99])


def dag(delay, min_round=50, anchors=1, piggyback=True, central=1.0, work=0, linger=0):
    """`central` is the best-placed share of validators that anchor; `work` is ms spent per hop;
    `linger` is how many ms longer an anchor gathers vertices before it proposes."""
    n, rng = len(delay), np.random.default_rng(1)
    delay = delay + work
    pool = np.argsort(np.sort(delay, axis=0)[QUORUM - 1], kind="stable")[: int(n * central)]
    leaders = [rng.choice(pool, anchors, replace=False) for _ in range(ROUNDS)]
    sent, history = [rng.uniform(0, 50, n)], [np.where(np.eye(n), 0, -1)]
    committed = {}
    for r in range(1, ROUNDS):
        arrive = sent[-1][:, None] + delay
        ready = np.maximum(sent[-1] + min_round, kth_arrival(sent[-1], delay, QUORUM))
        ready = np.maximum(ready, arrive[leaders[r - 1]].max(axis=0))
        ready[leaders[r]] += linger
        seen = np.full((n, n), -1)  # [validator, author]: the latest round it can cite
        for back in range(max(0, r - 6), r):
            seen[(sent[back][:, None] + delay <= ready).T] = back
        for v in range(n):
            seen[v] = np.maximum(seen[v], history[-1][seen[v] == r - 1].max(axis=0))
        np.fill_diagonal(seen, r)
        sent.append(ready)
        history.append(seen)
        if r >= 2:  # everyone waits for the anchors, so every vertex votes and certifies
            committed[r - 2] = kth_arrival(ready, delay, QUORUM)
    sent = np.array(sent)
    receipt = {}
    for r in range(ROUNDS - 12):
        attested = committed[r] + work
        if piggyback:
            attested = np.array([sent[np.searchsorted(sent[:, v], attested[v]), v] for v in range(n)])
        receipt[r] = kth_arrival(attested, delay, ONE_HONEST)
    waits = []
    for v in range(n):
        reach = [max(history[r][a][v] for a in leaders[r]) for r in range(ROUNDS - 12)]
        reach = np.maximum.accumulate(reach)
        for due in rng.uniform(sent[20].max(), sent[ROUNDS - 30].min(), 200):
            carried = np.searchsorted(sent[:, v], due)
            waits.append(receipt[np.searchsorted(reach, carried)][v] - due)
    return (*np.percentile(waits, [50, 99]), np.diff(sent[20:], axis=0).mean())


def main():
    path = sys.argv[1] if len(sys.argv) > 1 else WORLD
    for label, live in [("150 up", np.arange(N)), ("49 crashed", np.arange(F, N))]:
        delay = one_way_delays(path, live)
        print("{}: floor p50 {:.0f} ms, p99 {:.0f} ms".format(label, *floor(delay)))
        for options in [
            {},
            {"work": 10},
            {"min_round": 125},
            {"min_round": 125, "work": 10},
            {"min_round": 200, "work": 10},
            {"anchors": 4},
            {"anchors": 16},
            {"central": 0.4},
            {"piggyback": False},
            {"piggyback": False, "central": 0.4},
            {"piggyback": False, "central": 0.4, "anchors": 8},
            {"piggyback": False, "anchors": len(live)},
        ]:
            print("  p50 {:4.0f}  p99 {:4.0f}  round {:3.0f} ms ".format(*dag(delay, **options)), options or "")


if __name__ == "__main__":
    main()
