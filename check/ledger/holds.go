package ledger

import (
	"maps"
	"slices"

	"tidewater/check/wire"
)

const mostGraceMs = 24 * 60 * 60 * 1000

// holdAll does what a restart does to every venue. One that is held already keeps its time.
func (s *State) holdAll() {
	for number := range s.Venues {
		venue := uint64(number)
		s.holds[venue] = s.holds[venue]
		s.Venues[venue].Reopening = wire.Reopening{Set: true}
		raiseCeiling(&s.Venues[venue])
		s.venueTree.touch(venue)
	}
}

// dateHolds brings each hold's time down to that of the height which is about to run.
func (s *State) dateHolds(nowMs uint64) {
	for venue, since := range s.holds {
		if !since.Set || nowMs < since.Value {
			s.holds[venue] = wire.Some(nowMs)
		}
	}
}

func (s *State) isHeld(id uint64) bool {
	_, has := s.holds[s.profiles[id].Keeper]
	return has
}

// pledgeTime is the time by which a pledge on this account is judged.
func (s *State) pledgeTime(id uint64) uint64 {
	if since := s.holds[s.profiles[id].Keeper]; since.Set {
		return min(since.Value, s.nowMs)
	}
	return s.nowMs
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
	if !s.exists(id) {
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
	before := maps.Clone(s.holds)
	delete(s.holds, b.Venue)
	s.extendPledges(before)
}

// extendPledges gives time to the pledgees of each venue that was held before, and no longer is.
func (s *State) extendPledges(before map[uint64]wire.Option) {
	if len(before) == len(s.holds) {
		return
	}
	for id, p := range s.profiles {
		since, wasHeld := before[p.Keeper]
		until := s.nowMs + min(s.nowMs-since.Value, mostGraceMs)
		if wasHeld && !s.isHeld(uint64(id)) && p.Restriction == wire.Pledged && since.Value <= p.Pledge.Until && p.Pledge.Until < until {
			extended := *p
			extended.Pledge.Until = until
			s.setProfile(uint64(id), &extended)
		}
	}
}
