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

func public(number uint64) Digest { return Digest(secret(number)[32:]) }

// ending gives a chain of four validators and a council of two in three, and a plan to end its epoch 0.
func ending() (*Verifier, *HandOver) {
	g := &Genesis{Version: 10, Council: &Council{Threshold: 2}}
	g.Venues = []Digest{public(50), public(51)}
	g.Protocol = Protocol{CollectionDepth: 32, AnchorsPerRound: 1, AnchorPoolPercent: 1, LeaderSetSize: 1,
		ExtraAcksPercent: 10, HeightWeight: 1 << 20, CheckpointHeights: 1, CheckpointTransactions: 1}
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
		"ids freed for no key":    func(h *HandOver) { h.Charter.Series = []Series{{Epoch: 1}} },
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

func admit(h *HandOver) {
	h.Charter.Venues = append(h.Charter.Venues, Member{public(52), "A new venue"})
}

func TestAPlanThatBreaksARuleIsNotFollowedWhoeverSignsIt(t *testing.T) {
	plans := map[string]func(*HandOver){
		"nothing wrong":              func(*HandOver) {},
		"a renamed venue":            func(h *HandOver) { h.Charter.Venues[0].Name = "Another" },
		"a name with two spaces":     func(h *HandOver) { h.Charter.Venues[2].Name = "A  venue" },
		"a name that is not ASCII":   func(h *HandOver) { h.Charter.Councillors[0].Name = "\u0410" },
		"a long name":                func(h *HandOver) { h.Charter.Venues[2].Name = strings.Repeat("a", 65) },
		"two venues with one key":    func(h *HandOver) { h.Charter.Venues[2].Key = public(50) },
		"a validator on the council": func(h *HandOver) { h.Charter.Councillors[1].Key = public(0) },
		"a venue as an auditor":      func(h *HandOver) { h.Charter.Auditors = []Member{{Key: public(50)}} },
		"a dropped parameter":        func(h *HandOver) { delete(h.Charter.Parameters, "notice_s") },
		"an unknown parameter":       func(h *HandOver) { h.Charter.Parameters["speed"] = 0 },
		"a parameter out of range":   func(h *HandOver) { h.Charter.Parameters["collection_depth"] = 3 },
		"no extra acknowledgements":  func(h *HandOver) { h.Charter.Parameters["extra_acks_percent"] = 0 },
		"a notice of 91 days":        func(h *HandOver) { h.Charter.Parameters["notice_s"] = 91 * 86400 },
		"privacy with no preview":    func(h *HandOver) { h.Charter.Parameters["private"] = 1 },
		"a preview on a real chain":  func(h *HandOver) { h.Preview = []string{"core"} },
		"an unknown venue removed":   func(h *HandOver) { h.Charter.Removed[3] = true },
		"a new venue suspended":      func(h *HandOver) { h.Suspends = Numbers{2: true} },
		"no valid id freed":          func(h *HandOver) { h.Charter.Series[0].From = 1 << 44 },
		"a new venue's accounts":     func(h *HandOver) { h.Charter.Version, h.SuspendsAccounts = 11, Numbers{2: true} },
		"rebuilt in protocol 10":     func(h *HandOver) { h.Rebuilt = 1 },
		"height 0 rebuilt":           func(h *HandOver) { h.Charter.Version, h.Rebuilt = 11, 8 },
		"a token twice":              func(h *HandOver) { h.Tokens = make([]Token, 2) },
	}
	for name, forge := range plans {
		v, h := ending()
		admit(h)
		h.Charter.Venues[1].Key, h.Charter.Series = public(53), []Series{{Venue: 1, Epoch: 1}}
		forge(h)
		if err := v.Follow(signed(v, h)); (err == nil) != (name == "nothing wrong") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyAChainWithACouncilAdmitsAVenue(t *testing.T) {
	v, h := ending()
	admit(h)
	if err := v.Follow(signed(v, h)); err != nil {
		t.Fatal(err)
	}
	genesis := *v.Genesis
	genesis.Council = nil
	for _, venues := range [][]Member{nil, {{Key: public(52)}}} {
		v := NewVerifier(&genesis)
		h := &HandOver{Previous: v.Chain, Charter: genesis.FirstCharter(), Base: h.Base}
		h.Charter.Epoch, h.Charter.Venues = 1, append(h.Charter.Venues, venues...)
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
	if follow(2, admit) == nil {
		t.Error("followed a venue that no decree admits")
	}
	if follow(2, func(h *HandOver) { h.GivesUp = true }) == nil {
		t.Error("followed running validators that give heights up")
	}
}

func TestTheNextEpochSignsOnlyTheHeightsThatItsHandOverNames(t *testing.T) {
	v, h := ending()
	h.Charter.Version, h.Rebuilt = 11, 2
	if err := v.Follow(signed(v, h)); err != nil {
		t.Fatal(err)
	}
	v.PassesGivenUp = true
	for height := uint64(1); height <= 8; height++ {
		c := &Certified{Header: h.Base}
		c.Height = height
		c.Votes = votes(MessageIn("tidewater/header", h.Digest(), 1, c.Digest()), 0, 1, 2)
		if err := v.Certified(c); (err == nil) != (height == 6 || height == 7) {
			t.Errorf("height %d: %v", height, err)
		}
	}
}
