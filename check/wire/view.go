package wire

import (
	"encoding/binary"
	"errors"
)

// View is one venue's part of a private height. Its decrees and its lines stay encoded.
type View struct {
	*Certified
	Venue, Sides         uint64
	Siblings             []Digest
	Batches              [][]byte
	Committed            []Result
	Salt, Decrees, Lines []byte
}

// Line is one change to one of the venue's balances.
type Line struct {
	Position, Signer, Account, Asset uint64
	Delta                            int64 `json:",string"`
	Trade                            *uint64
	Ref                              string
}

// The flags of a line, above its cause.
const IsJoined, HasTrade, HasRef, SameRef = 1 << 4, 1 << 5, 1 << 6, 1 << 7

// ReadView reads one frame of a venue's views, of a private height.
func ReadView(r *Reader) *View {
	r.tag(0)
	r.tag(0)
	v := &View{Certified: ReadCertified(r), Venue: r.u16(), Salt: r.raw(16), Sides: r.u64()}
	v.Siblings, v.Batches, v.Committed = listOfAtMost(r, 64, (*Reader).digest), list(r, (*Reader).bytes), list(r, ReadResult)
	rest := r.rest
	list(r, func(r *Reader) []any { return []any{readDecree(r), readOutcome(r)} })
	v.Decrees = rest[:len(rest)-len(r.rest)]
	v.Lines = r.bytes()
	return v
}

// Contents is the digest that the view's leaf covers.
func (v *View) Contents() Digest {
	if len(v.Committed)+len(v.Lines) == 0 && len(v.Decrees) == 1 {
		return Digest{}
	}
	var signed Writer
	for i, batch := range v.Batches {
		leaf := v.Committed[i].Leaf()
		signed = signed.Raw(leaf[:]).Raw(batch[signedBytes(batch):])
	}
	rest := Writer{}.Bytes(signed).Raw(v.Decrees)
	return Hash("tidewater/view", v.Lines, binary.LittleEndian.AppendUint64(rest, uint64(len(rest))))
}

func viewLeaf(salt []byte, venue uint64, contents Digest) Digest {
	return Hash("tidewater/view-leaf", salt, binary.LittleEndian.AppendUint16(nil, uint16(venue)), contents[:])
}

// View checks that a view is all that a height has for its venue, and gives its lines.
func (v *Verifier) View(view *View) ([]Line, error) {
	if len(view.Batches) != len(view.Committed) {
		return nil, errors.New("a view has one result for each batch")
	}
	for i, batch := range view.Batches {
		if BatchDigest(batch) != view.Committed[i].Batch {
			return nil, errors.New("a result is of another batch")
		}
	}
	contents := view.Contents()
	leaf := viewLeaf(view.Salt, view.Venue, contents)
	isEmpty := view.Transactions == 0 && contents == Digest{}
	if !isEmpty && (view.Sides>>len(view.Siblings) != 0 || climb(leaf, view.Sides, view.Siblings) != view.Results) {
		return nil, errors.New("the path does not lead to the header's results")
	}
	lines, err := Decode(view.Lines, func(r *Reader) []Line { return readLines(r, view.FirstPosition) })
	return lines, errors.Join(err, v.Certified(view.Certified))
}

func readLines(r *Reader, first uint64) (lines []Line) {
	le, ref := binary.LittleEndian, ""
	for len(r.rest) >= 21 {
		b := r.raw(21)
		line := Line{Position: first + uint64(le.Uint32(b)), Account: uint64(le.Uint32(b[4:])),
			Delta: int64(le.Uint64(b[8:])), Asset: uint64(le.Uint16(b[16:])), Signer: uint64(le.Uint16(b[18:]))}
		if b[20]&HasTrade != 0 {
			trade := r.u32()
			line.Trade = &trade
		}
		if b[20]&HasRef != 0 {
			ref = string(r.raw(int(r.byte() & 0x7f)))
		}
		if b[20]&(HasRef|SameRef) != 0 {
			line.Ref = ref
		}
		lines = append(lines, line)
	}
	return lines
}
