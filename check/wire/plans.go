package wire

import (
	"errors"
	"math"
	"slices"
)

const maxSeries, maxAuditors, maxVenues, maxAssets = 4096, 255, 1 << 16, 1 << 16

// parameterRanges has the least and the most that each parameter may be.
var parameterRanges = map[string][2]uint64{
	"collection_depth": {4, 1024}, "anchors_per_round": {1, MaxValidators}, "anchor_pool_percent": {1, 100},
	"leader_set_size": {1, MaxValidators}, "extra_acks_percent": {0, 34}, "height_weight": {1 << 20, 64 << 20},
	"checkpoint_heights": {1, math.MaxUint64}, "checkpoint_transactions": {1, math.MaxUint64},
	"notice_s": {0, 90 * 24 * 60 * 60}, "private": {1, 1},
}

// checkTerms refuses an offline hand-over whose plan nobody may make, whoever has signed it.
func (v *Verifier) checkTerms(h *HandOver, old *Charter) error {
	next := h.Charter
	numbers := v.fewestAccounts(old) + v.quotas(old, next) + maxAssets
	for i := 1; i < len(h.Tokens); i++ {
		if h.Tokens[i].Validator <= h.Tokens[i-1].Validator {
			return errors.New("has its tokens out of order")
		}
	}
	switch {
	case !allowsVenues(old, next) || len(next.Venues) > len(old.Venues) && numbers > math.MaxUint32:
		return errors.New("changes the venues in a way that it may not")
	case !h.Suspends.areBelow(len(old.Venues)) || !h.SuspendsAccounts.areBelow(len(old.Venues)) ||
		len(h.Suspends)+len(h.SuspendsAccounts) > 0 && len(old.Councillors) == 0:
		return errors.New("suspends an unknown venue, or has no council")
	case !allowsMembers(old, next):
		return errors.New("has a name or a key that is not allowed")
	case next.Version > NewestVersion:
		return nil // Only a validator needs a later version's parameters.
	case !v.allowsPreview(v.previewIn(old), h.Preview, h.Charter.Version):
		return errors.New("has previews that it may not")
	case !v.allowsParameters(old, h):
		return errors.New("drops a parameter, or has a bad one")
	}
	return nil
}

func (set Numbers) areAmong(others Numbers) bool {
	for number := range set {
		if !others[number] {
			return false
		}
	}
	return true
}

func (set Numbers) areBelow(end int) bool {
	for number := range set {
		if number >= uint64(end) {
			return false
		}
	}
	return true
}

// allowsMembers demands a plain name and a key of its own of each member that comes in.
func allowsMembers(old, next *Charter) bool {
	var incoming []Member
	for at, venue := range next.Venues {
		if at >= len(old.Venues) || old.Venues[at].Key != venue.Key {
			incoming = append(incoming, venue)
		} else if old.Venues[at].Name != venue.Name {
			return false
		}
	}
	if !slices.Equal(next.Councillors, old.Councillors) {
		incoming = append(incoming, next.Councillors...)
	}
	if !slices.Equal(next.Auditors, old.Auditors) {
		incoming = append(incoming, next.Auditors...)
	}
	holders := map[Digest]int{}
	for _, member := range slices.Concat(next.Members(), next.Auditors) {
		holders[member.Key]++
	}
	return len(next.Auditors) <= maxAuditors && !slices.ContainsFunc(incoming, func(m Member) bool {
		return holders[m.Key] > 1 || len(m.Name) > 64 || !plainName.MatchString(m.Name)
	})
}

func (v *Verifier) allowsParameters(old *Charter, h *HandOver) bool {
	next := h.Charter.Parameters
	for name := range old.Parameters {
		if _, isKept := next[name]; !isKept {
			return false
		}
	}
	for name, value := range next {
		if h.Charter.namesAQuota(name) {
			// Only a decree may set one.
			if was, had := old.Parameters[name]; h.Online == nil && (!had || was != value) {
				return false
			}
			continue
		}
		if limits, isKnown := parameterRanges[name]; !isKnown || value < limits[0] || value > limits[1] {
			return false
		}
	}
	return (v.Genesis.Test || next["extra_acks_percent"] > 0) && (next["private"] == 0 || h.Charter.Version >= 12 || slices.Contains(h.Preview, "core"))
}

// allowsPreview lets a test chain add previews before protocol 12. Each needs those before it.
func (v *Verifier) allowsPreview(old, next []string, version uint64) bool {
	if version >= 12 {
		return len(next) == 0
	}
	known := []string{"core", "parcels", "pipeline"}
	return len(old) <= len(next) && len(next) <= len(known) && slices.Equal(next, known[:len(next)]) &&
		(v.Genesis.Test || len(next) == 0)
}

// previewIn gives the previews of a charter's epoch, in order.
func (v *Verifier) previewIn(c *Charter) []string {
	if c.Epoch == 0 {
		return slices.Sorted(slices.Values(v.Genesis.Protocol.Preview))
	}
	return v.HandOvers()[c.Epoch-1].Preview
}

// fewestAccounts is how many account numbers the genesis and the hand-overs have used by a charter's epoch.
func (v *Verifier) fewestAccounts(c *Charter) (used uint64) {
	for _, accounts := range v.Genesis.Accounts {
		used += accounts.Count
	}
	for _, earlier := range v.HandOvers()[:c.Epoch] {
		used = max(used, earlier.Retires.Value)
	}
	return used
}
