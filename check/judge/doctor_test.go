package judge

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"tidewater/check/record"
	"tidewater/check/wire"
)

// doctor alters a real record. It holds every validator's key, so its forgeries verify.
type doctor struct {
	*Facts
	t *testing.T
}

// sample is the record of a real run. PROMISES.md has the command that made it.
func sample(t *testing.T) doctor {
	r, err := record.Load("testdata/sample.gz")
	if err != nil {
		t.Fatal(err)
	}
	facts, err := Read(r)
	if err != nil {
		t.Fatal(err)
	}
	return doctor{facts, t}
}

func (d doctor) certify(c *wire.Certified) {
	c.Descendants, c.Votes = nil, d.votes(wire.Message("tidewater/header", d.Genesis.ChainID(), c.Digest()))
}

func (d doctor) votes(message []byte) (votes []wire.Vote) {
	for v, seed := range d.Seeds {
		signature := ed25519.Sign(ed25519.NewKeyFromSeed(seed), message)
		votes = append(votes, wire.Vote{Validator: uint64(v), Signature: [64]byte(signature)})
	}
	return votes
}

// last finds the last exchange with an honest validator that fits.
func (d doctor) last(fits func(*Seen) bool) *Seen {
	for _, s := range slices.Backward(d.Seen) {
		if d.honest(s) && !s.Broken && fits(s) {
			return s
		}
	}
	d.t.Fatal("the sample has no such exchange")
	return nil
}

func (d doctor) latestHeader() *Seen {
	return d.last(func(s *Seen) bool { return s.Ask == record.Latest && s.Header != nil })
}

func (d doctor) plainRead() *PlainRead {
	return d.last(func(s *Seen) bool { return s.Plain != nil && s.Plain.Account != nil }).Plain
}

func (d doctor) provedRead() *Seen {
	return d.last(func(s *Seen) bool { return s.Account != nil && s.Account.Balances != nil })
}

// receipted is the submission of an ordinary batch that got its receipt.
func (d doctor) receipted() *Seen {
	return d.last(func(s *Seen) bool {
		return s.Ask == record.Submit && len(s.Answers) == 1 && s.Answers[0].Receipt != nil &&
			s.Answers[0].Receipt.Result.Batch == wire.BatchDigest(s.Batches[0]) &&
			len(s.Answers[0].Receipt.Result.Outcomes) > 1
	})
}

// orphan is a batch that waited for its after until it was proved to have expired.
func (d doctor) orphan() *wire.Batch {
	return d.expired(func(b *wire.Batch) bool { return b.After.Set })
}

// expired is the last batch that fits and was proved to have expired.
func (d doctor) expired(fits func(*wire.Batch) bool) *wire.Batch {
	var b *wire.Batch
	d.last(func(s *Seen) bool {
		if s.Ask != record.Submit || len(s.Answers) != 1 || s.Answers[0].Unused == nil {
			return false
		}
		b, _ = wire.DecodeBatch(s.Batches[0])
		return fits(b)
	})
	return b
}

// rewrite changes every copy of one busy height of the log, and certifies it again.
func (d doctor) rewrite(change func(*wire.Entry)) {
	height := d.receipted().Answers[0].Receipt.Height
	for _, s := range d.Seen {
		for _, entry := range s.Entries {
			if entry.Height == height {
				change(entry)
				entry.Order, entry.Results = wire.OrderDigest(entry.Batches), wire.ResultsRoot(entry.Committed)
				d.certify(entry.Certified)
			}
		}
	}
}

// commit slips a batch into the log, as if it had succeeded.
func (d doctor) commit(b *wire.Batch) {
	d.rewrite(func(e *wire.Entry) {
		e.Batches = append(e.Batches, b.Encode())
		e.Committed = append(e.Committed, wire.Result{Batch: b.Digest(), Venue: b.Venue, FirstNonce: b.FirstNonce,
			Spare: b.Spare(), Numbers: b.Numbers(),
			FirstPosition: e.FirstPosition + e.Transactions, Outcomes: make([]wire.Outcome, len(b.Txs))})
		e.Transactions += uint64(len(b.Txs))
	})
}

// move gives a batch a second, well-signed receipt, at another position of a height of its own.
func (d doctor) move() {
	original := d.receipted()
	result := original.Answers[0].Receipt.Result
	result.FirstPosition++
	certified := &wire.Certified{Header: wire.Header{Height: 1 << 30, Results: result.Leaf()}}
	d.certify(certified)
	d.Seen = append(d.Seen, &Seen{Exchange: original.Exchange,
		Answers: []wire.Answer{{Receipt: &wire.Receipt{Certified: certified, Result: result}}}})
}

func (d doctor) forget(unwanted func(*Seen) bool) { d.Seen = slices.DeleteFunc(d.Seen, unwanted) }

// silence takes the replies from the submissions that fit.
func (d doctor) silence(fits func(*Seen) bool) {
	for _, s := range d.Seen {
		if s.Ask == record.Submit && fits(s) {
			s.Answers = nil
		}
	}
}

func (d doctor) wiped() int {
	i := slices.IndexFunc(d.Faults, func(f record.Fault) bool { return f.Harm == record.Wiped })
	return d.Faults[i].Validators[0]
}

// setBack declares a setback of an hour, from a busy height on.
func (d doctor) setBack() {
	height := d.receipted().Answers[0].Receipt.Height
	d.forget(func(s *Seen) bool { return s.Ask != record.Log && s.Ask != record.Submit })
	d.silence(func(*Seen) bool { return true })
	for _, s := range d.Seen {
		for _, entry := range s.Entries {
			if entry.Height >= height {
				entry.Setbacks++
				entry.Timestamp -= 3_600_000
				d.certify(entry.Certified)
			}
		}
	}
}

// slowClocks says that so many clocks were slow until some time, the liar's first.
func (d doctor) slowClocks(count int, until record.Time) {
	i := slices.IndexFunc(d.Faults, func(f record.Fault) bool { return f.Harm == record.Lying })
	for step := range count {
		v := (d.Faults[i].Validators[0] + step) % len(d.Genesis.Validators)
		d.SlowClocks = append(d.SlowClocks, record.SlowClock{Validator: v, From: min(0, until), Until: until})
	}
}

// handOver ends the epoch at height 20, in the last episode, whose operators asked for that kind.
func (d doctor) handOver(asked record.HandOver, givesUp bool) *wire.HandOver {
	h := &wire.HandOver{Previous: d.Genesis.ChainID(), Charter: d.Genesis.FirstCharter(), GivesUp: givesUp}
	h.Charter.Epoch, h.Charter.Version = 1, 12
	d.last(func(s *Seen) bool {
		return slices.ContainsFunc(s.Entries, func(e *wire.Entry) bool {
			h.Base = e.Header
			return e.Height == 20
		})
	})
	h.Validators = d.votes(wire.Message("tidewater/hand-over", d.Genesis.ChainID(), h.Digest()))
	shown := *d.latestHeader().Exchange
	shown.Ask, d.Episodes[oneLying].HandOver = record.Epochs, asked
	d.Seen = append(d.Seen, &Seen{Exchange: &shown, HandOvers: []*wire.HandOver{h}})
	return h
}
