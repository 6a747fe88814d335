package wire

import "errors"

// Tag says which outcome a transaction had. Failures follow the successes in one numbering.
type Tag byte

const (
	OK Tag = iota
	Opened
	Swept
	Drew
	UnknownAccount
	Unbalanced
	NotAuthorised
	InsufficientFunds
	AssetMismatch
	UnknownAsset
	QuotaExceeded
	UnknownVenue

	failed = UnknownAccount
)

func (t Tag) String() string {
	return [...]string{"ok", "opened", "swept", "drew", "unknown_account", "unbalanced", "not_authorised",
		"insufficient_funds", "asset_mismatch", "unknown_asset", "quota_exceeded", "unknown_venue"}[t]
}

// Draw is a shortfall that a funder covered.
type Draw struct{ Account, Funder, Amount uint64 }

// Outcome is what became of a transaction.
type Outcome struct {
	Tag   Tag
	Value uint64 // the account opened or short, or the amount swept
	Draws []Draw
}

// Result is what became of a committed batch.
type Result struct {
	Batch                            Digest
	Venue, FirstNonce, FirstPosition uint64
	Outcomes                         []Outcome
}

// Nonces is the run that the batch used.
func (r *Result) Nonces() Run { return Run{r.FirstNonce, r.FirstNonce + uint64(len(r.Outcomes)) - 1} }

// Leaf is the result's digest.
func (r *Result) Leaf() Digest {
	w := Writer{}.Raw(r.Batch[:]).Uint(r.Venue).Uint(r.FirstNonce).Uint(r.FirstPosition).Count(len(r.Outcomes))
	for _, o := range r.Outcomes {
		if o.Tag >= failed {
			w = w.Byte(byte(failed)).Byte(byte(o.Tag - failed))
		} else {
			w = w.Byte(byte(o.Tag))
		}
		switch o.Tag {
		case Opened, Swept, InsufficientFunds:
			w = w.Uint(o.Value)
		case Drew:
			w = w.Count(len(o.Draws))
			for _, d := range o.Draws {
				w = w.Uint(d.Account).Uint(d.Funder).Uint(d.Amount)
			}
		}
	}
	return Hash("tidewater/result", w)
}

func readOutcome(r *Reader) Outcome {
	o := Outcome{Tag: Tag(r.tag(byte(failed)))}
	if o.Tag == failed {
		o.Tag += Tag(r.tag(byte(UnknownVenue - failed)))
	}
	switch o.Tag {
	case Opened, InsufficientFunds:
		o.Value = r.u32()
	case Swept:
		o.Value = r.u64()
	case Drew:
		o.Draws = list(r, func(r *Reader) Draw { return Draw{r.u32(), r.u32(), r.u64()} })
	}
	return o
}

func readResult(r *Reader) Result {
	return Result{r.digest(), r.u16(), r.u64(), r.u64(), list(r, readOutcome)}
}

// Receipt proves a result.
type Receipt struct {
	*Certified
	Result   Result
	Sides    uint64
	Siblings []Digest
}

// ReadReceipt reads a receipt.
func ReadReceipt(r *Reader) *Receipt { return readReceiptUnder(r, ReadCertified(r)) }

func readReceiptUnder(r *Reader, c *Certified) *Receipt {
	return &Receipt{c, readResult(r), r.u64(), list(r, (*Reader).digest)}
}

// Receipt checks a receipt's header and path.
func (v *Verifier) Receipt(r *Receipt) error {
	node := r.Result.Leaf()
	for i, sibling := range r.Siblings {
		if r.Sides>>i&1 == 1 {
			node = join(sibling, node)
		} else {
			node = join(node, sibling)
		}
	}
	if node != r.Results {
		return errors.New("the path does not lead to the header's results")
	}
	return v.Certified(r.Certified)
}

func join(left, right Digest) Digest { return Hash("tidewater/merkle-node", left[:], right[:]) }

// ResultsRoot is a header's results.
func ResultsRoot(results []Result) Digest {
	if len(results) == 0 {
		return Digest{}
	}
	var level []Digest
	for _, result := range results {
		level = append(level, result.Leaf())
	}
	for len(level) > 1 {
		var above []Digest
		for ; len(level) > 1; level = level[2:] {
			above = append(above, join(level[0], level[1]))
		}
		level = append(above, level...)
	}
	return level[0]
}
