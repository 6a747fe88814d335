package ledger

import (
	"encoding/json"
	"os"
	"testing"

	"tidewater/check/wire"
)

// history is a chain's heights, each with the hand-overs that come before it.
type history struct {
	Genesis wire.Genesis
	Heights []struct {
		HandOvers string `json:"hand_overs"`
		Timestamp uint64
		Batches   []string
		Root      wire.Digest `json:"state_root"`
	}
}

func readVectors(t *testing.T, name string, into any) {
	text, err := os.ReadFile("../../vectors/" + name + ".json")
	if err == nil {
		err = json.Unmarshal(text, into)
	}
	if err != nil {
		t.Fatal("the vectors cannot be read: ", err)
	}
}

func TestPledgesThroughRestartsGiveTheRootsOfTheVectors(t *testing.T) {
	var vectors history
	readVectors(t, "protocol-12/holds", &vectors)
	vectors.replay(t)
}

func TestWhatProtocol13MendsGivesTheRootsOfTheVectors(t *testing.T) {
	var scenes [7]history
	readVectors(t, "protocol-13/mends", &scenes)
	for _, scene := range scenes {
		t.Run("", scene.replay)
	}
}

func (vectors history) replay(t *testing.T) {
	if len(vectors.Heights) == 0 {
		t.Fatal("the vectors have no heights")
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
