package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
)

// The early members become active shortly before the first pass of the late ones. Only four of them
// exclude the last write, so the catch-up of the late ones still needs recovering sources.
func TestCatchUpSkipsAReadThatActiveSourcesCannotDecide(t *testing.T) {
	s := newDefaultSizeScript(t)
	early, late := s.servers[:5], s.servers[5:10]
	s.writeToAll()
	vouched := s.writePartially(early...)
	s.writePartially(early[0])
	s.restartAllServers()
	s.startDefaultAgent()
	s.runFor(400 * time.Millisecond)
	for _, server := range late {
		server.crash(false)
		server.start()
	}
	s.require(s.runUntil(quorum.AckWindow+time.Second, s.isServing(late...)), "no late server is active 1 s after AckWindow")
	s.requireRead(vouched)
}
