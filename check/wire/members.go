package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"filippo.io/edwards25519"
)

// Signatures holds the signature of each member's contribution, in hexadecimal and in their order.
type Signatures struct {
	Validators, Venues, Councillors []string
	Serials                         []uint64 // of the validators' contributions, or none if all are zero
}

var hostAndPort = regexp.MustCompile(`^([-A-Za-z0-9_.:\[\]]+):([1-9][0-9]*)$`)
var dnsLabel = regexp.MustCompile(`^\w([-\w]{0,61}\w)?$`)

// CheckMembers refuses a weak key, a key or an address that is given twice, and a member that has not
// signed its entry. A test chain may have no signatures at all, and may use plain HTTP.
func (g *Genesis) CheckMembers() error {
	charter, keys, places := g.FirstCharter(), []Digest{}, []string{}
	for _, member := range charter.Members() {
		keys = append(keys, member.Key)
	}
	for _, v := range g.Validators {
		places = append(places, "address "+v.Address, "api "+v.API)
	}
	if weak := slices.IndexFunc(keys, isWeak); weak >= 0 {
		return fmt.Errorf("%v is a weak key", keys[weak])
	}
	if repeats(keys) || repeats(places) {
		return errors.New("a key or an address is given twice")
	}
	signed := g.Signatures
	if g.Test && len(signed.Validators)+len(signed.Venues)+len(signed.Councillors)+len(signed.Serials) == 0 {
		return nil
	}
	if len(signed.Validators) != len(g.Validators) || len(signed.Venues) != len(g.Venues) || len(signed.Councillors) != len(charter.Councillors) {
		return errors.New("the signatures must be one for each member")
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
		offer := Contribution{Address: v.Address, API: v.API, Member: charter.Validators[uint64(i)], Serial: serials[i]}
		if !g.contributed(offer, signed.Validators[i]) {
			return fmt.Errorf("validator %d has not signed its entry", i)
		}
	}
	for i, member := range charter.Councillors {
		if !g.contributed(Contribution{Role: AsCouncillor, Member: member}, signed.Councillors[i]) {
			return fmt.Errorf("councillor %d has not signed its entry", i)
		}
	}
	for i, member := range charter.Venues {
		if !g.contributed(Contribution{Role: AsVenue, Member: member}, signed.Venues[i]) {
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

// canBeDialled says whether a host is a DNS name, an IPv4 address, or an IPv6 address in brackets.
func canBeDialled(host string) bool {
	if inner, found := strings.CutPrefix(host, "["); found {
		address, err := netip.ParseAddr(strings.TrimSuffix(inner, "]"))
		return err == nil && address.Is6() && strings.HasSuffix(inner, "]")
	}
	address, _ := netip.ParseAddr(host)
	name := strings.TrimSuffix(host, ".")
	labels := strings.Split(name, ".")
	return address.Is4() || len(name) <= 253 && strings.Trim(labels[len(labels)-1], "0123456789") != "" &&
		!slices.ContainsFunc(labels, func(label string) bool { return !dnsLabel.MatchString(label) })
}

// contributed says whether its key signed c, as a real key or, on a test chain, as a test key.
func (g *Genesis) contributed(c Contribution, text string) bool {
	signature, err := hex.DecodeString(text)
	if err != nil || len(signature) != len(c.Signature) {
		return false
	}
	c.Signature = [64]byte(signature)
	asTest := c
	asTest.TestKey = true
	return c.isSigned() || g.Test && asTest.isSigned()
}
