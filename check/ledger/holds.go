package ledger

import (
	"maps"
	"slices"

	"tidewater/check/wire"
)

const (
	mostGraceMs = 24 * 60 * 60 * 1000
	noEndMs     = 1<<53 - 1
)

// holdAll does what a restart does to every venue.
func (s *State) holdAll() {
	for number := range s.Venues {
		s.Venues[number].Reopening = wire.Reopening{Set: true}
		raiseCeiling(&s.Venues[number])
		s.venueTree.touch(uint64(number))
	}
	s.holdThoseDue()
}

// holdThoseDue begins a new hold on each venue that has yet to reopen.
func (s *State) holdThoseDue() {
	holds := map[uint64]wire.Option{}
	for number, venue := range s.Venues {
		if venue.Reopening == (wire.Reopening{Set: true}) {
			holds[uint64(number)] = wire.Option{}
		}
	}
	if len(holds) > 0 {
		s.clearLapsedPledges()
		s.holds = holds
		s.disputePledges(s.nowMs)
	}
}

// dateHolds brings each hold's time down to that of the height which is about to run.
func (s *State) dateHolds(nowMs uint64) {
	if slices.Contains(slices.Collect(maps.Values(s.holds)), wire.Option{}) {
		s.disputePledges(nowMs)
	}
	for venue, since := range s.holds {
		if !since.Set || nowMs < since.Value {
			s.holds[venue] = wire.Some(nowMs)
		}
	}
}

// disputePledges marks each pledge that has a held side, and ends before ms.
func (s *State) disputePledges(ms uint64) {
	for id, p := range s.profiles {
		_, isPledgeeHeld := s.holds[p.Pledge.Venue]
		_, isKeeperHeld := s.holds[p.Keeper]
		if p.Restriction == wire.Pledged && p.Pledge.Until < ms && (isPledgeeHeld || isKeeperHeld) {
			s.amend(p.Keeper, uint64(id), func(p *wire.Profile) { p.Pledge.Disputed = true })
		}
	}
}

func (s *State) clearLapsedPledges() {
	for id, p := range s.profiles {
		if p.Restriction == wire.Pledged && s.hasLapsed(p) {
			s.amend(p.Keeper, uint64(id), func(p *wire.Profile) { p.Restriction, p.Pledge = wire.Unrestricted, wire.Pledge{} })
		}
	}
}

func (s *State) isDisputed(id uint64) bool { return s.profiles[id].Pledge.Disputed && s.isPledged(id) }

// concedes says whether this pledge, from this signer, gives a disputed account to its pledgee.
func (s *State) concedes(signer, id uint64, to wire.Pledge) bool {
	return s.isDisputed(id) && signer == s.actingKeeper(id) && to.Venue == s.profiles[id].Pledge.Venue && to.Until >= noEndMs
}

// isHeld says whether the account's keeper or its asset's issuer is held.
func (s *State) isHeld(id uint64) bool {
	_, isKeeperHeld := s.holds[s.profiles[id].Keeper]
	_, isIssuerHeld := s.holds[s.assetOf(id).Issuer.Value]
	return isKeeperHeld || isIssuerHeld && s.assetOf(id).Issuer.Set
}

// pledgeTime is the earliest of the height's time, and those of the holds and the halt that stop a pledge.
func (c *council) pledgeTime(p *wire.Profile, ms uint64) uint64 {
	asset := c.assets[p.Asset]
	stops := []wire.Option{c.holds[p.Keeper], c.holds[p.Pledge.Venue], asset.HaltedSince}
	if asset.Issuer.Set {
		stops = append(stops, c.holds[asset.Issuer.Value])
	}
	for _, since := range stops {
		if since.Set {
			ms = min(ms, since.Value)
		}
	}
	return ms
}

func (s *State) hasLapsed(p *wire.Profile) bool {
	return p.Pledge.Until < s.pledgeTime(p, s.nowMs) && !p.Pledge.Disputed && !p.Frozen
}

