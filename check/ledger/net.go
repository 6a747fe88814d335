package ledger

import (
	"maps"
	"math"
	"math/big"
	"slices"

	"tidewater/check/wire"
)

// net follows the six steps of docs/reference/ledger.md. It looks at every account again
// after each trade that it takes out, so it is quadratic.
func (s *State) net(signers []uint64, trades []wire.Tx) wire.Outcome {
	netted := wire.Outcome{Tag: wire.Netted, Trades: make([]wire.Outcome, len(trades))}
	n := netting{tentative{s, map[uint64]*big.Int{}}, signers, nil}
	var remaining, takenOut []int
	posted := map[uint64]bool{}
	for i, trade := range trades {
		if netted.Trades[i] = s.admit(signers, trade.Postings); netted.Trades[i].Tag == wire.OK {
			remaining = append(remaining, i)
			n.apply(trade.Postings, 1)
			for _, p := range trade.Postings {
				posted[p.Account] = true
			}
		}
	}
	n.accounts = slices.Sorted(maps.Keys(posted))

	takeOut := func(at int) {
		n.apply(trades[remaining[at]].Postings, -1)
		takenOut = append(takenOut, remaining[at])
		remaining = slices.Delete(remaining, at, at+1)
	}
	unwind := func(hidden funders) {
		for short := n.lowestShort(hidden); short.Set; short = n.lowestShort(hidden) {
			debits := func(p wire.Posting) bool { return p.Account == short.Value && p.Delta < 0 }
			last := len(remaining) - 1
			for !slices.ContainsFunc(trades[remaining[last]].Postings, debits) {
				last--
			}
			takeOut(last)
		}
	}
	unwind(generous)
	isDeclined := func(i int) bool { return s.declines(legsOf(trades[i].Postings)) }
	paysHidden := func(p wire.Posting) bool { return p.Delta > 0 && s.isHidden(signers, p.Account) }
	for _, hidden := range []funders{generous, empty} {
		if !s.isDiscreet() || !slices.ContainsFunc(remaining, isDeclined) && !n.lowestShort(asTheyAre).Set {
			break
		}
		for at := len(remaining) - 1; at >= 0; at-- {
			if slices.ContainsFunc(trades[remaining[at]].Postings, paysHidden) {
				takeOut(at)
			}
		}
		unwind(hidden)
	}

	for _, id := range n.accounts {
		if n.need(id).Sign() > 0 {
			draw, covered := n.cover(id)
			if !covered {
				panic("an account that is not short could not draw")
			}
			netted.Draws = append(netted.Draws, draw)
		}
	}
	for id, held := range n.changed {
		if s.profiles[id].IsMeter && !held.IsInt64() {
			held.SetInt64(math.MaxInt64)
		}
	}
	n.commit()
	s.spendRooms(signers, netted)

	slices.Sort(takenOut)
	for _, i := range takenOut {
		netted.Trades[i] = s.spendRooms(signers, s.settle(signers, trades[i].Postings))
	}
	if s.charter.Version >= 11 {
		s.repay(signers, &netted)
	}
	return netted
}

// repay is step 6.
func (s *State) repay(signers []uint64, netted *wire.Outcome) {
	n, outcomes := netting{tentative{s, map[uint64]*big.Int{}}, signers, nil}, []*wire.Outcome{netted}
	for i := range netted.Trades {
		outcomes = append(outcomes, &netted.Trades[i])
	}
	owed := map[uint64][]*wire.Draw{}
	for _, outcome := range outcomes {
		for i, draw := range outcome.Draws {
			owed[draw.Account] = append(owed[draw.Account], &outcome.Draws[i])
		}
	}
	for len(owed) > 0 {
		ids, isFunder := slices.Sorted(maps.Keys(owed)), map[uint64]bool{}
		for _, draws := range owed {
			isFunder[draws[0].Funder] = true
		}
		id := ids[max(0, slices.IndexFunc(ids, func(id uint64) bool { return !isFunder[id] }))]
		for nth, draw := range slices.Backward(owed[id]) {
			amount := min(draw.Amount, n.held(id).Uint64())
			if nth == 0 && s.hasHiddenFunder(signers, id) && s.profiles[id].Keeper != s.profiles[draw.Funder].Keeper {
				amount = min(amount, draw.Amount-1)
			}
			draw.Amount -= amount
			n.move(id, big.NewInt(-int64(amount)))
			for _, source := range n.sources(id) {
				n.move(source, big.NewInt(min(int64(amount), math.MaxInt64-n.held(source).Int64())))
			}
		}
		delete(owed, id)
	}
	n.commit()
	for _, outcome := range outcomes {
		outcome.Draws = slices.DeleteFunc(outcome.Draws, func(d wire.Draw) bool { return d.Amount == 0 })
		if len(outcome.Draws) == 0 {
			if outcome.Draws = nil; outcome.Tag == wire.Drew {
				outcome.Tag = wire.OK
			}
		}
	}
}

// netting is the tentative state of one net.
type netting struct {
	tentative
	signers  []uint64
	accounts []uint64 // those that have postings, rising
}

// apply adds postings, and what they move on meters, or undoes that if sign is -1.
func (n netting) apply(postings []wire.Posting, sign int64) {
	for _, p := range postings {
		n.move(p.Account, big.NewInt(sign*p.Delta))
		if meter := n.movedMeter(n.signers, p.Account, p.Delta < 0); meter.Set {
			n.move(meter.Value, big.NewInt(sign*p.Delta))
		}
	}
}

// funders is how a net takes the hidden ones.
type funders int

const (
	asTheyAre funders = iota
	generous          // They cover any need below 2^63.
	empty
)

func (n netting) lowestShort(hidden funders) wire.Option {
	// For each source, the sum of the needs on it, and the lowest account with the largest.
	sums, neediest := map[uint64]*big.Int{}, map[uint64]uint64{}
	for _, id := range n.accounts {
		need := n.need(id)
		for _, source := range n.sources(id) {
			if sums[source] == nil {
				sums[source], neediest[source] = new(big.Int), id
			}
			sums[source].Add(sums[source], need)
			if need.Cmp(n.need(neediest[source])) > 0 {
				neediest[source] = id
			}
		}
	}
	for _, id := range n.accounts {
		overdraws := func(source uint64) bool { return sums[source].Cmp(n.held(source)) > 0 && neediest[source] == id }
		need, sources, meter := n.need(id), n.sources(id), n.movedMeter(n.signers, id, true)
		isUncovered := len(sources) == 0 || slices.ContainsFunc(sources, overdraws)
		if hidden != asTheyAre && n.hasHiddenFunder(n.signers, id) {
			isUncovered = hidden == empty
		}
		if meter.Set && n.held(meter.Value).Sign() < 0 || !need.IsInt64() || need.Sign() > 0 && isUncovered {
			return wire.Some(id)
		}
	}
	return wire.Option{}
}
