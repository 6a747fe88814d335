package drive

import (
	"context"
	"time"

	"tidewater/check/wire"
)

// Contests for numbered ids start here, far from the other loads' nonces. Each may leave a run or an
// open cycle behind, so there are too few of them to fill a venue's leaf.
const firstNumber, contests = 1 << 40, 150

// tryNumbers has several batches contest each id, as machines with one key and a drafter that
// cheats would. The pauses grow, so that a long run has some throughout.
func (d *driver) tryNumbers(ctx context.Context) {
	v := venue{layout: d.layout(), dice: d.newDice(numbersDice, 0)}
	for i := uint64(0); i < contests && sleep(ctx, time.Duration(4+i)*50*time.Millisecond); i++ {
		v.number = v.dice.Uint64N(v.venues)
		number, rivals := firstNumber+2*i, v.cycles
		if i%2 == 1 && v.venues > 1 {
			rivals = v.trades
		}
		batches := rivals(number)
		for _, at := range v.dice.Perm(len(batches)) {
			b := d.sign(batches[at], 2*time.Second)
			d.deliveries.Go(func() { d.deliver(b) })
		}
	}
}

// cycles are two versions of one cycle, each in two batches.
func (v *venue) cycles(number uint64) (batches []wire.Batch) {
	first := wire.NoncesOf(number).First
	for version := range byte(2) {
		digest := wire.Digest{1 + version}
		batches = append(batches,
			wire.Batch{Venue: v.number, FirstNonce: first, Txs: v.transactions(1), Part: &wire.Part{Cycle: digest}},
			wire.Batch{Venue: v.number, FirstNonce: first + 1, Txs: v.transactions(1),
				Part: &wire.Part{Cycle: digest, Spare: wire.CycleNonces - 2}})
	}
	return batches
}

// trades are one trade under two of its drafter's numbers, and its cosigner's withdrawal.
func (v *venue) trades(number uint64) []wire.Batch {
	cosigner, txs := (v.number+1)%v.venues, v.transactions(1)
	withdrawal := noop(int(cosigner), wire.NoncesOf(number).First)
	withdrawal.Part = &wire.Part{Spare: wire.CycleNonces - 1}
	batches := []wire.Batch{withdrawal}
	for own := number; own <= number+1; own++ {
		batches = append(batches, wire.Batch{Venue: v.number, FirstNonce: wire.NoncesOf(own).First, Txs: txs,
			Cosigners: []uint64{cosigner}, Part: &wire.Part{Spare: wire.CycleNonces - 1, Numbers: []uint64{number}}})
	}
	return batches
}
