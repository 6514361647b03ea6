// Package slowtest keeps slow tests out of "go test -short".
package slowtest

import "testing"

// SkipIfShort skips a test that takes more than about two seconds, or that starts the project's programs.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow test; run it without -short")
	}
}
