package judge

import (
	"slices"
	"testing"
	"time"

	"tidewater/check/record"
)

// limit asks for both limits, and gives every episode a peak that is just within the bound on memory.
func (d doctor) limit() {
	d.Limits = record.Limits{Wait: 6500 * time.Millisecond, Memory: true}
	for i := range d.Episodes {
		d.Episodes[i].Peak.Bytes = 165e6
	}
}

// delay makes every answer late from the start of the last episode.
func (d doctor) delay(episode int, by time.Duration) {
	e := &d.Episodes[episode]
	for _, s := range d.Seen {
		if s.End >= e.From {
			s.End += by
		}
	}
	e.Until, e.End = e.Until+by, e.End+by
}

func TestTheTrueRecordKeepsItsLimits(t *testing.T) {
	d := sample(t)
	d.limit()
	if err := Judge(d.Facts).Err(); err != nil {
		t.Fatal(err)
	}
}

func TestARunWhoseLiarsToldNoLieFails(t *testing.T) {
	d := sample(t)
	for i := range d.Episodes {
		d.Episodes[i].Lies = 0
	}
	if verdict := Judge(d.Facts); !slices.Contains(verdict.Untried, "a lie") || verdict.Err() == nil {
		t.Fatal("it passed")
	}
}

// Its last read is of a height from before the stall, which may be above every receipt of that time.
func TestAValidatorThatNeverReturnsFromAStallFails(t *testing.T) {
	for v := range sample(t).Genesis.Validators {
		d := sample(t)
		stall := d.Episodes[noQuorum]
		d.Episodes = d.Episodes[:noQuorum+1]
		d.forget(func(s *Seen) bool { return s.Validator == v && s.Ask != record.Submit && s.End > stall.Until })
		if Judge(d.Facts).Findings[CatchesUp].Broken == 0 {
			t.Errorf("validator %d served no read after the stall, and passed as caught up", v)
		}
	}
}
