package register

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// answerWithLegacyMember answers the requests so far. Member 7 reports no inspections, and the
// quorum needs it, because members 6 and 8 are silent. Their requests fail from timeoutAt on.
func (f *fixture) answerWithLegacyMember(timeoutAt time.Duration) {
	for _, m := range slices.Clone(f.unanswered) {
		switch {
		case m.member < 6:
			f.answer(m.Kind, makeInspectedReply(1, 1), m.member)
		case m.member == 7:
			f.answer(m.Kind, wire.Reply{Versions: makeVersions(1)}, m.member)
		case f.now >= timeoutAt:
			f.operation.HandleFailure(f.now, m.tag, errNoReply)
		}
	}
	f.operation.Tick(f.now)
}

func TestWriteCountsALegacyMemberSoonAfterPauses(t *testing.T) {
	const roundTrip, limit = 10 * time.Millisecond, time.Second
	for pauseCount := range 5 {
		f := startInspectedWrite(t, 4*time.Second)
		timeoutAt := f.now + 5*time.Second // the longest timeout of a request
		for range pauseCount {
			f.now += 2100 * time.Millisecond
			f.answerWithLegacyMember(timeoutAt)
		}
		resumedAt := f.now
		for !f.operation.IsDone() && f.now-resumedAt < time.Minute {
			f.now += roundTrip
			f.answerWithLegacyMember(timeoutAt)
		}
		if elapsed := f.now - resumedAt; elapsed > limit {
			t.Errorf("after %d further pauses, the write took %v, expected at most %v", pauseCount, elapsed, limit)
		}
	}
}
