package judge

import (
	"testing"

	"tidewater/check/ledger"
	"tidewater/check/wire"
)

func TestAnEarlyBatchMustBeListedOnceItsAfterIsUsed(t *testing.T) {
	for _, isListed := range []bool{true, false} {
		state, waiting := ledger.New(sample(t).Genesis), early{}
		noop := []wire.Tx{{Kind: wire.Noop}}
		first, second := &wire.Batch{Txs: noop}, &wire.Batch{FirstNonce: 1, After: wire.Some(0), Txs: noop}
		run := func(height uint64, batches ...*wire.Batch) int {
			header := wire.Header{Extension: wire.Extension{Version: 12}, Height: height}
			_, reasons := state.RunHeight(batches, header.Time())
			return len(waiting.next(header, batches, reasons, state))
		}
		list := []*wire.Batch{first}
		if isListed {
			list = append(list, second)
		}
		if run(1, second) != 0 || (run(2, list...) == 0) != isListed {
			t.Errorf("listed: %v", isListed)
		}
	}
}
