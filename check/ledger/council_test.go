package ledger

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"tidewater/check/wire"
)

// Each root covers the council's whole state, and every balance and used nonce.
func TestDecreesAndNotesGiveTheRootsOfTheVectors(t *testing.T) { replay(t, "council") }

func TestCeilingsAndRestoredIDsGiveTheRootsOfTheVectors(t *testing.T) {
	replay(t, "protocol-12/ceilings")
}

func TestASuspendedVenuesPledgesGiveTheRootsOfTheVectors(t *testing.T) {
	replay(t, "protocol-12/suspensions")
}

func replay(t *testing.T, name string) {
	var v struct {
		Genesis   wire.Genesis
		Chain     wire.Digest `json:"chain_id"`
		Root      wire.Digest `json:"genesis_root"`
		Timestamp uint64
		NotesAt   uint64 `json:"timestamp_of_notes"`
		Heights   []struct {
			Batches  []string
			Dropped  [][2]string
			Notes    [][2]any
			Decree   wire.Digest  `json:"decree_digest"`
			Root     wire.Digest  `json:"state_root"`
			HandOver *wire.Digest `json:"then_hand_over"`
		}
	}
	text, err := os.ReadFile("../../vectors/" + name + ".json")
	if err == nil {
		err = json.Unmarshal(text, &v)
	}
	if err != nil || len(v.Heights) == 0 {
		t.Fatal("the vectors cannot be read: ", err)
	}
	state := New(&v.Genesis)
	if v.Genesis.ChainID() != v.Chain || state.Root() != v.Root {
		t.Fatal("the chain id or the first root differs")
	}
	for number, height := range v.Heights {
		var batches []*wire.Batch
		for _, text := range height.Batches {
			b, err := wire.DecodeBatch(unhex(text))
			if err != nil || hex.EncodeToString(b.Encode()) != text {
				t.Fatalf("height %d: a batch does not come back the same: %v", number, err)
			}
			batches = append(batches, b)
		}
		_, reasons := state.RunHeight(batches, wire.Time{Ms: v.Timestamp})
		for i, reason := range reasons {
			if (reason != "") != slices.Contains(height.Dropped, [2]string{batches[i].Digest().String(), reason}) {
				t.Errorf("height %d: batch %d is dropped as %q", number, i, reason)
			}
		}
		for _, note := range height.Notes {
			decree := unhex(note[1].(map[string]any)["ready"].(string))
			state.Ready(uint64(note[0].(float64)), wire.Digest(decree), v.NotesAt)
		}
		if batches[0].Txs[0].Decree.Digest() != height.Decree || state.Root() != height.Root || state.HasEnded() != (height.HandOver != nil) {
			t.Fatalf("height %d: the decree's digest, the root or the epoch's end differs", number)
		}
		if state.HasEnded() {
			state.BeginEpoch(*height.HandOver)
		}
	}
}
