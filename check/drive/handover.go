package drive

import (
	"log"
	"path/filepath"
	"sync/atomic"
	"time"

	"tidewater/check/record"
	"tidewater/check/wire"
)

// drainFor is how long docs/operators/recovering.md has the operators wait after the venues have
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
func (d *driver) handOver(kind record.HandOver) {
	d.isMigrated.Store(true)
	words := []string{"migrate", "all"}
	for _, v := range d.all() {
		words = append(words, filepath.Join(home(v), "config.toml"))
	}
	if kind == record.GivingUp {
		words = append(words, "--give-up")
	}
	d.tidewater(words...)
}

// followHandOver learns of the new epoch as a venue would, and lets the venues go on.
func (d *driver) followHandOver() bool {
	defer d.venuesStop.Unlock()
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

// runsRelease says whether the validators still run the released program, and so protocol 9.
func (d *driver) runsRelease() bool { return d.Released != "" && !d.isMigrated.Load() }

func (d *driver) program() string {
	if d.runsRelease() {
		return filepath.Join(d.Released, "tidewater")
	}
	return filepath.Join(d.Programs, "tidewater")
}
