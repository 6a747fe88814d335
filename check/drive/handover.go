package drive

import (
	"fmt"
	"log"
	"os"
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
	d.tidewater(append(words, d.changeMembers()...)...)
}

// changeMembers gives the arguments with which the first hand-over founds a council, and each later
// one admits a venue.
func (d *driver) changeMembers() []string {
	ended, arguments := len(d.verifier.HandOvers()), []string{"--orders", "orders.jsonl"}
	order := `{"council": {"threshold": 1, "size": 1}, "files": ["chair/councillor.toml"]}`
	if ended == 0 {
		d.tidewater("keygen", "councillor", "chair")
	} else {
		number := len(d.verifier.HandOvers()[ended-1].Charter.Venues)
		d.tidewater("keygen", "venue", fmt.Sprint("admitted-", number))
		order = fmt.Sprintf(`{"admit": %d, "files": ["admitted-%[1]d/venue.toml"]}`, number)
		arguments = append(arguments, "--key", "chair/councillor.key")
	}
	must(os.WriteFile(filepath.Join(d.Dir, "orders.jsonl"), []byte(order), 0o644))
	return arguments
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
