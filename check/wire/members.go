package wire

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"filippo.io/edwards25519"
)

var hostAndPort = regexp.MustCompile(`^([-A-Za-z0-9_.:\[\]]+):([1-9][0-9]*)$`)
var plainName = regexp.MustCompile(`^([!-~]+( [!-~]+)*)?$`)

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
	if g.Council != nil && !IsMajority(g.Council.Threshold, len(g.Council.Members)) {
		return errors.New("the council's threshold is not a majority of 1 to 32")
	}
	counts := [...]int{len(g.Validators), len(g.Venues), len(charter.Councillors)}
	for role, names := range g.Names.lists() {
		given := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "" })
		if len(names) > counts[role] || repeats(given) || slices.ContainsFunc(given, isBadName) {
			return errors.New("a name is malformed, given twice, or of no member")
		}
	}
	if g.Test && len(slices.Concat(g.Signatures.lists()...)) == 0 {
		return nil
	}
	members := charter.Members()
	for role, signatures := range g.Signatures.lists() {
		if len(signatures) != counts[role] {
			return errors.New("the signatures must be one for each member")
		}
		for i, text := range signatures {
			c := Contribution{Role: Role(role), Member: members[i]}
			if c.Role == AsValidator {
				c.Address, c.API = g.Validators[i].Address, g.Validators[i].API
			}
			signature, err := hex.DecodeString(text)
			copy(c.Signature[:], signature)
			asTest := c
			asTest.TestKey = true
			if err != nil || len(signature) != 64 || !(c.IsGood(g.Test) || asTest.IsGood(g.Test)) {
				return fmt.Errorf("the entry of key %v is malformed, or its member has not signed it", c.Key)
			}
		}
		members = members[counts[role]:]
	}
	return nil
}

func (b ByRole) lists() [][]string { return [][]string{b.Validators, b.Venues, b.Councillors} }

// IsMajority says whether a council may have this threshold and this size.
func IsMajority(threshold byte, size int) bool {
	return size/2 < int(threshold) && int(threshold) <= size && size <= MaxCouncillors
}

func isBadName(name string) bool { return len(name) > 64 || !plainName.MatchString(name) }

// IsGood says whether a sound key has signed a well-formed contribution that the chain allows. Only a
// test chain allows a test key, or plain HTTP beyond the loopback.
func (c Contribution) IsGood(testChain bool) bool {
	if c.Role == AsValidator && (host(c.Address) == "" || !allowsAPI(c.API, testChain)) {
		return false
	}
	return (testChain || !c.TestKey) && !isBadName(c.Name) && !isWeak(c.Key) && isSigned(c.Key, c.message(), c.Signature)
}

// Sign makes it the contribution of a key.
func (c Contribution) Sign(key ed25519.PrivateKey) Contribution {
	c.Key = Digest(key.Public().(ed25519.PublicKey))
	c.Signature = [64]byte(ed25519.Sign(key, c.message()))
	return c
}

// message names no chain, since a contribution may be older than any.
func (c Contribution) message() []byte {
	const kind = "tidewater/contribution"
	w := c.offer()
	if c.Name != "" {
		w = w.Text(c.Name)
	}
	return Message(kind, Digest{}, 0, Hash(kind, w))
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

func allowsAPI(url string, testChain bool) bool {
	scheme, rest, _ := strings.Cut(url, "://")
	isLoopback := slices.Contains([]string{"localhost", "127.0.0.1", "[::1]"}, host(rest))
	return host(rest) != "" && (scheme == "https" || scheme == "http" && (testChain || isLoopback))
}
