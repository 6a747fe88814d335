package drive

import (
	"context"
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"slices"

	"tidewater/check/record"
	"tidewater/check/wire"
)

// badInput is a request that must be refused. It is a batch, or else a change to a good request.
type badInput struct {
	expect string
	batch  []byte
	change func(*request)
}

// sendBadInput sends each bad input in turn, together with a good batch that must not be taken either.
func (d *driver) sendBadInput(ctx context.Context) {
	targets := without(d.all(), d.liars)
	for nonce := uint64(1 << 40); ctx.Err() == nil; {
		for _, bad := range d.badInputs() {
			nonce++
			x := record.Exchange{Ask: record.BadInput, Validator: targets[rand.IntN(len(targets))], Expect: bad.expect,
				Batches: [][]byte{d.sign(noop(0, nonce), lifetime).Encode()}}
			r := request{client: d.http1, path: "/v1/batches", accept: binaryType, contentType: binaryType, timeout: wait}
			if bad.batch != nil {
				r.body = wire.Request(x.Batches[0], bad.batch)
			} else {
				r.body = wire.Request(x.Batches[0])
				bad.change(&r)
			}
			d.requests.Go(func() { d.exchange(x, r) })
			if !sleep(ctx, 2*d.ReadEvery) {
				return
			}
		}
	}
}

func (d *driver) badInputs() []badInput {
	const nonce, malformed = 1 << 41, "422 malformed_batch"
	signed := func(txs ...wire.Tx) []byte {
		return d.sign(wire.Batch{FirstNonce: nonce, Txs: txs}, lifetime).Encode()
	}
	altered := func(signer int, alter func(*wire.Batch)) []byte {
		b := d.sign(noop(0, nonce), lifetime)
		alter(b)
		b.SignOn(d.verifier.Chain, d.keys[signer])
		return b.Encode()
	}
	cosigned := func(cosigners []uint64, signers ...int) []byte {
		b := d.sign(noop(0, nonce), lifetime)
		var keys []ed25519.PrivateKey
		for _, signer := range signers {
			keys = append(keys, d.keys[signer])
		}
		b.Cosigners = cosigners
		b.SignOn(d.verifier.Chain, keys...)
		return b.Encode()
	}
	nothing := wire.Tx{Kind: wire.Noop}
	good := signed(nothing)
	var wide []wire.Posting
	for i := range uint64(8000) {
		wide = append(wide, pay(2*i, 2*i+1, 1<<60)...)
	}
	get := func(path string) func(*request) { return func(r *request) { r.path, r.body = path, nil } }
	inputs := []badInput{
		{expect: "422 bad_signature", batch: altered(1, func(*wire.Batch) {})},
		{expect: "422 bad_signature", batch: slices.Concat(good[:len(good)-64], make([]byte, 64))},
		{expect: "422 wrong_chain", batch: altered(0, func(b *wire.Batch) { b.Chain[0]++ })},
		{expect: "422 unknown_venue", batch: altered(0, func(b *wire.Batch) { b.Venue = d.unknownVenue() })},
		{expect: malformed, batch: signed()},
		{expect: malformed, batch: signed(settle(pay(5, 5, 1)))},
		{expect: malformed, batch: signed(settle(pay(5, 6, 0)))},
		{expect: malformed, batch: signed(settle(pay(5, 6, math.MinInt64)))},
		{expect: malformed, batch: signed(settle(pay(5, 6, 1)[:1]))},
		{expect: malformed, batch: signed(settle(pay(5, 1<<32, 1)))},
		{expect: malformed, batch: signed(wire.Tx{Kind: wire.Sweep, Account: 5, To: 5})},
		{expect: malformed, batch: signed(wire.Tx{Kind: wire.Sweep, Account: 5, To: 6, Keep: -1})},
		{expect: malformed, batch: signed(wire.Tx{Kind: wire.Funder, Account: 5, From: wire.Some(5)})},
		{expect: malformed, batch: signed(wire.Tx{Kind: wire.Restrict + 1})},
		{expect: malformed, batch: signed(wire.Tx{Kind: wire.Room, Amount: -1})},
		{expect: malformed, batch: signed(wire.Tx{Kind: wire.Noop, Ref: "\n"})},
		{expect: malformed, batch: cosigned([]uint64{0}, 0, 0)},
		{expect: malformed, batch: cosigned([]uint64{1, 1}, 0, 1, 1)},
		{expect: malformed, batch: cosigned([]uint64{1}, 0)},
		{expect: "422 bad_signature", batch: cosigned([]uint64{1}, 0, 0)},
		{expect: "422 unknown_venue", batch: cosigned([]uint64{d.unknownVenue()}, 0, 1)},
		{expect: malformed, batch: signed(slices.Repeat([]wire.Tx{nothing}, 1025)...)},
		{expect: malformed, batch: altered(0, func(b *wire.Batch) { b.FirstNonce, b.Txs = math.MaxUint64, append(b.Txs, nothing) })},
		{expect: malformed, batch: slices.Concat(good, []byte{0})},
		{expect: malformed, batch: slices.Concat(good[:32], []byte{0x80}, good[32:])}, // a padded venue
		{expect: "413 oversized_batch", batch: signed(settle(wide), settle(wide))},
		{expect: "413 oversized_request", batch: make([]byte, 4<<20)},
		{expect: "400 bad_request", change: func(r *request) { r.body = r.body[:len(r.body)-1] }},
		{expect: "400 bad_request", change: func(r *request) { r.contentType = jsonType }},
		{expect: "400 bad_request", change: get("/v1/accounts/4294967296")},
		{expect: "404 unknown_path", change: get("/v1/nothing")},
		{expect: "405 method_not_allowed", change: func(r *request) { r.path = "/v1/status" }},
		{expect: "415 unsupported_media_type", change: func(r *request) { r.contentType = "text/plain" }},
	}
	net := wire.Tx{Kind: wire.Net, Trades: []wire.Tx{settle(pay(5, 6, 1))}}
	inputs = append(inputs, badInput{expect: malformed, batch: signed(net, net)}) // A net is alone in its batch.
	return inputs
}
