package wire

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

// HandOver ends an epoch at its base, and begins the next.
type HandOver struct {
	Previous Digest
	Base     Header
	Charter  *Charter
	Preview  []string
	Suspends Numbers
	Retires  Option // the account numbers below this that the base has not given out
	Disputes Option // the first account number that both sides of a fork may have given out
	EndsKeys bool   // whether it ends the read keys
	GivesUp  bool
	Online   *Online // nil if stopped validators made it
	Tokens   []Token

	Rebuilt          uint64  // so many heights up to the base may be signed in the new epoch
	SuspendsAccounts Numbers // the venues whose accounts are suspended, and not their keys
	HonoursPledges   Numbers // those of Suspends whose pledgees keep their rights

	Validators, Councillors []Vote
}

// Online is what a hand-over has if running validators made it, in order to carry out a decree.
type Online struct {
	Decree *Decree
	Leader uint64
}

// Token is the random number of one validator's report.
type Token struct {
	Validator uint64
	Digest
}

// ErrGivenUp is said of a header that is truly certified, but that a hand-over has gone on without.
var ErrGivenUp = errors.New("given_up")

// Digest is what is signed, and what names the new epoch.
func (h *HandOver) Digest() Digest {
	w := Writer{}.Raw(h.Previous[:]).header(h.Base).Charter(h.Charter).Count(len(h.Preview))
	for _, name := range h.Preview {
		w = w.Text(name)
	}
	if len(h.Suspends) > 0 {
		w = w.Uint(3).Set(h.Suspends)
	}
	if h.Retires.Set {
		w = w.Uint(4).Uint(h.Retires.Value)
	}
	if h.Disputes.Set {
		w = w.Uint(5).Uint(h.Disputes.Value)
	}
	if h.EndsKeys {
		w = w.Uint(6)
	}
	if h.Rebuilt > 0 {
		w = w.Uint(8).Uint(h.Rebuilt)
	}
	if len(h.SuspendsAccounts) > 0 {
		w = w.Uint(9).Set(h.SuspendsAccounts)
	}
	if len(h.HonoursPledges) > 0 {
		w = w.Uint(10).Set(h.HonoursPledges)
	}
	if h.Online != nil {
		w = w.Uint(2).Decree(h.Online.Decree).Uint(h.Online.Leader)
	} else {
		w = w.Bool(h.GivesUp)
	}
	w = w.Count(len(h.Tokens))
	for _, token := range h.Tokens {
		w = w.Uint(token.Validator).Raw(token.Digest[:])
	}
	return Hash("tidewater/hand-over", w)
}

// Restarts says whether it holds every venue, given all the hand-overs before it. The first into
// protocol 12 also does if any of those gave heights up.
func (h *HandOver) Restarts(earlier []*HandOver) bool {
	isUpgrade := len(earlier) > 0 && earlier[len(earlier)-1].Charter.Version < 12
	hasGivenUp := slices.ContainsFunc(earlier, func(it *HandOver) bool { return it.GivesUp })
	return h.Charter.Version >= 12 && h.Online == nil && (h.GivesUp || isUpgrade && hasGivenUp)
}

