package wire

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hdevalence/ed25519consensus"
)

// The limits of docs/reference/ledger.md.
const (
	MaxValidators, MaxCouncillors = 320, 32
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
	Describe // the order `asset`
	Administer
)

// NewAuditors is the order `auditors`, whose count is its Size.
const NewAuditors OrderKind = 13

// SuspendKeeping is the order `suspend` under which pledgees keep their rights.
const SuspendKeeping OrderKind = 14

// LiftHold is the order `lift_hold`.
const LiftHold OrderKind = 15

// AllowListing is the order `allow_listing`.
const AllowListing OrderKind = 16

// Lister is the council's leave for a venue to list so many assets, whose names have a prefix.
type Lister struct {
	Prefix string
	Count  uint64
}

// IsPlainAssetName says whether an issuer may list a name, or be given it as a prefix.
var IsPlainAssetName = regexp.MustCompile(`^[ -~]{1,64}$`).MatchString

// Asset is what the ledger holds about one.
type Asset struct {
	Name         string
	Decimals     byte
	Kind, Issuer Option
	Outstanding  uint64
	HaltedSince  Option
}

// Administration says who acts in a suspended keeper's place.
type Administration struct {
	By          uint64
	VoidPledges bool
}

// Order is one thing that a decree does. Only the fields of its kind are set.
type Order struct {
	Kind            OrderKind
	Number          uint64 // a validator, a venue, a version, an asset, or the keeper of a listed supply
	Threshold, Size byte
	Parameters      map[string]uint64
	Asset           Asset // all of it for List, and its kind and issuer for Describe
	Administration
	Lister
}

// Role is what a contribution offers to be.
type Role byte

const (
	AsValidator Role = iota
	AsVenue
	AsCouncillor
	AsAuditor
)

// Contribution is a member's key, name and addresses, signed by that key.
type Contribution struct {
	Role         Role
	Address, API string
	TestKey      bool
	Member
	Serial    uint64
	FreeFrom  Option
	Signature [64]byte
}

// Time is the chain's time.
type Time struct{ Setbacks, Ms uint64 }

// IsAfter compares two times, by their setbacks first.
func (t Time) IsAfter(other Time) bool {
	return t.Setbacks > other.Setbacks || t.Setbacks == other.Setbacks && t.Ms > other.Ms
}

var plainName = regexp.MustCompile(`^([!-~]+( [!-~]+)*)?$`)

// IsGood says whether a contribution is well formed, and signed by a key that the chain takes.
func (c Contribution) IsGood(g *Genesis) bool {
	isValidator := c.Role == AsValidator
	_, api, _ := strings.Cut(c.API, "://")
	return (!isValidator || canBeDialled(host(c.Address)) && g.allowsAPI(c.API) && canBeDialled(host(api))) &&
		(isValidator || c.Serial == 0) && (!c.FreeFrom.Set || c.Role == AsVenue && c.FreeFrom.Value < NumberLimit) &&
		len(c.Name) <= 64 && plainName.MatchString(c.Name) && (g.Test || !c.TestKey) && !isWeak(c.Key) && c.isSigned()
}

func (c Contribution) isSigned() bool {
	const kind = "tidewater/contribution"
	w := c.offer()
	if c.Name != "" || c.FreeFrom.Set {
		w = w.Uint(c.Serial).Text(c.Name).Option(c.FreeFrom)
	} else if c.Serial > 0 {
		w = w.Uint(c.Serial)
	}
	return ed25519consensus.Verify(c.Key[:], Message(kind, Digest{}, Hash(kind, w)), c.Signature[:])
}

// Decree is some orders, and the councillors' signatures on them. Each Vote names a councillor.
type Decree struct {
	Chain         Digest
	Serial        uint64
	HandOver      Digest
	Deadline      Time
	Orders        []Order
	Contributions []Contribution
	Approvals     []Vote
}

// Digest is what councillors sign.
func (d *Decree) Digest() Digest { return Hash("tidewater/decree", d.unsigned()) }

