package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/healing"
)

const (
	replaceAfter = 8 * time.Second
	// healingTimeout allows for the detection, and for several epochs.
	healingTimeout = 15 * replaceAfter
)

// newHealingOptions signs with the authority's key. The tests of package cluster cover agents' certificates.
func newHealingOptions(replaceAfter time.Duration) healing.Options {
	return healing.Options{ReplaceAfter: replaceAfter, Sign: signing.NewAuthoritySigner(signingKey)}
}

// healingScript has two agents and a client that writes and reads without a pause.
type healingScript struct {
	*script
	members        []*server // of the first record's first group
	operationCount int
}

func newHealingScript(t *testing.T, serverCount, partitionCount int) *healingScript {
	layout := topology{faults: 2, groupSize: 10, serverCount: serverCount, partitionCount: partitionCount, allowsAmendments: true}
	s := &healingScript{script: newScriptWithTopology(t, layout)}
	s.members = s.getMembers(s.initialMap, s.record.id)
	s.writeToAll()
	for range 2 {
		s.startAgent(agent.Options{Healing: newHealingOptions(replaceAfter)})
	}
	return s
}

// startLoad fails the test if an operation takes over 10 s.
func (s *healingScript) startLoad(client *host) {
	e := client.newRead(s.record, register.ReadOptions{})
	if s.operationCount++; s.operationCount%2 == 0 {
		e = client.newWrite(s.record, 0)
	}
	e.onDone = func() {
		if e.err == nil {
			s.scheduleOn(client, 500*time.Millisecond, func() { s.startLoad(client) })
		} else if client.err == nil {
			s.t.Errorf("a %s has failed at %v: %v", e.kind, s.now, e.err)
		}
	}
	e.startRecorded(10 * time.Second)
}

// waitForReplacement returns once the change has ended in which spares replace exactly replaced.
func (s *healingScript) waitForReplacement(replaced ...*server) {
	s.t.Helper()
	isFinished := s.runUntil(healingTimeout, func() bool {
		latest := s.adminStore.Map()
		hasGroups := func(server *server) bool { return len(latest.GetPartitionsOf(server.ID)) > 0 }
		isSettled := len(latest.PreviousServers) == 0 && len(latest.Membership().ListReplacedServers()) == len(replaced)
		return isSettled && !slices.ContainsFunc(replaced, hasGroups) && s.areActive(getServerSet(s.selectServers(isTruthful)...))
	})
	latest := s.adminStore.Map()
	s.require(isFinished, "epoch %d replaces %v with %d previous servers, expected %d servers and the end of the change",
		latest.Epoch, latest.Membership().ListReplacedServers(), len(latest.PreviousServers), len(replaced))
}

func isTruthful(server *server) bool { return server.isRunning() && !server.isLying }

func crashServers(servers ...*server) {
	for _, server := range servers {
		server.crash(true)
	}
}

func TestAgentsReplaceDeadServersAndMoveTheirGroupsBack(t *testing.T) {
	s := newHealingScript(t, 13, 8)
	s.startLoad(s.addClient())
	dead := s.members[:2]
	crashServers(dead...)
	s.runFor(replaceAfter - time.Second)
	s.require(s.adminStore.Map() == s.initialMap, "the map has changed before replace_after")
	s.waitForReplacement(dead...)
	crashServers(s.members[2]) // Without the replacement, this failure would stop the writes.
	s.waitForReplacement(s.members[:3]...)
	startServers(s.members[:3])
	s.waitForReplacement()
	s.require(s.adminStore.Map().Membership().Equal(s.initialMap.Membership()), "the groups have not moved back")
	t.Logf("%d operations in %d epochs", s.operationCount, s.adminStore.Map().Epoch)
}

func TestGroupsWithoutAQuorumStopNoOtherReplacement(t *testing.T) {
	s := newHealingScript(t, 16, 16)
	dead := s.members[:3]
	crashServers(dead...)
	s.runFor(healingTimeout / 2)
	latest, healedCount := s.adminStore.Map(), 0
	for partition := range uint32(latest.PartitionCount) {
		countDead := func(clusterMap *cluster.Map) int {
			return (getServerSet(s.getGroup(clusterMap, partition)...) & getServerSet(dead...)).Len()
		}
		before, after := countDead(s.initialMap), countDead(latest)
		s.require(before == 3 && after == 3 || before < 3 && after == 0, "partition %d has %d dead members, and had %d", partition, after, before)
		healedCount += min(before-after, 1)
	}
	s.require(healedCount > 0, "no group has moved")
	s.runFor(healingTimeout / 2)
	s.require(s.adminStore.Map() == latest, "the agents go on signing, up to epoch %d", s.adminStore.Map().Epoch)
	dead[0].start()
	s.waitForReplacement(dead[1:]...)
	s.requireRead(s.write())
}

