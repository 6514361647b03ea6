package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/protocol/wire"
)

// delaySummaries delays the Summarize replies of servers by more than the grace period, and less than the timeout.
func (s *script) delaySummaries(servers ...*server) {
	s.delayReplies(2*time.Second, func(m message) bool {
		return matchesKind(m.request.Kind, wire.KindSummarize) && slices.Contains(servers, m.server)
	})
}

func (s *script) delayReplies(delay time.Duration, matches func(message) bool) {
	s.addRule(dropMessage, func(m message) bool {
		isDelayed := m.reply != nil && matches(m)
		if isDelayed {
			s.schedule(delay, func() { s.scheduleDelivery(m) })
		}
		return isDelayed
	})
}

func TestCatchUpWaitsForTheSummariesOfSlowSources(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	s.restartAllServers()
	wipeDisks(s.servers[0])
	s.delaySummaries(s.servers[6:10]...)
	s.startDefaultAgent()
	s.requireActivation(time.Minute, s.servers[:10]...)
}

func TestSlowMemberKeepsNoPartitionSuspended(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	s.delaySummaries(s.servers[9])
	s.requireSuccess(s.startCommand(func(admin *host) error { return recovery.CheckReturnedDisks(admin) }))
}

func TestClosingEpochWaitsForTheSummariesOfASlowMember(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	target := s.getReplacedMembership()
	installMap(s.publishMap(target), s.servers[:11]...)
	agent := s.startDefaultAgent()
	s.requireActivation(time.Minute, s.joining)
	agent.stop()
	restartWithReadErrors(s.servers[:2], nil)
	s.delaySummaries(s.servers[2])
	err := s.runApply(membership.Options{Target: target})
	s.require(err == nil && len(s.adminStore.Map().PreviousServers) == 0, "Apply returned %v, expected the closing epoch", err)
}
