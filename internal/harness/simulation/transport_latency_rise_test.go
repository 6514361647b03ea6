package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/testutil/knownbug"
)

// Each round's first requests time out after 1 s, before their replies arrive.
func TestWritesSucceedAfterTheRoundTripExceedsTheRequestTimeout(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "latency-rise", `\d+ of 10 writes have failed`, func(t *testing.T) {
		const callerCount = 10
		layout := groupTopology
		layout.partitionCount = 8 * callerCount
		s := newLoadScript(t, 0, layout, callerCount)
		s.replaceWorkstation().loadCookies(1000 * time.Hour)
		s.addRoundTrip(1500 * time.Millisecond)
		var writes []*execution
		for _, r := range s.records {
			write := s.workstation.newCopy(r, s.newRepetition(r, true), nil)
			write.valueBytes = recordValueBytes
			writes = append(writes, write.start(operationTimeout).progress)
		}
		s.runFor(2 * operationTimeout)
		failureCount := 0
		for _, write := range writes {
			if !write.hasSucceeded() {
				failureCount++
			}
		}
		if failureCount > 0 {
			t.Errorf("%d of %d writes have failed, expected none", failureCount, callerCount)
		}
	})
}
