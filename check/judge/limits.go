package judge

import (
	"cmp"
	"slices"
	"time"

	"tidewater/check/record"
	"tidewater/check/wire"
)

// isJudged leaves out the limits that the run did not ask for.
func (t *trial) isJudged(p Promise) bool {
	return (p != WaitsAreBounded || t.Limits.Wait > 0) && (p != MemoryIsBounded || t.Limits.Memory)
}

func (t *trial) judgeLimits() {
	for _, e := range t.Episodes {
		if t.isJudged(WaitsAreBounded) && t.hasQuorum(e.From, false) && !e.Unbounded {
			wait := t.longestWait(e)
			t.hold(WaitsAreBounded, wait <= t.Limits.Wait, "%s: every new batch waited %v or more", e.Name, wait)
		}
		if t.isJudged(MemoryIsBounded) {
			t.hold(MemoryIsBounded, 0 < e.Peak.Bytes && e.Peak.Bytes <= t.memoryBound(),
				"%s: validator %d held %d MB, and %d are allowed", e.Name, e.Peak.Validator, e.Peak.Bytes/1e6, t.memoryBound()/1e6)
		}
	}
}

// longestWait is the longest time from the sending of a batch, while an episode's faults were in force, to the first
// receipt for it or any later batch. So it is the chain's wait, and leaves out the driver's bad choices of validator.
// Some venue waited at least so long.
func (t *trial) longestWait(e record.Episode) (longest time.Duration) {
	var batches []*sent
	for _, b := range t.batches {
		if b.firstSent >= e.From && b.firstSent < e.End {
			batches = append(batches, b)
		}
	}
	slices.SortFunc(batches, func(a, b *sent) int { return cmp.Compare(b.firstSent, a.firstSent) })
	first := e.End
	for _, b := range batches {
		if len(b.finals) > 0 && b.finals[0].fate == wire.Committed {
			first = min(first, b.finals[0].by.End)
		}
		if b.firstSent < e.Until {
			longest = max(longest, first-b.firstSent)
		}
	}
	return longest
}

// memoryBound is that of docs/reference/lab.md, in bytes.
func (t *trial) memoryBound() int {
	bound := 160_000_000 + 1_333_333*len(t.Genesis.Validators) + 1000*max(0, t.Limits.Rate-40_000)
	for _, r := range t.Genesis.Accounts {
		bound += 22 * int(r.Count)
	}
	return bound
}
