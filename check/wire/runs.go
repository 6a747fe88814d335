package wire

import (
	"slices"
	"sort"
)

// Run is consecutive nonces, both ends included.
type Run struct{ First, Last uint64 }

// Overlaps says whether the two share a nonce.
func (r Run) Overlaps(other Run) bool { return r.First <= other.Last && other.First <= r.Last }

// Runs is a set of nonces: rising runs, with a gap between any two.
type Runs []Run

// from finds the first run that ends at or after a nonce.
func (s Runs) from(nonce uint64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].Last >= nonce })
}

// Overlaps says whether any nonce of r is in the set.
func (s Runs) Overlaps(r Run) bool {
	i := s.from(r.First)
	return i < len(s) && s[i].Overlaps(r)
}

// Covers says whether every nonce of r is in the set.
func (s Runs) Covers(r Run) bool {
	i := s.from(r.Last)
	return i < len(s) && s[i].First <= r.First
}

// With gives a new set that also holds r, which must not overlap this one.
func (s Runs) With(r Run) Runs {
	start := s.from(r.First)
	end := start
	if start > 0 && s[start-1].Last+1 == r.First {
		start--
		r.First = s[start].First
	}
	if end < len(s) && r.Last+1 == s[end].First {
		r.Last = s[end].Last
		end++
	}
	return slices.Concat(s[:start], Runs{r}, s[end:])
}

// AtOrAbove is what Below leaves out.
func (runs Runs) AtOrAbove(nonce uint64) Runs {
	var rest Runs
	for _, run := range runs[runs.from(nonce):] {
		rest = append(rest, Run{max(run.First, nonce), run.Last})
	}
	return rest
}

// Below is what is left without a nonce and all higher ones.
func (runs Runs) Below(nonce uint64) Runs {
	kept := Runs{}
	for _, run := range runs {
		if run.First < nonce {
			kept = append(kept, Run{run.First, min(run.Last, nonce-1)})
		}
	}
	return kept
}
