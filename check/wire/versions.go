package wire

import (
	"errors"
	"slices"
)

// NewestVersion is the last protocol that this check knows.
const NewestVersion = 13

// The limits of a net.
const MaxNetTrades, MaxNetPostings = 8192, 32768

// IsProtocol9 says whether the chain began with the first release's formats and rules.
func (g *Genesis) IsProtocol9() bool { return g.Version == 9 }

// checkVersion refuses a genesis whose formats this check does not know.
func (g *Genesis) checkVersion() error {
	isNamed := func(m Member) bool { return m.Name != "" }
	isDescribed := func(a Asset) bool { return a.Kind.Set || a.Issuer.Set }
	hasStrangeIssuer := func(a Asset) bool { return a.Issuer.Set && a.Issuer.Value >= uint64(len(g.Venues)) }
	switch {
	case g.Version < 9 || g.Version > NewestVersion:
		return errors.New("this check knows only protocols 9 to 13")
	case len(g.Protocol.Preview) > 0 && (!g.Test || g.Version >= 12):
		return errors.New("only a test chain before protocol 12 may have a preview")
	case g.IsProtocol9() && (g.Council != nil || slices.ContainsFunc(g.FirstCharter().Members(), isNamed)):
		return errors.New("protocol 9 has no council and no names")
	case g.IsProtocol9() && slices.ContainsFunc(g.FirstAssets(), isDescribed):
		return errors.New("protocol 9 has no kinds and no issuers")
	case slices.ContainsFunc(g.FirstAssets(), hasStrangeIssuer):
		return errors.New("an issuer is no venue")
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

func needsProtocol10(tx Tx) bool { return tx.Kind >= Net || tx.Restriction == Pledged }

func mustBeAlone(tx Tx) bool { return tx.Kind == Net || tx.Kind == Decreed || tx.Kind == Reopen }

// checkKinds refuses a batch of protocol 9 that has a later transaction, or whose chain never ran that protocol.
func (v *Verifier) checkKinds(b *Batch) error {
	if b.IsProtocol9 && (slices.ContainsFunc(b.Txs, needsProtocol10) || !v.Genesis.IsProtocol9()) {
		return errors.New("malformed_batch")
	}
	return nil
}

// checkOutcomes refuses results that have a later protocol's outcome, at a height of protocol 9.
func (h Header) checkOutcomes(results ...Result) error {
	isNew := func(o Outcome) bool { return o.Tag == Netted || o.Tag == Listed || o.Tag >= Short }
	for _, result := range results {
		if !h.IsExtended && slices.ContainsFunc(result.Outcomes, isNew) {
			return errors.New("an outcome that this chain does not have")
		}
	}
	return nil
}

// hasState says whether a summary has the form of this height's protocol, and is of its state.
func (h Header) hasState(s Summary) bool {
	return s.HasCouncil == h.IsExtended && s.Root() == h.State
}
