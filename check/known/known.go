// Package known marks a test as expected to fail, because of a bug that the README lists.
package known

import "testing"

// Issue passes while the bug still causes an error, and fails the test once it no longer does.
func Issue(t testing.TB, name string, caused error) {
	t.Helper()
	if caused == nil {
		t.Errorf("known issue %s no longer shows: make this an ordinary test, and take it out of the known issues", name)
		return
	}
	t.Logf("known issue %s: %v", name, caused)
}
