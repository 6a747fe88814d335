package known

import (
	"errors"
	"testing"
)

type spy struct {
	testing.TB
	failed bool
}

func (s *spy) Errorf(string, ...any) { s.failed = true }

func TestAKnownIssueFailsOnlyOnceItIsGone(t *testing.T) {
	for caused, fails := range map[error]bool{errors.New("still there"): false, nil: true} {
		test := &spy{TB: t}
		if Issue(test, "example", caused); test.failed != fails {
			t.Errorf("with the error %v, failed is %v", caused, test.failed)
		}
	}
}
