package wire

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
)

// MaxHandOvers is the most in one page, or among the replies of one response.
const MaxHandOvers = 8

// HandOver is the last header of an epoch, and the decree that gives the next its charter.
type HandOver struct {
	*Certified
	Decreed *Decree
}

// ReadHandOver reads a hand-over.
func ReadHandOver(r *Reader) *HandOver { return &HandOver{ReadCertified(r), readDecree(r)} }

// ReadEpochsPage reads the answer of /v1/epochs, but for its epoch, which proves nothing.
func ReadEpochsPage(r *Reader) []*HandOver {
	r.u64()
	return listOfAtMost(r, MaxHandOvers, ReadHandOver)
}

// DecodeEpochsFile reads what the commands keep as --epochs.
func DecodeEpochsFile(file []byte) ([]*HandOver, error) {
	rest, found := bytes.CutPrefix(file, []byte("tidewater epochs 1\n"))
	if !found {
		return nil, errors.New("it is not a file of hand-overs")
	}
	return Decode(rest, func(r *Reader) []*HandOver { return list(r, ReadHandOver) })
}

// The refusals that a caller must tell from a plain lie.
var (
	ErrUnknownEpoch = errors.New("its epoch is not known")
	ErrRival        = errors.New("its epoch has another hand-over")
	ErrNoAncestor   = errors.New("it does not chain to its epoch's hand-over")
)

// epochs is what a Verifier knows at one moment. It is never changed in place.
type epochs struct {
	charters []*Charter
	ends     []Header // the last header of each epoch but the latest
}

// Latest is the charter of the latest epoch that is known.
func (v *Verifier) Latest() *Charter {
	charters := v.known.Load().charters
	return charters[len(charters)-1]
}

// Charter is that of an epoch that is known.
func (v *Verifier) Charter(epoch uint64) *Charter { return v.known.Load().charters[epoch] }

// Ends lists the last header of each epoch that is known to have ended.
func (v *Verifier) Ends() []Header { return v.known.Load().ends }

// Link is what a decree of this epoch must name: the hand-over that began it, or the chain id.
func (v *Verifier) Link(epoch uint64) Digest {
	if epoch == 0 {
		return v.Chain
	}
	return v.Ends()[epoch-1].Digest()
}

// Includes says whether a digest is the chain id, or that of a hand-over that is known.
func (v *Verifier) Includes(digest Digest) bool {
	return digest == v.Chain || slices.ContainsFunc(v.Ends(), func(h Header) bool { return h.Digest() == digest })
}

// Push verifies a hand-over, which needs a quorum of its committee and a threshold of its council.
// A false one changes nothing.
func (v *Verifier) Push(h *HandOver) error {
	v.pushing.Lock()
	defer v.pushing.Unlock()
	known, d := v.known.Load(), h.Decreed
	hasEnded := h.Epoch < uint64(len(known.ends))
	if hasEnded && known.ends[h.Epoch] == h.Header {
		return nil
	}
	if err := known.checkStart(h.Header); err != nil {
		return err
	}
	charter := known.charters[h.Epoch]
	switch {
	case !h.Ends || h.Decree != d.Digest():
		return errors.New("the decree is not the one that the header names")
	case d.Chain != v.Chain || d.HandOver != v.Link(h.Epoch):
		return errors.New("the decree does not follow the hand-over before")
	case !charter.Approves(d):
		return errors.New("the council has not signed the decree")
	}
	if err := v.certifiedBy(charter, h.Certified); err != nil {
		return err
	}
	if hasEnded {
		return ErrRival
	}
	next, err := charter.After(d)
	if err != nil || !d.ChangesCharter() {
		return errors.Join(err, errors.New("the decree gives no new charter"))
	}
	v.known.Store(&epochs{append(slices.Clip(known.charters), next), append(slices.Clip(known.ends), h.Header)})
	return nil
}

// ChainBack follows each hand-over back through these headers, by digest, as far as they go. From
// then on no other header is believed at those heights, whatever retired keys have signed.
func (v *Verifier) ChainBack(headers map[Digest]Header) {
	for _, end := range v.Ends() {
		for h, found := end, true; found && h.Epoch == end.Epoch; h, found = headers[h.Previous] {
			v.ancestors.Store(h.Height-1, h.Previous)
		}
	}
}

func (e *epochs) checkStart(h Header) error {
	switch {
	case h.Epoch >= uint64(len(e.charters)):
		return fmt.Errorf("epoch %d: %w", h.Epoch, ErrUnknownEpoch)
	case h.Epoch > 0 && !precedes(e.ends[h.Epoch-1], h):
		return errors.New("a header lies before its epoch")
	}
	return nil
}

func (e *epochs) checkBounds(h Header) error {
	if h.Epoch < uint64(len(e.ends)) && h != e.ends[h.Epoch] && (h.Ends || !precedes(h, e.ends[h.Epoch])) {
		return errors.New("a header lies beyond its epoch")
	}
	return e.checkStart(h)
}

// precedes says whether one chain of headers could hold the first and then the second.
func precedes(earlier, later Header) bool {
	next := earlier.FirstPosition + min(earlier.Transactions, math.MaxUint64-earlier.FirstPosition)
	return earlier.Height < later.Height && earlier.Timestamp <= later.Timestamp && next <= later.FirstPosition &&
		(later.Height != earlier.Height+1 || later.Previous == earlier.Digest())
}
