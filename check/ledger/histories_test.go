package ledger

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"tidewater/check/wire"
)

// .ci/differential has the Rust ledger write the file that LEDGER_HISTORIES names.
func TestRandomHistoriesGiveTheSameResultsAndRoots(t *testing.T) {
	path := os.Getenv("LEDGER_HISTORIES")
	if path == "" {
		t.Skip("run .ci/differential")
	}
	var histories []struct {
		Seed    uint64
		Genesis wire.Genesis
		Heights []struct {
			Time              [2]uint64
			Batches, Results  []string
			Notes             [][2]any
			NotedAt           uint64
			HasEnded          bool
			Root, ResultsRoot wire.Digest
		}
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &histories)
	}
	if err != nil || len(histories) == 0 {
		t.Fatal("the histories cannot be read: ", err)
	}
	for _, history := range histories {
		state := New(&history.Genesis)
		for number, height := range history.Heights {
			var batches []*wire.Batch
			for _, text := range height.Batches {
				b, err := wire.DecodeBatch(unhex(text))
				if err != nil || hex.EncodeToString(b.Encode()) != text {
					t.Fatalf("seed %d, height %d: a batch does not come back the same: %v", history.Seed, number, err)
				}
				batches = append(batches, b)
			}
			state.Position = 0
			results, _ := state.RunHeight(batches, wire.Time{Setbacks: height.Time[0], Ms: height.Time[1]})
			for i, text := range height.Results {
				if want, _ := wire.Decode(unhex(text), wire.ReadResult); !reflect.DeepEqual(results[i], want) {
					t.Fatalf("seed %d, height %d: %+v, not %+v", history.Seed, number, results[i], want)
				}
			}
			if wire.ResultsRoot(results, state.Secrets.Leaves()...) != height.ResultsRoot {
				t.Fatalf("seed %d, height %d: the root of the results and views differs", history.Seed, number)
			}
			for _, note := range height.Notes {
				decree := unhex(note[1].(map[string]any)["ready"].(string))
				state.Ready(uint64(note[0].(float64)), wire.Digest(decree), height.NotedAt)
			}
			if state.Root() != height.Root || state.HasEnded() != height.HasEnded {
				t.Fatalf("seed %d, height %d: the root or the epoch's end differs", history.Seed, number)
			}
			if height.HasEnded {
				state.BeginEpoch(height.Root) // The root stands in for the hand-over's digest.
			}
		}
	}
}
