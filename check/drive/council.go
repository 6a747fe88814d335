package drive

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"tidewater/check/record"
	"tidewater/check/wire"
)

// The last of the loaded venues carries the decrees, on nonces far from any other load's.
const clerkNonce = 1 << 47

// makeCouncillors makes three keys, and gives the arguments that put them in the genesis.
func (d *driver) makeCouncillors() []string {
	arguments := []string{"--threshold", "2", "--notice-s", "0"}
	for number := range 3 {
		folder := fmt.Sprint("councillor-", number)
		d.tidewater("keygen", "councillor", folder, "--name", folder)
		d.councillors = append(d.councillors, ed25519.NewKeyFromSeed(d.secret(folder, "councillor.key")))
		arguments = append(arguments, filepath.Join(folder, "councillor.toml"))
	}
	return arguments
}

// govern has decrees fail in each way, and suspends for a moment the bank, whose accounts fund
// others' and which all may debit. Whether a decree should pass is for the judge's ledger to say.
func (d *driver) govern(ctx context.Context) {
	serial, nonce, epoch := uint64(1), uint64(clerkNonce), d.verifier.Chain
	carry := func(change func(*wire.Decree), signers int, orders ...wire.Order) {
		decree := &wire.Decree{Chain: d.verifier.Chain, Serial: serial, HandOver: epoch,
			Deadline: wire.Time{Ms: math.MaxUint64}, Orders: orders}
		change(decree)
		for number, key := range d.councillors[:signers] {
			decree.Approve(uint64(number), key)
		}
		nonce++
		txs := []wire.Tx{{Kind: wire.Decreed, Decree: decree}}
		d.deliver(d.sign(wire.Batch{Venue: uint64(d.Venues - 1), FirstNonce: nonce, Txs: txs}, forever))
	}
	asItIs := func(*wire.Decree) {}
	pass := func(orders ...wire.Order) {
		carry(asItIs, 2, orders...)
		serial++
	}
	suspend := wire.Order{Kind: wire.Suspend, Number: bank}
	for sleep(ctx, time.Second) {
		asset := wire.Asset{Name: fmt.Sprint("EUR", serial), Decimals: 2, Outstanding: 1 << 40, Kind: wire.Some(0)}
		pass(suspend, wire.Order{Kind: wire.List, Number: broker, Asset: asset})
		carry(func(it *wire.Decree) { it.Serial-- }, 2, suspend)
		pass(wire.Order{Kind: wire.Resume, Number: bank}, wire.Order{Kind: wire.Describe, Asset: wire.Asset{Issuer: wire.Some(bank)}})
		carry(asItIs, 1, suspend)
		carry(func(it *wire.Decree) { it.HandOver[0]++ }, 2, suspend)
		carry(func(it *wire.Decree) { it.Deadline.Ms = 1 }, 3, suspend)
		carry(asItIs, 2, suspend, wire.Order{Kind: wire.Unseat, Number: 255})
		// This begins an epoch, which another reader may follow before the receipt comes.
		ended := len(d.verifier.HandOvers())
		set := map[string]uint64{"notice_s": serial % 2, "open_quota": uint64(d.OpenQuota) + serial%3}
		set[fmt.Sprint("open_quota.", serial%uint64(d.Venues))] = uint64(d.OpenQuota) + serial
		pass(wire.Order{Kind: wire.Set, Parameters: set})
		epoch = d.awaitEpoch(ended)
	}
}

// awaitEpoch follows the hand-over that ends an epoch as soon as a validator shows it, and gives its digest.
func (d *driver) awaitEpoch(ended int) (digest wire.Digest) {
	honest, turn := d.honest(), 0
	d.await(func() bool {
		turn++
		all, err := wire.Decode(d.get(record.Exchange{Ask: record.Epochs, Validator: honest[turn%len(honest)]}).Body, wire.ReadHandOvers)
		if err != nil || len(all) <= ended || d.verifier.Follow(all...) != nil {
			return false
		}
		digest = all[ended].Digest()
		return true
	})
	return digest
}
