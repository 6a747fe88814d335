package wire

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hdevalence/ed25519consensus"
)

// Header sums up one height.
type Header struct {
	Height                                 uint64
	Previous                               Digest
	Timestamp, FirstPosition, Transactions uint64
	Order, Results, State, Resume          Digest
	Epoch                                  uint64
	Ends                                   bool // its epoch, for the decree with this digest
	Decree                                 Digest
}

// Digest is what validators sign.
func (h Header) Digest() Digest {
	w := Writer{}.Uint(h.Height).Raw(h.Previous[:]).Uint(h.Timestamp).Uint(h.FirstPosition).Uint(h.Transactions)
	w = w.Raw(h.Order[:]).Raw(h.Results[:]).Raw(h.State[:]).Raw(h.Resume[:]).Uint(h.Epoch).Bool(h.Ends)
	if h.Ends {
		w = w.Raw(h.Decree[:])
	}
	return Hash("tidewater/header", w)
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
	h := Header{r.u64(), r.digest(), r.u64(), r.u64(), r.u64(), r.digest(), r.digest(), r.digest(), r.digest(),
		r.u64(), r.bool(), Digest{}}
	if h.Ends {
		h.Decree = r.digest()
	}
	return h
}

// ReadCertified reads a certified header.
func ReadCertified(r *Reader) *Certified {
	return &Certified{readHeader(r), list(r, readHeader),
		list(r, func(r *Reader) Vote { return Vote{r.u16(), [64]byte(r.raw(64))} })}
}

// Verifier checks signatures against a genesis and the hand-overs since, each distinct one once.
// Goroutines may share it.
//
// It is offline: it asks nobody whether an epoch has ended, so retired keys could have signed what it
// passes. That suits the judge, which has the whole log. A venue's client needs docs/epochs-for-venues.md.
type Verifier struct {
	Genesis *Genesis
	Chain   Digest

	known     atomic.Pointer[epochs]
	pushing   sync.Mutex
	ancestors sync.Map // by height, the digest that chains to a hand-over
	good      sync.Map
}

// NewVerifier makes the verifier of one chain.
func NewVerifier(g *Genesis) *Verifier {
	v := &Verifier{Genesis: g, Chain: g.ChainID()}
	v.known.Store(&epochs{charters: []*Charter{g.FirstCharter()}})
	return v
}

func isSigned(key Digest, message []byte, signature [64]byte) bool {
	return ed25519consensus.Verify(key[:], message, signature[:])
}

func (v *Verifier) signed(kind string, epoch uint64, key, digest Digest, signature [64]byte) bool {
	type claim struct {
		kind        string
		epoch       uint64
		key, digest Digest
		signature   [64]byte
	}
	c := claim{kind, epoch, key, digest, signature}
	if _, known := v.good.Load(c); known {
		return true
	}
	if !isSigned(key, Message(kind, v.Chain, epoch, digest), signature) {
		return false
	}
	v.good.Store(c, nil)
	return true
}

// Batch checks a batch's chain, signers and signatures, by the keys of an epoch that is known.
func (v *Verifier) Batch(b *Batch, epoch uint64) error {
	if b.Chain != v.Chain {
		return errors.New("wrong_chain")
	}
	digest, charter := b.Digest(), v.Charter(epoch)
	for i, signer := range b.Signers() {
		switch {
		case signer >= uint64(len(charter.Venues)) || charter.Removed[signer]:
			return errors.New("unknown_venue")
		case !v.signed("tidewater/batch", 0, charter.Venues[signer].Key, digest, b.Signatures[i]):
			return errors.New("bad_signature")
		}
	}
	return nil
}

// Certified checks that a header lies inside its epoch, and that this epoch's committee stands behind it.
func (v *Verifier) Certified(c *Certified) error {
	known := v.known.Load()
	for _, h := range slices.Concat([]Header{c.Header}, c.Descendants) {
		if err := known.checkBounds(h); err != nil {
			return err
		}
	}
	if err := v.certifiedBy(known.charters[c.Epoch], c); err != nil {
		return err
	}
	if digest, found := v.ancestors.Load(c.Height); found && digest != c.Digest() {
		return ErrNoAncestor
	}
	return nil
}

// certifiedBy wants f + 1 signatures, or a quorum's on the last header of an epoch.
func (v *Verifier) certifiedBy(charter *Charter, c *Certified) error {
	if len(c.Descendants) > 64 {
		return errors.New("too many descendants")
	}
	last := c.Header
	for _, descendant := range c.Descendants {
		if descendant.Previous != last.Digest() || last.Ends || descendant.Epoch != last.Epoch {
			return errors.New("a descendant does not follow, or is of another epoch")
		}
		last = descendant
	}
	digest, needed := last.Digest(), charter.MaxFaulty()+1
	if last.Ends {
		needed = len(charter.Validators) - charter.MaxFaulty()
	}
	if len(c.Votes) < needed {
		return fmt.Errorf("only %d signatures", len(c.Votes))
	}
	for i, vote := range c.Votes {
		if !charter.Sits(vote.Validator) || (i > 0 && vote.Validator <= c.Votes[i-1].Validator) {
			return errors.New("the signers are unknown or do not rise")
		}
		if !v.signed("tidewater/header", charter.Epoch, charter.Validators[vote.Validator].Key, digest, vote.Signature) {
			return fmt.Errorf("the signature of validator %d is false", vote.Validator)
		}
	}
	return nil
}
