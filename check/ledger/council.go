package ledger

import (
	"maps"
	"math"
	"slices"
	"strings"

	"tidewater/check/wire"
)

const maxAssets, maxSeries, minValidators, maxNotice = 1 << 16, 4096, 4, 90 * 24 * 60 * 60

// council is the part of the state that decrees change. A decree is tried on a copy.
type council struct {
	genesis                  *wire.Genesis
	chain, handOver          wire.Digest
	accountLimit, serial     uint64
	charter                  *wire.Charter
	assets                   []wire.Asset
	suspended, suspendedKeys wire.Numbers
	honoursPledges           wire.Numbers                   // the suspended venues whose pledgees keep their rights
	administrations          map[uint64]wire.Administration // by suspended venue
	holds                    map[uint64]wire.Option         // by held venue, the time at which its pledges stand
	pending                  *wire.Decree                   // or nil
	due                      uint64
	ready                    wire.Numbers
	listers                  map[uint64]wire.Lister
	superseded
}

func (s *State) foundCouncil() {
	g := s.genesis
	s.council = council{genesis: g, chain: g.ChainID(), handOver: g.ChainID(), charter: g.FirstCharter(), assets: g.FirstAssets(),
		accountLimit: uint64(len(s.balances)) + g.OpenQuota*uint64(len(g.Venues)),
		suspended:    wire.Numbers{}, suspendedKeys: wire.Numbers{}, honoursPledges: wire.Numbers{}, holds: map[uint64]wire.Option{},
		administrations: map[uint64]wire.Administration{}, listers: map[uint64]wire.Lister{}}
	supply, _ := s.Supply()
	for asset := range s.assets {
		s.assets[asset].Outstanding = supply[asset]
	}
}

// Enter takes the state at a hand-over's base into the new epoch, whose charter decides the rules.
func (s *State) Enter(h *wire.HandOver) {
	ended := s.council.copy()
	for venue := range h.SuspendsAccounts {
		ended.suspended[venue] = true
		delete(ended.honoursPledges, venue)
	}
	for venue := range h.Suspends {
		ended.suspend(venue, h.HonoursPledges[venue])
	}
	for uint64(len(s.balances)) < h.Retires.Value {
		s.add(0, &wire.Retired)
		ended.accountLimit++
	}
	s.renewQuotas(&ended, h.Charter)
	s.begin(ended.under(h.Charter), h.Digest())
	if h.Restarts(s.handOvers) {
		s.allowForLostRaises(h)
		s.holdAll()
	}
	s.handOvers = append(s.handOvers, h)
}

// renewQuotas starts the quota of each venue that gets a new key afresh, if all of them fit.
func (s *State) renewQuotas(ended *council, next *wire.Charter) {
	usual := s.genesis.OpenQuota
	if ended.accountLimit+next.QuotasRenewed(s.charter, usual)+next.QuotasGained(s.charter, usual) <= wire.RenewalLimit {
		for _, venue := range next.Renewable(s.charter) {
			s.Venues[venue].Opened = 0
			s.venueTree.touch(venue)
			ended.accountLimit += next.Quota(venue, usual)
		}
	}
}

// Outstanding is how much of each asset the genesis, the decrees and the issuers have made.
func (s *State) Outstanding() (amounts []uint64) {
	for _, asset := range s.assets {
		amounts = append(amounts, asset.Outstanding)
	}
	return amounts
}

func (c council) copy() council {
	c.assets, c.suspended, c.suspendedKeys = slices.Clone(c.assets), maps.Clone(c.suspended), maps.Clone(c.suspendedKeys)
	c.administrations, c.honoursPledges = maps.Clone(c.administrations), maps.Clone(c.honoursPledges)
	c.holds, c.listers = maps.Clone(c.holds), maps.Clone(c.listers)
	return c
}

