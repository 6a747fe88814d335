package wire

import (
	"errors"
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
	if !g.PreviewsLedger() && g.coverFounders(Digest{}) != (Digest{}) {
		return errors.New("a council and names need that preview")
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

// isPreview is true of a net and of a decree, each of which is alone in its batch.
func isPreview(tx Tx) bool { return tx.Kind >= Net }

// checkKinds refuses a batch that has a net or a decree, on a chain that has none.
func (v *Verifier) checkKinds(b *Batch) error {
	if !v.Genesis.PreviewsLedger() && slices.ContainsFunc(b.Txs, isPreview) {
		return errors.New("malformed_batch")
	}
	return nil
}

// checkOutcomes refuses results that have an outcome of the preview, on any other chain.
func (v *Verifier) checkOutcomes(results ...Result) error {
	isNew := func(o Outcome) bool { return o.Tag == Netted || o.Tag == Listed || o.Tag >= Short }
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
