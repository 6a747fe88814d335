package drive

import (
	"crypto/ed25519"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/check/record"
	"tidewater/check/wire"
)

// drainFor is how long docs/operators/upgrading.md has the operators wait after the venues have
// stopped.
const drainFor = 10 * time.Second

// awaitVenues returns once the venues may sign and send.
func (d *driver) awaitVenues() {
	d.venuesStop.RLock()
	defer d.venuesStop.RUnlock()
}

// stopVenues lasts until followHandOver. Only for a drained hand-over does the chain then get time.
func (d *driver) stopVenues(kind record.HandOver) {
	d.venuesStop.Lock()
	if kind == record.Drained {
		d.sleep(drainFor)
		// A busy machine needs longer, so every parcel is also given the heights in which to lapse.
		lapsed := d.followed.Load() + 2*d.verifier.Genesis.Protocol.CollectionDepth
		d.await(func() bool { return d.followed.Load() > lapsed })
	}
}

// handOver has the stopped validators end their epoch. From then on they run the new program.
func (d *driver) handOver(kind record.HandOver, order string) {
	d.isMigrated.Store(true)
	words := []string{"migrate", "all"}
	for _, v := range d.all() {
		words = append(words, filepath.Join(home(v), "config.toml"))
	}
	if kind == record.GivingUp {
		words = append(words, "--give-up")
	}
	if order != "" {
		words = append(words, d.changeMembers(order)...)
	}
	d.tidewater(words...)
}

// changeMembers gives the arguments with which a hand-over founds a council of one, or has that
// council admit a venue or give scatter's venue a new key.
func (d *driver) changeMembers(order string) []string {
	arguments := []string{"--orders", "orders.jsonl"}
	if order == "council" {
		d.tidewater("keygen", "councillor", "chair")
		d.write("orders.jsonl", `{"council": {"threshold": 1, "size": 1}, "files": ["chair/councillor.toml"]}`)
		return arguments
	}
	venue := map[string]int{"admit": len(d.keys), "rekey": d.Venues}[order]
	d.tidewater("keygen", "venue", order)
	d.write("orders.jsonl", fmt.Sprintf(`{%q: %d, "files": ["%[1]s/venue.toml"]}`, order, venue))
	return append(arguments, "--key", "chair/councillor.key")
}

// tryBothKeys has the replaced key refused by each validator. The new one then asks for a nonce that
// scatter used, and for one that it left.
func (d *driver) tryBothKeys() {
	old := d.sign(noop(d.Venues, 1<<62+3), forever).Encode()
	each(d.honest(), func(v int) {
		d.exchange(record.Exchange{Ask: record.BadInput, Validator: v, Expect: "422 bad_signature", Batches: [][]byte{old}},
			request{client: d.http1, path: "/v1/batches", accept: binaryType, contentType: binaryType, timeout: wait, body: wire.Request(old)})
	})
	d.keys[d.Venues] = ed25519.NewKeyFromSeed(d.secret("rekey", "venue.key"))
	for nonce := range uint64(2) {
		d.settle(d.sign(noop(d.Venues, 1<<62+nonce), forever))
	}
}

// unknownVenue is the lowest number that no venue has at any time in the run.
func (d *driver) unknownVenue() uint64 {
	if d.Schedule == "hand-overs" {
		return uint64(len(d.keys)) + 1
	}
	return uint64(len(d.keys))
}

// followHandOver learns of the new epoch as a venue would, and lets the venues go on.
func (d *driver) followHandOver() bool {
	defer d.venuesStop.Unlock()
	if !d.learnOfHandOver() {
		return false
	}
	all := d.verifier.HandOvers()
	return !all[len(all)-1].Restarts(all[:len(all)-1]) || d.reopen()
}

func (d *driver) learnOfHandOver() bool {
	ended := len(d.verifier.HandOvers())
	for _, v := range d.honest() {
		isFollowed := d.await(func() bool {
			all, err := wire.Decode(d.get(record.Exchange{Ask: record.Epochs, Validator: v}).Body, wire.ReadHandOvers)
			return err == nil && len(all) > ended && d.verifier.Follow(all...) == nil
		})
		if !isFollowed {
			return false
		}
	}
	base := d.verifier.HandOvers()[ended].Base.Height
	log.Printf("%6.1f s      epoch %d follows height %d; the highest receipt was of %d", d.now().Seconds(), ended+1, base, d.highest.Load())
	lower := func(height *atomic.Uint64) { height.Store(min(height.Load(), base)) }
	lower(&d.highest)
	d.following.Lock()
	defer d.following.Unlock()
	lower(&d.followed)
	for v := range d.served {
		lower(&d.served[v])
	}
	return true
}

// Reopenings start here, above all that the loaded venues use, and below their ceilings.
const reopeningNonce = 1 << 61

// reopen lifts the hold on each loaded venue. A payment that was dropped meanwhile then commits.
func (d *driver) reopen() bool {
	first := reopeningNonce + wire.CycleNonces*uint64(len(d.verifier.HandOvers()))
	postings := []wire.Posting{{Account: 0, Delta: -1}, {Account: 1, Delta: 1}}
	early := d.signNow(wire.Batch{FirstNonce: first - 1, Txs: []wire.Tx{{Kind: wire.Settle, Postings: postings}}}, forever)
	isAnswered := func(b *wire.Batch, holds func(wire.Answer) bool) bool {
		return d.await(func() bool { return slices.ContainsFunc(d.submit(d.honest()[0], 0, b), holds) })
	}
	hasReceipt := func(a wire.Answer) bool { return a.Receipt != nil }
	ok := isAnswered(early, func(a wire.Answer) bool { return a.Progress == "on_hold" })
	for venue := range uint64(d.Venues) {
		b := wire.Batch{Venue: venue, FirstNonce: first, Txs: []wire.Tx{{Kind: wire.Reopen}}}
		ok = ok && isAnswered(d.signNow(b, forever), hasReceipt)
	}
	return ok && isAnswered(early, hasReceipt)
}

// runsRelease says whether the validators still run the released program.
func (d *driver) runsRelease() bool { return d.Released != "" && !d.isMigrated.Load() }

func (d *driver) runsProtocol9() bool { return d.runsRelease() && d.verifier.Genesis.IsProtocol9() }

func (d *driver) program() string {
	if d.runsRelease() {
		return filepath.Join(d.Released, "tidewater")
	}
	return filepath.Join(d.Programs, "tidewater")
}
