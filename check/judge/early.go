package judge

import (
	"slices"

	"tidewater/check/ledger"
	"tidewater/check/wire"
)

const earlyHeights = 128

// early follows the batches that the log has dropped as after_unused, and that must wait for their
// after. It leaves out those that a validator may let go sooner. No run comes near filling the room.
type early struct {
	epoch   uint64
	waiting map[wire.Digest]earlyBatch
	// Liars or wrong clocks can put a height's time in doubt, which holds back a pledgee's debit.
	mayDoubt bool
}

type earlyBatch struct {
	*wire.Batch
	until uint64
}

// next takes a height that has led to state. It gives the batches that the height should have listed.
func (e *early) next(h wire.Header, batches []*wire.Batch, reasons []string, state *ledger.State) (missing []wire.Digest) {
	if e.waiting == nil || e.epoch != h.Epoch || h.Version < 12 {
		e.epoch, e.waiting = h.Epoch, map[wire.Digest]earlyBatch{}
	}
	isCheckpoint := h.Ripening[7]&1 == 1
	isEarly := func(b *wire.Batch) bool {
		return !state.Venues[b.Venue].Used.Covers(wire.Run{First: b.After.Value, Last: b.After.Value})
	}
	isLive := func(b *wire.Batch) bool {
		return !b.Deadline.HasPassed(h.Time()) && !state.Venues[b.Venue].Used.Overlaps(b.Nonces()) &&
			!state.SuspendedKeys()[b.Venue]
	}
	for digest, w := range e.waiting {
		// A batch with a later deadline does not release it.
		outlasts := func(b *wire.Batch) bool {
			return w.Deadline.Set && slices.Contains(b.Signers(), w.Venue) &&
				(!b.Deadline.Set || b.Deadline.Time.IsAfter(w.Deadline.Time))
		}
		isDue := isEarly(w.Batch) && isCheckpoint && h.Height < w.until ||
			!isEarly(w.Batch) && !slices.ContainsFunc(batches, outlasts) && !(e.mayDoubt && state.DebitsAPledge(w.Batch))
		isListed := func(b *wire.Batch) bool { return b.Digest() == digest }
		if isDue && isLive(w.Batch) && !slices.ContainsFunc(batches, isListed) {
			missing = append(missing, digest)
		}
		if isCheckpoint || h.Height >= w.until || !isEarly(w.Batch) || !isLive(w.Batch) {
			delete(e.waiting, digest)
		}
	}
	until := h.Height + earlyHeights
	if isCheckpoint {
		until -= h.Height % earlyHeights
	}
	for i, b := range batches {
		isPlain := b.Slice == nil && b.Part == nil && len(b.Cosigners) == 0
		if reasons[i] != "after_unused" || !isPlain || !isEarly(b) || !isLive(b) {
			continue
		}
		after := wire.Run{First: b.After.Value, Last: b.After.Value}
		if _, waits := e.waiting[b.Digest()]; !waits && !(wire.Runs{b.Nonces()}).Covers(after) {
			e.waiting[b.Digest()] = earlyBatch{b, until}
		}
	}
	return missing
}
