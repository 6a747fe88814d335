package ledger

import (
	"maps"
	"slices"

	"tidewater/check/wire"
)

const suspensionEpochs = 16

// superseded says which suspensions, drafted on earlier states, can no longer pass.
type superseded struct {
	earlierHandOvers []wire.Digest
	cancelledAt      uint64
	decided          map[uint64]place // by venue
}

type place struct{ epoch, serial uint64 }

func (c *council) decideOn(venue uint64) {
	if c.charter.Version >= 12 {
		decided := map[uint64]place{}
		maps.Copy(decided, c.decided)
		decided[venue], c.decided = place{c.charter.Epoch, c.serial}, decided
	}
}

// stillSuspends says whether a decree is spared the checks of its serial and its hand-over.
func (c *council) stillSuspends(d *wire.Decree) bool {
	handOvers := append(slices.Clone(c.earlierHandOvers), c.handOver)
	at := slices.Index(handOvers, d.HandOver)
	epoch := c.charter.Epoch - uint64(len(handOvers)-1-at)
	isSuperseded := func(o wire.Order) bool {
		last := c.decided[o.Number]
		return o.Kind != wire.Suspend && o.Kind != wire.SuspendKeeping || last.epoch > epoch || last.serial >= d.Serial
	}
	return c.charter.Version >= 12 && d.Chain == c.chain && at >= 0 && c.cancelledAt < d.Serial && d.Serial <= c.serial+1 &&
		len(d.Orders) > 0 && !slices.ContainsFunc(d.Orders, isSuperseded)
}

// carrySuspensions follows an online hand-over.
func (c *council) carrySuspensions(ended *council) {
	if ended.charter.Version < 12 {
		return
	}
	c.superseded = ended.superseded
	all := append(slices.Clone(ended.earlierHandOvers), ended.handOver)
	c.earlierHandOvers = all[max(0, len(all)-suspensionEpochs):]
	for number, member := range ended.charter.Venues {
		if member.Key != c.charter.Venues[number].Key {
			c.decideOn(uint64(number))
		}
	}
}

func (s superseded) put(w wire.Writer) wire.Writer {
	w = w.Count(len(s.earlierHandOvers))
	for _, digest := range s.earlierHandOvers {
		w = w.Raw(digest[:])
	}
	w = w.Uint(s.cancelledAt).Count(len(s.decided))
	for _, venue := range slices.Sorted(maps.Keys(s.decided)) {
		w = w.Uint(venue).Uint(s.decided[venue].epoch).Uint(s.decided[venue].serial)
	}
	return w
}