// Under another map of this epoch, the silent members and the liars could have moved their group.
func TestAgentsAmendNoMapThatFewerThanXMembersOfAGroupHave(t *testing.T) {
	s := newHealingScript(t, 30, 2)
	first, second := s.getGroup(s.initialMap, 0), s.getGroup(s.initialMap, 1)
	listExclusiveMembers := func(group, other []*server) []*server {
		return slices.DeleteFunc(slices.Clone(group), func(member *server) bool { return slices.Contains(other, member) })
	}
	silent := listExclusiveMembers(first, second)[:s.thresholds.GroupSize-s.thresholds.Exclusion+1]
	crashServers(append(silent[:len(silent):len(silent)], listExclusiveMembers(second, first)[0])...)
	s.runFor(healingTimeout / 2)
	s.require(s.adminStore.Map() == s.initialMap, "the agents have signed epoch %d", s.adminStore.Map().Epoch)
	silent[0].start()
	s.waitUntil("the other group moves", func() bool { return s.adminStore.Map().IsAmendment() })
}

func TestAgentsAmendNoMapWhoseMovesAreNotFenced(t *testing.T) {
	s := newHealingScript(t, 13, 1)
	s.addRule(refuseMessage, func(m message) bool {
		return m.request.Kind == wire.KindExchange && len(m.request.Control.SignedMap) > 0 && slices.Contains(s.members[1:3], m.server)
	})
	s.members[0].crash(false)
	s.runFor(healingTimeout / 2)
	epoch := s.adminStore.Map().Epoch
	s.require(epoch == s.initialMap.Epoch+1, "the agents have signed epoch %d, expected only the first step", epoch)
	s.removeAllRules()
	s.waitForReplacement(s.members[0])
}

func TestAgentWithABadLinkReplacesNobody(t *testing.T) {
	s := newHealingScript(t, 13, 1)
	s.startDefaultLiars()
	s.interruptLink(dropMessage, link{from: s.agents[0], to: s.members[2:3]})
	s.runFor(healingTimeout)
	s.require(s.adminStore.Map() == s.initialMap, "the agents have signed epoch %d", s.adminStore.Map().Epoch)
}

// startDefaultLiars makes the first two members lie. They report that no agent reaches any server.
func (s *healingScript) startDefaultLiars() {
	s.liars = s.members[:2]
	s.startLying(imitateOldest, imitateOldest)
}

func TestCutOffAgentReplacesNobody(t *testing.T) {
	s := newHealingScript(t, 13, 1)
	s.agents[1].stop()
	cut := s.interruptLink(dropMessage, link{from: s.agents[0], to: s.servers[:7]})
	s.runFor(healingTimeout / 2)
	s.removeRule(cut)
	s.runFor(healingTimeout / 2)
	s.require(s.adminStore.Map() == s.initialMap, "the agent has signed epoch %d", s.adminStore.Map().Epoch)
}

func TestEachReplacementDoublesTheDelayOfAFlappingServer(t *testing.T) {
	s := newHealingScript(t, 11, 1)
	flapping := s.members[0]
	for expected := 2 * replaceAfter; expected <= 8*replaceAfter; expected *= 2 {
		flapping.crash(false)
		s.waitForReplacement(flapping)
		flapping.start()
		startedAt := s.now
		s.waitForReplacement()
		s.require(s.now-startedAt >= expected, "the server has returned after %v, expected at least %v", s.now-startedAt, expected)
	}
}

func TestClusterWithoutSparesKeepsItsMap(t *testing.T) {
	s := newHealingScript(t, 10, 1)
	s.members[0].crash(false)
	s.runFor(healingTimeout / 2)
	s.require(s.adminStore.Map() == s.initialMap, "the agents have signed epoch %d", s.adminStore.Map().Epoch)
}

func TestAdministratorRemovesAReplacedServer(t *testing.T) {
	s := newHealingScript(t, 13, 4)
	s.startLoad(s.addClient())
	dead := s.members[0]
	dead.crash(false)
	s.waitForReplacement(dead)
	s.requireSuccess(s.startKeyActivation(1))
	inventory := s.adminStore.Map().Membership().ListTargetServers()
	s.require(len(inventory) == 13, "the inventory has %d servers, expected the replaced one too", len(inventory))
	change := s.startChange(slices.DeleteFunc(slices.Clone(inventory), func(server cluster.Server) bool { return server.ID == dead.ID }))
	s.waitUntil("the change ends", func() bool { return change.isDone })
	s.members[1].crash(false)
	s.waitForReplacement(s.members[1])
	s.require(s.hasFirstValueKey() && len(s.adminStore.Map().Servers) == 12, "the amendment has lost the administrator's changes")
}

func TestAgentsLeaveAnOpenVoteOfTheAdministratorToReconcile(t *testing.T) {
	s := newHealingScript(t, 13, 1)
	s.interruptKeyActivation(s.members...)
	s.members[0].crash(false)
	s.runFor(healingTimeout / 2)
	s.require(s.adminStore.Map() == s.initialMap, "an agent has signed epoch %d beside a decided map", s.adminStore.Map().Epoch)
	s.requireSuccess(s.startReconcile())
	s.waitForReplacement(s.members[0])
	s.require(s.hasFirstValueKey(), "the decided map was not published")
}
