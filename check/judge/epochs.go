package judge

import (
	"cmp"
	"errors"
	"slices"

	"tidewater/check/record"
	"tidewater/check/wire"
)

// followHandOvers comes before all else, so that each answer is held to the whole of its epoch.
func (t *trial) followHandOvers() {
	type offer struct {
		*wire.HandOver
		by *Seen
	}
	var offers []offer
	for _, h := range t.Known {
		offers = append(offers, offer{h, nil})
	}
	headers := map[wire.Digest]wire.Header{}
	for _, s := range t.Seen {
		for _, h := range s.HandOvers {
			offers = append(offers, offer{h, s})
		}
		for _, entry := range s.Entries {
			headers[entry.Digest()] = entry.Header
		}
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(a.Epoch, b.Epoch) })
	for _, o := range offers {
		err := t.verifier.Push(o.HandOver)
		if o.by == nil || errors.Is(err, wire.ErrRival) {
			t.hold(OneLog, err == nil, "a hand-over of epoch %d: %v", o.Epoch, err)
		} else {
			t.verifies(o.by, err)
		}
	}
	if t.Trusted != nil {
		t.hold(OneLog, t.verifier.Includes(*t.Trusted), "no hand-over has the trusted digest")
	}
	t.verifier.ChainBack(headers)
	for range t.verifier.Ends() {
		t.count("epochs", "ended")
	}
}

// judgeStrays finds each well-signed header of an ended epoch that does not chain to its hand-over.
// Liars and retired keys can make one, and it is refused. But no other validator may have signed it.
func (t *trial) judgeStrays(s *Seen) {
	if len(t.verifier.Ends()) == 0 {
		return
	}
	for _, c := range s.certified() {
		if errors.Is(t.verifier.Certified(c), wire.ErrNoAncestor) {
			t.hold(OneLog, !slices.ContainsFunc(c.Votes, func(vote wire.Vote) bool {
				return t.verifier.Latest().Sits(vote.Validator) && !t.suffered(record.Lying, int(vote.Validator), s.End)
			}), "%v: an honest validator signed a height %d that does not lead to its hand-over", s, c.Height)
		}
	}
}

// certified lists the headers on which its answers rest.
func (s *Seen) certified() (all []*wire.Certified) {
	for _, a := range s.Answers {
		all = append(all, a.Header())
	}
	for _, entry := range s.Entries {
		all = append(all, entry.Certified)
	}
	if s.Account != nil {
		all = append(all, s.Account.Certified)
	}
	if s.Nonces != nil {
		all = append(all, s.Nonces.Certified)
	}
	return slices.DeleteFunc(append(all, s.Header), func(c *wire.Certified) bool { return c == nil })
}

// isRetired says whether a validator sat in some epoch, and does not in the last.
func (t *trial) isRetired(validator int) bool {
	sat := func(end wire.Header) bool { return t.verifier.Charter(end.Epoch).Sits(uint64(validator)) }
	return !t.verifier.Latest().Sits(uint64(validator)) && slices.ContainsFunc(t.verifier.Ends(), sat)
}