// ReadHandOvers reads the answer of /v1/epochs.
func ReadHandOvers(r *Reader) []*HandOver {
	return list(r, func(r *Reader) *HandOver {
		h := &HandOver{Previous: r.digest(), Base: readHeader(r), Charter: readCharter(r), Preview: list(r, (*Reader).text)}
		manner := r.byte()
		if manner == 3 {
			if h.Suspends, manner = readVenues(r), r.byte(); len(h.Suspends) == 0 {
				r.fail("an empty field that must be left out")
			}
		}
		if manner == 4 {
			h.Retires, manner = Option{Set: true, Value: r.u32()}, r.byte()
		}
		if manner == 5 {
			h.Disputes, manner = Option{Set: true, Value: r.u32()}, r.byte()
		}
		if manner == 6 {
			h.EndsKeys, manner = true, r.byte()
		}
		if manner == 8 {
			if h.Rebuilt, manner = r.u64(), r.byte(); h.Rebuilt == 0 {
				r.fail("an empty field that must be left out")
			}
		}
		if manner == 9 {
			if h.SuspendsAccounts, manner = readVenues(r), r.byte(); len(h.SuspendsAccounts) == 0 {
				r.fail("an empty field that must be left out")
			}
		}
		if manner == 10 {
			if h.HonoursPledges, manner = readVenues(r), r.byte(); len(h.HonoursPledges) == 0 {
				r.fail("an empty field that must be left out")
			}
		}
		switch manner {
		case 0, 1:
			h.GivesUp = manner == 1
		case 2:
			h.Online = &Online{readDecree(r), r.u16()}
		default:
			r.fail("an unknown manner of hand-over")
		}
		h.Tokens = listOfAtMost(r, MaxValidators, func(r *Reader) Token { return Token{r.u16(), r.digest()} })
		h.Validators, h.Councillors = listOfAtMost(r, MaxValidators, readVote), listOfAtMost(r, MaxCouncillors, readApproval)
		return h
	})
}

func readVenues(r *Reader) Numbers {
	venues := Numbers{}
	for at, bits := range r.bytes() {
		for bit := range 8 {
			if bits>>bit&1 == 1 {
				venues[uint64(8*at+bit)] = true
			}
		}
	}
	return venues
}

func readCharter(r *Reader) *Charter {
	member := func(r *Reader) Member { return Member{r.digest(), r.text()} }
	c := &Charter{Epoch: r.u64(), Version: r.u32(), Parameters: readParameters(r), Validators: map[uint64]Member{}}
	numbers := list(r, func(r *Reader) uint64 {
		number := r.u16()
		c.Validators[number] = member(r)
		return number
	})
	if !slices.Equal(numbers, c.Sitting()) {
		r.fail("validators whose numbers do not rise")
	}
	c.Venues = list(r, member)
	c.Removed = readVenues(r)
	c.Series = list(r, func(r *Reader) Series { return Series{r.u16(), r.u64(), r.u64()} })
	c.Threshold, c.Councillors = r.byte(), listOfAtMost(r, MaxCouncillors, member)
	return c
}

// HandOvers are those that have been followed. The one at each index ends the epoch of that number.
func (v *Verifier) HandOvers() []*HandOver {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.handOvers
}

// FewestSetbacks is the fewest that a header of the latest epoch has.
func (v *Verifier) FewestSetbacks() uint64 {
	latest, _ := v.epoch(uint64(len(v.HandOvers())))
	return latest.setbacks
}

// History is what a batch must name as its chain in the latest epoch.
func (v *Verifier) History() Digest {
	latest, _ := v.epoch(uint64(len(v.HandOvers())))
	return latest.history
}

// HasLapsed says whether a history had ended before the known epoch of that number.
func (v *Verifier) HasLapsed(history Digest, number uint64) bool {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return number < uint64(len(v.epochs)) && v.epochs[number].history != history &&
		slices.ContainsFunc(v.epochs[:number], func(e epoch) bool { return e.history == history })
}

// epoch is what a header is verified against.
type epoch struct {
	id       Digest
	history  Digest // what its batches name as their chain
	charter  *Charter
	base     *Header // nil in epoch 0
	setbacks uint64  // the fewest that a header has
	rebuilt  uint64  // its signatures count on so many heights up to its base
}

func (v *Verifier) epoch(number uint64) (e epoch, isKnown bool) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	if number >= uint64(len(v.epochs)) {
		return e, false
	}
	return v.epochs[number], true
}

// holds says whether a header has this epoch's number and format, and comes after its base.
func (e epoch) holds(h Header) bool {
	c, b := e.charter, e.base
	return h.Epoch == c.Epoch && h.IsExtended == (c.Version != 9) && (!h.IsExtended || h.Version == c.Version) &&
		h.Setbacks >= e.setbacks &&
		(b == nil || h.Height > b.Height && h.FirstPosition >= b.FirstPosition+b.Transactions &&
			(h.Height > b.Height+1 || h.Previous == b.Digest()))
}