func (c *council) digest() wire.Digest {
	w := wire.Writer{}.Raw(c.chain[:]).Bool(c.genesis.Test).Uint(c.genesis.OpenQuota).Uint(c.accountLimit)
	w = w.Raw(c.handOver[:]).Uint(c.serial).Charter(c.charter).Count(len(c.assets))
	for _, asset := range c.assets {
		w = w.Asset(asset)
	}
	w = w.Set(c.suspended).Set(c.suspendedKeys).Count(len(c.administrations))
	for _, venue := range slices.Sorted(maps.Keys(c.administrations)) {
		w = w.Uint(venue).Uint(c.administrations[venue].By).Bool(c.administrations[venue].VoidPledges)
	}
	if w = w.Bool(c.pending != nil); c.pending != nil {
		w = w.Uint(c.due).Set(c.ready).Decree(c.pending)
	}
	if c.charter.Version >= 12 {
		w = w.Set(c.honoursPledges).Count(len(c.holds))
		for _, venue := range slices.Sorted(maps.Keys(c.holds)) {
			w = w.Uint(venue).Option(c.holds[venue])
		}
		halts, count := wire.Writer{}, 0
		for number, asset := range c.assets {
			if asset.HaltedSince.Set {
				halts, count = halts.Count(number).Uint(asset.HaltedSince.Value), count+1
			}
		}
		w = w.Count(count).Raw(halts).Count(len(c.listers))
		for _, venue := range slices.Sorted(maps.Keys(c.listers)) {
			w = w.Uint(venue).Text(c.listers[venue].Prefix).Uint(c.listers[venue].Count)
		}
		w = c.superseded.put(w)
	}
	return wire.Hash("tidewater/state-council", w)
}

func (c *council) suspend(venue uint64, honoursPledges bool) {
	c.suspended[venue], c.suspendedKeys[venue] = true, true
	if delete(c.honoursPledges, venue); honoursPledges {
		c.honoursPledges[venue] = true
	}
}

// isSuspended is also true of a held account, for the few debits that were not dropped.
func (s *State) isSuspended(id uint64) bool {
	return s.suspended[s.profiles[id].Keeper] || s.isHeld(id)
}

// enact passes a decree whole, or changes nothing.
func (s *State) enact(d *wire.Decree, now wire.Time) (outcome wire.Outcome) {
	switch stands := s.stillSuspends(d); {
	case !stands && (d.Serial == 0 || d.Serial-1 != s.serial):
		return wire.Outcome{Tag: wire.WrongSerial}
	case !stands && (d.Chain != s.chain || d.HandOver != s.handOver):
		return wire.Outcome{Tag: wire.WrongEpoch}
	case now.IsAfter(d.Deadline):
		return wire.Outcome{Tag: wire.DecreeExpired}
	case !s.charter.Approves(d):
		return wire.Outcome{Tag: wire.NotApproved}
	}
	after, asset := s.council.copy(), uint64(len(s.assets))
	if !after.obey(d, now.Ms) {
		return wire.Outcome{Tag: wire.BadOrders}
	}
	s.council = after
	for _, o := range d.Orders {
		if o.Kind == wire.List {
			account := s.add(o.Asset.Outstanding, &wire.Profile{Asset: asset, Keeper: o.Number})
			if outcome.Tag == wire.OK {
				outcome = wire.Outcome{Tag: wire.Listed, Asset: asset, Value: account}
			}
			asset++
		}
	}
	return outcome
}

// Ready counts a validator's note, after the decrees of a height with this timestamp.
func (s *State) Ready(validator uint64, decree wire.Digest, timestamp uint64) {
	if s.pending != nil && s.charter.Sits(validator) && s.pending.Digest() == decree && timestamp >= s.due {
		s.ready[validator] = true
	}
}

// HasEnded says whether the height that has just run, with its notes, is the last of its epoch.
func (s *State) HasEnded() bool {
	return s.pending != nil && len(s.ready) >= len(s.charter.Validators)-s.charter.MaxFaulty()
}

// BeginEpoch goes on from an epoch that has ended.
func (s *State) BeginEpoch(handOver wire.Digest) {
	s.TakeDecreed(s.nextEpoch().charter, handOver)
}

