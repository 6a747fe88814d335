package wire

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

// quotas bounds the numbers that all quotas can have taken up to next, which is old or follows it.
func (v *Verifier) quotas(old, next *Charter) uint64 {
	renewals, before := len(next.Renewable(old)), v.Genesis.FirstCharter()
	for _, earlier := range v.HandOvers()[:old.Epoch] {
		renewals += len(earlier.Charter.Renewable(before))
		before = earlier.Charter
	}
	numbers := func(quotas int) uint64 { return v.Genesis.OpenQuota * uint64(quotas) }
	room := RenewalLimit - min(RenewalLimit, numbers(len(v.Genesis.Venues)))
	return numbers(len(next.Venues)) + min(numbers(renewals), room)
}
