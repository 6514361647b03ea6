package simulation

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/knownbug"
)

// startUnrepeatablePatch starts a patch that applies to every state but its own result, as the removal of a member does.
func (w *workstation) startUnrepeatablePatch(r *record, onDone func(error)) {
	call := w.newPatchCall(r)
	var repeatedState uint64
	call.isRefused = func(state uint64) bool {
		isRepeated := state == repeatedState
		repeatedState = xxh3.HashSeed(binary.BigEndian.AppendUint32(nil, uint32(slices.Index(r.patches, call))), state)
		return isRepeated
	}
	call.progress.onDone = func() { onDone(call.progress.err) }
	call.start(operationTimeout)
}

// checkPatchesAfterACrash starts three patches of a record whose last writer has stopped after its value was accepted.
func checkPatchesAfterACrash(t *testing.T, seed uint64, roundTrip time.Duration) {
	const callerCount = 3
	s := newLoadScript(t, seed, groupTopology, 1)
	s.replaceWorkstation().loadCookies(1000 * time.Hour)
	s.addRoundTrip(roundTrip)
	s.measureRead()
	s.startPausedProposal(s.workstation.startSuccessor().host, 0, stepAccept)
	successCount := 0
	for range callerCount {
		s.workstation.startSuccessor().startUnrepeatablePatch(s.records[0], func(err error) {
			if err == nil {
				successCount++
			}
		})
	}
	s.runFor(2 * operationTimeout)
	s.expectAtMost("the count of failed patches", float64(callerCount-successCount), 0)
}

func TestConcurrentPatchesMeetTheDefaultDeadline(t *testing.T) {
	t.Run("150ms", func(t *testing.T) { checkPatchesAfterACrash(t, 0, 150*time.Millisecond) })
	t.Run("450ms", func(t *testing.T) {
		knownbug.ExpectFailure(t, "gateway8-2", "the count of failed patches is [1-9]", func(t *testing.T) {
			checkPatchesAfterACrash(t, 0, 450*time.Millisecond)
		})
	})
}