// TakeDecreed begins the epoch of an online hand-over. A restart may have gone back below its decree.
func (s *State) TakeDecreed(next *wire.Charter, handOver wire.Digest) {
	ended := s.council.copy()
	if s.charter.Version >= 12 {
		s.renewQuotas(&ended, next)
	}
	begun := ended.under(next)
	begun.carrySuspensions(&ended)
	s.begin(begun, handOver)
}

func latestThatFit(all []wire.Erased) []wire.Erased {
	room := 8194
	for i, erased := range slices.Backward(all) {
		if room -= 1 + len(erased.Nonces); room < 0 {
			return all[i+1:]
		}
	}
	return all
}

func (s *State) begin(next council, handOver wire.Digest) {
	for i, series := range next.charter.Series[len(s.charter.Series):] {
		venue := &s.Venues[series.Venue]
		if s.charter.Version >= 11 {
			erased := wire.Erased{Place: uint64(len(s.charter.Series) + i), Nonces: venue.Used.AtOrAbove(series.From * wire.CycleNonces)}
			venue.Erased = latestThatFit(append(slices.Clone(venue.Erased), erased))
		}
		venue.Used = venue.Used.Below(series.From * wire.CycleNonces)
		venue.Open = slices.DeleteFunc(slices.Clone(venue.Open), func(o wire.OpenCycle) bool { return o.Number >= series.From })
		s.venueTree.touch(series.Venue)
	}
	for len(s.Venues) < len(next.charter.Venues) {
		s.venueTree.touch(uint64(len(s.Venues)))
		s.Venues = append(s.Venues, wire.VenueLeaf{})
	}
	s.giveCeilings(next.charter)
	for number, member := range s.charter.Venues {
		if member.Key != next.charter.Venues[number].Key {
			s.Venues[number].Barred = nil
			if next.charter.Version >= 12 {
				raiseCeiling(&s.Venues[number])
			}
			s.venueTree.touch(uint64(number))
		}
	}
	isUpgrade := s.charter.Version < 12 && next.charter.Version >= 12
	s.council = next
	s.handOver = handOver
	if isUpgrade {
		s.holdThoseDue()
	}
}

func (c *council) nextEpoch() council {
	charter, _ := c.charter.After(c.pending)
	return c.under(charter)
}

// under is the council's state as the epoch of a charter begins.
func (c *council) under(charter *wire.Charter) council {
	next := c.copy()
	next.charter, next.pending, next.due, next.ready, next.superseded = charter, nil, 0, nil, superseded{}
	next.accountLimit += charter.QuotasGained(c.charter, c.genesis.OpenQuota)
	for number, venue := range charter.Venues {
		if number < len(c.charter.Venues) && venue.Key != c.charter.Venues[number].Key {
			delete(next.suspendedKeys, uint64(number))
		}
	}
	return next
}

// obey carries out the orders, and says whether they were allowed. If not, c is of no more use.
func (c *council) obey(d *wire.Decree, timestamp uint64) bool {
	next, err := c.charter.After(d)
	if c.serial++; len(d.Orders) == 0 && c.charter.Version >= 12 {
		c.cancelledAt = c.serial
	}
	namesNewAsset := func(o wire.Order) bool { return o.Kind == wire.Describe && o.Number >= uint64(len(c.assets)) }
	if c.charter.Version >= 12 && slices.ContainsFunc(d.Orders, namesNewAsset) {
		return false
	}
	if err != nil || !c.allowsCharter(next) || !c.allowsKeys(d) ||
		slices.ContainsFunc(d.Orders, func(o wire.Order) bool { return !c.obeyOrder(o) }) {
		return false
	}
	if d.ChangesCharter() {
		c.pending, c.ready = d, wire.Numbers{}
		c.due = timestamp + min(1000*c.charter.Parameters["notice_s"], math.MaxUint64-timestamp)
	}
	if c.pending == nil {
		return c.canGoOn()
	}
	joining, _ := c.pending.Joining()
	for i, o := range c.pending.Orders {
		if o.Kind == wire.Rekey && (d.Has(wire.Resume, o.Number) || joining[i][0].FreeFrom.Set && c.works(o.Number)) {
			return false
		}
	}
	later := c.nextEpoch()
	return c.canGoOn() && later.canGoOn()
}

