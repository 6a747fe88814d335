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

// held is an account's tentative balance, or a meter's room.
func (t tentative) held(id uint64) *big.Int {
	if t.changed[id] == nil {
		t.changed[id] = new(big.Int).SetUint64(t.balances[id])
	}
	return t.changed[id]
}

// move adds to an account or a meter, and gives what it then holds.
func (t tentative) move(id uint64, delta *big.Int) *big.Int { return t.held(id).Add(t.held(id), delta) }

// need is how far an account's tentative balance is below zero.
func (t tentative) need(id uint64) *big.Int {
	if t.held(id).Sign() >= 0 {
		return new(big.Int)
	}
	return new(big.Int).Neg(t.held(id))
}

func (t tentative) commit() {
	for id, balance := range t.changed {
		t.setBalance(id, uint64(balance.Int64()))
	}
}

// isPledged says whether a pledge on the account is in force.
func (s *State) isPledged(id uint64) bool {
	p := s.profiles[id]
	return p.Restriction == wire.Pledged && !s.hasLapsed(p) && !s.administrations[p.Keeper].VoidPledges
}

func (s *State) controller(id uint64) uint64 {
	if s.isPledged(id) {
		return s.profiles[id].Pledge.Venue
	}
	return s.actingKeeper(id)
}

func (s *State) actingKeeper(id uint64) uint64 {
	if administration, has := s.administrations[s.profiles[id].Keeper]; has {
		return administration.By
	}
	return s.profiles[id].Keeper
}

// isShutOut says whether the venue is the account's suspended keeper, which does not administer itself.
func (s *State) isShutOut(venue, id uint64) bool {
	keeper := s.profiles[id].Keeper
	administration, has := s.administrations[keeper]
	return s.charter.Version >= 12 && s.suspended[keeper] && venue == keeper && !(has && administration.By == keeper)
}

func (s *State) refusesDebits(id uint64) bool {
	return s.profiles[id].Restriction == wire.NoDebits || s.profiles[id].Restriction == wire.NoMovements || s.profiles[id].Frozen
}

// actor is the signer on whose right an account moves.
func (s *State) actor(signers []uint64, id uint64) wire.Option {
	if s.controls(signers, id) {
		return wire.Some(s.controller(id))
	}
	if first := slices.IndexFunc(signers, s.profiles[id].HasMandate); first >= 0 && !s.isPledged(id) {
		return wire.Some(signers[first])
	}
	return wire.Option{}
}

// controls says whether a signer acts as the account's controller.
func (s *State) controls(signers []uint64, id uint64) bool {
	keeper, at := s.profiles[id].Keeper, slices.Index(signers, s.controller(id))
	isWithheld := s.charter.Version >= 11 && s.controller(id) != keeper && slices.Contains(signers, keeper)
	return at == 0 || at > 0 && !isWithheld
}

// leg is a posting, or a side of a sweep, which is a debit or a credit even if it is of nothing.
type leg struct {
	wire.Posting
	debit bool
}

// movedMeter is the meter that a debit or a credit of an account moves. In a co-signed batch a
// credit moves none.
func (s *State) movedMeter(signers []uint64, id uint64, debit bool) wire.Option {
	if actor := s.actor(signers, id); actor.Set && actor.Value != s.controller(id) && (debit || len(signers) == 1) {
		return s.profiles[id].Meter(actor.Value)
	}
	return wire.Option{}
}

// allow checks rights, suspensions, restrictions, and then what issuers have stopped.
func (s *State) allow(signers []uint64, legs []leg) wire.Outcome {
	for _, l := range legs {
		if l.debit && !s.actor(signers, l.Account).Set {
			return naming(wire.NotAuthorised, l.Account)
		}
	}
	for _, l := range legs {
		_, isAdministered := s.administrations[s.profiles[l.Account].Keeper]
		isHonoured := s.isPledged(l.Account) && s.honoursPledges[s.profiles[l.Account].Keeper]
		if l.debit && s.isSuspended(l.Account) && !((isAdministered || isHonoured) && s.controls(signers, l.Account) && !s.isHeld(l.Account) && !s.isShutOut(s.controller(l.Account), l.Account)) {
			return naming(wire.Suspended, l.Account)
		}
		if l.debit && !s.controls(signers, l.Account) && s.areMandatesInDoubt(l.Account) {
			return naming(wire.Suspended, l.Account)
		}
	}
	for _, l := range legs {
		if r := s.profiles[l.Account].Restriction; (r == wire.NoMovements && (l.debit || !s.isHidden(signers, l.Account))) || (l.debit && (r == wire.NoDebits || s.isDisputed(l.Account))) {
			return naming(wire.Restricted, l.Account)
		}
	}
	return s.allowByIssuer(legs)
}

