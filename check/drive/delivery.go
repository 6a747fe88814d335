package drive

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"tidewater/check/record"
	"tidewater/check/wire"
)

const (
	wait     = 4 * time.Second
	standBy  = 600 * time.Millisecond
	lifetime = 30 * time.Second
	forever  = time.Hour // no deadline, for a batch that may have none
)

// sign gives a copy of a batch that is signed, and valid for so long.
func (d *driver) sign(b wire.Batch, life time.Duration) *wire.Batch {
	d.awaitVenues()
	return d.signNow(b, life)
}

// signNow is the same while the venues are stopped.
func (d *driver) signNow(b wire.Batch, life time.Duration) *wire.Batch {
	b.Chain, b.IsProtocol9, b.Deadline = d.verifier.History(), d.runsProtocol9(), wire.Deadline{}
	if life != forever || b.IsProtocol9 || len(b.Cosigners) > 0 {
		setbacks := max(d.setbacks.Load(), d.verifier.FewestSetbacks())
		b.Deadline = wire.Deadline{Set: true, Time: wire.Time{Setbacks: setbacks, Ms: uint64(time.Now().Add(life).UnixMilli())}}
	}
	var keys []ed25519.PrivateKey
	for _, signer := range b.Signers() {
		keys = append(keys, d.keys[signer])
	}
	b.SignOn(d.verifier.Chain, keys...)
	return &b
}

// submit sends batches to one validator, now and then in JSON, and gives its unverified replies.
func (d *driver) submit(v int, hold time.Duration, batches ...*wire.Batch) []wire.Answer {
	x := record.Exchange{Ask: record.Submit, Validator: v}
	for _, b := range batches {
		x.Batches = append(x.Batches, b.Encode())
	}
	r := request{client: d.http2, accept: binaryType, contentType: binaryType, body: wire.Request(x.Batches...),
		path:    fmt.Sprintf("/v1/batches?wait_ms=%d&hold_ms=%d", wait.Milliseconds(), hold.Milliseconds()),
		timeout: 2 * wait}
	if rand.IntN(50) == 0 && batches[0].Txs[0].Kind != wire.Decreed {
		r.client, r.contentType, r.body = d.http1, jsonType, wire.JSONRequest(batches...)
	}
	if answered := d.exchange(x, r); answered.Status == http.StatusOK {
		replies, _ := wire.DecodeReplies(answered.Body, len(batches))
		return replies
	}
	return nil
}

// deliver keeps trying pairs of validators, faulty ones too, until a batch has a final answer.
func (d *driver) deliver(b *wire.Batch) wire.Fate {
	type reply struct {
		fate    wire.Fate
		pending bool
	}
	ticket, hold := b.Ticket(), time.Duration(0)
	firstSent := d.now()
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		d.awaitVenues()
		replies := make(chan reply, 2)
		for _, hold := range []time.Duration{hold, hold + standBy} {
			d.requests.Go(func() {
				var r reply
				for _, answer := range d.submit(rand.IntN(d.Validators), hold, b) {
					r.fate, _ = d.verifier.Fate(ticket, answer)
					r.pending = answer.Progress == "pending"
					if r.fate == wire.Committed {
						raise(&d.highest, answer.Receipt.Height)
						raise(&d.newestCommitted, int64(firstSent))
						raise(&d.setbacks, answer.Receipt.Setbacks)
					} else if r.fate == wire.Expired {
						raise(&d.setbacks, answer.Unused.Setbacks)
					}
				}
				replies <- r
			})
		}
		hold = 0
		for range 2 {
			r := <-replies
			if r.fate != wire.NotFinal {
				if !d.rekeys || b.Venue != uint64(d.Venues) { // A replaced key's batch cannot be sent again.
					d.locked(func() { d.finished = append(d.finished, b) })
				}
				return r.fate
			}
			if r.pending {
				hold = standBy // Someone has it, so the next two both stand by.
			}
		}
		if !d.sleep(pause) {
			return wire.NotFinal
		}
	}
}

// settle delivers a batch, and if it is proved to have expired signs it again, once.
func (d *driver) settle(b *wire.Batch) {
	d.deliveries.Go(func() {
		if d.deliver(b) == wire.Expired && !b.After.Set {
			d.deliver(d.sign(*b, lifetime))
		}
	})
}

func (d *driver) anyFinished() (b *wire.Batch) {
	d.locked(func() {
		if len(d.finished) > 0 {
			b = d.finished[rand.IntN(len(d.finished))]
		}
	})
	return b
}

func noop(venue int, nonce uint64) wire.Batch {
	return wire.Batch{Venue: uint64(venue), FirstNonce: nonce, Txs: []wire.Tx{{Kind: wire.Noop}}}
}

// closingBatch uses the highest nonce below a venue's first ceiling.
func (d *driver) closingBatch() *wire.Batch {
	return d.sign(noop(0, 5_000_000_000_000*wire.CycleNonces-1), d.Patience)
}

// scatter uses every other nonce of a venue that sends nothing else, until it has asked for more
// runs than are allowed.
func (d *driver) scatter() {
	var batches []*wire.Batch
	for i := range uint64(4096 + 8) {
		batches = append(batches, d.sign(noop(d.Venues, 1<<62+2*i), lifetime))
	}
	for part := range slices.Chunk(batches, 1024) {
		final := make([]bool, len(part))
		for _, reply := range d.submit(rand.IntN(d.Validators), 0, part...) {
			fate, _ := d.verifier.Fate(part[reply.Index].Ticket(), reply)
			final[reply.Index] = fate != wire.NotFinal
		}
		for i, b := range part {
			if !final[i] {
				d.deliveries.Go(func() { d.deliver(b) })
			}
		}
	}
}
