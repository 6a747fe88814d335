package judge

import (
	"math"
	"slices"
	"time"

	"tidewater/check/ledger"
	"tidewater/check/wire"
)

// replay runs the log on this check's own ledger, and compares every result, root and read with it.
func (t *trial) replay() {
	state, epoch := ledger.New(t.Genesis), uint64(0)
	waiting := early{mayDoubt: t.hasLiars() || t.FastClocks || len(t.SlowClocks) > 0}
	for height := uint64(1); t.log[height] != nil; height++ {
		entry := t.log[height]
		for ; epoch < entry.Epoch; epoch++ {
			if h := t.verifier.HandOvers()[epoch]; h.Online == nil {
				state.Enter(h)
				t.noteSuspended(state, h.Base)
			} else if h.Base.Height >= height {
				state.TakeDecreed(h.Charter, h.Digest())
			} else if t.hold(OneLog, state.HasEnded(), "the ledger had not ended epoch %d", epoch) {
				state.BeginEpoch(h.Digest())
			}
		}
		t.hold(OneLog, !state.HasEnded(), "height %d comes after the last of its epoch", height)
		var batches []*wire.Batch
		for _, bytes := range entry.Batches {
			if b, err := t.signedBatch(entry.Epoch, bytes); err == nil {
				batches = append(batches, b)
			}
		}
		results, reasons := state.RunHeight(batches, entry.Time())
		for _, note := range entry.Notes() {
			state.Ready(note.Validator, note.Decree, entry.Timestamp)
		}
		t.noteSuspended(state, entry.Header)
		for _, digest := range waiting.next(entry.Header, batches, reasons, state) {
			t.hold(KeepsCommitting, false, "height %d leaves out batch %v, which was waiting", height, digest)
		}
		for i, reason := range reasons {
			if reason != "" {
				t.dropped[drop{batches[i].Digest(), reason}] = true
				t.count("batches ordered and dropped", reason)
			}
		}
		// The views are this ledger's own. Answers to questions are taken from the log.
		logged, _ := entry.Secrets()
		own := state.Secrets
		questions := max(0, len(logged.Answers)-len(own.Answers))
		own.Answers = append(logged.Answers[:questions:questions], own.Answers...)
		secrets := own.Leaves()
		t.hold(SerialResults, wire.ResultsRoot(results, secrets...) == entry.Results, "the outcomes differ at height %d", height)
		t.hold(SerialResults, state.Root() == entry.State, "the state root differs at height %d", height)
		for _, c := range t.claims[height] {
			t.judgeClaim(c, height, state, state.Outstanding())
		}
		delete(t.claims, height)
	}
	for height, claims := range t.claims {
		t.hold(ReadsAreTrue, false, "%v names height %d, which is not in the log", claims[0].by, height)
	}
	supply := state.Outstanding()
	final, fits := state.Supply()
	t.hold(SupplyIsKept, fits && slices.Equal(supply, final), "the supply went from %v to %v", supply, final)
}

func (t *trial) noteSuspended(state *ledger.State, at wire.Header) {
	stamped := time.UnixMilli(int64(at.Timestamp)).Sub(t.Started)
	for venue := range state.SuspendedKeys() {
		t.suspended = append(t.suspended, suspension{venue, at.Height, stamped})
	}
}

func (t *trial) judgeClaim(c claim, height uint64, state *ledger.State, supply []uint64) {
	if c.venue != nil {
		t.hold(ReadsAreTrue, c.venue.Digest() == state.Venues[c.id].Digest(),
			"%v: the nonces of venue %d are not those of height %d", c.by, c.id, height)
		return
	}
	truth := state.Account(c.id)
	t.hold(ReadsAreTrue, *c.account == truth, "%v: account %d at height %d is %+v, not %+v",
		c.by, c.id, height, truth, *c.account)
	most := supply[truth.Asset]
	if truth.IsMeter {
		most = math.MaxInt64 // A room is in no supply.
	}
	t.hold(SupplyIsKept, c.account.Balance <= most, "%v: account %d holds %d", c.by, c.id, int64(c.account.Balance))
}