// Follow verifies hand-overs, in order, and adds the epochs that are new. One goroutine calls it.
func (v *Verifier) Follow(handOvers ...*HandOver) error {
	for _, h := range handOvers {
		id := h.Digest()
		known, isKnown := v.epoch(h.Charter.Epoch)
		if isKnown && known.id == id {
			continue
		}
		if err := v.checkHandOver(h); err != nil {
			return fmt.Errorf("the hand-over to epoch %d %w", h.Charter.Epoch, err)
		}
		if isKnown {
			return fmt.Errorf("forked: two hand-overs begin epoch %d", h.Charter.Epoch)
		}
		setbacks := h.Charter.Epoch << 32
		if h.Online != nil {
			setbacks = h.Base.Setbacks
		}
		v.mutex.Lock()
		history := v.epochs[len(v.epochs)-1].history
		if h.GivesUp && h.Charter.Version >= 11 || h.Restarts(v.handOvers) {
			history = id
		}
		v.handOvers, v.epochs = append(v.handOvers, h), append(v.epochs, epoch{id, history, h.Charter, &h.Base, setbacks, h.Rebuilt})
		v.mutex.Unlock()
	}
	return nil
}

func (v *Verifier) checkHandOver(h *HandOver) error {
	ending, isKnown := v.epoch(h.Charter.Epoch - 1)
	if !isKnown || h.Previous != ending.id {
		return errors.New("does not follow the one before")
	}
	old, next := ending.charter, h.Charter
	size, threshold := len(next.Councillors), int(next.Threshold)
	keepsCouncil := next.Threshold == old.Threshold && slices.Equal(next.Councillors, old.Councillors)
	isMajority := size < 2*threshold && threshold <= size
	message := Message("tidewater/hand-over", v.Chain, h.Digest())
	switch {
	case !ending.holds(h.Base) && (ending.base == nil || *ending.base != h.Base) && !v.mayGoBack(h):
		return errors.New("has a base outside the epoch that it ends")
	case !areSigned(message, h.Validators, old.seats(), len(old.Validators)-old.MaxFaulty()):
		return errors.New("is not signed by a quorum")
	case h.Retires.Set && (!h.GivesUp || next.Version < 11 || h.Retires.Value > v.mostToRetire(old, next)):
		return errors.New("retires account numbers that it may not")
	case (h.Disputes.Set || h.EndsKeys) && (h.Online != nil || next.Version < 11) || h.EndsKeys && next.Version > 11:
		return errors.New("disputes numbers or ends read keys, which it may not")
	case (h.Rebuilt > 0 || len(h.SuspendsAccounts) > 0) && (h.Online != nil || next.Version < 11):
		return errors.New("has a field that it may not")
	case len(h.HonoursPledges) > 0 && (next.Version < 12 || !h.HonoursPledges.areAmong(h.Suspends)):
		return errors.New("lets pledgees keep their rights, which it may not")
	case h.Rebuilt > h.Base.Height || h.Rebuilt > 0 && ending.base != nil && h.Base.Height-h.Rebuilt < ending.base.Height:
		return errors.New("makes heights of an earlier epoch again")
	case h.Online != nil:
		return v.checkOnline(h, ending)
	case !maps.Equal(next.Validators, old.Validators):
		return errors.New("changes the validators")
	case !keepsCouncil && !isMajority:
		return errors.New("has a threshold that is no majority")
	case next.Version < max(10, min(old.Version, 12)):
		return errors.New("goes back to an older protocol")
	case !areSigned(message, h.Councillors, old.councillors(), int(old.Threshold)):
		return errors.New("is not signed by enough councillors")
	}
	return v.checkTerms(h, old)
}

// mostToRetire is the most account numbers that can have been given out, if every quota still fits above them.
func (v *Verifier) mostToRetire(old, next *Charter) uint64 {
	const numbers = math.MaxUint32 - maxAssets
	used := v.fewestAccounts(old)
	if len(old.Councillors) > 0 {
		used += maxAssets
	}
	return min(used+v.quotas(old, old), numbers-min(numbers, v.quotas(old, next)))
}

