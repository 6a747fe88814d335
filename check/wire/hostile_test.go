package wire

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
)

// questions are what every hostile case is an answer to.
type questions struct {
	*Verifier
	Account, Venue, Nonce uint64
	Batches               []hexBytes
}

// Go must refuse what Rust refuses, and read the rest as Rust does. The cases are those of
// vectors/hostile.json, or of the file that HOSTILE_CASES names.
func TestHostileBytes(t *testing.T) {
	if path := os.Getenv("HOSTILE_CASES"); path != "" {
		testHostileBytes(t, verifier(t, ""), path)
		return
	}
	inEachProtocol(t, func(t *testing.T, folder string) {
		testHostileBytes(t, verifier(t, folder), "../../vectors/"+folder+"hostile.json")
	})
}

func testHostileBytes(t *testing.T, v *Verifier, path string) {
	var file struct {
		Asked questions
		Cases []struct {
			Kind, Why string
			Bytes     hexBytes
			Reads     *string
		}
	}
	text, err := os.ReadFile(path)
	if err = errors.Join(err, json.Unmarshal(text, &file)); err != nil || len(file.Cases) == 0 {
		t.Fatal("no cases: ", err)
	}
	file.Asked.Verifier = v
	for _, c := range file.Cases {
		switch reads, err := file.Asked.read(c.Kind, c.Bytes); {
		case err != nil && c.Reads != nil:
			t.Errorf("%s, %s: refused, since %v", c.Kind, c.Why, err)
		case err == nil && c.Reads == nil:
			t.Errorf("%s, %s: accepted, as %.200s", c.Kind, c.Why, reads)
		case err == nil && reads != *c.Reads:
			t.Errorf("%s, %s: %.200s, not %.200s", c.Kind, c.Why, reads, *c.Reads)
		}
	}
}

// decoded passes a value on only if all of the bytes make one.
func decoded[T any](encoded []byte, read func(*Reader) T, then func(T) (string, error)) (string, error) {
	value, err := Decode(encoded, read)
	if err != nil {
		return "", err
	}
	return then(value)
}

func (q questions) read(kind string, encoded []byte) (string, error) {
	switch kind {
	case "batch":
		return q.batch(encoded)
	case "header":
		return decoded(encoded, ReadCertified, func(c *Certified) (string, error) { return sayHeader(c), q.Certified(c) })
	case "receipt":
		return decoded(encoded, ReadReceipt, func(r *Receipt) (string, error) { return sayProof(Answer{Receipt: r}), q.Receipt(r) })
	case "account":
		return decoded(encoded, ReadAccountRead, func(read *AccountRead) (string, error) {
			account, err := q.Verifier.Account(q.Account, read)
			return sayHeader(read.Certified) + " " + sayAccount(account), err
		})
	case "nonces":
		return decoded(encoded, ReadNonceRead, func(n *NonceRead) (string, error) { return sayProof(Answer{Unused: n}), q.Nonces(q.Venue, n) })
	case "committed", "unused":
		return decoded(encoded, ReadLookup, func(a Answer) (string, error) { return sayProof(a), q.Lookup(q.Venue, q.Nonce, a) })
	case "answered", "expired":
		return q.journalled(encoded)
	case "replies":
		return q.replies(encoded)
	case "record":
		return decoded(encoded, ReadEntry, func(e *Entry) (string, error) {
			said := sayHeader(e.Certified)
			for _, result := range e.Committed {
				said += "; " + sayResult(result)
			}
			return said, errors.Join(q.Entry(e), e.CheckResults())
		})
	}
	panic("there is no kind " + kind)
}

func (q questions) batch(encoded []byte) (string, error) {
	b, err := DecodeBatch(encoded)
	if err != nil {
		return "", err
	}
	if !bytes.Equal(b.Encode(), encoded) {
		return "a batch that encodes otherwise", nil
	}
	return fmt.Sprintf("venue %d nonces %d-%d digest %v", b.Venue, b.FirstNonce, b.Nonces().Last, b.Digest()), q.Batch(b)
}

