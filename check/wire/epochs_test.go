package wire

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"
)

const firstCouncillor = 100

func secret(number uint64) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(number)}, 32))
}

func votes(message []byte, firstKey uint64, signers ...uint64) (all []Vote) {
	for _, signer := range signers {
		all = append(all, Vote{signer, [64]byte(ed25519.Sign(secret(firstKey+signer), message))})
	}
	return all
}

// ending gives a chain of four validators and a council of two in three, and a plan to end its epoch 0.
func ending() (*Verifier, *HandOver) {
	g := &Genesis{Version: 10, Council: &Council{Threshold: 2}}
	public := func(number uint64) Digest { return Digest(secret(number)[32:]) }
	for number := range uint64(4) {
		g.Validators = append(g.Validators, Validator{Key: public(number)})
	}
	for number := range uint64(3) {
		g.Council.Members = append(g.Council.Members, public(firstCouncillor+number))
	}
	h := &HandOver{Previous: g.ChainID(), Charter: g.FirstCharter(),
		Base: Header{Height: 7, Extension: Extension{IsExtended: true, Version: 10}}}
	h.Charter.Epoch = 1
	return NewVerifier(g), h
}

func signed(v *Verifier, h *HandOver) *HandOver {
	message := Message("tidewater/hand-over", v.Chain, h.Digest())
	h.Validators, h.Councillors = votes(message, 0, 0, 1, 3), votes(message, firstCouncillor, 0, 2)
	return h
}

func TestAFalseHandOverIsNotFollowed(t *testing.T) {
	plans := map[string]func(*HandOver){
		"another link":            func(h *HandOver) { h.Previous[0]++ },
		"a skipped epoch":         func(h *HandOver) { h.Charter.Epoch++ },
		"a base of the new epoch": func(h *HandOver) { h.Base.Epoch++ },
		"fewer validators":        func(h *HandOver) { delete(h.Charter.Validators, 2) },
		"ids freed for no key":    func(h *HandOver) { h.Charter.Venues, h.Charter.Series = []Member{{}}, []Series{{Epoch: 1}} },
		"no more council":         func(h *HandOver) { h.Charter.Threshold, h.Charter.Councillors = 0, nil },
		"protocol 9":              func(h *HandOver) { h.Charter.Version = 9 },
	}
	for name, forge := range plans {
		v, h := ending()
		if forge(h); v.Follow(signed(v, h)) == nil || len(v.HandOvers()) > 0 {
			t.Errorf("followed %s", name)
		}
	}
	signatures := map[string]func(*HandOver){
		"f + 1 validators":          func(h *HandOver) { h.Validators = h.Validators[1:] },
		"one validator twice":       func(h *HandOver) { h.Validators[1] = h.Validators[0] },
		"one councillor":            func(h *HandOver) { h.Councillors = h.Councillors[1:] },
		"validators as councillors": func(h *HandOver) { h.Councillors = h.Validators[:2] },
		"a plan that was changed":   func(h *HandOver) { h.GivesUp = true },
	}
	for name, forge := range signatures {
		v, h := ending()
		if forge(signed(v, h)); v.Follow(h) == nil || len(v.HandOvers()) > 0 {
			t.Errorf("followed %s", name)
		}
	}
}

func TestOnlyAChainWithACouncilAdmitsAVenue(t *testing.T) {
	v, h := ending()
	h.Charter.Venues = []Member{{}}
	if err := v.Follow(signed(v, h)); err != nil {
		t.Fatal(err)
	}
	genesis := *v.Genesis
	genesis.Council = nil
	for _, venues := range [][]Member{nil, {{}}} {
		v := NewVerifier(&genesis)
		h := &HandOver{Previous: v.Chain, Charter: genesis.FirstCharter(), Base: h.Base}
		h.Charter.Epoch, h.Charter.Venues = 1, venues
		signed(v, h).Councillors = nil
		if err := v.Follow(h); (err == nil) != (venues == nil) {
			t.Errorf("with no council and %d new venues: %v", len(venues), err)
		}
	}
}

func TestARivalHandOverIsAFork(t *testing.T) {
	v, h := ending()
	rival := *h
	rival.Base.Height++
	if err := v.Follow(signed(v, h), h, signed(v, &rival)); err == nil || !strings.HasPrefix(err.Error(), "forked") {
		t.Fatal(err)
	}
}

func TestAHeaderIsVerifiedInItsOwnEpoch(t *testing.T) {
	v, h := ending()
	verify := func(header Header, id Digest) error {
		return v.Certified(&Certified{Header: header, Votes: votes(MessageIn("tidewater/header", id, header.Epoch, header.Digest()), 0, 1, 2)})
	}
	above := h.Base
	above.Height, above.Previous = 8, h.Base.Digest()
	twin, first, early := h.Base, above, above
	twin.State[0]++
	first.Epoch, first.Setbacks, early.Epoch = 1, 1<<32, 1
	stray := first
	stray.Previous = twin.Digest()
	if verify(above, v.Chain) != nil || verify(first, h.Digest()) == nil {
		t.Error("the hand-over counts before it is followed")
	}
	if err := errors.Join(v.Follow(signed(v, h)), verify(h.Base, v.Chain), verify(first, h.Digest())); err != nil {
		t.Fatal(err)
	}
	if verify(above, v.Chain) != ErrGivenUp || verify(twin, v.Chain) != ErrGivenUp {
		t.Error("a header beside or above the base is not given up")
	}
	if verify(first, v.Chain) == nil || verify(early, h.Digest()) == nil || verify(stray, h.Digest()) == nil {
		t.Error("a header that does not fit the new epoch passes")
	}
}

func TestAnOnlineHandOverMustBeWhatTheCouncilDecreed(t *testing.T) {
	follow := func(councillors uint64, forge func(*HandOver)) error {
		v, h := ending()
		decree := &Decree{Chain: v.Chain, Serial: 1, HandOver: v.Chain,
			Orders: []Order{{Kind: Set, Parameters: map[string]uint64{"notice_s": 5}}}}
		for number := range councillors {
			decree.Approve(number, secret(firstCouncillor+number))
		}
		h.Online = &Online{Decree: decree}
		h.Charter, _ = v.Genesis.FirstCharter().After(decree)
		forge(h)
		signed(v, h).Councillors = nil
		return v.Follow(h)
	}
	if err := follow(2, func(*HandOver) {}); err != nil {
		t.Fatal(err)
	}
	if follow(1, func(*HandOver) {}) == nil {
		t.Error("followed a decree of one councillor")
	}
	if follow(2, func(h *HandOver) { h.Charter.Venues = []Member{{}} }) == nil {
		t.Error("followed a venue that no decree admits")
	}
	if follow(2, func(h *HandOver) { h.GivesUp = true }) == nil {
		t.Error("followed running validators that give heights up")
	}
}
