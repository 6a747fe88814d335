package wire

import (
	"errors"
	"maps"
	"slices"
)

// The limits of a net.
const MaxNetTrades, MaxNetPostings = 8192, 32768

// PreviewsLedger says whether the chain has the rules of the section "The preview" in docs/ledger.md.
func (g *Genesis) PreviewsLedger() bool { return slices.Contains(g.Protocol.Preview, "ledger") }

// checkPreview refuses the previews whose formats this check does not know.
func (g *Genesis) checkPreview() error {
	if len(g.Protocol.Preview) > 0 && !(g.Test && slices.Equal(g.Protocol.Preview, []string{"ledger"})) {
		return errors.New(`the only preview that this check knows is "ledger", on a test chain`)
	}
	return nil
}

// previewID is the id of the chain that would have this id with no preview.
func (g *Genesis) previewID(id Digest) Digest {
	if len(g.Protocol.Preview) == 0 {
		return id
	}
	w := Writer{}.Raw(id[:]).Count(len(g.Protocol.Preview))
	for _, name := range slices.Sorted(slices.Values(g.Protocol.Preview)) {
		w = w.Bytes([]byte(name))
	}
	return Hash("tidewater/preview", w)
}

// FirstCouncil is the digest of the council's state at the genesis of a chain that has no council
// and no names. No decree can pass there, so it never changes.
func (g *Genesis) FirstCouncil(accounts uint64, supply []uint64) Digest {
	const serial, epoch, version, empty = 0, 0, 10, 0
	chain, p := g.ChainID(), g.Protocol
	w := Writer{}.Raw(chain[:]).Bool(g.Test).Uint(g.OpenQuota)
	w = w.Uint(accounts + g.OpenQuota*uint64(len(g.Venues))).Raw(chain[:]).Uint(serial)

	parameters := map[string]uint64{
		"collection_depth": p.CollectionDepth, "anchors_per_round": p.AnchorsPerRound,
		"anchor_pool_percent": p.AnchorPoolPercent, "leader_set_size": p.LeaderSetSize,
		"extra_acks_percent": p.ExtraAcksPercent, "height_weight": p.HeightWeight,
		"checkpoint_heights": p.CheckpointHeights, "checkpoint_transactions": p.CheckpointTransactions,
	}
	w = w.Uint(epoch).Uint(version).Count(len(parameters))
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		w = w.Bytes([]byte(name)).Uint(parameters[name])
	}
	w = w.Count(len(g.Validators))
	for number, validator := range g.Validators {
		w = w.Count(number).Raw(validator.Key[:]).Count(empty)
	}
	w = w.Count(len(g.Venues))
	for _, key := range g.Venues {
		w = w.Raw(key[:]).Count(empty)
	}
	// No venue is removed, there are no series, and the council is of nobody.
	w = w.Count(empty).Count(empty).Byte(0).Count(empty)

	w = w.Count(len(g.Assets))
	for index, asset := range g.Assets {
		name, decimals := assetParts(asset)
		w = w.Bytes([]byte(name)).Byte(decimals).Bool(false).Bool(false).Uint(supply[index])
	}
	// Nothing is suspended or pending.
	return Hash("tidewater/state-council", w.Count(empty).Count(empty).Bool(false))
}

// readTrades reads the body of a net.
func readTrades(r *Reader) []Tx {
	postings := 0
	trades := listOfAtMost(r, MaxNetTrades, func(r *Reader) Tx {
		trade := readTxUpTo(r, Settle)
		postings += len(trade.Postings)
		return trade
	})
	if len(trades) == 0 || postings > MaxNetPostings {
		r.fail("a net with no trades, or too many postings")
	}
	return trades
}

func readTradeOutcome(r *Reader) Outcome {
	if len(r.rest) > 0 && !slices.Contains([]byte{byte(OK), byte(Drew), failed}, r.rest[0]) {
		r.fail("a trade with an outcome that no settle has")
	}
	return readOutcome(r)
}

func isNet(tx Tx) bool { return tx.Kind == Net }

// checkKinds refuses a batch that has a net, on a chain that has none.
func (v *Verifier) checkKinds(b *Batch) error {
	if !v.Genesis.PreviewsLedger() && slices.ContainsFunc(b.Txs, isNet) {
		return errors.New("malformed_batch")
	}
	return nil
}

// checkOutcomes refuses results that have an outcome of the preview, on any other chain.
func (v *Verifier) checkOutcomes(results ...Result) error {
	isNew := func(o Outcome) bool { return o.Tag == Netted || o.Tag == Short }
	for _, result := range results {
		if !v.Genesis.PreviewsLedger() && slices.ContainsFunc(result.Outcomes, isNew) {
			return errors.New("an outcome that this chain does not have")
		}
	}
	return nil
}

// isRootOf says whether a summary has this chain's form, and is of that state.
func (v *Verifier) isRootOf(s Summary, state Digest) bool {
	return s.HasCouncil == v.Genesis.PreviewsLedger() && s.Root() == state
}
