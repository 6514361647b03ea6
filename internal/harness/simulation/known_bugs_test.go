package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

func TestSmallestGroupDecidesEveryRecordWithAWriteQuorum(t *testing.T) {
	knownbug.ExpectFailure(t, "KB25", "timeout until the read finishes", func(t *testing.T) {
		s := newUndecidedScript(t)
		s.waitForResult(s.startRead(s.addClient()))
	})
}
