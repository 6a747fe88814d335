// Package ledger runs docs/reference/ledger.md one transaction at a time, and hashes the state as
// docs/reference/formats.md says.
package ledger

import (
	"encoding/binary"

	"tidewater/check/wire"
)

// State is the ledger after some height.
type State struct {
	Position uint64 // the next to be given
	Venues   []wire.VenueLeaf
	Secrets  wire.Secrets // of the last height if it is private, without the answers to its questions

	nowMs     uint64           // of the height that is running
	handOvers []*wire.HandOver // the offline ones that it has entered
	balances  []uint64
	profiles  []*wire.Profile // shared between accounts, and never changed in place

	balanceTree, profileTree, venueTree tree
	council                             // under the root from protocol 10 on
}

// New gives the state at genesis.
func New(g *wire.Genesis) *State {
	s := &State{council: council{genesis: g}, Venues: make([]wire.VenueLeaf, len(g.Venues))}
	for _, r := range g.Accounts {
		profile := &wire.Profile{Asset: r.Asset, Keeper: r.Venue, Funder: r.FunderOption()}
		for _, venue := range g.Mandated(r) {
			profile.SetMandate(venue, true)
		}
		for range r.Count {
			s.add(r.Balance, profile)
		}
	}
	for venue := range s.Venues {
		s.venueTree.touch(uint64(venue))
	}
	s.foundCouncil()
	s.giveCeilings(s.charter)
	return s
}

// Account gives an account as a read would.
func (s *State) Account(id uint64) wire.Account {
	if !s.exists(id) {
		return wire.Account{}
	}
	return wire.Account{Exists: true, Balance: s.balances[id], Profile: *s.profiles[id]}
}

// Supply sums each asset's balances. It fails if a balance or a sum is not below 2^63.
func (s *State) Supply() (supply []uint64, ok bool) {
	supply = make([]uint64, len(s.assets))
	for id, balance := range s.balances {
		if s.profiles[id].IsMeter {
			continue
		}
		sum := &supply[s.profiles[id].Asset]
		if *sum += balance; (*sum|balance)>>63 != 0 {
			return supply, false
		}
	}
	return supply, true
}

func (s *State) exists(id uint64) bool { return id < uint64(len(s.balances)) }

func (s *State) isAccount(id uint64) bool { return s.exists(id) && !s.profiles[id].IsMeter }

func (s *State) add(balance uint64, profile *wire.Profile) (id uint64) {
	id = uint64(len(s.balances))
	s.balances, s.profiles = append(s.balances, 0), append(s.profiles, nil)
	s.setBalance(id, balance)
	s.setProfile(id, profile)
	return id
}

func (s *State) setBalance(id, balance uint64) {
	s.balances[id] = balance
	s.balanceTree.touch(id / wire.BalancesPerLeaf)
}

func (s *State) setProfile(id uint64, profile *wire.Profile) {
	s.profiles[id] = profile
	s.profileTree.touch(id / wire.ProfilesPerLeaf)
}

// Root is the state root.
func (s *State) Root() wire.Digest {
	if s.isPrivate() { // A new seed changes every leaf.
		for venue := range s.Venues {
			s.venueTree.touch(uint64(venue))
		}
	}
	return wire.Summary{
		Accounts: uint64(len(s.balances)),
		Balances: s.blind(wire.BalancesSalt, 0, s.balanceTree.root(wire.BalanceDepth, s.balanceLeaf)),
		Profiles: s.blind(wire.ProfilesSalt, 0, s.profileTree.root(wire.ProfileDepth, s.profileLeaf)),
		Venues:   s.venueTree.root(wire.VenueDepth, func(i uint64) wire.Digest { return s.blind(wire.NoncesSalt, i, s.Venues[i].Digest()) }),

		HasCouncil: s.charter.Version != 9,
		Council:    s.council.digest(),
	}.Root()
}

func (s *State) balanceLeaf(leaf uint64) wire.Digest {
	var bytes [8 * wire.BalancesPerLeaf]byte
	for i, balance := range window(s.balances, leaf, wire.BalancesPerLeaf) {
		binary.LittleEndian.PutUint64(bytes[8*i:], balance)
	}
	return wire.BalancesDigest(bytes[:])
}

func (s *State) profileLeaf(leaf uint64) wire.Digest {
	var page []wire.ProfileRun
	for _, profile := range window(s.profiles, leaf, wire.ProfilesPerLeaf) {
		if len(page) == 0 || page[len(page)-1].Profile != *profile {
			page = append(page, wire.ProfileRun{Profile: *profile})
		}
		page[len(page)-1].Count++
	}
	return wire.PageDigest(page)
}

// window is the index'th group of size items, or as many of them as exist.
func window[T any](items []T, index, size uint64) []T {
	return items[index*size : min((index+1)*size, uint64(len(items)))]
}
