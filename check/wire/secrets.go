package wire

import (
	"bytes"
	"encoding/binary"
)

// Seed gives a private height its salts.
type Seed Digest

// The kinds of salt.
const (
	ResultSalt byte = iota
	ViewSalt
	NoncesSalt
	BalancesSalt
	ProfilesSalt
	NetReferenceSalt
)

// After is the seed of a height that orders these batches.
func (s Seed) After(batches []*Batch) Seed {
	if len(batches) == 0 {
		return s
	}
	w := Writer{}.Raw(s[:])
	for _, b := range batches {
		encoded := b.Encode()
		w = w.Raw(encoded[signedBytes(encoded):])
	}
	return Seed(Hash("tidewater/seed", w))
}

// Salt gives all 32 bytes of a salt. Results and views take the first half.
func (s Seed) Salt(kind byte, number uint64) []byte {
	salt := Hash("tidewater/salt", s[:], binary.LittleEndian.AppendUint64([]byte{kind}, number))
	return salt[:]
}

// Blind gives what stands for a digest in a private state.
func Blind(salt []byte, d Digest) Digest { return Hash("tidewater/blind", salt, d[:]) }

// Secrets are what a private height has under its results beside the results. An open one has none.
type Secrets struct {
	Seed    Seed
	Views   []Digest // each venue's contents, unless there are no transactions
	Answers []Digest // and then the leaves of nets' references
}

// NetReferenceLeaf commits to the reference of the net at that offset in its height.
func NetReferenceLeaf(salt []byte, offset uint64, ref string) Digest {
	return Hash("tidewater/net-reference", salt, Writer{}.Count(int(offset)).Byte(0x80|byte(len(ref))), []byte(ref))
}

// Secrets reads them from the head of the resume, and gives what follows them too.
func (e *Entry) Secrets() (s Secrets, after []byte) {
	after, hasSecrets := bytes.CutPrefix(e.ResumeBytes, []byte{0x81, 0})
	if !hasSecrets {
		return s, after
	}
	outer := &Reader{rest: after}
	r := &Reader{rest: outer.bytes()}
	s.Seed, s.Views = Seed(r.digest()), make([]Digest, r.upTo(1<<16))
	contents := map[uint64]Digest{}
	list(r, func(r *Reader) uint64 {
		venue := r.u16()
		contents[venue] = r.digest()
		return venue
	})
	for venue := range s.Views {
		s.Views[venue] = contents[uint64(venue)]
	}
	s.Answers = list(r, (*Reader).digest)
	return s, outer.rest
}

// Leaves follow the results' leaves.
func (s Secrets) Leaves() (leaves []Digest) {
	for venue, contents := range s.Views {
		leaves = append(leaves, viewLeaf(s.Seed.Salt(ViewSalt, uint64(venue))[:16], uint64(venue), contents))
	}
	return append(leaves, s.Answers...)
}
