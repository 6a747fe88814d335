package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"
)

// Signatures holds the signature of each member's contribution, in hexadecimal and in their order.
type Signatures struct {
	Validators, Venues []string
	Serials            []uint64 // of the validators' contributions, or none if all are zero
}

var hostAndPort = regexp.MustCompile(`^([-A-Za-z0-9_.:\[\]]+):([1-9][0-9]*)$`)

// CheckMembers refuses a weak key, a key or an address that is given twice, and a member that has not
// signed its entry. A test chain may have no signatures at all, and may use plain HTTP.
func (g *Genesis) CheckMembers() error {
	keys, places := slices.Clone(g.Venues), []string{}
	for _, v := range g.Validators {
		keys, places = append(keys, v.Key), append(places, "address "+v.Address, "api "+v.API)
	}
	if weak := slices.IndexFunc(keys, isWeak); weak >= 0 {
		return fmt.Errorf("%v is a weak key", keys[weak])
	}
	if repeats(keys) || repeats(places) {
		return errors.New("a key or an address is given twice")
	}
	signed := g.Signatures
	if g.Test && len(signed.Validators)+len(signed.Venues)+len(signed.Serials) == 0 {
		return nil
	}
	if len(signed.Validators) != len(g.Validators) || len(signed.Venues) != len(g.Venues) {
		return errors.New("the signatures must be one for each validator and each venue")
	}
	serials := signed.Serials
	if len(serials) == 0 {
		serials = make([]uint64, len(g.Validators))
	}
	if len(serials) != len(g.Validators) {
		return errors.New("the serials must be one for each validator")
	}
	for i, v := range g.Validators {
		if host(v.Address) == "" || !g.allowsAPI(v.API) {
			return fmt.Errorf("validator %d has a malformed address, or uses plain HTTP", i)
		}
		role := Writer{}.Byte(0).Bytes([]byte(v.Address)).Bytes([]byte(v.API))
		if !g.contributed(role, v.Key, serials[i], signed.Validators[i]) {
			return fmt.Errorf("validator %d has not signed its entry", i)
		}
	}
	for i, key := range g.Venues {
		if !g.contributed(Writer{}.Byte(1), key, 0, signed.Venues[i]) {
			return fmt.Errorf("venue %d has not signed its entry", i)
		}
	}
	return nil
}

// isWeak is true of all but the canonical encoding of a point of prime order.
func isWeak(key Digest) bool {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil || !bytes.Equal(point.Bytes(), key[:]) || point.Equal(edwards25519.NewIdentityPoint()) == 1 {
		return true
	}
	// The order is no scalar, but one less is, and that takes a point of prime order to its negative.
	one, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	product := new(edwards25519.Point).ScalarMult(edwards25519.NewScalar().Negate(one), point)
	return product.Equal(new(edwards25519.Point).Negate(point)) == 0
}

func repeats[T comparable](values []T) bool {
	seen := map[T]bool{}
	for _, value := range values {
		seen[value] = true
	}
	return len(seen) < len(values)
}

// host is that of host:port, or empty if the address is malformed.
func host(address string) string {
	found := hostAndPort.FindStringSubmatch(address)
	if found == nil {
		return ""
	}
	if _, err := strconv.ParseUint(found[2], 10, 16); err != nil {
		return ""
	}
	return found[1]
}

func (g *Genesis) allowsAPI(url string) bool {
	scheme, rest, _ := strings.Cut(url, "://")
	isLoopback := slices.Contains([]string{"localhost", "127.0.0.1", "[::1]"}, host(rest))
	return host(rest) != "" && (scheme == "https" || scheme == "http" && (g.Test || isLoopback))
}

// contributed says whether key signed this role, as a real key or, on a test chain, as a test key.
func (g *Genesis) contributed(role Writer, key Digest, serial uint64, text string) bool {
	const kind = "tidewater/contribution"
	signature, err := hex.DecodeString(text)
	var number Writer
	if serial > 0 {
		number = number.Uint(serial)
	}
	signedAs := func(testKey bool) bool {
		digest := Hash(kind, role, Writer{}.Bool(testKey), key[:], number)
		noChainAndEpoch := make([]byte, 32+8)
		message := Writer{}.Byte(byte(len(kind))).Raw([]byte(kind)).Raw(noChainAndEpoch).Raw(digest[:])
		return ed25519consensus.Verify(key[:], message, signature)
	}
	return err == nil && (signedAs(false) || g.Test && signedAs(true))
}
