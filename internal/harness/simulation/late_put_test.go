package simulation

import (
	"fmt"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// requireEditSurvives runs an agent until the failed write is completed or removed.
func (s *script) requireEditSurvives(edit wire.Version) {
	s.t.Helper()
	s.removeAllRules()
	s.startRemovingAgent()
	s.waitUntilNoneIsPending(s.record)
	actual := s.waitForResult(s.startRead(s.addClient()))
	s.require(actual.ETag() == edit, "the failed write %v has erased the edit %v", actual, edit)
}

func TestAgentDoesNotCompleteAFailedPutOverLaterEdits(t *testing.T) {
	for _, holderCount := range []int{3, 4} {
		t.Run(fmt.Sprint(holderCount, " holders"), func(t *testing.T) {
			s := newDefaultSizeScript(t)
			base := s.writeToAll()
			s.writePartially(s.servers[:holderCount]...)
			s.interruptLink(refuseMessage, link{to: s.servers[:2]})
			s.requireEditSurvives(s.newProposer(base).requireResult(nil))
		})
	}
}

// answerLast holds the Reads of servers until the other members have answered, but not for the hedge delay.
func (s *script) answerLast(servers ...*server) {
	rule := s.interruptLink(holdMessage, link{to: servers, kinds: []wire.Kind{wire.KindRead}})
	s.schedule(50*time.Millisecond, func() { s.removeRule(rule) })
}

func TestReaderDoesNotCompleteAFailedPutThatTheLastRepliesExclude(t *testing.T) {
	s := newDefaultSizeScript(t)
	base := s.writeToAll()
	s.writePartially(s.servers[:4]...)
	s.interruptLink(refuseMessage, link{to: s.servers[:2]})
	edit := s.newProposer(base).requireResult(nil)
	s.runFor(time.Second)
	s.removeAllRules()
	s.answerLast(s.servers[8:10]...)
	s.requireRead(edit)
}

func TestSlowReadDoesNotCompleteAFailedPutOverAnEdit(t *testing.T) {
	for name, test := range map[string]struct {
		holderCount, firstSlowIndex int
		action                      linkAction
	}{"late pages": {4, 8, holdMessage}, "no write quorum": {3, 7, refuseMessage}} {
		t.Run(name, func(t *testing.T) {
			s := newDefaultSizeScript(t)
			base := s.writeToAll()
			s.writePartially(s.servers[:test.holderCount]...)
			s.interruptLink(refuseMessage, link{to: s.servers[:2]})
			edit := s.newProposer(base).requireResult(nil)
			s.runFor(time.Second)
			s.removeAllRules()
			s.interruptLink(test.action, link{to: s.servers[test.firstSlowIndex:]})
			s.schedule(800*time.Millisecond, s.removeAllRules)
			s.requireRead(edit)
			s.requireEditSurvives(edit)
		})
	}
}

func TestReadWithAShortTimeoutDoesNotWaitForSilentMembers(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.newProposer(s.writeToAll()).requireResult(nil)
	s.runFor(time.Second)
	s.writePartially(s.servers[:4]...)
	s.interruptLink(holdMessage, link{to: s.servers[8:]})
	s.waitForResult(s.addClient().newRead(s.record, register.ReadOptions{}).start(500 * time.Millisecond))
}

func TestDelayedStoresOfAFailedPutEraseNoEdit(t *testing.T) {
	s := newDefaultSizeScript(t)
	base, writer := s.writeToAll(), s.addClient()
	delay := s.interruptLink(holdMessage, link{from: writer, kinds: []wire.Kind{wire.KindStore}})
	s.startWrite(writer)
	s.runFor(100 * time.Millisecond)
	writer.stop()
	edit := s.newProposer(base).requireResult(nil)
	s.removeRule(delay)
	s.runFor(time.Second)
	s.requireEditSurvives(edit)
}
