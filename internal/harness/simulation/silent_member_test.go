package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
)

// checkCatchUpWaitsOnce runs the schedule of TestCatchUpSkipsAReadThatActiveSourcesCannotDecide,
// and applies action to one member's messages once the early members are active.
func checkCatchUpWaitsOnce(t *testing.T, action linkAction) {
	const limit = quorum.AckWindow + 1700*time.Millisecond // It allows one wait of 1 s for active sources.
	s := newDefaultSizeScript(t)
	early, late, failed := s.servers[:5], s.servers[5:9], s.servers[9]
	s.writeToAll()
	s.writePartially(early...)
	s.writePartially(early[0])
	s.restartAllServers()
	s.startDefaultAgent()
	s.runFor(400 * time.Millisecond)
	for _, server := range s.servers[5:10] {
		server.crash(false)
		server.start()
	}
	startedAt := s.now
	s.waitUntil("the early members are active", s.isServing(early...))
	s.addRule(action, func(m message) bool { return m.server == failed })
	s.waitUntil("the late members are active", s.isServing(late...))
	s.require(s.now-startedAt <= limit, "the catch-up took %v, expected at most %v", s.now-startedAt, limit)
}

func TestRefusingMemberCostsTheCatchUpOneWait(t *testing.T) { checkCatchUpWaitsOnce(t, refuseMessage) }

// KB41
func TestSilentMemberCostsTheCatchUpOneWait(t *testing.T) { checkCatchUpWaitsOnce(t, dropMessage) }
