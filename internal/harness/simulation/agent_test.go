package simulation

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestRecoveringSourcesNeverExcludeAVersionThatListingsVouchFor(t *testing.T) {
	s := newScript(t)
	s.write()
	v2 := s.writePartially(s.holders[:3]...)
	s.restartAllServers()
	// The agent's reads hear only the six servers that exclude v2.
	s.interruptLink(dropMessage, link{from: s.startDefaultAgent(), to: s.holders[:3], kinds: []wire.Kind{wire.KindRead}})
	s.waitUntil("a server without v2 is active", s.isServing(s.lagging[0]))
	state, _ := s.lagging[0].readState(s.record.id, pki.RoleClient)
	s.require(!state.excludes(v2), "the server was activated without the vouched version")
	s.requireRecovery(v2)
}

func TestServersThatWereDownDuringAChangeRemainSources(t *testing.T) {
	s := newScript(t)
	v1 := s.write()
	for _, server := range s.lagging {
		server.crash(true)
	}
	s.joining.provision(false)
	agent := s.startDefaultAgent()
	for _, previous := range [][]cluster.Server{s.initialMap.Servers, nil} {
		next, err := cluster.SignMap(s.adminStore.Map().NewSuccessor(s.getReplacedMembership(), previous), signingKey)
		s.require(err == nil && s.adminStore.PublishMap(next) == nil && agent.store.PublishMap(next) == nil, "cannot publish a map: %v", err)
		s.runFor(observationTime)
	}
	s.require(s.isServing(s.joining)(), "the new member is not active")

	// With two members silent and one restarted, x+1 sources need the two that skipped an epoch.
	s.interruptLink(dropMessage, link{to: s.liars})
	s.holders[0].crash(true)
	for _, server := range slices.Concat(s.lagging, s.holders[:1]) {
		server.start()
	}
	s.waitUntil("a server that skipped an epoch is active", s.isServing(s.lagging[0]))
	s.requireRead(v1)
}

func TestForgersLeaveNoRecordUndecided(t *testing.T) {
	s := newScript(t)
	s.write()
	v2 := s.writeToExactQuorum()
	s.writePartially(s.holders[:2]...)
	s.adversary.behaviors = []byzantine.Behavior{byzantine.Forge}
	s.startLying(useBehavior, useBehavior)
	s.restartAllServers()
	s.removeAllRules()
	s.startDefaultAgent()
	s.waitUntil("all servers are active", s.areAllServersActive)
	s.requireRead(v2)
}