// mayGoBack says whether a hand-over gives heights up, and has a base in an earlier epoch that no
// hand-over since has given up. Before protocol 12 each of those must have been offline.
func (v *Verifier) mayGoBack(h *HandOver) bool {
	own, isKnown := v.epoch(h.Base.Epoch)
	if !h.GivesUp || !isKnown || h.Base.Epoch >= h.Charter.Epoch-1 || !own.holds(h.Base) {
		return false
	}
	return !slices.ContainsFunc(v.HandOvers()[h.Base.Epoch:h.Charter.Epoch-1], func(end *HandOver) bool {
		return end.Online != nil && end.Charter.Version < 12 || h.Base.Height >= end.Base.Height && h.Base != end.Base
	})
}

// allowsVenues says whether an offline hand-over may go from one charter's venues to the next's.
func allowsVenues(old, next *Charter) bool {
	if slices.Equal(next.Venues, old.Venues) && maps.Equal(next.Removed, old.Removed) && slices.Equal(next.Series, old.Series) {
		return true
	}
	if len(old.Councillors) == 0 || len(next.Venues) < len(old.Venues) || len(next.Removed) >= len(next.Venues) ||
		len(next.Venues) > maxVenues || !next.Removed.areBelow(len(next.Venues)) || len(next.Series) > maxSeries ||
		len(next.Series) < len(old.Series) || !slices.Equal(next.Series[:len(old.Series)], old.Series) {
		return false
	}
	isRekeyed := func(venue uint64) bool {
		return venue < uint64(len(old.Venues)) && old.Venues[venue].Key != next.Venues[venue].Key
	}
	for venue := range old.Removed {
		if !next.Removed[venue] && !isRekeyed(venue) {
			return false
		}
	}
	return !slices.ContainsFunc(next.Series[len(old.Series):], func(s Series) bool {
		return next.Version >= 12 || s.Epoch != next.Epoch || !isRekeyed(s.Venue) || s.From > math.MaxUint64/CycleNonces
	})
}

func (v *Verifier) checkOnline(h *HandOver, ending epoch) error {
	old, decree, stayers := ending.charter, h.Online.Decree, 0
	for _, vote := range h.Validators {
		if number := old.Sitting()[vote.Validator]; h.Charter.Validators[number] == old.Validators[number] {
			stayers++
		}
	}
	decreed, err := old.After(decree)
	switch {
	case decree.Chain != v.Chain || decree.HandOver != ending.id || !old.Approves(decree):
		return errors.New("has a decree that this epoch's council has not signed")
	case err != nil || !slices.Equal(Writer{}.Charter(decreed), Writer{}.Charter(h.Charter)) || h.GivesUp || len(h.Tokens) > 0 ||
		len(h.Suspends) > 0 || !slices.Equal(h.Preview, v.previewIn(old)):
		return errors.New("is not what its decree orders")
	case h.Charter.Version <= NewestVersion && !v.allowsParameters(old, h):
		return errors.New("has a bad parameter")
	case h.Base.Epoch != old.Epoch:
		return errors.New("has a base outside the epoch that it ends")
	case stayers <= h.Charter.MaxFaulty():
		return errors.New("is signed by too few of the new committee")
	}
	return nil
}

// seats gives the validators by their places in rising order of number, as signatures name them.
func (c *Charter) seats() map[uint64]Member {
	seats := map[uint64]Member{}
	for seat, number := range c.Sitting() {
		seats[uint64(seat)] = c.Validators[number]
	}
	return seats
}

// GivenUpBy gives the hand-over that went on without a header, or nil.
//
// A lower header of an epoch that gave heights up counts only if it is in the log that leads to the
// base. The judge holds every header against that log, so it needs no other anchor.
func (v *Verifier) GivenUpBy(h Header) *HandOver {
	if all := v.HandOvers(); h.Epoch < uint64(len(all)) {
		for _, end := range all[h.Epoch:] {
			if h.Height >= end.Base.Height && h != end.Base {
				return end
			}
		}
	}
	return nil
}
