package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/testutil/knownbug"
)

func TestSmallestGroupDecidesEveryRecordWithAWriteQuorum(t *testing.T) {
	knownbug.ExpectFailure(t, "KB25", "timeout until the read finishes", func(t *testing.T) {
		s := newUndecidedScript(t)
		s.waitForResult(s.startRead(s.addClient()))
	})
}

// journal/third-of-sites-down.md shows why these thresholds cannot decide the read.
func TestRecordIsReadableAfterItsGroupLosesTheWriteQuorumDuringAWrite(t *testing.T) {
	knownbug.ExpectFailure(t, "listed-17", "no read has succeeded", func(t *testing.T) {
		s := newDefaultSizeScript(t)
		s.writeToAll()
		s.writePartially(s.servers[:7]...)
		for _, stopped := range s.servers[7:10] {
			stopped.crash(false)
		}
		read := s.startRead(s.addClient())
		if s.runFor(time.Minute); !read.hasSucceeded() {
			t.Errorf("no read has succeeded beside seven correct members: %v", read.err)
		}
	})
}
