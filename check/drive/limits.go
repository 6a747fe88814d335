package drive

import (
	"context"
	"fmt"
	"math"
	"net/http"

	"tidewater/check/record"
	"tidewater/check/wire"
)

// Beside the main load, a bank lends to a broker under a tight cap.
const bank, broker = 0, 1

// limitsNonce is where their nonces for this start, far from the main load's.
const limitsNonce = 1 << 45

// lending is that business: co-signed trades, debits and draws against one meter, and restrictions.
type lending struct {
	venue
	pool, line uint64 // the bank's account, and the broker's that it funds
	meter      uint64
}

// tryLimits sends small batches that use references, cosigners, caps and restrictions.
func (d *driver) tryLimits(ctx context.Context) {
	l := lending{venue: venue{layout: d.layout(), nextNonce: limitsNonce, dice: d.newDice(limitsDice, 0)}}
	l.pool, l.line = l.last(bank, cash), l.last(broker, cash)
	// Each venue takes the same nonces, so that neither leaves a gap.
	send := func(banks, brokers []wire.Tx, cosigned bool) {
		for number, txs := range [][]wire.Tx{banks, brokers} {
			b := wire.Batch{Venue: uint64(number), FirstNonce: l.nextNonce, Txs: txs}
			if cosigned {
				b.Cosigners = []uint64{bank + broker - b.Venue}
			}
			d.settle(d.sign(b, lifetime))
		}
		l.nextNonce += uint64(len(banks))
	}
	send([]wire.Tx{{Kind: wire.Cap, Account: l.pool, Venue: broker}, {Kind: wire.Mandate, Account: l.pool, Venue: broker, Allow: true}},
		[]wire.Tx{{Kind: wire.Funder, Account: l.line, From: wire.Some(l.pool)}, {Kind: wire.Noop}}, false)
	for sleep(ctx, 2*d.ReadEvery) {
		if l.meter == 0 {
			l.meter = d.meterOn(l.dice.IntN(d.Validators), l.pool)
		}
		send(l.several(l.banks), l.several(l.brokers), l.dice.IntN(3) == 0)
		if d.Nets && !d.runsProtocol9() {
			trade := func() wire.Tx { return l.several(l.brokers)[0] }
			send([]wire.Tx{{Kind: wire.Noop}}, []wire.Tx{l.net(8, trade)}, l.dice.IntN(3) == 0)
		}
	}
}

// meterOn gives the broker's meter on an account, or zero if a validator does not prove one.
func (d *driver) meterOn(v int, id uint64) uint64 {
	x := d.get(record.Exchange{Ask: record.Account, Validator: v, Subject: id})
	read, err := wire.Decode(x.Body, wire.ReadAccountRead)
	if x.Status != http.StatusOK || err != nil {
		return 0
	}
	account, _ := d.verifier.Account(id, read)
	return account.Meter(broker).Value
}

func (l layout) last(venue, asset uint64) uint64 {
	return sharedAccounts + (2*venue+asset+1)*l.perRange - 1
}

func (l *lending) several(one func(amount int64) wire.Tx) (txs []wire.Tx) {
	for range 4 {
		tx := one(1 + l.dice.Int64N(3000))
		if l.dice.IntN(2) == 0 {
			tx.Ref = fmt.Sprintf("T-%0*d", l.dice.IntN(63), l.nextNonce%10)
		}
		txs = append(txs, tx)
	}
	return txs
}

func (l *lending) banks(amount int64) wire.Tx {
	switch l.dice.IntN(10) {
	case 0, 1:
		return wire.Tx{Kind: wire.Room, Account: l.meter, Amount: amount}
	case 2, 3:
		deltas := []int64{amount, -amount, math.MaxInt64}
		return wire.Tx{Kind: wire.Room, Account: l.usually(l.meter), Adds: true, Amount: deltas[l.dice.IntN(3)]}
	case 4, 5, 6:
		// Mostly lifted, and never on an account of the main load.
		return wire.Tx{Kind: wire.Restrict, Account: l.pool, Restriction: wire.Restriction(max(0, l.dice.IntN(6)-3))}
	case 7:
		return wire.Tx{Kind: wire.Cap, Account: l.pool, Venue: l.dice.Uint64N(2)}
	}
	return settle(pay(reserve, l.pool, amount))
}

func (l *lending) brokers(amount int64) wire.Tx {
	switch l.dice.IntN(8) {
	case 0, 1:
		return settle(pay(l.pool, l.line, amount))
	case 2:
		return settle(pay(l.line, l.pool, amount))
	case 3, 4:
		return settle(pay(l.line, reserve, 4*amount))
	case 5:
		return wire.Tx{Kind: wire.Sweep, Account: l.pool, To: l.line, Keep: 4 * amount}
	case 6:
		return wire.Tx{Kind: wire.Room, Account: l.meter, Adds: true, Amount: amount}
	}
	return settle(pay(l.line, l.last(bank, cash)-1, amount), pay(l.last(bank, bonds), l.last(broker, bonds), 1))
}
