package register

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestSlowTransferIsConfirmedAndNotRepeated(t *testing.T) {
	for name, test := range map[string]struct{ committed, expected uint64 }{
		"unchanged": {1, 1}, "overwritten": {2, 1}, "lost": {0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, NewRead(wire.RecordID{}, ReadOptions{}), 5, 1)
			f.answer(wire.KindRead, makeReport(1), 1, 2, 3, 4)
			f.now += quorum.EvidenceWindow
			f.answer(wire.KindRead, attachValue(makeReport(1), 1), 0)
			f.checkDone(false)
			for _, m := range f.unanswered {
				if m.ValueChoice != wire.ValueNone && !m.SmallValueOnly {
					t.Errorf("member %d is asked for a large value again", m.member)
				}
			}
			f.answer(wire.KindRead, makeReport(test.committed), 0, 1, 2, 3, 4)
			f.checkRead(test.expected, 2)
		})
	}
}

func TestExpiredClaimsCompleteNoWrite(t *testing.T) {
	for name, isReplyLate := range map[string]bool{"old reply": false, "late reply": true} {
		t.Run(name, func(t *testing.T) {
			f := startStoring(t)
			f.now += quorum.AckWindow
			f.answer(wire.KindStore, wire.Reply{}, 0, 1, 2, 3, 4, 5, 6)
			if !isReplyLate {
				f.answer(wire.KindFetch, makeReport(3), 0)
			}
			f.now += quorum.AckWindow
			f.answer(wire.KindStore, wire.Reply{}, 7, 8)
			if isReplyLate {
				f.answer(wire.KindFetch, makeReport(3), 0)
			}
			f.answer(wire.KindFetch, makeReport(3), 7, 8)
			f.checkDone(false)
		})
	}
}