// meetsHold says whether a batch is dropped as on_hold. No transaction of its height has run yet.
func (s *State) meetsHold(b *wire.Batch) bool {
	isDue := func(venue uint64) bool { return s.Venues[venue].Reopening == wire.Reopening{Set: true} }
	if used := s.Venues[b.Venue].Used; b.Txs[0].Kind == wire.Reopen {
		return len(used) > 0 && used[len(used)-1].Last/wire.CycleNonces > idsOf(b).First
	}
	if slices.ContainsFunc(b.Signers(), isDue) && (len(b.Cosigners) > 0 || slices.ContainsFunc(b.Txs, movesMoney)) {
		return true
	}
	return len(s.holds) > 0 && s.anyWaits(b.Signers(), b.Txs)
}

func movesMoney(tx wire.Tx) bool {
	return slices.Contains([]wire.Kind{wire.Settle, wire.Sweep, wire.Net, wire.Issue, wire.Redeem}, tx.Kind)
}

func (s *State) anyWaits(signers []uint64, txs []wire.Tx) bool {
	return slices.ContainsFunc(txs, func(tx wire.Tx) bool {
		if tx.Kind == wire.Sweep || tx.Kind == wire.Redeem {
			return s.waits(signers, tx.Account, false)
		}
		waits := func(p wire.Posting) bool { return p.Delta < 0 && s.waits(signers, p.Account, true) }
		return slices.ContainsFunc(tx.Postings, waits) || s.anyWaits(signers, tx.Trades)
	})
}

// waits says whether a debit of an account by these signers must wait for a hold.
func (s *State) waits(signers []uint64, id uint64, mayDraw bool) bool {
	if !s.exists(id) || s.charter.Version >= 13 && !s.isAccount(id) {
		return false
	}
	p := s.profiles[id]
	isPledgee := p.Restriction == wire.Pledged && slices.Contains(signers, p.Pledge.Venue)
	hasHeldFunder := mayDraw && !isPledgee && !s.isSuspended(id) && p.Funder.Set && s.isHeld(p.Funder.Value) &&
		(s.profiles[p.Funder.Value].Keeper == p.Keeper || s.profiles[p.Funder.Value].HasMandate(p.Keeper))
	administration, isAdministered := s.administrations[p.Keeper]
	return (s.isHeld(id) || hasHeldFunder) && slices.ContainsFunc(signers, func(signer uint64) bool {
		return signer == p.Keeper || p.HasMandate(signer) || isAdministered && administration.By == signer || isPledgee
	})
}

// reopen carries out the reopen of a batch that has committed.
func (s *State) reopen(b *wire.Batch) {
	s.Venues[b.Venue].Reopening = wire.Reopening{Set: true, At: wire.Some(idsOf(b).First)}
	delete(s.holds, b.Venue)
}

// extendPledges gives time to each pledge whose clock a hold or a halt had stopped before this height.
func (s *State) extendPledges(before *council) {
	for id, p := range s.profiles {
		if p.Restriction != wire.Pledged || p.Pledge.Disputed {
			continue
		}
		since, next := before.pledgeTime(p, s.nowMs), s.pledgeTime(p, s.nowMs)
		grace := min(s.nowMs-since, mostGraceMs)
		if s.charter.Version >= 13 && before.assets[p.Asset].HaltedSince.Set {
			grace = mostGraceMs
		}
		if until := s.nowMs + grace; next > since && since <= p.Pledge.Until && p.Pledge.Until < until {
			s.amend(p.Keeper, uint64(id), func(p *wire.Profile) { p.Pledge.Until = until })
		} else if next < since && p.Pledge.Until < since && !p.Frozen {
			s.amend(p.Keeper, uint64(id), func(p *wire.Profile) { p.Restriction, p.Pledge = wire.Unrestricted, wire.Pledge{} })
		}
	}
}
