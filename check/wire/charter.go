package wire

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/hdevalence/ed25519consensus"
)

// Member is a validator, a venue or a councillor.
type Member struct {
	Key  Digest
	Name string
}

// Numbers is a set of venues or of validators. Only those in it have an entry.
type Numbers map[uint64]bool

// Series is those ids of a venue, from one on, that were freed when an epoch began.
type Series struct{ Venue, Epoch, From uint64 }

// Council is the table of that name in a genesis.
type Council struct {
	Threshold byte
	NoticeS   *uint64 `toml:"notice_s" json:"notice_s"`
	Members   []Digest
}

func (c *Council) notice() uint64 {
	if c.NoticeS == nil {
		return 24 * 60 * 60
	}
	return *c.NoticeS
}

// Names are what people call the members of a genesis.
type Names struct{ Validators, Venues, Councillors, Auditors []string }

// coverFounders gives the chain id, from the digest of all but the version, the council and the names.
func (g *Genesis) coverFounders(rest Digest) Digest {
	if g.IsProtocol9() {
		return rest
	}
	w, members := Writer{}.Raw(rest[:]).Uint(uint64(g.Version)).Bool(g.Council != nil), g.FirstCharter().Members()
	if c := g.Council; c != nil {
		w = w.Byte(c.Threshold).Uint(c.notice()).Count(len(c.Members))
		for _, key := range c.Members {
			w = w.Raw(key[:])
		}
	}
	for _, m := range members {
		w = w.Text(m.Name)
	}
	if g.Private || len(g.Auditors) > 0 {
		w = w.Bool(g.Private).members(g.FirstCharter().Auditors).Count(len(g.Openings))
		for _, opening := range g.Openings {
			w = w.Raw(opening[:])
		}
		w = w.Count(len(g.Supplies))
		for _, supply := range g.Supplies {
			w = w.Uint(supply)
		}
	}
	return Hash("tidewater/chain-founding", w)
}

// FirstAssets are the names and decimals of the genesis's assets.
func (g *Genesis) FirstAssets() (assets []Asset) {
	for _, written := range g.Assets {
		name, decimals := assetParts(written)
		kind, issuer := assetNature(written)
		assets = append(assets, Asset{Name: name, Decimals: decimals, Kind: kind, Issuer: issuer})
	}
	return assets
}

// Charter holds every key of one epoch, and its version and parameters. It is never changed in place.
type Charter struct {
	Epoch, Version uint64
	Parameters     map[string]uint64
	Validators     map[uint64]Member
	Venues         []Member
	Removed        Numbers
	Series         []Series
	Threshold      byte
	Councillors    []Member
	Auditors       []Member
}

// FirstCharter is that of epoch 0.
func (g *Genesis) FirstCharter() *Charter {
	p := g.Protocol
	c := &Charter{Version: uint64(g.Version), Validators: map[uint64]Member{},
		Venues: named(g.Venues, g.Names.Venues), Removed: Numbers{},
		Parameters: map[string]uint64{"collection_depth": p.CollectionDepth, "anchors_per_round": p.AnchorsPerRound,
			"anchor_pool_percent": p.AnchorPoolPercent, "leader_set_size": p.LeaderSetSize,
			"extra_acks_percent": p.ExtraAcksPercent, "height_weight": p.HeightWeight,
			"checkpoint_heights": p.CheckpointHeights, "checkpoint_transactions": p.CheckpointTransactions}}
	var keys []Digest
	for _, v := range g.Validators {
		keys = append(keys, v.Key)
	}
	for number, member := range named(keys, g.Names.Validators) {
		c.Validators[uint64(number)] = member
	}
	if g.Council != nil {
		c.Threshold, c.Councillors = g.Council.Threshold, named(g.Council.Members, g.Names.Councillors)
		c.Parameters["notice_s"] = g.Council.notice()
	}
	if c.Auditors = named(g.Auditors, g.Names.Auditors); g.Private {
		c.Parameters["private"] = 1
	}
	return c
}

func named(keys []Digest, names []string) (members []Member) {
	for i, key := range keys {
		if members = append(members, Member{Key: key}); i < len(names) {
			members[i].Name = names[i]
		}
	}
	return members
}

// Sitting lists the validators' numbers, which may have gaps.
func (c *Charter) Sitting() []uint64 { return slices.Sorted(maps.Keys(c.Validators)) }

// Sits says whether a validator is in the committee.
func (c *Charter) Sits(validator uint64) bool {
	_, sits := c.Validators[validator]
	return sits
}

// MaxFaulty is f.
func (c *Charter) MaxFaulty() int { return (len(c.Validators) - 1) / 3 }

// Members lists the validators, the venues and the councillors, in that order.
func (c *Charter) Members() (members []Member) {
	for _, number := range c.Sitting() {
		members = append(members, c.Validators[number])
	}
	return slices.Concat(members, c.Venues, c.Councillors)
}