// isDiscreet says whether failures keep what their signers may not read.
func (s *State) isDiscreet() bool { return s.isPrivate() && s.charter.Version >= 12 }

func (s *State) isHidden(signers []uint64, id uint64) bool {
	p := s.profiles[id]
	return s.isDiscreet() && !slices.Contains(signers, p.Keeper) && !slices.ContainsFunc(signers, p.HasMandate)
}

func (s *State) hasHiddenFunder(signers []uint64, id uint64) bool {
	p := s.profiles[id]
	return p.Funder.Set && s.isHidden(signers, p.Funder.Value) && !slices.Contains(signers, p.Keeper) && !s.isSuspended(id) && !s.isPledged(id)
}

// declines says whether allowed legs add anything to an account that refuses credits, and so is hidden.
func (s *State) declines(legs []leg) bool {
	return slices.ContainsFunc(legs, func(l leg) bool { return l.Delta > 0 && s.profiles[l.Account].Restriction == wire.NoMovements })
}

// post applies allowed legs tentatively, and checks caps.
func (s *State) post(signers []uint64, legs []leg) (t tentative, failure wire.Outcome) {
	t = tentative{s, map[uint64]*big.Int{}}
	for _, l := range legs {
		t.move(l.Account, big.NewInt(l.Delta))
		if meter := s.movedMeter(signers, l.Account, l.debit); meter.Set {
			if room := t.move(meter.Value, big.NewInt(l.Delta)); room.Sign() < 0 || !room.IsInt64() {
				return t, naming(wire.OverLimit, l.Account)
			}
		}
	}
	return t, failure
}

func legsOf(postings []wire.Posting) (legs []leg) {
	for _, p := range postings {
		legs = append(legs, leg{p, p.Delta < 0})
	}
	return legs
}

// admit gives the failure of a settle that comes before over_limit, if it has one.
func (s *State) admit(signers []uint64, postings []wire.Posting) wire.Outcome {
	sums := map[uint64]*big.Int{}
	for _, p := range postings {
		if !s.isAccount(p.Account) {
			return naming(wire.UnknownAccount, p.Account)
		}
		asset := s.profiles[p.Account].Asset
		if sums[asset] == nil {
			sums[asset] = new(big.Int)
		}
		sums[asset].Add(sums[asset], big.NewInt(p.Delta))
	}
	for _, sum := range sums {
		if sum.Sign() != 0 {
			return wire.Outcome{Tag: wire.Unbalanced}
		}
	}
	return s.allow(signers, legsOf(postings))
}

func (s *State) settle(signers []uint64, postings []wire.Posting) wire.Outcome {
	if failure := s.admit(signers, postings); failure.Tag != wire.OK {
		return failure
	}
	succeeds := func(o wire.Outcome) bool { return o.Tag == wire.OK || o.Tag == wire.Drew }
	t, outcome := s.try(signers, postings, false)
	if s.isDiscreet() {
		if _, readable := s.try(signers, postings, true); !succeeds(readable) {
			return readable
		}
		if !succeeds(outcome) || s.declines(legsOf(postings)) {
			return wire.Outcome{Tag: wire.Declined}
		}
	}
	if succeeds(outcome) {
		t.commit()
	}
	return outcome
}

// try applies admitted postings tentatively, and draws. If it trusts, a hidden funder covers anything.
func (s *State) try(signers []uint64, postings []wire.Posting, trusts bool) (tentative, wire.Outcome) {
	t, outcome := s.post(signers, legsOf(postings))
	if outcome.Tag != wire.OK {
		return t, outcome
	}
	var short []wire.Shortfall
	for _, p := range postings {
		if t.need(p.Account).Sign() == 0 || trusts && s.hasHiddenFunder(signers, p.Account) {
			continue
		}
		if funder := s.grantedFunder(p.Account); funder.Set && s.isSuspendedFunder(p.Account) {
			return t, naming(wire.Suspended, funder.Value)
		}
		switch draw, covered := t.cover(p.Account); {
		case covered:
			outcome.Tag, outcome.Draws = wire.Drew, append(outcome.Draws, draw)
		case s.charter.Version != 9:
			short = append(short, wire.Shortfall{Account: p.Account, Shortfall: t.need(p.Account).Uint64()})
		default:
			return t, naming(wire.InsufficientFunds, p.Account)
		}
	}
	if len(short) > 0 {
		return t, wire.Outcome{Tag: wire.Short, Short: short}
	}
	return t, outcome
}

