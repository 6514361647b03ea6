package coordinator

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

// The administrator has replaced every server since the client's map. The retired ones still have valid certificates, and deny it.
func TestRetiredServersConfirmNoMap(t *testing.T) {
	knownbug.ExpectFailure(t, "network-5", "retired servers have confirmed", func(t *testing.T) {
		f := newFixture(t)
		f.completePolls(0, siteCount)
		if f.confirmation.isValid() {
			t.Error("retired servers have confirmed the old map without a statement from a trusted host")
		}
	})
}
