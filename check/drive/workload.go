package drive

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tidewater/check/wire"
)

// The first accounts, which every venue may debit.
const (
	makerCash = iota
	makerBonds
	reserve // holds 2^62 in cash
	sharedAccounts
)

const cash, bonds = 0, 1

// layout places the accounts. After the shared ones, each venue has a range of cash and one of bonds.
type layout struct{ venues, perRange uint64 }

func (d *driver) layout() layout {
	ranges := 2 * d.Venues
	return layout{uint64(d.Venues), uint64((d.Accounts + ranges - 1) / ranges)}
}

func (l layout) ledgerFile() string {
	text := fmt.Sprintf("venues = %d\nassets = [\"USD\", \"GILT\"]\naccounts = [\n", l.venues+1)
	add := func(count, asset, venue, balance uint64, more string) {
		text += fmt.Sprintf("{ count = %d, asset = %d, venue = %d, balance = %d%s },\n", count, asset, venue, balance, more)
	}
	add(1, cash, 0, 50_000, `, mandates = "all"`)
	add(1, bonds, 0, 500, `, mandates = "all"`)
	add(1, cash, 0, 1<<62, `, mandates = "all"`)
	for venue := range l.venues {
		add(l.perRange, cash, venue, 10_000, []string{"", ", funder = 0"}[venue%2])
		add(l.perRange, bonds, venue, 100, fmt.Sprintf(", mandates = [%d]", (venue+1)%l.venues))
	}
	return text + "]\n"
}

// account picks one of a venue's. One time in five it is one of four, so that transactions conflict.
func (l layout) account(dice *rand.Rand, venue, asset uint64) uint64 {
	among := l.perRange
	if dice.IntN(5) == 0 {
		among = 4
	}
	return sharedAccounts + (2*venue+asset)*l.perRange + dice.Uint64N(among)
}

// anyAccount may also be shared, opened during the run, or absent.
func (l layout) anyAccount(dice *rand.Rand) uint64 {
	switch dice.IntN(10) {
	case 0, 1:
		return dice.Uint64N(reserve)
	case 2:
		return sharedAccounts + 2*l.venues*l.perRange + dice.Uint64N(100*l.venues)
	}
	return l.account(dice, dice.Uint64N(l.venues), dice.Uint64N(2))
}

// venue makes up one venue's transactions.
type venue struct {
	layout
	number, nextNonce uint64
	dice              *rand.Rand
}

func (v *venue) batch(size int) wire.Batch {
	v.nextNonce += uint64(size)
	return wire.Batch{Venue: v.number, FirstNonce: v.nextNonce - uint64(size), Txs: v.transactions(size)}
}

func (v *venue) transactions(count int) (txs []wire.Tx) {
	for len(txs) < count {
		if tx := v.transaction(); distinct(tx) {
			txs = append(txs, tx)
		}
	}
	return txs
}

func distinct(tx wire.Tx) bool {
	for i, p := range tx.Postings {
		if slices.ContainsFunc(tx.Postings[:i], func(q wire.Posting) bool { return q.Account == p.Account }) {
			return false
		}
	}
	return (tx.Kind != wire.Sweep || tx.Account != tx.To) && tx.From != wire.Some(tx.Account)
}

func (v *venue) own(asset uint64) uint64   { return v.account(v.dice, v.number, asset) }
func (v *venue) other(asset uint64) uint64 { return v.account(v.dice, v.dice.Uint64N(v.venues), asset) }

// usually gives the account, but now and then any other, to reach every kind of failure.
func (v *venue) usually(account uint64) uint64 {
	if v.dice.IntN(4) == 0 {
		return v.anyAccount(v.dice)
	}
	return account
}

func pay(from, to uint64, amount int64) []wire.Posting {
	return []wire.Posting{{Account: from, Delta: -amount}, {Account: to, Delta: amount}}
}

func settle(payments ...[]wire.Posting) wire.Tx {
	return wire.Tx{Kind: wire.Settle, Postings: slices.Concat(payments...)}
}

// transaction puts 30% on the market maker, who is poor enough that their order decides which fail.
func (v *venue) transaction() wire.Tx {
	price, lots := 1+v.dice.Int64N(12_000), 1+v.dice.Int64N(110)
	switch roll := v.dice.IntN(100); {
	case roll < 10:
		return settle(pay(v.own(cash), makerCash, price))
	case roll < 22:
		return settle(pay(makerCash, v.own(cash), price))
	case roll < 26:
		return settle(pay(v.own(cash), makerCash, price), pay(makerBonds, v.own(bonds), lots))
	case roll < 30:
		return settle(pay(makerCash, v.own(cash), price), pay(v.own(bonds), makerBonds, lots))
	case roll < 80:
		return settle(pay(v.own(cash), v.other(cash), price))
	case roll < 87:
		return settle(pay(v.own(cash), v.other(cash), price), pay(v.own(bonds), v.other(bonds), lots))
	case roll < 89:
		return settle(pay(v.own(cash), v.own(cash), price), pay(v.own(cash), v.other(cash), lots),
			pay(v.own(cash), v.own(cash), 2*price))
	case roll < 91:
		return settle(pay(v.anyAccount(v.dice), v.anyAccount(v.dice), lots))
	case roll < 92:
		return v.huge()
	case roll < 94:
		return wire.Tx{Kind: wire.Sweep, Account: v.usually(v.own(cash)), To: v.usually(v.other(cash)), Keep: price}
	case roll < 95:
		return wire.Tx{Kind: wire.Open, Asset: v.dice.Uint64N(3)}
	case roll < 97:
		return wire.Tx{Kind: wire.Mandate, Account: v.usually(v.own(cash)),
			Venue: v.dice.Uint64N(v.venues + 3), Allow: v.dice.IntN(2) == 0}
	case roll < 99:
		from := []wire.Option{{}, wire.Some(makerCash), wire.Some(v.own(cash)), wire.Some(v.anyAccount(v.dice))}
		return wire.Tx{Kind: wire.Funder, Account: v.usually(v.own(cash)), From: from[v.dice.IntN(len(from))]}
	}
	return wire.Tx{Kind: wire.Noop}
}

// net has count of the settles that draw gives. One in four is undone by a later trade.
func (v *venue) net(count int, draw func() wire.Tx) wire.Tx {
	net := wire.Tx{Kind: wire.Net}
	for len(net.Trades) < count {
		trade := draw()
		if len(net.Trades) > 0 && v.dice.IntN(4) == 0 {
			trade = settle(net.Trades[v.dice.IntN(len(net.Trades))].Postings)
			for i := range trade.Postings {
				trade.Postings[i].Delta *= -1
			}
		}
		if trade.Kind == wire.Settle && distinct(trade) {
			net.Trades = append(net.Trades, trade)
		}
	}
	return net
}

// huge has sums or tentative balances that do not fit in 64 bits.
func (v *venue) huge() wire.Tx {
	const most = math.MaxInt64
	if v.dice.IntN(2) == 0 {
		return settle(pay(v.own(cash), reserve, most), pay(v.own(cash), v.other(cash), most))
	}
	// These sum to 2^64.
	return settle([]wire.Posting{{Account: reserve, Delta: most}, {Account: v.own(cash), Delta: most},
		{Account: v.other(cash), Delta: 2}})
}
