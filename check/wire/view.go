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
	NetRefs              []NetRef
}

// NetRef proves the reference of a net whose trade has one of its own.
type NetRef struct {
	Salt          []byte
	Offset, Sides uint64
	Ref           string
	Siblings      []Digest
}

// Line is one change to one of the venue's balances.
type Line struct {
	Position, Signer, Account, Asset uint64
	Delta                            int64 `json:",string"`
	Trade                            *uint64
	Ref                              string
	NetRef                           string `json:"net_ref"`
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
	for len(r.rest) > 0 {
		net := NetRef{Salt: r.raw(16), Offset: r.u32()}
		net.Ref = string(r.raw(int(r.byte() ^ 0x80)))
		net.Sides, net.Siblings = r.u64(), listOfAtMost(r, 64, (*Reader).digest)
		v.NetRefs = append(v.NetRefs, net)
	}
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
	nets := map[uint64]string{}
	for _, net := range view.NetRefs {
		if net.Sides>>len(net.Siblings) != 0 || climb(NetReferenceLeaf(net.Salt, net.Offset, net.Ref), net.Sides, net.Siblings) != view.Results {
			return nil, errors.New("a net's reference is not under the header's results")
		}
		nets[view.FirstPosition+net.Offset] = net.Ref
	}
	lines, err := Decode(view.Lines, func(r *Reader) []Line { return readLines(r, view.FirstPosition, nets) })
	return lines, errors.Join(err, v.Certified(view.Certified))
}

func readLines(r *Reader, first uint64, nets map[uint64]string) (lines []Line) {
	le, ref, hides := binary.LittleEndian, "", false
	for len(r.rest) >= 21 {
		b := r.raw(21)
		line := Line{Position: first + uint64(le.Uint32(b)), Account: uint64(le.Uint32(b[4:])),
			Delta: int64(le.Uint64(b[8:])), Asset: uint64(le.Uint16(b[16:])), Signer: uint64(le.Uint16(b[18:]))}
		if b[20]&HasTrade != 0 {
			trade := r.u32()
			line.Trade = &trade
		}
		if b[20]&HasRef != 0 {
			ref, hides = string(r.raw(int(r.byte()&0x7f))), b[20]&SameRef != 0
		}
		if b[20]&(HasRef|SameRef) != 0 {
			line.Ref = ref
			if hides {
				line.NetRef = nets[line.Position]
			}
		}
		lines = append(lines, line)
	}
	return lines
}
