package simulation

import (
	"slices"
	"testing"
)

// A Prepare limits its rounds with at most b members, which must not starve it if those are correct.
func TestWriteFinishesBesideLongPendingListsOfCorrectMembers(t *testing.T) {
	t.Parallel()
	const listLength = 2000
	for _, longCount := range []int{1, 2} {
		s := newScript(t)
		s.writeToAll()
		correct := slices.Concat(s.lagging, s.holders)
		long, others := correct[:longCount], correct[longCount:]
		for index := range listLength * longCount {
			s.storeNextVersion(long[index%longCount])
			if index%(8*longCount) == 0 { // Only a long list completes the exclusion of this version.
				s.storeNextVersion(drawSample(s.random, others, 2)...)
			}
		}
		s.startLying(staySilent, staySilent)
		messageCount := 0
		s.interceptMessage = func(message) {
			messageCount++
			s.require(messageCount <= listLength, "the write has no result after %d messages", messageCount)
		}
		s.waitForResult(s.addClient().newQueuedUpdate(s.record).start(0).progress)
	}
}
