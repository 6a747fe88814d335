package drive

import (
	"bytes"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"regexp"
	"slices"
	"syscall"
	"time"
)

var waitsFor = regexp.MustCompile(`waits for validators (\[[^]]*\])`)

// awaitAsOperator is await, during which the driver follows "After an outage" in
// docs/operators/recovering.md once a second.
func (d *driver) awaitAsOperator(condition func() bool) bool {
	lookedAt := time.Now()
	return d.await(func() bool {
		if time.Since(lookedAt) > time.Second {
			each(d.all(), d.excuseTheLost)
			lookedAt = time.Now()
		}
		return condition()
	})
}

// excuseTheLost sends SIGUSR1 to a start that waits only for validators which will not answer. A
// wait for any other must end by itself, and so must one with a timer, or for a quarter of f.
func (d *driver) excuseTheLost(v int) {
	client := http.Client{Transport: d.http1.Transport, Timeout: time.Second}
	response, err := client.Get(d.verifier.Genesis.Validators[v].API + "/health")
	if err != nil {
		return
	}
	defer response.Body.Close()
	health, _ := io.ReadAll(response.Body)
	list := waitsFor.FindSubmatch(health)
	if list == nil || bytes.Contains(health, []byte("its timer runs out")) {
		return
	}
	var awaited []int
	must(json.Unmarshal(list[1], &awaited))
	if len(awaited) <= d.f()/4 {
		return
	}
	if len(without(slices.Clone(awaited), slices.Concat(d.liars[:d.lying], d.absent))) == 0 {
		log.Printf("%6.1f s      the operator of %d excuses %v", d.now().Seconds(), v, awaited)
		d.processes[v].Signal(syscall.SIGUSR1)
	}
}
