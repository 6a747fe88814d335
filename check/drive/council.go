package drive

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"time"

	"tidewater/check/record"
	"tidewater/check/wire"
)

// The first council is two out of three. Venue 0 carries its decrees, on nonces far from the main load's.
const councillors, clerkNonce = 3, 1 << 46

// council is what the driver needs to have decrees passed. Only the schedule's goroutine uses it.
type council struct {
	keys          []ed25519.PrivateKey
	serial, nonce uint64
	seated        int // how many of the spares
}

// reform is what the council does while an episode's faults are in force. It gives false if patience runs out.
type reform func(*driver) bool

func newKey() ed25519.PrivateKey {
	_, key, err := ed25519.GenerateKey(nil)
	must(err)
	return key
}

func join(role wire.Role, key ed25519.PrivateKey) wire.Contribution {
	return wire.Contribution{Role: role, Member: wire.Member{Name: "A newcomer"}}.Sign(key)
}

// draft gives the next decree, changed in any way, and then signed by all the councillors but the first.
func (d *driver) draft(orders []wire.Order, joining []wire.Contribution, change func(*wire.Decree)) *wire.Decree {
	decree := &wire.Decree{Chain: d.verifier.Chain, Serial: d.council.serial + 1, ValidUntil: math.MaxUint64,
		HandOver: d.verifier.Link(d.verifier.Latest().Epoch), Orders: orders, Contributions: joining}
	if change != nil {
		change(decree)
	}
	for number := 1; number < len(d.council.keys); number++ {
		decree.Approve(uint64(number), d.council.keys[number])
	}
	return decree
}

// carry has a decree committed. Whether it should pass is for the judge's ledger to say.
func (d *driver) carry(decree *wire.Decree) bool {
	d.council.nonce++
	b := wire.Batch{FirstNonce: clerkNonce + d.council.nonce, Txs: []wire.Tx{{Kind: wire.Decreed, Decree: decree}}}
	return d.deliver(d.sign(b, d.Patience)) == wire.Committed
}

// pass has a good decree committed, and waits for any epoch that it begins.
func (d *driver) pass(orders []wire.Order, joining ...wire.Contribution) bool {
	decree, epoch := d.draft(orders, joining, nil), d.verifier.Latest().Epoch
	d.council.serial++
	return d.carry(decree) && (!decree.ChangesCharter() || d.await(func() bool { return d.verifier.Latest().Epoch > epoch }))
}

// tryBadDecrees has one fail in each way.
func (d *driver) tryBadDecrees() bool {
	suspend := []wire.Order{{Kind: wire.Suspend}}
	unapproved := d.draft(suspend, nil, nil)
	unapproved.Approvals = unapproved.Approvals[1:]
	return d.carry(unapproved) &&
		d.carry(d.draft(suspend, nil, func(it *wire.Decree) { it.Serial-- })) &&
		d.carry(d.draft(suspend, nil, func(it *wire.Decree) { it.HandOver[0]++ })) &&
		d.carry(d.draft(suspend, nil, func(it *wire.Decree) { it.ValidUntil = 1 })) &&
		d.carry(d.draft([]wire.Order{{Kind: wire.Suspend}, {Kind: wire.Unseat, Number: 255}}, nil, nil)) &&
		d.carry(d.draft([]wire.Order{{Kind: wire.Rekey}}, []wire.Contribution{join(wire.AsVenue, d.keys[1])}, nil))
}

// suspendAndList stops for a while the venue whose accounts fund others', and which all may debit.
func (d *driver) suspendAndList() bool {
	list := wire.Order{Kind: wire.List, Number: 1, Supply: 1 << 40, Asset: wire.Asset{Name: fmt.Sprint("EUR", d.council.serial), Decimals: 2}}
	return d.tryBadDecrees() && d.pass([]wire.Order{{Kind: wire.Suspend}, list}) && d.sleep(d.Hold) &&
		d.pass([]wire.Order{{Kind: wire.Resume}})
}

// admitAndRekey takes a new venue through its life, and then replaces the council.
func (d *driver) admitAndRekey() bool {
	venue, first, second := uint64(len(d.keys)), newKey(), newKey()
	pay := func(nonce uint64, key ed25519.PrivateKey) bool {
		b := &wire.Batch{Chain: d.verifier.Chain, Venue: venue, FirstNonce: nonce, Txs: []wire.Tx{{Kind: wire.Open}},
			ValidUntil: uint64(time.Now().Add(d.Patience).UnixMilli())}
		b.Sign(key)
		// A validator that is a moment behind would rightly refuse the new key.
		return d.allKnowEpoch() && d.deliver(b) == wire.Committed
	}
	order := func(kind wire.OrderKind) wire.Order { return wire.Order{Kind: kind, Number: venue} }
	next := []ed25519.PrivateKey{newKey(), d.council.keys[0], newKey()}
	ok := d.pass([]wire.Order{order(wire.Admit)}, join(wire.AsVenue, first)) && pay(0, first) &&
		d.pass([]wire.Order{order(wire.Suspend)}) && pay(1, first) &&
		d.pass([]wire.Order{order(wire.Rekey), order(wire.Resume)}, join(wire.AsVenue, second)) && pay(2, second) &&
		d.pass([]wire.Order{{Kind: wire.NewCouncil, Threshold: 2, Size: 3},
			{Kind: wire.Set, Parameters: map[string]uint64{"checkpoint_heights": uint64(d.CheckpointHeights / 2)}}},
			join(wire.AsCouncillor, next[0]), join(wire.AsCouncillor, next[1]), join(wire.AsCouncillor, next[2]))
	byFormerCouncil := d.draft([]wire.Order{order(wire.Remove)}, nil, nil)
	d.council.keys = next
	return ok && d.carry(byFormerCouncil)
}

// replace unseats the validators that are leaving, and seats as many spares.
func (d *driver) replace(leaving []int) bool {
	var orders []wire.Order
	var joining []wire.Contribution
	for _, v := range leaving {
		spare := d.Validators + d.council.seated
		d.council.seated++
		d.start([]int{spare})
		orders = append(orders, wire.Order{Kind: wire.Unseat, Number: uint64(v)}, wire.Order{Kind: wire.Seat, Number: uint64(spare)})
		offer := wire.Contribution{Role: wire.AsValidator, Address: d.addresses[spare], API: d.apis[spare]}
		joining = append(joining, offer.Sign(ed25519.NewKeyFromSeed(d.record.Seeds[spare])))
	}
	return d.pass(orders, joining...)
}

// followEpochs asks a validator for the hand-overs that the driver lacks.
func (d *driver) followEpochs(v int) {
	x := d.get(record.Exchange{Ask: record.Epochs, Validator: v, Subject: d.verifier.Latest().Epoch})
	if page, err := wire.Decode(x.Body, wire.ReadEpochsPage); err == nil {
		for _, h := range page {
			d.verifier.Push(h)
		}
	}
}

// allKnowEpoch waits until every honest validator has served a read in the latest epoch.
func (d *driver) allKnowEpoch() bool {
	ends := d.verifier.Ends()
	return d.allServe(ends[len(ends)-1].Height + 1)
}
