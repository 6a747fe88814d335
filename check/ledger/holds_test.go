package ledger

import (
	"encoding/json"
	"os"
	"testing"

	"tidewater/check/wire"
)

func TestPledgesThroughRestartsGiveTheRootsOfTheVectors(t *testing.T) {
	var vectors struct {
		Genesis wire.Genesis
		Heights []struct {
			HandOvers string `json:"hand_overs"`
			Timestamp uint64
			Batches   []string
			Root      wire.Digest `json:"state_root"`
		}
	}
	text, err := os.ReadFile("../../vectors/protocol-12/holds.json")
	if err == nil {
		err = json.Unmarshal(text, &vectors)
	}
	if err != nil || len(vectors.Heights) == 0 {
		t.Fatal("the vectors cannot be read: ", err)
	}
	state := New(&vectors.Genesis)
	for number, height := range vectors.Heights {
		handOvers, err := wire.Decode(unhex(height.HandOvers), wire.ReadHandOvers)
		if err != nil {
			t.Fatal(err)
		}
		for _, h := range handOvers {
			state.Enter(h)
		}
		batches := make([]*wire.Batch, len(height.Batches))
		for i, text := range height.Batches {
			if batches[i], err = wire.DecodeBatch(unhex(text)); err != nil {
				t.Fatal(err)
			}
		}
		state.RunHeight(batches, wire.Time{Ms: height.Timestamp})
		if state.Root() != height.Root {
			t.Fatalf("the root of height %d differs", number+1)
		}
	}
}
