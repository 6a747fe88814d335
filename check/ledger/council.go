package ledger

import (
	"math"
	"slices"

	"tidewater/check/wire"
)

const maxPending, maxAssets, minValidators = 64, 1 << 16, 4

// council is the part of the state that decrees change. See docs/council.md.
type council struct {
	chain, handOver wire.Digest
	test            bool
	serial          uint64
	charter         *wire.Charter
	assets          []wire.Asset
	suspended       wire.Venues
	pending         []pending
}

// pending is a decree that has passed, and may end the epoch once it is due.
type pending struct {
	due uint64
	*wire.Decree
}

func (c *council) digest() wire.Digest {
	w := wire.Writer{}.Raw(c.chain[:]).Bool(c.test).Raw(c.handOver[:]).Uint(c.serial).Charter(c.charter).Count(len(c.assets))
	for _, asset := range c.assets {
		w = w.Asset(asset)
	}
	w = w.Venues(c.suspended).Count(len(c.pending))
	for _, p := range c.pending {
		w = w.Uint(p.due).Decree(p.Decree)
	}
	return wire.Hash("tidewater/state-council", w)
}

// enact passes a decree whole, or changes nothing.
func (s *State) enact(d *wire.Decree, timestamp uint64) (outcome wire.Outcome) {
	switch {
	case d.Serial == 0 || d.Serial-1 != s.serial:
		return wire.Outcome{Tag: wire.WrongSerial}
	case d.Chain != s.chain || d.HandOver != s.handOver:
		return wire.Outcome{Tag: wire.WrongEpoch}
	case timestamp > d.ValidUntil:
		return wire.Outcome{Tag: wire.DecreeExpired}
	case !s.charter.Approves(d):
		return wire.Outcome{Tag: wire.NotApproved}
	case !s.allows(d):
		return wire.Outcome{Tag: wire.BadOrders}
	}
	s.serial = d.Serial
	for _, o := range d.Orders {
		switch {
		case o.Kind == wire.Suspend:
			s.suspended[o.Number] = true
		case o.Kind == wire.Resume && !d.Has(wire.Rekey, o.Number): // Or the old key would be resumed.
			delete(s.suspended, o.Number)
		case o.Kind == wire.List:
			asset := uint64(len(s.assets))
			s.assets, s.Issued = append(s.assets, o.Asset), append(s.Issued, o.Supply)
			account := s.add(o.Supply, &wire.Profile{Asset: asset, Keeper: o.Number})
			if outcome.Tag == wire.OK {
				outcome = wire.Outcome{Tag: wire.Listed, Asset: asset, Value: account}
			}
		}
	}
	if d.ChangesCharter() {
		due := uint64(math.MaxUint64)
		if notice := s.charter.Parameters["notice_s"]; notice <= (due-timestamp)/1000 {
			due = timestamp + 1000*notice
		}
		s.pending = append(s.pending, pending{due, d})
	}
	return outcome
}

// Follow moves on to the next epoch if the height that has just run ends this one. It gives false
// if that names a decree which is not pending, or not yet due.
func (s *State) Follow(last wire.Header) bool {
	if !last.Ends {
		return true
	}
	i := slices.IndexFunc(s.pending, func(p pending) bool { return p.Digest() == last.Decree })
	if i < 0 || last.Timestamp < s.pending[i].due {
		return false
	}
	d := s.pending[i].Decree
	for _, o := range d.Orders {
		if o.Kind == wire.Rekey && o.Number < uint64(len(s.Venues)) {
			s.Venues[o.Number].MakeRoomForANewKey()
			s.venueTree.touch(o.Number)
		}
		if o.Kind == wire.Resume && d.Has(wire.Rekey, o.Number) {
			delete(s.suspended, o.Number)
		}
	}
	s.charter, _ = s.charter.After(d)
	s.handOver, s.pending = last.Digest(), nil
	s.growVenues()
	return true
}

// Epoch is that of the next height.
func (s *State) Epoch() uint64 { return s.charter.Epoch }

func (c *council) allows(d *wire.Decree) bool {
	next, err := c.charter.After(d)
	if err != nil || len(next.Parameters) > wire.MaxParameters || (d.ChangesCharter() && len(c.pending) == maxPending) {
		return false
	}
	names := map[string]bool{}
	for _, asset := range c.assets {
		names[asset.Name] = true
	}
	for _, o := range d.Orders {
		if !c.allowsOrder(o, names) {
			return false
		}
	}
	// Those who stay must be a quorum of the new committee.
	joiners := slices.DeleteFunc(next.Sitting(), c.charter.Sits)
	isSame := slices.Equal(next.Sitting(), c.charter.Sitting())
	return len(joiners) <= next.MaxFaulty() && (isSame || len(next.Validators) >= minValidators) && c.allowsKeys(d)
}

// allowsOrder adds the name of an asset that is listed to names.
func (c *council) allowsOrder(o wire.Order, names map[string]bool) bool {
	isVenue := o.Number < uint64(len(c.charter.Venues))
	switch o.Kind {
	case wire.Seat:
		return !c.charter.Sits(o.Number)
	case wire.Unseat:
		return c.charter.Sits(o.Number)
	case wire.Admit:
		return true
	case wire.NewCouncil:
		return wire.IsMajority(o.Threshold, int(o.Size))
	case wire.Version:
		return o.Number > c.charter.Version
	case wire.Set:
		for name := range o.Parameters {
			if len(name) > 64 {
				return false
			}
		}
		return true
	case wire.List:
		name, isTaken := o.Asset.Name, names[o.Asset.Name]
		names[name] = true
		return isVenue && !isTaken && len(name) >= 1 && len(name) <= 64 && o.Asset.Decimals <= 18 &&
			o.Supply < 1<<63 && len(names) <= maxAssets
	}
	return isVenue
}

// allowsKeys wants each to be new, but a councillor may stay on.
func (c *council) allowsKeys(d *wire.Decree) bool {
	members := c.charter.Members()
	for i, joiner := range d.Contributions {
		holder := slices.IndexFunc(members, func(m wire.Member) bool { return m.Key == joiner.Key })
		staysOn := joiner.Role == wire.AsCouncillor && holder >= len(members)-len(c.charter.Councillors)
		isRepeated := slices.ContainsFunc(d.Contributions[:i], func(o wire.Contribution) bool { return o.Key == joiner.Key })
		if (holder >= 0 && !staysOn) || isRepeated || !joiner.IsGood(c.test) {
			return false
		}
	}
	return true
}