// grantedFunder is an account's funder, if its keeper may debit that, is not suspended, and has not
// pledged the account.
func (s *State) grantedFunder(id uint64) wire.Option {
	p := s.profiles[id]
	if !p.Funder.Set || s.isSuspended(id) || s.isPledged(id) {
		return wire.Option{}
	}
	if funder := s.profiles[p.Funder.Value]; funder.Keeper == p.Keeper || funder.HasMandate(p.Keeper) {
		return p.Funder
	}
	return wire.Option{}
}

// sources are what a draw for an account takes from: its funder and its keeper's meter on that, if
// there is one. An account that cannot draw has none.
func (s *State) sources(id uint64) []uint64 {
	keeper, funder := s.profiles[id].Keeper, s.grantedFunder(id)
	if !funder.Set || s.isSuspendedFunder(id) || s.refusesDebits(funder.Value) || s.isPledged(funder.Value) {
		return nil
	}
	if meter := s.profiles[funder.Value].Meter(keeper); meter.Set {
		return []uint64{funder.Value, meter.Value}
	}
	return []uint64{funder.Value}
}

// cover draws an account's need, if its sources hold that much.
func (t tentative) cover(id uint64) (draw wire.Draw, covered bool) {
	need, sources := t.need(id), t.sources(id)
	if len(sources) == 0 || slices.ContainsFunc(sources, func(source uint64) bool { return t.held(source).Cmp(need) < 0 }) {
		return draw, false
	}
	for _, source := range sources {
		t.move(source, new(big.Int).Neg(need))
	}
	t.move(id, need)
	return wire.Draw{Account: id, Funder: sources[0], Amount: need.Uint64()}, true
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
	legs := []leg{{wire.Posting{Account: from, Delta: -amount}, true}, {wire.Posting{Account: to, Delta: amount}, false}}
	if failure := s.allow(signers, legs); failure.Tag != wire.OK {
		return failure
	}
	t, failure := s.post(signers, legs)
	if failure.Tag != wire.OK {
		return failure
	}
	if s.declines(legs) {
		return wire.Outcome{Tag: wire.Declined}
	}
	t.commit()
	return wire.Outcome{Tag: wire.Swept, Value: uint64(amount)}
}

// changeSupply is an issue, or a redeem if delta is negative.
func (s *State) changeSupply(signers []uint64, id uint64, delta int64) wire.Outcome {
	if !s.isAccount(id) {
		return naming(wire.UnknownAccount, id)
	}
	asset, legs := &s.assets[s.profiles[id].Asset], legsOf([]wire.Posting{{Account: id, Delta: delta}})
	if asset.Issuer != wire.Some(signers[0]) {
		return naming(wire.NotAuthorised, id)
	}
	if failure := s.allow(signers, legs); failure.Tag != wire.OK && failure.Tag != wire.Halted {
		return failure
	}
	if delta > 0 {
		if asset.Outstanding+uint64(delta) >= 1<<63 {
			return naming(wire.OverLimit, id)
		}
		signers = nil // so that there is no actor, and no meter moves
	}
	t, failure := s.post(signers, legs)
	if failure.Tag != wire.OK {
		return failure
	}
	if need := t.need(id); need.Sign() > 0 {
		return wire.Outcome{Tag: wire.Short, Short: []wire.Shortfall{{Account: id, Shortfall: need.Uint64()}}}
	}
	if s.declines(legs) {
		return wire.Outcome{Tag: wire.Declined}
	}
	t.commit()
	asset.Outstanding += uint64(delta)
	return wire.Outcome{}
}

func (s *State) room(signer, meter uint64, adds bool, amount int64) wire.Outcome {
	switch {
	case !s.exists(meter) || !s.profiles[meter].IsMeter || *s.profiles[meter] == wire.Retired:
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