// After gives the next charter. It refuses only what cannot be carried out at all: whether the
// orders are allowed is for the ledger to say.
func (c *Charter) After(d *Decree) (*Charter, error) {
	next := *c
	next.Epoch, next.Parameters, next.Removed = c.Epoch+1, maps.Clone(c.Parameters), maps.Clone(c.Removed)
	next.Validators, next.Venues, next.Series = maps.Clone(c.Validators), slices.Clone(c.Venues), slices.Clone(c.Series)
	joining, err := d.Joining()
	if err != nil {
		return nil, err
	}
	for i, o := range d.Orders {
		if !next.apply(o, joining[i]) {
			return nil, fmt.Errorf("order %d cannot be carried out", i)
		}
	}
	if len(next.Validators) == 0 {
		return nil, errors.New("the orders leave no validator")
	}
	return &next, nil
}

func (c *Charter) apply(o Order, joining []Contribution) bool {
	venues := uint64(len(c.Venues))
	switch n := o.Number; {
	case o.Kind == Seat && n < MaxValidators && !c.Sits(n):
		c.Validators[n] = joining[0].Member
	case o.Kind == Unseat && c.Sits(n):
		delete(c.Validators, n)
	case o.Kind == Admit && n == venues:
		c.Venues = append(c.Venues, joining[0].Member)
	case o.Kind == Rekey && n < venues:
		if c.Venues[n].Key = joining[0].Key; joining[0].Name != "" {
			c.Venues[n].Name = joining[0].Name
		}
		delete(c.Removed, n)
		if from := joining[0].FreeFrom; from.Set {
			c.Series = append(c.Series, Series{n, c.Epoch, from.Value})
		}
	case o.Kind == Remove && n < venues:
		c.Removed[n] = true
	case o.Kind == NewCouncil:
		c.Threshold, c.Councillors = o.Threshold, nil
		for _, contribution := range joining {
			c.Councillors = append(c.Councillors, contribution.Member)
		}
	case o.Kind == NewAuditors:
		c.Auditors = nil
		for _, contribution := range joining {
			c.Auditors = append(c.Auditors, contribution.Member)
		}
	case o.Kind == Set:
		maps.Copy(c.Parameters, o.Parameters)
	case o.Kind == Version:
		c.Version = n
	default:
		return o.Kind >= Suspend
	}
	return true
}

// Approves says whether a decree's signatures are all good, and of enough distinct councillors.
func (c *Charter) Approves(d *Decree) bool {
	councillors := c.councillors()
	return areSigned(Message("tidewater/decree", d.Chain, d.Digest()), d.Approvals, councillors, max(1, int(c.Threshold)))
}

func (c *Charter) councillors() map[uint64]Member {
	byNumber := map[uint64]Member{}
	for number, member := range c.Councillors {
		byNumber[uint64(number)] = member
	}
	return byNumber
}

// areSigned says whether the votes are all good, and of enough members, in rising order.
func areSigned(message []byte, votes []Vote, members map[uint64]Member, needed int) bool {
	for i, vote := range votes {
		member, isMember := members[vote.Validator]
		if !isMember || (i > 0 && vote.Validator <= votes[i-1].Validator) ||
			!ed25519consensus.Verify(member.Key[:], message, vote.Signature[:]) {
			return false
		}
	}
	return len(votes) >= needed
}

// Set appends a set as a bitmap.
func (w Writer) Set(set Numbers) Writer {
	var p Profile
	for number := range set {
		p.SetMandate(number, true)
	}
	return w.Text(p.Mandates)
}

// Charter appends a charter.
func (w Writer) Charter(c *Charter) Writer {
	w = w.Uint(c.Epoch).Uint(c.Version).parameters(c.Parameters).Count(len(c.Validators))
	for _, number := range c.Sitting() {
		w = w.Uint(number).member(c.Validators[number])
	}
	w = w.members(c.Venues).Set(c.Removed).Count(len(c.Series))
	for _, s := range c.Series {
		w = w.Uint(s.Venue).Uint(s.Epoch).Uint(s.From)
	}
	if w = w.Byte(c.Threshold); len(c.Auditors) == 0 {
		return w.members(c.Councillors)
	}
	const auditorsMark = 64
	w = w.Count(len(c.Councillors) + auditorsMark)
	for _, m := range c.Councillors {
		w = w.member(m)
	}
	return w.members(c.Auditors)
}

func (w Writer) member(m Member) Writer { return w.Raw(m.Key[:]).Text(m.Name) }

func (w Writer) members(members []Member) Writer {
	w = w.Count(len(members))
	for _, m := range members {
		w = w.member(m)
	}
	return w
}