// Approve adds a councillor's signature. They must be added in rising order.
func (d *Decree) Approve(councillor uint64, key ed25519.PrivateKey) {
	signature := ed25519.Sign(key, Message("tidewater/decree", d.Chain, d.Digest()))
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
		case NewAuditors:
			role, count = AsAuditor, int(o.Size)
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
func (w Writer) Asset(a Asset) Writer {
	return w.Text(a.Name).Byte(a.Decimals).Option(a.Kind).Option(a.Issuer).Uint(a.Outstanding)
}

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

// offer is all that comes before a contribution's serial.
func (c Contribution) offer() Writer {
	w := Writer{byte(c.Role)}
	if c.Role == AsValidator {
		w = w.Text(c.Address).Text(c.API)
	}
	return w.Bool(c.TestKey).Raw(c.Key[:])
}

func (d *Decree) unsigned() Writer {
	w := Writer{}.Raw(d.Chain[:]).Uint(d.Serial).Raw(d.HandOver[:])
	w = w.Uint(d.Deadline.Setbacks).Uint(d.Deadline.Ms).Count(len(d.Orders))
	for _, o := range d.Orders {
		switch w = w.Byte(byte(o.Kind)); o.Kind {
		case NewCouncil:
			w = w.Byte(o.Threshold).Byte(o.Size)
		case NewAuditors:
			w = w.Byte(o.Size)
		case Set:
			w = w.parameters(o.Parameters)
		case List:
			w = w.Text(o.Asset.Name).Byte(o.Asset.Decimals).Uint(o.Number).Uint(o.Asset.Outstanding)
			w = w.Option(o.Asset.Kind).Option(o.Asset.Issuer)
		case Describe:
			w = w.Uint(o.Number).Option(o.Asset.Kind).Option(o.Asset.Issuer)
		case AllowListing:
			w = w.Uint(o.Number).Text(o.Prefix).Uint(o.Count)
		case Administer:
			w = w.Uint(o.Number).Uint(o.By).Bool(o.VoidPledges)
		default:
			w = w.Uint(o.Number)
		}
	}
	w = w.Count(len(d.Contributions))
	for _, c := range d.Contributions {
		w = w.Raw(c.offer()).Uint(c.Serial).Text(c.Name).Option(c.FreeFrom).Raw(c.Signature[:])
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
	d := &Decree{r.digest(), r.u64(), r.digest(), Time{r.u64(), r.u64()},
		listOfAtMost(r, MaxOrders, readOrder), listOfAtMost(r, MaxOrders, readContribution),
		listOfAtMost(r, MaxCouncillors, readApproval)}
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
	o := Order{Kind: OrderKind(r.tag(byte(AllowListing)))}
	switch o.Kind {
	case NewCouncil:
		o.Threshold, o.Size = r.byte(), r.byte()
	case Set:
		o.Parameters = readParameters(r)
	case List:
		o.Asset.Name, o.Asset.Decimals, o.Number, o.Asset.Outstanding = r.text(), r.byte(), r.u16(), r.u64()
		o.Asset.Kind, o.Asset.Issuer = r.option(1), r.option(math.MaxUint16)
	case Describe:
		o.Number, o.Asset.Kind, o.Asset.Issuer = r.u16(), r.option(1), r.option(math.MaxUint16)
	case AllowListing:
		o.Number, o.Prefix, o.Count = r.u16(), r.text(), r.u16()
	case Administer:
		o.Number, o.By, o.VoidPledges = r.u16(), r.u16(), r.bool()
	case Version:
		o.Number = r.upTo(math.MaxUint32)
	default:
		o.Number = r.u16()
	}
	return o
}

func readContribution(r *Reader) (c Contribution) {
	if c.Role = Role(r.tag(byte(AsAuditor))); c.Role == AsValidator {
		c.Address, c.API = r.text(), r.text()
	}
	c.TestKey, c.Key, c.Serial, c.Name = r.bool(), r.digest(), r.u64(), r.text()
	c.FreeFrom, c.Signature = r.option(math.MaxUint64), [64]byte(r.raw(64))
	return c
}

func readApproval(r *Reader) Vote { return Vote{uint64(r.byte()), [64]byte(r.raw(64))} }

func readParameters(r *Reader) map[string]uint64 {
	parameters := map[string]uint64{}
	names := list(r, func(r *Reader) string {
		name := r.text()
		parameters[name] = r.u64()
		return name
	})
	if !slices.IsSorted(names) || len(names) != len(parameters) {
		r.fail("parameters whose names do not rise")
	}
	return parameters
}
