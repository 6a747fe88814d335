package ledger

import (
	"math/big"

	"tidewater/check/wire"
)

const maxRuns = 4096

// Apply runs a verified batch at a height with this timestamp. It gives the result, or else why
// the batch is dropped.
func (s *State) Apply(b *wire.Batch, timestamp uint64) (result wire.Result, dropped string) {
	venue := &s.Venues[b.Venue]
	switch {
	case timestamp > b.ValidUntil:
		return result, "expired"
	case venue.Used.Overlaps(b.Nonces()):
		return result, "nonce_used"
	case b.After.Set && !venue.Used.Covers(wire.Run{First: b.After.Value, Last: b.After.Value}):
		return result, "after_unused"
	}
	used := venue.Used.With(b.Nonces())
	if len(used) > maxRuns {
		return result, "too_many_runs"
	}
	venue.Used = used
	s.venueTree.touch(b.Venue)
	result = wire.Result{Batch: b.Digest(), Venue: b.Venue, FirstNonce: b.FirstNonce, FirstPosition: s.Position}
	for _, tx := range b.Txs {
		result.Outcomes = append(result.Outcomes, s.run(b.Venue, tx))
		s.Position++
	}
	return result, ""
}

func (s *State) run(signer uint64, tx wire.Tx) wire.Outcome {
	switch tx.Kind {
	case wire.Settle:
		return s.settle(signer, tx.Postings)
	case wire.Sweep:
		return s.sweep(signer, tx.Account, tx.To, uint64(tx.Keep))
	case wire.Open:
		return s.open(signer, tx.Asset)
	case wire.Mandate:
		return wire.Outcome{Tag: s.mandate(signer, tx.Account, tx.Venue, tx.Allow)}
	case wire.Funder:
		return wire.Outcome{Tag: s.funder(signer, tx.Account, tx.From)}
	}
	return wire.Outcome{}
}

// refusal gives the first of a settle's failures that does not depend on balances.
func (s *State) refusal(signer uint64, postings []wire.Posting) wire.Tag {
	sums := map[uint64]*big.Int{}
	for _, p := range postings {
		if !s.exists(p.Account) {
			return wire.UnknownAccount
		}
		asset := s.profiles[p.Account].Asset
		if sums[asset] == nil {
			sums[asset] = new(big.Int)
		}
		sums[asset].Add(sums[asset], big.NewInt(p.Delta))
	}
	for _, sum := range sums {
		if sum.Sign() != 0 {
			return wire.Unbalanced
		}
	}
	for _, p := range postings {
		if p.Delta < 0 && !s.mayDebit(signer, p.Account) {
			return wire.NotAuthorised
		}
	}
	return wire.OK
}

func (s *State) settle(signer uint64, postings []wire.Posting) wire.Outcome {
	if tag := s.refusal(signer, postings); tag != wire.OK {
		return wire.Outcome{Tag: tag}
	}
	balances := map[uint64]*big.Int{}
	tentative := func(id uint64) *big.Int {
		if balances[id] == nil {
			balances[id] = new(big.Int).SetUint64(s.balances[id])
		}
		return balances[id]
	}
	for _, p := range postings {
		balance := tentative(p.Account)
		balance.Add(balance, big.NewInt(p.Delta))
	}
	var outcome wire.Outcome
	for _, p := range postings {
		balance, profile := tentative(p.Account), s.profiles[p.Account]
		if balance.Sign() >= 0 {
			continue
		}
		shortfall, funder := new(big.Int).Neg(balance), profile.Funder.Value
		if !profile.Funder.Set || !s.mayDebit(profile.Keeper, funder) || tentative(funder).Cmp(shortfall) < 0 {
			return wire.Outcome{Tag: wire.InsufficientFunds, Value: p.Account}
		}
		tentative(funder).Sub(tentative(funder), shortfall)
		balance.SetInt64(0)
		outcome.Tag = wire.Drew
		outcome.Draws = append(outcome.Draws, wire.Draw{Account: p.Account, Funder: funder, Amount: shortfall.Uint64()})
	}
	for id, balance := range balances {
		s.setBalance(id, uint64(balance.Int64()))
	}
	return outcome
}

func (s *State) sweep(signer, from, to, keep uint64) wire.Outcome {
	switch {
	case !s.exists(from) || !s.exists(to):
		return wire.Outcome{Tag: wire.UnknownAccount}
	case s.profiles[from].Asset != s.profiles[to].Asset:
		return wire.Outcome{Tag: wire.AssetMismatch}
	case !s.mayDebit(signer, from):
		return wire.Outcome{Tag: wire.NotAuthorised}
	}
	amount := s.balances[from] - min(keep, s.balances[from])
	s.setBalance(from, s.balances[from]-amount)
	s.setBalance(to, s.balances[to]+amount)
	return wire.Outcome{Tag: wire.Swept, Value: amount}
}

func (s *State) open(signer, asset uint64) wire.Outcome {
	switch {
	case asset >= uint64(len(s.genesis.Assets)):
		return wire.Outcome{Tag: wire.UnknownAsset}
	case s.Venues[signer].Opened >= s.genesis.OpenQuota:
		return wire.Outcome{Tag: wire.QuotaExceeded}
	}
	s.Venues[signer].Opened++
	return wire.Outcome{Tag: wire.Opened, Value: s.add(0, &wire.Profile{Asset: asset, Keeper: signer})}
}

func (s *State) mandate(signer, id, venue uint64, allow bool) wire.Tag {
	switch {
	case !s.exists(id):
		return wire.UnknownAccount
	case venue >= uint64(len(s.Venues)):
		return wire.UnknownVenue
	case s.profiles[id].Keeper != signer:
		return wire.NotAuthorised
	}
	profile := *s.profiles[id]
	profile.SetMandate(venue, allow)
	s.setProfile(id, &profile)
	return wire.OK
}

func (s *State) funder(signer, id uint64, from wire.Option) wire.Tag {
	switch {
	case !s.exists(id) || (from.Set && !s.exists(from.Value)):
		return wire.UnknownAccount
	case from.Set && s.profiles[id].Asset != s.profiles[from.Value].Asset:
		return wire.AssetMismatch
	case s.profiles[id].Keeper != signer:
		return wire.NotAuthorised
	}
	profile := *s.profiles[id]
	profile.Funder = from
	s.setProfile(id, &profile)
	return wire.OK
}
