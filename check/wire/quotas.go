package wire

import (
	"fmt"
	"strconv"
	"strings"
)

// RenewalLimit is the highest account_limit that the renewal of a quota may leave.
const RenewalLimit = 1 << 31

// Renewable lists the venues whose new keys bring new quotas, if there are numbers for them.
func (c *Charter) Renewable(old *Charter) (venues []uint64) {
	for number := range min(len(old.Venues), len(c.Venues)) {
		if c.Version >= 11 && c.Venues[number].Key != old.Venues[number].Key {
			venues = append(venues, uint64(number))
		}
	}
	return venues
}

// Quota is how many accounts and meters a venue may open with one key. It stops at 2^32, which is already too many.
func (c *Charter) Quota(venue, usual uint64) uint64 {
	for _, name := range []string{fmt.Sprint("open_quota.", venue), "open_quota"} {
		if quota, isSet := c.Parameters[name]; isSet && c.Version >= 12 {
			return min(quota, 1<<32)
		}
	}
	return usual
}

// QuotasGained is what new venues and higher quotas add to those of old.
func (c *Charter) QuotasGained(old *Charter, usual uint64) (sum uint64) {
	for venue := range uint64(len(c.Venues)) {
		quota := c.Quota(venue, usual)
		if venue < uint64(len(old.Venues)) {
			quota -= min(quota, old.Quota(venue, usual))
		}
		sum += quota
	}
	return sum
}

// QuotasRenewed is the sum of the quotas that new keys would bring.
func (c *Charter) QuotasRenewed(old *Charter, usual uint64) (sum uint64) {
	for _, venue := range c.Renewable(old) {
		sum += c.Quota(venue, usual)
	}
	return sum
}

func (c *Charter) namesAQuota(name string) bool {
	venue, err := strconv.ParseUint(strings.TrimPrefix(name, "open_quota."), 10, 16)
	return name == "open_quota" || err == nil && venue < uint64(len(c.Venues)) && name == fmt.Sprint("open_quota.", venue)
}

// quotas bounds the numbers that all quotas can have taken up to next, which is old or follows it.
func (v *Verifier) quotas(old, next *Charter) uint64 {
	usual, before := v.Genesis.OpenQuota, v.Genesis.FirstCharter()
	gained, renewed := next.QuotasGained(old, usual), next.QuotasRenewed(old, usual)
	for _, earlier := range v.HandOvers()[:old.Epoch] {
		gained += earlier.Charter.QuotasGained(before, usual)
		renewed += earlier.Charter.QuotasRenewed(before, usual)
		before = earlier.Charter
	}
	founding := usual * uint64(len(v.Genesis.Venues))
	return founding + gained + min(renewed, RenewalLimit-min(RenewalLimit, founding))
}
