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

func TestAWaitingDebitOfAPledgeIsExcusedOnlyWhereTheTimeMayBeInDoubt(t *testing.T) {
	for _, mayDoubt := range []bool{true, false} {
		genesis := *sample(t).Genesis
		genesis.Version = 13
		state, waiting := ledger.New(&genesis), early{mayDoubt: mayDoubt}
		run := func(height uint64, b *wire.Batch) int {
			header := wire.Header{Extension: wire.Extension{Version: 13}, Height: height}
			_, reasons := state.RunHeight([]*wire.Batch{b}, header.Time())
			return len(waiting.next(header, []*wire.Batch{b}, reasons, state))
		}
		keeper := state.Account(0).Keeper
		pledgee := (keeper + 1) % uint64(len(genesis.Venues))
		pledge := wire.Tx{Kind: wire.Restrict, Restriction: wire.Pledged, Pledge: wire.Pledge{Venue: pledgee, Until: 1000}}
		run(1, &wire.Batch{Venue: keeper, Txs: []wire.Tx{pledge}})
		debit := &wire.Batch{Venue: pledgee, FirstNonce: 1, After: wire.Some(0), Txs: []wire.Tx{{Kind: wire.Sweep, To: 1}}}
		if !state.DebitsAPledge(debit) || run(2, debit) != 0 {
			t.Fatal("no debit of a pledge is waiting")
		}
		if missing := run(3, &wire.Batch{Venue: pledgee, Txs: []wire.Tx{{Kind: wire.Noop}}}); (missing == 0) != mayDoubt {
			t.Errorf("may doubt: %v, and %d are missing", mayDoubt, missing)
		}
	}
}
