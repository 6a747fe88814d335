package wire

import (
	"math"
	"slices"
	"strings"
)

// Restriction says which movements an account refuses.
type Restriction byte

const (
	Unrestricted Restriction = iota
	NoDebits
	NoMovements
	Pledged
)

// Pledge reserves an account for one venue, until some milliseconds since 1970.
type Pledge struct {
	Venue, Until uint64
	Disputed     bool // only in a profile, where it has the tag after Pledged
}

func (w Writer) restriction(to Restriction, pledge Pledge) Writer {
	tag := byte(to)
	if pledge.Disputed {
		tag++
	}
	if w = w.Byte(tag); to == Pledged {
		return w.Uint(pledge.Venue).Uint(pledge.Until)
	}
	return w
}

func (r *Reader) restriction() (to Restriction, pledge Pledge) {
	if to = Restriction(r.tag(byte(Pledged + 1))); to >= Pledged {
		return Pledged, Pledge{r.u16(), r.u64(), to > Pledged}
	}
	return to, pledge
}

// Restrictions are their names, in order.
var Restrictions = []string{"none", "debits", "all", "pledged"}

// Meter is one venue's meter on an account.
type Meter struct{ Venue, Meter uint64 }

// Capped is what a meter caps.
type Capped struct{ Account, Venue uint64 }

// Profile is all of an account but its balance. Its lists are kept encoded, so it can be compared.
type Profile struct {
	Asset, Keeper uint64
	Funder        Option
	Mandates      string // a bitmap
	Restriction   Restriction
	Pledge        Pledge // if that is Pledged
	meters        string // a list, or empty for none
	IsMeter       bool
	MeterOf       Capped
	Frozen        bool
}

// frozenMark comes before the restriction of a frozen account.
const frozenMark = 8

// Retired is the profile of a number that a hand-over has retired: a meter on no account.
var Retired = Profile{IsMeter: true, MeterOf: Capped{Account: math.MaxUint32}}

func (w Writer) profile(p Profile) Writer {
	w = w.Uint(p.Asset).Uint(p.Keeper).Option(p.Funder).Bytes([]byte(p.Mandates))
	if p.Frozen {
		w = w.Byte(frozenMark)
	}
	w = w.restriction(p.Restriction, p.Pledge)
	switch {
	case p.meters != "":
		return w.Bool(true).Byte(0).Raw([]byte(p.meters))
	case p.IsMeter:
		return w.Bool(true).Byte(1).Uint(p.MeterOf.Account).Uint(p.MeterOf.Venue)
	}
	return w.Bool(false)
}

func readProfile(r *Reader) Profile {
	p := Profile{Asset: r.u16(), Keeper: r.u16(), Funder: r.option(math.MaxUint32), Mandates: string(r.bytes())}
	if p.Frozen = len(r.rest) > 0 && r.rest[0] == frozenMark; p.Frozen {
		r.raw(1)
	}
	p.Restriction, p.Pledge = r.restriction()
	if len(p.Mandates) > (1<<16)/8 || strings.HasSuffix(p.Mandates, "\x00") {
		r.fail("a malformed set of venues")
	}
	if !r.bool() {
		return p
	}
	if p.IsMeter = r.tag(1) == 1; p.IsMeter {
		p.MeterOf = Capped{r.u32(), r.u16()}
	} else {
		p.setMeters(readMeters(r))
	}
	return p
}

func readMeters(r *Reader) []Meter {
	return list(r, func(r *Reader) Meter { return Meter{r.u16(), r.u32()} })
}

func (p *Profile) setMeters(meters []Meter) {
	w := Writer{}.Count(len(meters))
	for _, m := range meters {
		w = w.Uint(m.Venue).Uint(m.Meter)
	}
	p.meters = string(w)
}

func (p Profile) allMeters() []Meter {
	if p.meters == "" {
		return nil
	}
	meters, _ := Decode([]byte(p.meters), readMeters)
	return meters
}

// Meter gives the number of a venue's meter on the account, if it has one.
func (p Profile) Meter(venue uint64) Option {
	for _, m := range p.allMeters() {
		if m.Venue == venue {
			return Some(m.Meter)
		}
	}
	return Option{}
}

// AddMeter lists a meter of a venue that had none.
func (p *Profile) AddMeter(m Meter) {
	meters := append(p.allMeters(), m)
	slices.SortFunc(meters, func(a, b Meter) int { return int(a.Venue) - int(b.Venue) })
	p.setMeters(meters)
}

// HasMandate says whether the bitmap holds a venue.
func (p Profile) HasMandate(venue uint64) bool {
	return venue/8 < uint64(len(p.Mandates)) && p.Mandates[venue/8]>>(venue%8)&1 == 1
}

// SetMandate grants or revokes a venue's mandate.
func (p *Profile) SetMandate(venue uint64, allow bool) {
	bits := make([]byte, max(len(p.Mandates), int(venue/8)+1))
	copy(bits, p.Mandates)
	bits[venue/8] &^= 1 << (venue % 8)
	if allow {
		bits[venue/8] |= 1 << (venue % 8)
	}
	for len(bits) > 0 && bits[len(bits)-1] == 0 {
		bits = bits[:len(bits)-1]
	}
	p.Mandates = string(bits)
}
