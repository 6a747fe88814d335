package ledger

import (
	"encoding/binary"
	"slices"

	"tidewater/check/wire"
)

func idsOf(b *wire.Batch) wire.Run {
	return wire.Run{First: b.Nonces().First / wire.CycleNonces, Last: b.Nonces().Last / wire.CycleNonces}
}

func isLoneNoop(b *wire.Batch) bool {
	return len(b.Cosigners) == 0 && len(b.Txs) == 1 && b.Txs[0].Kind == wire.Noop
}

// meetsBar says whether a batch may not commit because some signer has barred its id.
func (s *State) meetsBar(b *wire.Batch) bool {
	isBarred := func(venue uint64, ids wire.Run) bool {
		return slices.ContainsFunc(s.Venues[venue].Barred, func(r wire.Run) bool { return r.First <= ids.Last && ids.First <= r.Last })
	}
	for _, n := range b.Numbers() {
		if isBarred(n.Venue, wire.Run{First: n.Number, Last: n.Number}) {
			return true
		}
	}
	return isBarred(b.Venue, idsOf(b)) && !s.withdraws(b)
}

// withdraws tells a withdrawal from a cycle's batch of one noop.
func (s *State) withdraws(b *wire.Batch) bool {
	isOpen := slices.ContainsFunc(s.Venues[b.Venue].Open, func(o wire.OpenCycle) bool { return o.Number == idsOf(b).First })
	return isLoneNoop(b) && b.Signing == 0 && !b.After.Set && (b.Part == nil || b.Part.Cycle == wire.Digest{} || isOpen)
}

// bar does what a revocation does, or a withdrawal that was dropped as suspended.
func (s *State) bar(b *wire.Batch, reason string) {
	venue, ids := &s.Venues[b.Venue], idsOf(b)
	switch {
	case s.charter == nil || s.charter.Version < 11 || len(venue.Barred) == wire.MaxBarred:
		return
	case b.Part == nil || b.Deadline.Set || !isLoneNoop(b):
		return
	case b.After == wire.Some(b.FirstNonce):
		id := 1<<48 + binary.BigEndian.Uint64(b.Part.Cycle[:])>>16
		ids = wire.Run{First: id, Last: id}
	case b.After.Set || reason != "suspended" || b.Part.Cycle != wire.Digest{}:
		return
	}
	at := 0
	for ; at < len(venue.Barred) && venue.Barred[at].First <= ids.First; at++ {
		ids.First = max(ids.First, venue.Barred[at].Last+1)
	}
	if at < len(venue.Barred) {
		ids.Last = min(ids.Last, venue.Barred[at].First-1)
	}
	if ids.First <= ids.Last {
		venue.Barred = slices.Insert(slices.Clone(venue.Barred), at, ids)
		s.venueTree.touch(b.Venue)
	}
}

// release removes the range that has this id, once all of it is used.
func release(venue *wire.VenueLeaf, id uint64) {
	venue.Barred = slices.DeleteFunc(slices.Clone(venue.Barred), func(r wire.Run) bool {
		return r.First <= id && id <= r.Last && venue.Used.Covers(wire.Run{First: wire.NoncesOf(r.First).First, Last: wire.NoncesOf(r.Last).Last})
	})
}
