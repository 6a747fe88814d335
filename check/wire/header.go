package wire

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/hdevalence/ed25519consensus"
)

// Extension is what a header has from protocol 10 on. In protocol 9 it is all zero.
type Extension struct {
	IsExtended               bool
	Version, Epoch, Setbacks uint64
	History                  Digest
	// Only validators that are catching up read these three.
	Checkpoint uint64
	Ripening   [8]byte
	Body       Digest
}

// Header sums up one height.
type Header struct {
	Extension
	Height                                 uint64
	Previous                               Digest
	Timestamp, FirstPosition, Transactions uint64
	Order, Results, State, Resume          Digest
}

// Time is the chain's time at this height.
func (h Header) Time() Time { return Time{h.Setbacks, h.Timestamp} }

// Digest is what validators sign.
func (h Header) Digest() Digest {
	if h.IsExtended {
		return Hash("tidewater/header-10", Writer{}.header(h))
	}
	return Hash("tidewater/header", Writer{}.header(h))
}

func (w Writer) header(h Header) Writer {
	if h.IsExtended {
		w = w.Byte(0).Uint(h.Version).Uint(h.Epoch).Uint(h.Setbacks).Raw(h.History[:])
		w = w.Uint(h.Checkpoint).Raw(h.Ripening[:]).Raw(h.Body[:])
	}
	w = w.Uint(h.Height).Raw(h.Previous[:]).Uint(h.Timestamp).Uint(h.FirstPosition).Uint(h.Transactions)
	return w.Raw(h.Order[:]).Raw(h.Results[:]).Raw(h.State[:]).Raw(h.Resume[:])
}

// History is the tree of a chain's headers, as the roots of its full subtrees, largest first.
type History struct {
	count int
	peaks []Digest
}

// Add appends the digest of the next header.
func (h *History) Add(node Digest) {
	for full := h.count; full%2 == 1; full /= 2 {
		last := len(h.peaks) - 1
		node, h.peaks = join(h.peaks[last], node), h.peaks[:last]
	}
	h.count, h.peaks = h.count+1, append(h.peaks, node)
}

// Root is what the next header must name as its history.
func (h *History) Root() (root Digest) {
	for at, peak := range slices.Backward(h.peaks) {
		if at < len(h.peaks)-1 {
			peak = join(peak, root)
		}
		root = peak
	}
	return root
}

// Vote is one validator's signature on a header.
type Vote struct {
	Validator uint64
	Signature [64]byte
}

// Certified is a header with its certificate.
type Certified struct {
	Header
	Descendants []Header
	Votes       []Vote
}

func readHeader(r *Reader) Header {
	var extension Extension
	if len(r.rest) > 0 && r.rest[0] == 0 {
		r.raw(1)
		extension = Extension{true, r.u32(), r.u64(), r.u64(), r.digest(), r.u64(), [8]byte(r.raw(8)), r.digest()}
	}
	h := Header{extension, r.u64(), r.digest(), r.u64(), r.u64(), r.u64(), r.digest(), r.digest(), r.digest(), r.digest()}
	if h.Height == 0 {
		r.fail("height 0 has no header")
	}
	return h
}

// ReadCertified reads a certified header.
func ReadCertified(r *Reader) *Certified {
	return &Certified{readHeader(r), list(r, readHeader), list(r, readVote)}
}

func readVote(r *Reader) Vote { return Vote{r.u16(), [64]byte(r.raw(64))} }

// Verifier checks signatures against a genesis and its hand-overs, each distinct one once. Goroutines may share it.
type Verifier struct {
	Genesis *Genesis
	Chain   Digest
	// PassesGivenUp is for a caller that asks GivenUpBy itself, of every header.
	PassesGivenUp bool

	good      sync.Map
	mutex     sync.RWMutex
	epochs    []epoch
	handOvers []*HandOver
}

// NewVerifier makes the verifier of one chain.
func NewVerifier(g *Genesis) *Verifier {
	return &Verifier{Genesis: g, Chain: g.ChainID(), epochs: []epoch{{id: g.ChainID(), history: g.ChainID(), charter: g.FirstCharter()}}}
}

func (v *Verifier) signed(message []byte, key Digest, signature [64]byte) bool {
	type claim struct {
		message   string
		key       Digest
		signature [64]byte
	}
	c := claim{string(message), key, signature}
	if _, known := v.good.Load(c); known {
		return true
	}
	if !ed25519consensus.Verify(key[:], message, signature[:]) {
		return false
	}
	v.good.Store(c, nil)
	return true
}

// Batch checks a batch's chain, signers and signatures, by the keys of the latest epoch.
func (v *Verifier) Batch(b *Batch) error { return v.BatchIn(uint64(len(v.HandOvers())), b) }

// BatchIn does so by the history and the keys of a known epoch.
func (v *Verifier) BatchIn(number uint64, b *Batch) error {
	epoch, _ := v.epoch(number)
	if err := v.checkKinds(b); err != nil {
		return err
	}
	if b.Chain != epoch.history {
		return errors.New("wrong_chain")
	}
	digest := b.Digest()
	for i, signer := range b.Signers() {
		switch {
		case signer >= uint64(len(epoch.charter.Venues)) || epoch.charter.Removed[signer]:
			return errors.New("unknown_venue")
		case !v.signed(Message(b.domain(), v.Chain, digest), epoch.charter.Venues[signer].Key, b.Signatures[i]):
			return errors.New("bad_signature")
		}
	}
	return nil
}

// Certified checks that f + 1 validators stand behind a header.
func (v *Verifier) Certified(c *Certified) error {
	if len(c.Descendants) > 64 {
		return errors.New("too many descendants")
	}
	epoch, isKnown := v.epoch(c.Epoch)
	if !isKnown || !epoch.holds(c.Header) {
		return errors.New("the header does not fit a known epoch")
	}
	digest, height := c.Digest(), c.Height
	for _, descendant := range c.Descendants {
		if descendant.Previous != digest || descendant.Epoch != c.Epoch {
			return errors.New("a descendant does not follow")
		}
		digest, height = descendant.Digest(), descendant.Height
	}
	if len(c.Votes) <= epoch.charter.MaxFaulty() {
		return fmt.Errorf("only %d signatures", len(c.Votes))
	}
	seats := epoch.charter.seats()
	next, _ := v.epoch(c.Epoch + 1)
	isRebuilt := next.base != nil && height <= next.base.Height && next.base.Height-height < next.rebuilt
	for i, vote := range c.Votes {
		if vote.Validator >= uint64(len(seats)) || (i > 0 && vote.Validator <= c.Votes[i-1].Validator) {
			return errors.New("the signers are unknown or do not rise")
		}
		signedIn := func(id Digest, number uint64) bool {
			return v.signed(MessageIn("tidewater/header", id, number, digest), seats[vote.Validator].Key, vote.Signature)
		}
		if !signedIn(epoch.id, c.Epoch) && !(isRebuilt && signedIn(next.id, c.Epoch+1)) {
			return fmt.Errorf("the signature of validator %d is false", vote.Validator)
		}
	}
	if !v.PassesGivenUp && v.GivenUpBy(c.Header) != nil {
		return ErrGivenUp
	}
	return nil
}
