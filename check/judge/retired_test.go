package judge

import (
	"slices"
	"testing"

	"tidewater/check/record"
	"tidewater/check/wire"
)

// gang is the sample's one liar, and the key of the validator that was replaced. In epoch 0 they are f + 1.
type gang struct {
	doctor
	liar, retired, honest uint64
	end                   *wire.HandOver // of epoch 0
}

func newGang(t *testing.T) gang {
	g := gang{doctor: sample(t)}
	i := slices.IndexFunc(g.Faults, func(f record.Fault) bool { return f.Harm == record.Lying })
	g.liar = uint64(g.Faults[i].Validators[0])
	known := g.verifier()
	for _, v := range known.Charter(0).Sitting() {
		if !known.Latest().Sits(v) {
			g.retired = v
		} else if v != g.liar {
			g.honest = v
		}
	}
	g.end = g.last(func(s *Seen) bool { return len(s.HandOvers) > 0 && s.HandOvers[0].Epoch == 0 }).HandOvers[0]
	return g
}

// says has the liar give an answer at the end of the run.
func (g gang) says(ask record.Ask, s Seen) {
	x := *g.Seen[len(g.Seen)-1].Exchange
	x.Ask, x.Validator, x.Venue, x.Subject, x.Status = ask, int(g.liar), 0, 1<<40, 200
	if s.Exchange = &x; len(s.Entries) > 0 {
		x.Subject = s.Entries[0].Height
	}
	// First, so that it would be believed if it could be.
	g.Seen = slices.Insert(g.Seen, 0, &s)
}

// forgeReceipt is of a batch that never was, under a header that is changed from one inside epoch 0.
func (g gang) forgeReceipt(change func(*wire.Header), signers ...uint64) {
	result := wire.Result{FirstNonce: 1 << 40, Outcomes: []wire.Outcome{{}}}
	c := &wire.Certified{Header: wire.Header{Height: 2, Timestamp: g.end.Timestamp, Results: result.Leaf()}}
	change(&c.Header)
	g.signAs(c, signers...)
	g.says(record.Lookup, Seen{Answers: []wire.Answer{{Receipt: &wire.Receipt{Certified: c, Result: result}}}})
}

// forgeHandOver has every key of epoch 0 end it a height early, for a decree that may have been changed.
func (g gang) forgeHandOver(change func(*wire.Decree)) {
	c, decree := *g.end.Certified, *g.end.Decreed
	change(&decree)
	c.Height, c.Decree = c.Height-1, decree.Digest()
	g.certify(&c)
	g.says(record.Epochs, Seen{HandOvers: []*wire.HandOver{{Certified: &c, Decreed: &decree}}})
}

func refusals(v *Verdict) int { return v.counts["liars"]["false answers refused"] }

func TestARetiredKeyAndALiarAreNotBelieved(t *testing.T) {
	receipt := func(change func(gang, *wire.Header)) func(gang) {
		return func(g gang) { g.forgeReceipt(func(h *wire.Header) { change(g, h) }, g.liar, g.retired) }
	}
	before := refusals(Judge(sample(t).Facts))
	for name, forge := range map[string]func(gang){
		"a receipt inside the old epoch":  receipt(func(gang, *wire.Header) {}),
		"a receipt above its last height": receipt(func(g gang, h *wire.Header) { h.Height = 1 << 30 }),
		"a receipt of the new epoch": receipt(func(g gang, h *wire.Header) {
			h.Epoch, h.Height, h.FirstPosition = 1, 1<<30, 1<<30
		}),
		"a height of the old log": func(g gang) {
			entry := &wire.Entry{Certified: &wire.Certified{Header: wire.Header{Height: 2,
				Order: wire.OrderDigest(nil), Resume: wire.Hash("tidewater/resume")}}}
			g.signAs(entry.Certified, g.liar, g.retired)
			g.says(record.Log, Seen{Entries: []*wire.Entry{entry}})
		},
		"a committee that the council never chose": func(g gang) {
			g.forgeHandOver(func(d *wire.Decree) {
				d.Orders, d.Contributions = []wire.Order{{Kind: wire.Unseat, Number: g.honest}}, nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGang(t)
			forge(g)
			if verdict := Judge(g.Facts); verdict.Err() != nil || refusals(verdict) != before+1 {
				t.Errorf("%d more answers were refused: %v", refusals(verdict)-before, verdict.Err())
			}
		})
	}
}

func TestWhatRetiredKeysCannotExplainBreaksTheOneLog(t *testing.T) {
	for name, forge := range map[string]func(gang){
		"an honest signature off the chain": func(g gang) { g.forgeReceipt(func(*wire.Header) {}, g.liar, g.honest) },
		"two hand-overs of one epoch":       func(g gang) { g.forgeHandOver(func(*wire.Decree) {}) },
		"a trusted digest that is hidden":   func(g gang) { g.Trusted = &wire.Digest{7} },
	} {
		g := newGang(t)
		if forge(g); Judge(g.Facts).Findings[OneLog].Broken == 0 {
			t.Errorf("%s was not found", name)
		}
	}
}
