package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/detection"
)

// startForger makes the departing server forge. The result reports whether a new agent names it.
func (s *script) startForger() (isSuspect func() bool) {
	s.writeToAll()
	s.makeByzantine(s.departing)
	s.adversary.behaviors = []byzantine.Behavior{byzantine.Forge}
	s.adversary.selectStrategy = func(*call) strategy { return useBehavior }
	agent := s.startDefaultAgent().agent
	return func() bool {
		return slices.ContainsFunc(agent.GetReport().Suspects, func(suspect detection.Suspect) bool { return suspect.ID == s.departing.ID })
	}
}

func TestForgerWithSlowRepliesIsNamed(t *testing.T) {
	s := newDefaultSizeScript(t)
	isSuspect, isDelayed := s.startForger(), map[*wire.Reply]bool{}
	s.addRule(dropMessage, func(m message) bool {
		if m.server != s.departing || m.reply == nil || isDelayed[m.reply] {
			return false
		}
		isDelayed[m.reply] = true
		s.schedule(500*time.Millisecond, func() { s.transmit(m) })
		return true
	})
	s.require(s.runUntil(time.Minute, isSuspect), "the agent does not name the forger")
}

func TestReadmittedServerIsNoSuspect(t *testing.T) {
	s := newDefaultSizeScript(t)
	isSuspect := s.startForger()
	s.require(s.runUntil(time.Minute, isSuspect), "the agent does not name the forger")
	isAccused := func(relay *server) bool {
		return len(relay.callDirectly(pki.RoleAdmin, wire.Request{Kind: wire.KindStatus}).Control.Accusations) > 0
	}
	s.waitUntil("a server relays the accusation", func() bool { return slices.ContainsFunc(s.servers[:9], isAccused) })
	removal := s.startChange(s.getReplacedMembership())
	s.waitUntil("the forger is removed", func() bool { return removal.isDone })

	s.departing.isLying = false
	wipeDisks(s.departing)
	addition := s.startChange(s.initialMap.Servers)
	s.waitUntil("the server is added again", func() bool { return addition.isDone })
	s.require(!slices.ContainsFunc(s.servers[:9], isAccused), "a server still relays the accusation")
	s.require(!isSuspect(), "the agent still names the server")
}
