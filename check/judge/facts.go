// Package judge holds a record against the promises of PROMISES.md.
//
// Read decodes the record and believes nothing. Judge verifies each answer, replays the log, and
// then goes through the promises. An answer that verifies counts even if a liar gave it.
package judge

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"tidewater/check/record"
	"tidewater/check/wire"
)

// Facts is a decoded record.
type Facts struct {
	*record.Record
	Genesis *wire.Genesis
	Seen    []*Seen // in the order in which they ended
}

// Seen is a decoded exchange. Which fields are set depends on what was asked.
type Seen struct {
	*record.Exchange
	Garbled error
	Refusal string // the status and code

	Answers   []wire.Answer // replies, or one lookup
	Account   *wire.AccountRead
	Plain     *PlainRead
	Nonces    *wire.NonceRead
	Header    *wire.Certified
	Entries   []*wire.Entry
	HandOvers []*wire.HandOver
	Accused   []struct{ Validator int }
}

// PlainRead is an account in JSON.
type PlainRead struct {
	Height  uint64
	Account *struct {
		Balance      int64 `json:",string"`
		Asset, Venue uint64
		Funder       *uint64
		Mandates     []uint64
		Restriction  string
		Meters       []wire.Meter
		MeterOf      *wire.Capped `json:"meter_of"`
	}
}

func (s *Seen) String() string {
	return fmt.Sprintf("%s from validator %d at %.3f-%.3f s", s.Ask, s.Validator, s.Start.Seconds(), s.End.Seconds())
}

// Read decodes a record.
func Read(r *record.Record) (*Facts, error) {
	genesis, err := wire.ReadGenesis(r.Genesis)
	if err != nil {
		return nil, err
	}
	f := &Facts{Record: r, Genesis: genesis}
	for _, x := range r.Exchanges {
		s := &Seen{Exchange: x}
		// Of a response that broke off, only whole frames count.
		if framed := x.Status == http.StatusOK && (x.Ask == record.Submit || x.Ask == record.Log); framed || !x.Broken {
			if err := s.decode(); !x.Broken || !errors.Is(err, wire.ErrCutShort) {
				s.Garbled = err
			}
		}
		f.Seen = append(f.Seen, s)
	}
	slices.SortStableFunc(f.Seen, func(a, b *Seen) int { return int(a.End - b.End) })
	return f, nil
}

func (s *Seen) decode() (err error) {
	if s.Status != http.StatusOK {
		var refusal struct{ Code string }
		err = json.Unmarshal(s.Body, &refusal)
		s.Refusal = fmt.Sprint(s.Status, " ", refusal.Code)
		return err
	}
	switch s.Ask {
	case record.Submit:
		s.Answers, err = wire.DecodeReplies(s.Body, len(s.Batches))
	case record.Lookup:
		var answer wire.Answer
		if answer, err = wire.Decode(s.Body, wire.ReadLookup); err == nil {
			s.Answers = []wire.Answer{answer}
		}
	case record.Account:
		s.Account, err = whole(s.Body, wire.ReadAccountRead)
	case record.Nonces:
		s.Nonces, err = whole(s.Body, wire.ReadNonceRead)
	case record.Latest, record.Header:
		s.Header, err = whole(s.Body, wire.ReadCertified)
	case record.PlainAccount:
		err = json.Unmarshal(s.Body, &s.Plain)
	case record.Epochs:
		if s.HandOvers, err = wire.Decode(s.Body, wire.ReadHandOvers); err != nil {
			s.HandOvers = nil
		}
	case record.Evidence:
		err = json.Unmarshal(s.Body, &s.Accused)
	case record.Log:
		frames, cut := wire.Frames(s.Body)
		for _, frame := range frames {
			entry, err := whole(frame, wire.ReadEntry)
			if err != nil {
				return err
			}
			s.Entries = append(s.Entries, entry)
		}
		return cut
	}
	return err
}

func whole[T any](bytes []byte, read func(*wire.Reader) *T) (*T, error) {
	value, err := wire.Decode(bytes, read)
	if err != nil {
		return nil, err
	}
	return value, nil
}

// suffered says whether a harm had been done to a validator by some time.
func (f *Facts) suffered(harm record.Harm, validator int, by record.Time) bool {
	return slices.ContainsFunc(f.Faults, func(fault record.Fault) bool {
		return fault.Harm == harm && fault.From <= by && slices.Contains(fault.Validators, validator)
	})
}

func (f *Facts) honest(s *Seen) bool { return !f.suffered(record.Lying, s.Validator, s.End) }

// hasQuorum says whether n − f validators were up and joined at some instant, counting liars or not.
func (f *Facts) hasQuorum(at record.Time, countLiars bool) bool {
	n := len(f.Genesis.Validators)
	const inside, cutOff, out = 0, 1, 2
	place := make([]int, n)
	for _, fault := range f.Faults {
		for _, v := range fault.Validators {
			switch {
			case at < fault.From:
			case fault.Harm == record.Lying:
				if !countLiars {
					place[v] = out
				}
			case at >= fault.Until:
			case fault.Harm == record.CutOff:
				place[v] = max(place[v], cutOff)
			default:
				place[v] = out
			}
		}
	}
	var count [3]int
	for _, p := range place {
		count[p]++
	}
	return max(count[inside], count[cutOff]) >= n-f.Genesis.MaxFaulty()
}
