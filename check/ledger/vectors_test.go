package ledger

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"tidewater/check/wire"
)

// The heights of vectors/epochs.json have every kind of order, and every way for a decree to fail.
func TestThreeEpochs(t *testing.T) { replay(t, "epochs.json") }

// Those of vectors/fences.json have every way for a fence to act, and not to.
func TestFences(t *testing.T) { testFences(t, "fences.json") }

func TestSessions(t *testing.T) { testFences(t, "sessions.json") }

func testFences(t *testing.T, name string) {
	v := wire.NewVerifier(replay(t, name))
	var file struct {
		Read    struct{ Bytes string } `json:"nonce_read"`
		Answers []struct {
			Why, Bytes string
			Expired    bool
		}
	}
	text, _ := os.ReadFile("../../vectors/" + name)
	if err := json.Unmarshal(text, &file); err != nil || len(file.Answers) == 0 {
		t.Fatal("no answers: ", err)
	}
	encoded, _ := hex.DecodeString(file.Read.Bytes)
	read, _ := wire.Decode(encoded, wire.ReadNonceRead)
	for _, c := range file.Answers {
		encoded, _ := hex.DecodeString(c.Bytes)
		b, _ := wire.DecodeBatch(encoded)
		if fate, err := v.Fate(b.Ticket(), wire.Answer{Unused: read}); (fate == wire.Expired) != c.Expired {
			t.Errorf("%s: %q, %v", c.Why, fate, err)
		}
	}
}

func replay(t *testing.T, name string) *wire.Genesis {
	var file struct {
		Genesis wire.Genesis
		First   struct{ Version uint32 } `json:"first_charter"`
		Heights []struct{ Record string }
	}
	text, _ := os.ReadFile("../../vectors/" + name)
	if err := json.Unmarshal(text, &file); err != nil || len(file.Heights) == 0 {
		t.Fatal("no heights: ", err)
	}
	file.Genesis.Version = file.First.Version
	s := New(&file.Genesis)
	for _, height := range file.Heights {
		encoded, _ := hex.DecodeString(height.Record)
		entry, err := wire.Decode(encoded, wire.ReadEntry)
		if err != nil {
			t.Fatal(err)
		}
		var batches []*wire.Batch
		for _, encoded := range entry.Batches {
			b, _ := wire.DecodeBatch(encoded)
			batches = append(batches, b)
		}
		results, _ := s.Run(batches, entry.Timestamp)
		if wire.ResultsRoot(results) != entry.Results || s.Root() != entry.State || s.Epoch() != entry.Epoch {
			t.Fatalf("height %d differs: %v, not %v", entry.Height, results, entry.Committed)
		}
		if !s.Follow(entry.Header) {
			t.Fatalf("height %d cannot end its epoch", entry.Height)
		}
	}
	return &file.Genesis
}
