package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// checkEditBesideSteadyEditors gives one editor a link of megabitsPerSecond, and a value of 12,000 bytes.
func checkEditBesideSteadyEditors(t *testing.T, megabitsPerSecond int) {
	const editInterval = 50 * time.Millisecond
	runScripts(t, slowLinkTopology, func(s *loadScript) {
		s.startLiars(byzantine.Silent)
		s.limitLink(megabitsPerSecond, 100_000)
		others := s.addClient()
		startEdits := func(duration time.Duration) {
			for range duration / editInterval {
				others.newConditionalCall(s.records[0], nil).start(steadyWriteTimeout)
				s.runFor(editInterval)
			}
		}
		startEdits(time.Second)
		edit := s.workstation.newConditionalCall(s.records[0], nil)
		edit.valueBytes = 12_000
		edit.start(0)
		startEdits(5 * time.Second)
		if !edit.progress.hasSucceeded() {
			t.Errorf("seed %d: the edit has not succeeded after 5 s", s.seed)
		}
	})
}

func TestEditOnAFastLinkFinishesBesideSteadyEditors(t *testing.T) {
	checkEditBesideSteadyEditors(t, 100)
}

func TestEditOnASlowLinkFinishesBesideSteadyEditors(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-editor", "the edit has not succeeded", func(t *testing.T) { checkEditBesideSteadyEditors(t, 2) })
}
