package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// 0.6 repair-6. No member is slow here, so the sweep must reach all of them without anti-entropy.
func TestSweepAloneCommitsAVersionThatIsPendingOnEveryMember(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	s.interruptLink(dropMessage, link{kinds: []wire.Kind{wire.KindCommit}})
	pending := s.writeToAll()
	s.removeAllRules()
	members := s.getMembers(s.initialMap, s.record.id)
	hasCommitted := func(member *server) bool {
		state, _ := member.readState(s.record.id, pki.RoleRepair)
		return state.committed.ETag() == pending.ETag()
	}
	s.require(!slices.ContainsFunc(members, hasCommitted), "a member has committed %v before the sweep, expected none", pending)
	s.startAgent(agent.Options{AntiEntropyInterval: time.Hour, CommitSweepInterval: 100 * time.Millisecond, PageSize: 1})
	s.waitUntil("every member has committed the version", func() bool {
		return !slices.ContainsFunc(members, func(member *server) bool { return !hasCommitted(member) })
	})
}
