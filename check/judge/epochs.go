package judge

import (
	"slices"
	"time"

	"tidewater/check/record"
	"tidewater/check/wire"
)

// follow verifies every hand-over that any validator showed, and holds them against those that the
// operators made.
func (t *trial) follow() {
	t.verifier.PassesGivenUp = true
	for _, e := range t.Episodes {
		if e.HandOver != "" {
			t.endings = append(t.endings, e)
		}
	}
	for _, s := range t.Seen {
		if s.Ask != record.Epochs || s.Broken || s.Refusal != "" || !t.verifies(s, t.verifier.Follow(s.HandOvers...)) {
			continue
		}
		if next := len(s.HandOvers); t.honest(s) && next < len(t.endings) {
			t.hold(OneLog, s.Start < t.endings[next].Until, "%v lacks the hand-over to epoch %d", s, next+1)
		}
	}
	for epoch, h := range t.verifier.HandOvers() {
		if h.Online != nil {
			// The replay demands that the ledger had ended its epoch.
			t.count("hand-overs", "online")
		} else if t.hold(OneLog, epoch < len(t.endings), "nobody made the hand-over to epoch %d", epoch+1) {
			t.count("hand-overs", string(t.endings[epoch].HandOver))
			t.hold(ReceiptsAreFinal, !h.GivesUp || t.endings[epoch].HandOver == record.GivingUp, "epoch %d gives heights up unasked", epoch+1)
		}
	}
}

// mayLose says whether the operators chose to give up receipts of an epoch, said so in the open, and
// had too few disks left to keep them: see docs/operators/restarting.md.
func (t *trial) mayLose(epoch uint64) bool {
	return epoch < uint64(len(t.endings)) && t.endings[epoch].HandOver == record.GivingUp &&
		t.verifier.HandOvers()[epoch].GivesUp && t.lostOrLying(t.endings[epoch].From) > t.Genesis.MaxFaulty()+1
}

// lostOrLying counts the validators whose reports may lack what they had synced.
func (t *trial) lostOrLying(at record.Time) (count int) {
	losses := []record.Harm{record.Wiped, record.Damaged, record.RolledBack}
	for v := range t.Genesis.Validators {
		if t.suffered(record.Lying, v, at) || slices.ContainsFunc(t.Faults, func(f record.Fault) bool {
			return slices.Contains(losses, f.Harm) && f.From <= at && at <= f.Until && slices.Contains(f.Validators, v)
		}) {
			count++
		}
	}
	return count
}

// isLost says whether all that rests on a header was rightly given up.
func (t *trial) isLost(h wire.Header) bool {
	return t.verifier.GivenUpBy(h) != nil && t.mayLose(h.Epoch)
}

// standing is the height of the log whose state a header has. The heights that a drained hand-over
// drops are empty, so they have that of its base.
func (t *trial) standing(epoch, height uint64) uint64 {
	if all := t.verifier.HandOvers(); epoch < uint64(len(all)) && all[epoch].Online == nil {
		return min(height, all[epoch].Base.Height)
	}
	return height
}

// epochAt is the epoch that the validators ran when an exchange ended.
func (t *trial) epochAt(s *Seen) (epoch uint64) {
	for epoch < uint64(len(t.endings)) && s.End >= t.endings[epoch].Until {
		epoch++
	}
	return epoch
}

func (t *trial) admitGivenUp(s *Seen, h wire.Header) {
	t.count("hand-overs", "headers given up")
	t.hold(ReceiptsAreFinal, h.Transactions == 0 || t.isLost(h), "%v: height %d paid something, and a hand-over dropped it", s, h.Height)
	t.hold(OneLog, h.Height > t.verifier.GivenUpBy(h).Base.Height, "%v: height %d is not its hand-over's base", s, h.Height)
	t.hold(OneLog, !t.honest(s) || t.epochAt(s) == h.Epoch, "%v shows height %d, which had been given up", s, h.Height)
}

// mayBeOfDroppedHeight says whether a reply that names no height came between an epoch's base and its end.
func (t *trial) mayBeOfDroppedHeight(s *Seen) bool {
	epoch, all := t.epochAt(s), t.verifier.HandOvers()
	return epoch < uint64(len(all)) && all[epoch].Online == nil &&
		s.End >= time.UnixMilli(int64(all[epoch].Base.Timestamp)).Sub(t.Started)
}