func (c *council) works(venue uint64) bool {
	return !c.charter.Removed[venue] && !c.suspendedKeys[venue]
}

// SuspendedKeys are the venues whose batches the next height would drop.
func (s *State) SuspendedKeys() wire.Numbers { return s.suspendedKeys }

// canGoOn says whether some venue has a working key, and every account can have a number.
func (c *council) canGoOn() bool {
	for venue := range c.charter.Venues {
		if c.works(uint64(venue)) {
			return c.accountLimit <= math.MaxUint32
		}
	}
	return false
}

func (c *council) allowsCharter(next *wire.Charter) bool {
	joiners := slices.DeleteFunc(next.Sitting(), c.charter.Sits)
	isSame := slices.Equal(next.Sitting(), c.charter.Sitting())
	if !isSame && next.Version != c.charter.Version && c.charter.Version >= 12 {
		return false
	}
	return len(joiners) <= min(c.charter.MaxFaulty(), next.MaxFaulty()) && (isSame || len(next.Validators) >= minValidators) &&
		len(next.Parameters) <= wire.MaxParameters && next.Parameters["notice_s"] <= maxNotice && len(next.Series) <= maxSeries
}

func (c *council) obeyOrder(o wire.Order) bool {
	venues, a := uint64(len(c.charter.Venues)), o.Asset
	isVenue, isIssuer := o.Number < venues, !a.Issuer.Set || a.Issuer.Value < venues
	switch o.Kind {
	case wire.Seat:
		return !c.charter.Sits(o.Number)
	case wire.Unseat:
		return c.charter.Sits(o.Number)
	case wire.Admit:
		return true
	case wire.NewCouncil:
		return o.Size <= wire.MaxCouncillors && o.Size/2 < o.Threshold && o.Threshold <= o.Size
	case wire.Version:
		return o.Number > c.charter.Version
	case wire.Set:
		return !slices.ContainsFunc(slices.Collect(maps.Keys(o.Parameters)), func(name string) bool { return len(name) > 64 })
	case wire.Suspend, wire.SuspendKeeping:
		c.decideOn(o.Number)
		c.suspend(o.Number, o.Kind == wire.SuspendKeeping)
		return isVenue && (o.Kind == wire.Suspend || c.charter.Version >= 12)
	case wire.AllowListing:
		c.allowListing(o.Number, o.Lister)
		return isVenue && c.charter.Version >= 12 && wire.IsPlainAssetName(o.Prefix)
	case wire.Resume:
		c.decideOn(o.Number)
		delete(c.suspended, o.Number)
		delete(c.suspendedKeys, o.Number)
		delete(c.honoursPledges, o.Number)
		delete(c.administrations, o.Number)
	case wire.LiftHold:
		delete(c.holds, o.Number)
		return isVenue && c.charter.Version >= 12
	case wire.Administer:
		c.administrations[o.Number] = o.Administration
		return c.suspended[o.Number] && o.By < venues
	case wire.List:
		isTaken := slices.ContainsFunc(c.assets, func(other wire.Asset) bool { return other.Name == a.Name })
		c.assets, c.accountLimit = append(c.assets, a), c.accountLimit+1
		return isVenue && isIssuer && !isTaken && len(a.Name) >= 1 && len(a.Name) <= 64 && !strings.Contains(a.Name, "\x00") &&
			a.Decimals <= 18 && a.Outstanding < 1<<63 && len(c.assets) <= maxAssets
	case wire.Describe:
		if o.Number >= uint64(len(c.assets)) {
			return false
		}
		c.assets[o.Number].Kind, c.assets[o.Number].Issuer = a.Kind, a.Issuer
		return isIssuer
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
		if (holder >= 0 && !staysOn) || isRepeated || joiner.FreeFrom.Set && c.charter.Version >= 12 || !joiner.IsGood(c.genesis) {
			return false
		}
	}
	joining, _ := d.Joining()
	for i, o := range d.Orders {
		if o.Kind == wire.Admit && joining[i][0].FreeFrom.Set {
			return false
		}
	}
	return true
}
