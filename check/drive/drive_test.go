package drive

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/check/wire"
)

func TestAScheduleThatNeedsMoreValidatorsIsRefused(t *testing.T) {
	for _, validators := range []int{4, 7, 9} {
		_, err := Run(context.Background(),
			Options{Schedule: "away-among-liars", Validators: validators, Dir: filepath.Join(t.TempDir(), "run")})
		if err == nil || !strings.Contains(err.Error(), "needs more than") {
			t.Errorf("at %d validators: %v", validators, err)
		}
	}
}

func TestAStallNamesEveryoneWhoHasForgotten(t *testing.T) {
	const forgot, cleared = "this validator has forgotten what it signed, and waits\n", "cleared to sign floor=7\n"
	validators := []struct{ phase, log string }{
		{"running", forgot + cleared},
		{"forgotten", forgot + cleared}, // It has not yet sent a vertex.
		{"catching_up", forgot + cleared + forgot},
		{"catching_up", forgot + cleared},
		{"", cleared + forgot}, // It does not answer.
		{"", cleared},
	}
	d := &driver{Options: Options{Dir: t.TempDir(), Validators: len(validators)},
		served: make([]atomic.Uint64, len(validators)), verifier: &wire.Verifier{Genesis: &wire.Genesis{}}}
	for v, it := range validators {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if it.phase != "" {
				fmt.Fprintf(w, `{"phase":%q}`, it.phase)
			}
		}))
		defer server.Close()
		d.verifier.Genesis.Validators = append(d.verifier.Genesis.Validators, wire.Validator{API: server.URL})
		must(os.Mkdir(d.path(home(v)), 0o755))
		d.write(home(v)+"/log.txt", it.log)
	}
	var said strings.Builder
	log.SetOutput(&said)
	defer log.SetOutput(os.Stderr)
	d.keepStatuses(1)
	if !strings.Contains(said.String(), "at the stall [1 2 4] had forgotten") {
		t.Error(said.String())
	}
}
