package judge

import (
	"errors"
	"slices"

	"tidewater/check/record"
	"tidewater/check/wire"
)

// admit verifies one exchange, and files what it proves.
func (t *trial) admit(s *Seen) {
	if s.Garbled != nil {
		t.verifies(s, s.Garbled)
	}
	switch {
	case s.Ask == record.Submit:
		t.admitReplies(s)
	case s.Ask == record.Lookup && s.Answers != nil:
		if a := s.Answers[0]; t.verifies(s, t.verifier.Lookup(s.Venue, s.Subject, a)) {
			t.admitAnswer(s, s.Venue, a)
			if a.Unused != nil {
				t.admitRead(s, a.Unused.Header)
			}
		}
	case s.Account != nil:
		if account, err := t.verifier.Account(s.Subject, s.Account); t.verifies(s, err) {
			t.admitHeader(s, s.Account.Certified)
			t.admitClaim(s.Account.Header, claim{id: s.Subject, account: &account, by: s})
			t.admitRead(s, s.Account.Header)
		}
	case s.Plain != nil && t.honest(s):
		at := wire.Header{Height: s.Plain.Height, Extension: wire.Extension{Epoch: t.epochAt(s)}}
		t.admitClaim(at, claim{id: s.Subject, account: s.Plain.account(), by: s})
		t.admitRead(s, at)
	case s.Nonces != nil:
		if t.verifies(s, t.verifier.Nonces(s.Venue, s.Nonces)) {
			t.admitAnswer(s, s.Venue, wire.Answer{Unused: s.Nonces})
			t.admitRead(s, s.Nonces.Header)
		}
	case s.Header != nil:
		if t.verifies(s, t.verifier.Certified(s.Header)) {
			t.admitHeader(s, s.Header)
			if s.Ask == record.Latest {
				t.admitRead(s, s.Header.Header)
			} else {
				t.verifies(s, asked(s.Subject, s.Header.Height))
			}
		}
	}
	for i, entry := range s.Entries {
		t.verifies(s, asked(s.Subject+uint64(i), entry.Height))
		if t.verifies(s, t.verifier.Entry(entry)) {
			t.admitHeader(s, entry.Certified)
			if t.log[entry.Height] == nil && t.verifier.GivenUpBy(entry.Header) == nil {
				t.log[entry.Height] = entry
			}
		}
	}
}

func asked(wanted, got uint64) error {
	if wanted != got {
		return errors.New("it is not of the height that was asked for")
	}
	return nil
}

// verifies holds an error against an honest validator. From a liar it is to be expected.
func (t *trial) verifies(s *Seen, err error) bool {
	if t.honest(s) {
		t.hold(AnswersVerify, err == nil, "%v: %v", s, err)
	} else if err != nil {
		t.count("liars", "false answers refused")
	}
	return err == nil
}

func (t *trial) admitReplies(s *Seen) {
	var batches []*sent
	for _, bytes := range s.Batches {
		digest := wire.BatchDigest(bytes)
		if t.batches[digest] == nil {
			b, err := wire.DecodeBatch(bytes)
			if err != nil {
				panic("the driver submitted a malformed batch: " + err.Error())
			}
			t.batches[digest] = &sent{Ticket: b.Ticket(), signers: b.Signers(), size: len(b.Txs), firstSent: s.Start}
		}
		b := t.batches[digest]
		b.firstSent = min(b.firstSent, s.Start)
		batches = append(batches, b)
	}
	for _, a := range s.Answers {
		b := batches[a.Index]
		if a.Progress != "" {
			b.others = append(b.others, other{a.Progress, s})
		} else if fate, err := t.verifier.Fate(b.Ticket, a); t.verifies(s, err) {
			if a.Receipt != nil && t.isLost(a.Receipt.Header) {
				b.isLonely = true
			} else {
				b.finals = append(b.finals, final{fate, a, s})
			}
			t.admitAnswer(s, b.Venue, a)
		}
	}
}

func (t *trial) admitAnswer(s *Seen, venue uint64, a wire.Answer) {
	if a.Receipt != nil {
		t.admitHeader(s, a.Receipt.Certified)
		if t.isLost(a.Receipt.Header) {
			t.count("hand-overs", "receipts given up")
		} else {
			t.receipts = append(t.receipts, receipt{a.Receipt, s})
		}
	} else {
		t.admitHeader(s, a.Unused.Certified)
		t.admitClaim(a.Unused.Header, claim{id: venue, venue: &a.Unused.Leaf, by: s})
	}
}

func (t *trial) admitHeader(s *Seen, c *wire.Certified) {
	if t.verifier.GivenUpBy(c.Header) != nil {
		t.admitGivenUp(s, c.Header)
		return
	}
	first, known := t.headers[c.Height]
	if !known {
		t.headers[c.Height] = sighting{c.Header, s}
		return
	}
	t.hold(OneLog, first.Header == c.Header, "height %d differs between %v and %v", c.Height, first.by, s)
}

func (t *trial) admitClaim(at wire.Header, c claim) {
	if height := t.standing(at.Epoch, at.Height); height == at.Height || !t.isLost(at) {
		t.claims[height] = append(t.claims[height], c)
	}
}

func (t *trial) admitRead(s *Seen, at wire.Header) {
	if t.honest(s) {
		t.reads = append(t.reads, read{at.Height, at.Epoch, s})
	}
}

func (p *PlainRead) account() *wire.Account {
	if p.Account == nil {
		return &wire.Account{}
	}
	profile := wire.Profile{Asset: p.Account.Asset, Keeper: p.Account.Venue}
	if p.Account.Funder != nil {
		profile.Funder = wire.Some(*p.Account.Funder)
	}
	for _, venue := range p.Account.Mandates {
		profile.SetMandate(venue, true)
	}
	profile.Restriction = wire.Restriction(slices.Index(wire.Restrictions, p.Account.Restriction))
	for _, meter := range p.Account.Meters {
		profile.AddMeter(meter)
	}
	if p.Account.MeterOf != nil {
		profile.IsMeter, profile.MeterOf = true, *p.Account.MeterOf
	}
	return &wire.Account{Exists: true, Balance: uint64(p.Account.Balance), Profile: profile}
}
