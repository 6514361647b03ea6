package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Only an agent sets a new member's floor, although the command itself can activate that member (0.6 cluster-4).
func TestChangeKeepsAWriteQuorumWhileNewMembersGetNoFloor(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	s.startDefaultAgent()
	added, target := s.replaceFirstServers()
	floors := s.interruptLink(refuseMessage, link{to: added, kinds: []wire.Kind{wire.KindSetFloor}})
	err := s.runApply(membership.Options{Target: target})
	version := s.write()
	s.require(err != nil, "Apply has succeeded, expected a refusal")

	s.removeRule(floors)
	err = s.runApply(membership.Options{Target: target})
	s.require(err == nil, "the repeated Apply returned %v", err)
	s.requireRecovery(version)
}
