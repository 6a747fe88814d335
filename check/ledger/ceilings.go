package ledger

import (
	"cmp"
	"slices"

	"tidewater/check/wire"
)

const (
	firstCeiling  = 5_000_000_000_000
	idsForAKey    = 100_000_000_000
	forgottenFrom = 17_000_000_000_000
	mostRestored  = maxRuns - maxOpen
)

// passesCeiling says whether a batch takes an id that some signer cannot reach.
func (s *State) passesCeiling(b *wire.Batch) bool {
	isOut := func(venue, id uint64) bool { return s.Venues[venue].Ceiling.Set && id >= s.Venues[venue].Ceiling.Value }
	for _, n := range b.Numbers() {
		if isOut(n.Venue, n.Number) {
			return true
		}
	}
	return isOut(b.Venue, idsOf(b).Last)
}

func ceilingAbove(fresh uint64) uint64 {
	return min(max(fresh+idsForAKey, firstCeiling), wire.NumberLimit)
}

func firstFreshID(venue *wire.VenueLeaf) uint64 {
	if len(venue.Used) == 0 {
		return 0
	}
	return venue.Used[len(venue.Used)-1].Last/wire.CycleNonces + 1
}

func raiseCeiling(venue *wire.VenueLeaf) {
	venue.Ceiling.Set, venue.Ceiling.Value = true, max(venue.Ceiling.Value, ceilingAbove(firstFreshID(venue)))
}

// allowForLostRaises lifts each ceiling as far as the epochs that a restart skips could have.
func (s *State) allowForLostRaises(h *wire.HandOver) {
	skipped := min(h.Charter.Epoch-h.Base.Epoch-1, wire.NumberLimit/idsForAKey)
	for number := range s.Venues {
		ceiling := &s.Venues[number].Ceiling.Value
		*ceiling = min(*ceiling+skipped*idsForAKey, wire.NumberLimit)
	}
}

// giveCeilings gives one to each venue that has none, and first restores the ids that it had freed.
func (s *State) giveCeilings(charter *wire.Charter) {
	for number := range s.Venues {
		if venue := &s.Venues[number]; charter.Version >= 12 && !venue.Ceiling.Set {
			restore(venue, freedIDs(venue, uint64(number), charter))
			raiseCeiling(venue)
			s.venueTree.touch(uint64(number))
		}
	}
}

func freedIDs(venue *wire.VenueLeaf, number uint64, charter *wire.Charter) (ids []wire.Run) {
	for place, series := range charter.Series {
		if series.Venue != number {
			continue
		}
		at := slices.IndexFunc(venue.Erased, func(e wire.Erased) bool { return e.Place == uint64(place) })
		if at < 0 {
			ids = append(ids, wire.Run{First: series.From, Last: wire.NumberLimit - 1})
			continue
		}
		for _, run := range venue.Erased[at].Nonces {
			ids = append(ids, wire.Run{First: run.First / wire.CycleNonces, Last: run.Last / wire.CycleNonces})
		}
	}
	return ids
}

func restore(venue *wire.VenueLeaf, freed []wire.Run) {
	limit, runs := max(forgottenFrom, ceilingAbove(firstFreshID(venue))), slices.Clone(venue.Used)
	for _, ids := range freed {
		if ids.Last >= limit {
			venue.Reopening = wire.Reopening{Set: true}
		}
		if ids.First < limit {
			runs = append(runs, wire.Run{First: wire.NoncesOf(ids.First).First, Last: wire.NoncesOf(min(ids.Last, limit-1)).Last})
		}
	}
	runs = union(runs)
	var gaps []wire.Run
	for i := 1; i < len(runs); i++ {
		gaps = append(gaps, wire.Run{First: runs[i-1].Last + 1, Last: runs[i].First - 1})
	}
	slices.SortFunc(gaps, func(a, b wire.Run) int {
		return cmp.Or(cmp.Compare(a.Last-a.First, b.Last-b.First), cmp.Compare(b.First, a.First))
	})
	used := union(append(runs, gaps[:max(0, len(runs)-max(mostRestored, len(venue.Used)))]...))
	venue.Used, venue.Erased = used, nil
	venue.Open = slices.DeleteFunc(slices.Clone(venue.Open), func(o wire.OpenCycle) bool { return used.Covers(wire.NoncesOf(o.Number)) })
}

func union(runs []wire.Run) (set wire.Runs) {
	slices.SortFunc(runs, func(a, b wire.Run) int { return cmp.Compare(a.First, b.First) })
	for _, run := range runs {
		if last := len(set) - 1; last >= 0 && (run.First <= set[last].Last || run.First-1 == set[last].Last) {
			set[last].Last = max(set[last].Last, run.Last)
		} else {
			set = append(set, run)
		}
	}
	return set
}