// journalled reads an answer as a venue's journal keeps it: the tag of its fate, and then its proof.
func (q questions) journalled(encoded []byte) (string, error) {
	var claimed Fate
	read := func(r *Reader) Answer {
		if claimed = [...]Fate{Committed, Superseded, Expired}[r.tag(2)]; claimed == Expired {
			return Answer{Unused: ReadNonceRead(r)}
		}
		return Answer{Receipt: ReadReceipt(r)}
	}
	return decoded(encoded, read, func(a Answer) (string, error) {
		said, err := q.answer(a)
		if !strings.HasPrefix(said, string(claimed)) {
			err = errors.New("it is not what it is called")
		}
		return said, err
	})
}

func (q questions) replies(body []byte) (string, error) {
	replies, err := DecodeReplies(body, len(q.Batches))
	if errors.Is(err, ErrUnanswered) {
		err = nil
	}
	var said []string
	for _, reply := range replies {
		if reply.Progress != "" {
			said = append(said, "not final")
			continue
		}
		answer, refusal := q.answer(reply)
		said, err = append(said, fmt.Sprint(reply.Index, " ", answer)), errors.Join(err, refusal)
	}
	return strings.Join(said, "; "), err
}

func (q questions) answer(a Answer) (string, error) {
	batch, _ := DecodeBatch(q.Batches[a.Index])
	fate, err := q.Fate(batch.Ticket(), a)
	return string(fate) + " " + sayProof(a), err
}

func sayHeader(c *Certified) string { return fmt.Sprintf("height %d time %d", c.Height, c.Timestamp) }

func sayProof(a Answer) string {
	if a.Receipt != nil {
		return sayHeader(a.Receipt.Certified) + " " + sayResult(a.Receipt.Result)
	}
	said := []byte(sayHeader(a.Unused.Certified) + " used")
	for _, run := range a.Unused.Leaf.Used {
		said = fmt.Appendf(said, " %d-%d", run.First, run.Last)
	}
	return string(said)
}

func sayResult(r Result) string {
	var outcomes []string
	for _, o := range r.Outcomes {
		said := []byte(o.Tag.String())
		switch {
		case o.Tag.namesAccount() || o.Tag == Swept:
			said = fmt.Appendf(said, " %d", o.Value)
		case o.Tag == Short:
			said = fmt.Appendf(said, " %d", o.Short[0].Account)
		case o.Tag == Listed:
			said = fmt.Appendf(said, " %d %d", o.Asset, o.Value)
		case o.Tag == Netted:
			said = fmt.Appendf(said, " %d", len(o.Trades))
		case o.Tag == RoomChanged:
			said = fmt.Appendf(said, " %d", o.Change)
		case o.Tag == Drew:
			said = []byte("ok")
			for _, d := range o.Draws {
				said = fmt.Appendf(said, " drew %d %d %d", d.Account, d.Funder, d.Amount)
			}
		}
		outcomes = append(outcomes, string(said))
	}
	return fmt.Sprintf("venue %d nonce %d position %d: %s", r.Venue, r.FirstNonce, r.FirstPosition, strings.Join(outcomes, ", "))
}

func sayAccount(a Account) string {
	if !a.Exists {
		return "unopened"
	}
	funder := "none"
	if a.Funder.Set {
		funder = fmt.Sprint(a.Funder.Value)
	}
	said := fmt.Appendf(nil, "balance %d asset %d keeper %d funder %s restriction %s mandates",
		a.Balance, a.Asset, a.Keeper, funder, Restrictions[a.Restriction])
	for venue := range uint64(8 * len(a.Mandates)) {
		if a.HasMandate(venue) {
			said = fmt.Appendf(said, " %d", venue)
		}
	}
	return string(said)
}
