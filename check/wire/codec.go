// Package wire holds the bytes of docs/reference/formats.md, and how to verify them.
package wire

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"

	"github.com/zeebo/blake3"
)

// Digest is a hash, or a public key.
type Digest [32]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// UnmarshalText reads hexadecimal.
func (d *Digest) UnmarshalText(text []byte) error {
	if len(text) != 2*len(d) {
		return fmt.Errorf("%q is not 32 bytes of hexadecimal", text)
	}
	_, err := hex.Decode(d[:], text)
	return err
}

// Hash is the documents' H(name, bytes), over the parts end to end.
func Hash(name string, parts ...[]byte) (d Digest) {
	var key [32]byte
	copy(key[:], name)
	h, _ := blake3.NewKeyed(key[:])
	for _, part := range parts {
		h.Write(part)
	}
	h.Sum(d[:0])
	return d
}

// Writer builds an encoding. Each method returns the longer one.
type Writer []byte

func (w Writer) Byte(b byte) Writer    { return append(w, b) }
func (w Writer) Uint(n uint64) Writer  { return binary.AppendUvarint(w, n) }
func (w Writer) Int(n int64) Writer    { return binary.AppendVarint(w, n) }
func (w Writer) Count(n int) Writer    { return w.Uint(uint64(n)) }
func (w Writer) Raw(b []byte) Writer   { return append(w, b...) }
func (w Writer) Bytes(b []byte) Writer { return w.Count(len(b)).Raw(b) }

func (w Writer) Bool(b bool) Writer {
	if b {
		return w.Byte(1)
	}
	return w.Byte(0)
}

// Option is a number that may be absent. It is zero when absent, so options can be compared.
type Option struct {
	Set   bool
	Value uint64
}

// Some is the option that holds n.
func Some(n uint64) Option { return Option{true, n} }

func (w Writer) Option(o Option) Writer {
	if !o.Set {
		return w.Byte(0)
	}
	return w.Byte(1).Uint(o.Value)
}

// Reader takes an encoding apart. After its first error it yields zeros.
type Reader struct {
	rest []byte
	err  error
}

// Decode reads one value, which must use up all the bytes.
func Decode[T any](bytes []byte, read func(*Reader) T) (T, error) {
	r := Reader{rest: bytes}
	value := read(&r)
	if len(r.rest) > 0 {
		r.fail("%d bytes left over", len(r.rest))
	}
	return value, r.err
}

func (r *Reader) fail(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, args...)
	}
	r.rest = nil
}

func (r *Reader) raw(n int) []byte {
	if n > len(r.rest) {
		r.fail("the bytes end too soon")
		return make([]byte, n)
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *Reader) tag(highest byte) byte {
	tag := r.raw(1)[0]
	if tag > highest {
		r.fail("unknown tag %d", tag)
		return 0
	}
	return tag
}

func (r *Reader) upTo(highest uint64) uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 || (size > 1 && r.rest[size-1] == 0) || n > highest {
		r.fail("a number is cut short, padded or too large")
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *Reader) u16() uint64    { return r.upTo(math.MaxUint16) }
func (r *Reader) u32() uint64    { return r.upTo(math.MaxUint32) }
func (r *Reader) u64() uint64    { return r.upTo(math.MaxUint64) }
func (r *Reader) bool() bool     { return r.tag(1) == 1 }
func (r *Reader) digest() Digest { return Digest(r.raw(32)) }
func (r *Reader) count() int     { return int(r.upTo(uint64(len(r.rest)))) }
func (r *Reader) bytes() []byte  { return r.raw(r.count()) }

func (r *Reader) i64() int64 {
	n := r.u64()
	return int64(n>>1) ^ -int64(n&1)
}

func (r *Reader) option(highest uint64) Option {
	if !r.bool() {
		return Option{}
	}
	return Some(r.upTo(highest))
}

func list[T any](r *Reader, read func(*Reader) T) []T {
	var items []T
	for n := r.count(); n > 0 && r.err == nil; n-- {
		items = append(items, read(r))
	}
	return items
}

// listOfAtMost reads a list that the documents bound.
func listOfAtMost[T any](r *Reader, most int, read func(*Reader) T) []T {
	items := list(r, read)
	if len(items) > most {
		r.fail("a list of %d, where there may be %d", len(items), most)
	}
	return items
}

// ErrCutShort says that a stream ended inside a frame, as it does when its validator is killed.
var ErrCutShort = errors.New("the last frame is cut short")

// Frames splits a stream. It returns the whole frames even with an error.
func Frames(stream []byte) (frames [][]byte, err error) {
	for len(stream) > 0 {
		if len(stream) < 4 || int(binary.LittleEndian.Uint32(stream)) > len(stream)-4 {
			return frames, ErrCutShort
		}
		end := 4 + int(binary.LittleEndian.Uint32(stream))
		frames, stream = append(frames, stream[4:end]), stream[end:]
	}
	return frames, nil
}
