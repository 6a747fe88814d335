package ledger

import (
	"math/big"
	"slices"

	"tidewater/check/wire"
)

// tentative holds the balances and rooms that one transaction has changed so far.
type tentative struct {
	*State
	changed map[uint64]*big.Int
}

// move adds to an account or a meter, and gives what it then holds.
func (t tentative) move(id uint64, delta *big.Int) *big.Int {
	if t.changed[id] == nil {
		t.changed[id] = new(big.Int).SetUint64(t.balances[id])
	}
	return t.changed[id].Add(t.changed[id], delta)
}

func (t tentative) commit() {
	for id, balance := range t.changed {
		t.setBalance(id, uint64(balance.Int64()))
	}
}

// actor is the signer on whose right an account moves.
func (s *State) actor(signers []uint64, id uint64) wire.Option {
	if keeper := s.profiles[id].Keeper; slices.Contains(signers, keeper) {
		return wire.Some(keeper)
	}
	if first := slices.IndexFunc(signers, s.profiles[id].HasMandate); first >= 0 {
		return wire.Some(signers[first])
	}
	return wire.Option{}
}

// leg is a posting, or a side of a sweep, which is a debit or a credit even if it is of nothing.
type leg struct {
	wire.Posting
	debit bool
}

// post checks rights, suspensions, restrictions and caps, in that order, and applies the legs tentatively.
func (s *State) post(signers []uint64, legs []leg) (t tentative, failure wire.Outcome) {
	for _, l := range legs {
		if l.debit && !s.actor(signers, l.Account).Set {
			return t, naming(wire.NotAuthorised, l.Account)
		}
	}
	for _, l := range legs {
		if keeper := s.profiles[l.Account].Keeper; l.debit && s.suspended[keeper] {
			return t, wire.Outcome{Tag: wire.Suspended, Value: keeper}
		}
	}
	for _, l := range legs {
		if r := s.profiles[l.Account].Restriction; r == wire.NoMovements || (r == wire.NoDebits && l.debit) {
			return t, naming(wire.Restricted, l.Account)
		}
	}
	t = tentative{s, map[uint64]*big.Int{}}
	for _, l := range legs {
		t.move(l.Account, big.NewInt(l.Delta))
		if !l.debit && len(signers) > 1 {
			continue // In a co-signed batch a credit moves no meter.
		}
		actor := s.actor(signers, l.Account)
		if meter := s.profiles[l.Account].Meter(actor.Value); actor.Set && meter.Set {
			if room := t.move(meter.Value, big.NewInt(l.Delta)); room.Sign() < 0 || !room.IsInt64() {
				return t, naming(wire.OverLimit, l.Account)
			}
		}
	}
	return t, failure
}

func (s *State) settle(signers []uint64, postings []wire.Posting) wire.Outcome {
	sums, legs := map[uint64]*big.Int{}, []leg{}
	for _, p := range postings {
		if !s.isAccount(p.Account) {
			return naming(wire.UnknownAccount, p.Account)
		}
		asset := s.profiles[p.Account].Asset
		if sums[asset] == nil {
			sums[asset] = new(big.Int)
		}
		sums[asset].Add(sums[asset], big.NewInt(p.Delta))
		legs = append(legs, leg{p, p.Delta < 0})
	}
	for _, sum := range sums {
		if sum.Sign() != 0 {
			return wire.Outcome{Tag: wire.Unbalanced}
		}
	}
	t, outcome := s.post(signers, legs)
	if outcome.Tag != wire.OK {
		return outcome
	}
	for _, p := range postings {
		if balance := t.changed[p.Account]; balance.Sign() < 0 {
			draw := wire.Draw{Account: p.Account, Funder: s.profiles[p.Account].Funder.Value,
				Amount: new(big.Int).Neg(balance).Uint64()}
			if failure := t.cover(p.Account); failure.Tag != wire.OK {
				return failure
			}
			outcome.Tag, outcome.Draws = wire.Drew, append(outcome.Draws, draw)
		}
	}
	t.commit()
	return outcome
}

// cover draws an account's shortfall from its funder, on the right and the room of its keeper.
func (t tentative) cover(id uint64) (failure wire.Outcome) {
	keeper, funder := t.profiles[id].Keeper, t.profiles[id].Funder
	if !funder.Set || !t.actor([]uint64{keeper}, funder.Value).Set ||
		t.profiles[funder.Value].Restriction != wire.Unrestricted {
		return naming(wire.InsufficientFunds, id)
	}
	if lender := t.profiles[funder.Value].Keeper; t.suspended[lender] {
		return wire.Outcome{Tag: wire.Suspended, Value: lender}
	}
	for _, source := range []wire.Option{funder, t.profiles[funder.Value].Meter(keeper)} {
		if source.Set && t.move(source.Value, t.changed[id]).Sign() < 0 {
			return naming(wire.InsufficientFunds, id)
		}
	}
	t.changed[id].SetInt64(0)
	return failure
}

func (s *State) sweep(signers []uint64, from, to, keep uint64) wire.Outcome {
	switch {
	case !s.isAccount(from):
		return naming(wire.UnknownAccount, from)
	case !s.isAccount(to):
		return naming(wire.UnknownAccount, to)
	case s.profiles[from].Asset != s.profiles[to].Asset:
		return wire.Outcome{Tag: wire.AssetMismatch}
	}
	amount := int64(s.balances[from] - min(keep, s.balances[from]))
	t, failure := s.post(signers, []leg{
		{wire.Posting{Account: from, Delta: -amount}, true}, {wire.Posting{Account: to, Delta: amount}, false}})
	if failure.Tag != wire.OK {
		return failure
	}
	t.commit()
	return wire.Outcome{Tag: wire.Swept, Value: uint64(amount)}
}

func (s *State) room(signer, meter uint64, adds bool, amount int64) wire.Outcome {
	switch {
	case !s.exists(meter) || !s.profiles[meter].IsMeter:
		return naming(wire.UnknownAccount, meter)
	case s.profiles[s.profiles[meter].MeterOf.Account].Keeper != signer:
		return naming(wire.NotAuthorised, meter)
	}
	before, room := int64(s.balances[meter]), big.NewInt(amount)
	if adds {
		room.Add(room, big.NewInt(before))
	}
	if !room.IsInt64() {
		return naming(wire.OverLimit, meter)
	}
	after := max(0, room.Int64())
	s.setBalance(meter, uint64(after))
	return wire.Outcome{Tag: wire.RoomChanged, Change: after - before}
}
