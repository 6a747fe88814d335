package wire

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"unicode/utf8"
)

// The limits of docs/council.md.
const (
	MaxValidators, MaxCouncillors = 256, 32
	MaxOrders, MaxParameters      = 512, 64
)

// OrderKind is an order's tag.
type OrderKind byte

const (
	Seat OrderKind = iota
	Unseat
	Admit
	Rekey
	Remove
	NewCouncil
	Set
	Version
	Suspend
	Resume
	List
)

// Asset is a name, and how many digits of an amount come after the point.
type Asset struct {
	Name     string
	Decimals byte
}

// Order is one thing that a decree does. Only the fields of its kind are set.
type Order struct {
	Kind            OrderKind
	Number          uint64 // a validator, a venue, a version, or the issuer of a listed asset
	Threshold, Size byte
	Parameters      map[string]uint64
	Asset           Asset
	Supply          uint64
}

// Role is what a contribution offers to be.
type Role byte

const (
	AsValidator Role = iota
	AsVenue
	AsCouncillor
)

// Contribution is a member's key, name and addresses, signed by that key.
type Contribution struct {
	Role         Role
	Address, API string
	TestKey      bool
	Member
	Signature [64]byte
}

// Decree is some orders, and the councillors' signatures on them. Each Vote names a councillor.
type Decree struct {
	Chain         Digest
	Serial        uint64
	HandOver      Digest
	ValidUntil    uint64
	Orders        []Order
	Contributions []Contribution
	Approvals     []Vote
}

// Digest is what councillors sign.
func (d *Decree) Digest() Digest { return Hash("tidewater/decree", d.unsigned()) }

// Approve adds a councillor's signature. They must be added in rising order.
func (d *Decree) Approve(councillor uint64, key ed25519.PrivateKey) {
	signature := ed25519.Sign(key, Message("tidewater/decree", d.Chain, 0, d.Digest()))
	d.Approvals = append(d.Approvals, Vote{councillor, [64]byte(signature)})
}

// ChangesCharter says whether it needs a new epoch.
func (d *Decree) ChangesCharter() bool {
	return slices.ContainsFunc(d.Orders, func(o Order) bool { return o.Kind < Suspend })
}

// Has says whether it has an order of this kind about this number.
func (d *Decree) Has(kind OrderKind, number uint64) bool {
	return slices.ContainsFunc(d.Orders, func(o Order) bool { return o.Kind == kind && o.Number == number })
}

// Joining gives each order the contributions that it takes, if they are as many and of the right roles.
func (d *Decree) Joining() ([][]Contribution, error) {
	rest, joining := d.Contributions, [][]Contribution{}
	for i, o := range d.Orders {
		role, count := AsVenue, 0
		switch o.Kind {
		case Seat:
			role, count = AsValidator, 1
		case Admit, Rekey:
			count = 1
		case NewCouncil:
			role, count = AsCouncillor, int(o.Size)
		}
		if len(rest) < count || slices.ContainsFunc(rest[:count], func(c Contribution) bool { return c.Role != role }) {
			return nil, fmt.Errorf("order %d lacks a contribution", i)
		}
		joining, rest = append(joining, rest[:count]), rest[count:]
	}
	if len(rest) > 0 {
		return nil, errors.New("there are more contributions than the orders take")
	}
	return joining, nil
}

// Text appends a string.
func (w Writer) Text(text string) Writer { return w.Bytes([]byte(text)) }

// Asset appends an asset.
func (w Writer) Asset(a Asset) Writer { return w.Text(a.Name).Byte(a.Decimals) }

// Decree appends a decree with its signatures.
func (w Writer) Decree(d *Decree) Writer {
	w = w.Raw(d.unsigned()).Count(len(d.Approvals))
	for _, approval := range d.Approvals {
		w = w.Byte(byte(approval.Validator)).Raw(approval.Signature[:])
	}
	return w
}

func (w Writer) parameters(p map[string]uint64) Writer {
	w = w.Count(len(p))
	for _, name := range slices.Sorted(maps.Keys(p)) {
		w = w.Text(name).Uint(p[name])
	}
	return w
}

// offer is all that comes before a contribution's name.
func (c Contribution) offer() Writer {
	w := Writer{byte(c.Role)}
	if c.Role == AsValidator {
		w = w.Text(c.Address).Text(c.API)
	}
	return w.Bool(c.TestKey).Raw(c.Key[:])
}

func (d *Decree) unsigned() Writer {
	w := Writer{}.Raw(d.Chain[:]).Uint(d.Serial).Raw(d.HandOver[:]).Uint(d.ValidUntil).Count(len(d.Orders))
	for _, o := range d.Orders {
		switch w = w.Byte(byte(o.Kind)); o.Kind {
		case NewCouncil:
			w = w.Byte(o.Threshold).Byte(o.Size)
		case Set:
			w = w.parameters(o.Parameters)
		case List:
			w = w.Asset(o.Asset).Uint(o.Number).Uint(o.Supply)
		default:
			w = w.Uint(o.Number)
		}
	}
	w = w.Count(len(d.Contributions))
	for _, c := range d.Contributions {
		w = w.Raw(c.offer()).Text(c.Name).Raw(c.Signature[:])
	}
	return w
}

func (r *Reader) byte() byte { return r.raw(1)[0] }

func (r *Reader) text() string {
	text := r.bytes()
	if !utf8.Valid(text) {
		r.fail("text that is not UTF-8")
	}
	return string(text)
}

func readDecree(r *Reader) *Decree {
	d := &Decree{r.digest(), r.u64(), r.digest(), r.u64(), listOfAtMost(r, MaxOrders, readOrder), list(r, readContribution),
		listOfAtMost(r, MaxCouncillors, func(r *Reader) Vote { return Vote{uint64(r.byte()), [64]byte(r.raw(64))} })}
	parameters := 0
	for _, o := range d.Orders {
		parameters += len(o.Parameters)
	}
	if parameters > MaxParameters {
		r.fail("a decree that sets %d parameters", parameters)
	}
	return d
}

func readOrder(r *Reader) Order {
	o := Order{Kind: OrderKind(r.tag(byte(List)))}
	switch o.Kind {
	case NewCouncil:
		o.Threshold, o.Size = r.byte(), r.byte()
	case Set:
		o.Parameters = map[string]uint64{}
		names := list(r, func(r *Reader) string {
			name := r.text()
			o.Parameters[name] = r.u64()
			return name
		})
		if !slices.IsSorted(names) || len(names) != len(o.Parameters) {
			r.fail("parameters whose names do not rise")
		}
	case List:
		o.Asset, o.Number, o.Supply = Asset{r.text(), r.byte()}, r.u16(), r.u64()
	case Version:
		o.Number = r.upTo(math.MaxUint32)
	default:
		o.Number = r.u16()
	}
	return o
}

func readContribution(r *Reader) (c Contribution) {
	if c.Role = Role(r.tag(byte(AsCouncillor))); c.Role == AsValidator {
		c.Address, c.API = r.text(), r.text()
	}
	c.TestKey, c.Key, c.Name, c.Signature = r.bool(), r.digest(), r.text(), [64]byte(r.raw(64))
	return c
}
