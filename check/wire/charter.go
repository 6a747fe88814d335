package wire

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Member is a validator, a venue or a councillor.
type Member struct {
	Key  Digest
	Name string
}

// Venues is a set of venues. Only those in it have an entry.
type Venues map[uint64]bool

// Charter holds every key of one epoch, and its version and parameters. It is never changed in place.
type Charter struct {
	Epoch, Version uint64
	Parameters     map[string]uint64
	Validators     map[uint64]Member
	APIs           map[uint64]string // not under the state root
	Venues         []Member
	Removed        Venues
	Threshold      byte
	Councillors    []Member
}

// FirstCharter is that of epoch 0.
func (g *Genesis) FirstCharter() *Charter {
	p := g.Protocol
	c := &Charter{Version: uint64(g.Version), Validators: map[uint64]Member{}, APIs: map[uint64]string{},
		Venues: named(g.Venues, g.Names.Venues), Removed: Venues{},
		Parameters: map[string]uint64{"collection_depth": p.CollectionDepth, "anchors_per_round": p.AnchorsPerRound,
			"anchor_pool_percent": p.AnchorPoolPercent, "leader_set_size": p.LeaderSetSize,
			"extra_acks_percent": p.ExtraAcksPercent, "height_weight": p.HeightWeight,
			"checkpoint_heights": p.CheckpointHeights, "checkpoint_transactions": p.CheckpointTransactions}}
	var keys []Digest
	for number, v := range g.Validators {
		keys, c.APIs[uint64(number)] = append(keys, v.Key), v.API
	}
	for number, member := range named(keys, g.Names.Validators) {
		c.Validators[uint64(number)] = member
	}
	if g.Council != nil {
		c.Threshold, c.Councillors = g.Council.Threshold, named(g.Council.Members, g.Names.Councillors)
		c.Parameters["notice_s"] = g.Council.notice()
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
	next.Validators, next.APIs, next.Venues = maps.Clone(c.Validators), maps.Clone(c.APIs), slices.Clone(c.Venues)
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
		c.Validators[n], c.APIs[n] = joining[0].Member, joining[0].API
	case o.Kind == Unseat && c.Sits(n):
		delete(c.Validators, n)
		delete(c.APIs, n)
	case o.Kind == Admit && n == venues:
		c.Venues = append(c.Venues, joining[0].Member)
	case o.Kind == Rekey && n < venues:
		if c.Venues[n].Key = joining[0].Key; joining[0].Name != "" {
			c.Venues[n].Name = joining[0].Name
		}
		delete(c.Removed, n)
	case o.Kind == Remove && n < venues:
		c.Removed[n] = true
	case o.Kind == NewCouncil:
		c.Threshold, c.Councillors = o.Threshold, nil
		for _, contribution := range joining {
			c.Councillors = append(c.Councillors, contribution.Member)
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
	message := Message("tidewater/decree", d.Chain, 0, d.Digest())
	for i, a := range d.Approvals {
		if a.Validator >= uint64(len(c.Councillors)) || (i > 0 && a.Validator <= d.Approvals[i-1].Validator) ||
			!isSigned(c.Councillors[a.Validator].Key, message, a.Signature) {
			return false
		}
	}
	return len(d.Approvals) >= max(1, int(c.Threshold))
}

// Venues appends a set as a bitmap.
func (w Writer) Venues(set Venues) Writer {
	var p Profile
	for venue := range set {
		p.SetMandate(venue, true)
	}
	return w.Text(p.Mandates)
}

// Charter appends a charter.
func (w Writer) Charter(c *Charter) Writer {
	w = w.Uint(c.Epoch).Uint(c.Version).parameters(c.Parameters).Count(len(c.Validators))
	for _, number := range c.Sitting() {
		w = w.Uint(number).member(c.Validators[number])
	}
	return w.members(c.Venues).Venues(c.Removed).Byte(c.Threshold).members(c.Councillors)
}

func (w Writer) member(m Member) Writer { return w.Raw(m.Key[:]).Text(m.Name) }

func (w Writer) members(members []Member) Writer {
	w = w.Count(len(members))
	for _, m := range members {
		w = w.member(m)
	}
	return w
}
