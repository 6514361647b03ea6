package simulation

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// haveFloors returns a function that reports whether each of servers has a floor in the first partition.
func haveFloors(servers ...*server) func() bool {
	return func() bool {
		return !slices.ContainsFunc(servers, func(server *server) bool { return !server.hasFloor(0) })
	}
}

func (s *server) restart() {
	s.crash(true)
	s.start()
}

// advanceDirectly imitates an agent that crashes after it has sent term to servers.
func advanceDirectly(term uint64, servers ...*server) {
	for _, server := range servers {
		advance := &wire.AdvanceRequest{Terms: []wire.PartitionTerm{{Term: term}}}
		server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindAdvance, Advance: advance})
	}
}

// countRequests returns the number of requests of kind that hosts send from now on.
func (s *script) countRequests(kind wire.Kind) *int {
	count := 0
	s.addRule(dropMessage, func(m message) bool {
		if m.reply == nil && m.request.Kind == kind {
			count++
		}
		return false
	})
	return &count
}

// The checker compares each floor with the promise that the server has lost.
func TestFloorExceedsAPromiseInATermThatOnlyTheRestartedServerHad(t *testing.T) {
	for name, loseState := range map[string]func(*server){
		"restart":    (*server).restart,
		"old disk":   (*server).restoreLastSnapshot,
		"wiped disk": func(s *server) { wipeDisks(s) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newWriteScript(t, BallotsFromStart)
			target := s.holders[0]
			advanceDirectly(wire.FirstTerm+1, target)
			edit := s.runUpdate()
			s.require(target.highestPromises[0].Term == wire.FirstTerm+1, "the server has promised only %v", target.highestPromises[0])
			s.startLying(imitateOldest, imitateOldest)
			loseState(target)
			s.startDefaultAgent()
			s.waitUntil("the server has a floor", haveFloors(target))
			s.requireRecovery(edit)
			s.runUpdate()
		})
	}
}

func TestWipedAndOldDisksDoNotLowerAFloor(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.startLying(imitateNewest, imitateOldest)
	for term := range uint64(6) {
		advanceDirectly(wire.FirstTerm+term, s.holders...)
	}
	s.runUpdate()
	// The agent hears six members that report the first term: two that lag, two liars, an old disk and an empty one.
	hidden := s.interruptLink(dropMessage, link{to: s.holders[2:]})
	s.holders[0].restoreLastSnapshot()
	wipeDisks(s.holders[1])
	s.startDefaultAgent()
	s.requireNever("a server got a floor without a write quorum", haveFloors(s.holders[1]))
	s.removeRule(hidden)
	s.waitUntil("both servers have floors", haveFloors(s.holders[:2]...))
}

func TestFloorUsesOnlyReportsFromAfterTheRestart(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	agent := s.startDefaultAgent()
	s.runFor(2 * time.Second)
	hidden := s.interruptLink(dropMessage, link{from: agent, to: s.servers[1:10]})
	for term := range uint64(6) {
		advanceDirectly(wire.FirstTerm+term, s.servers[:10]...)
	}
	s.runUpdate()
	wipeDisks(s.servers[0])
	s.runFor(3 * time.Second)
	s.removeRule(hidden)
	s.waitUntil("the server has a floor", haveFloors(s.servers[0]))
}

func TestWritesResumeWithReadsAfterAPowerLoss(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.runUpdate()
	s.startLying(staySilent, staySilent)
	s.startAgent(agent.Options{Positions: positionTable{}})
	s.runFor(time.Second)
	s.restartAllServers()
	s.waitUntil("a server answers reads", s.isServing(s.holders...))
	s.require(haveFloors(slices.Concat(s.lagging, s.holders)...)(), "a server answers reads before all have floors")
	s.runUpdate()
}

func TestAgentCompletesAnInterruptedAdvance(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.startLying(staySilent, staySilent)
	advanceDirectly(wire.FirstTerm+1, s.holders[0])
	edit := s.startUpdate(s.addClient())
	s.requireNever("an edit succeeded on members of two terms", edit.hasSucceeded)
	s.startDefaultAgent()
	s.waitForResult(edit)
}

func TestGroupFollowsTheOnlyMemberThatHasKeptItsTerm(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.startLying(staySilent, staySilent)
	advanceDirectly(wire.FirstTerm+6, s.holders[0])
	wipeDisks(s.holders[1:3]...)
	s.restartAllServers()
	s.startDefaultAgent()
	s.runUpdate()
}

func TestAgentAdvancesAPartitionAtMostOnceASecond(t *testing.T) {
	const seconds = 20
	s := newWriteScript(t, BallotsFromStart)
	s.startDefaultAgent()
	for index := range seconds * 4 {
		s.servers[index%s.thresholds.GroupSize].restart()
		s.runFor(time.Second / 4)
	}
	advanceCount := (s.lagging[0].reportTerm(0).Term - wire.FirstTerm) / 2
	s.require(advanceCount > 0 && advanceCount <= seconds, "%d advances in %d s, expected at most one a second", advanceCount, seconds)
	s.waitUntil("all servers have floors", haveFloors(s.holders...))
}

func TestPartitionsShareTheRequestsOfAnAdvance(t *testing.T) {
	layout := topology{faults: 2, groupSize: 10, serverCount: 40, partitionCount: 1024}
	s := newScriptWithOptions(t, layout, Options{Ballots: BallotsFromStart})
	s.interruptLink(dropMessage, link{to: s.servers[1:3]})
	s.startDefaultAgent()
	s.runFor(2 * time.Second)
	advanceCount, floorCount := s.countRequests(wire.KindAdvance), s.countRequests(wire.KindSetFloor)
	s.servers[0].restart()
	s.runFor(time.Second)
	floorlessCount := s.servers[0].replica.CountFloorlessPartitions()
	s.require(floorlessCount == 0, "%d partitions lack a floor 1 s after a restart beside two silent servers", floorlessCount)
	s.require(*advanceCount <= 3*layout.serverCount && *floorCount <= 3,
		"the agent sent %d Advance and %d SetFloor requests, expected at most three for each server", *advanceCount, *floorCount)
}

func TestHigherFloorFreesThePromisesOfFailedWrites(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	crowded := s.holders[0]
	prepare := wire.Request{Kind: wire.KindPrepare, Minimum: wire.RecordBallot{Nonce: 1}}
	for index := range uint32(wire.MaxPromiseCount) {
		binary.BigEndian.PutUint32(prepare.Record[4:], index)
		crowded.callDirectly(pki.RoleClient, prepare)
	}
	s.startLying(staySilent, staySilent)
	edit := s.startUpdate(s.addClient())
	s.requireNever("a server made a promise beyond its limit", edit.hasSucceeded)
	s.startDefaultAgent()
	s.waitForResult(edit)
	s.require(crowded.replica.PromiseCount() <= 1, "%d promises remain", crowded.replica.PromiseCount())
}

func TestNewMemberGetsItsFloorOnlyAfterTheFence(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.runUpdate()
	agent := s.startDefaultAgent()
	// Without these three, the new group has a write quorum and the previous one does not.
	unfenced := s.interruptLink(dropMessage, link{from: agent, to: append(slices.Clone(s.lagging), s.departing)})
	s.publishMap(s.getReplacedMembership(), agent)
	s.holders[0].restart()
	s.requireNever("the new member got a floor", haveFloors(s.joining))
	s.require(!s.holders[0].hasFloor(0), "the new member has counted toward the write quorum of an advance")
	s.removeRule(unfenced)
	s.waitUntil("both servers have floors", haveFloors(s.joining, s.holders[0]))
}

func TestMemberIsReplacedBetweenAPrepareAndItsStoreDuringAnAdvance(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	base := s.runUpdate()
	s.startLying(imitateOldest, imitateOldest)
	earlier := s.newProposerAt(base, stepStore)
	later := s.newProposerAt(base, stepStore)
	advanceDirectly(wire.FirstTerm+1, s.departing)
	s.publishMap(s.getReplacedMembership(), s.startDefaultAgent())
	s.waitUntil("the new member is active", s.isServing(s.joining))
	floor := s.joining.reportTerm(0).Floor
	s.require(floor > wire.FirstTerm+1, "the new member's floor is %d, expected one above the departing member's term", floor)
	edit := earlier.requireResult(nil)
	later.requireConflict()
	s.requireETag(edit)
}

func TestChangeReplacesNoMemberOfAGroupWithoutFloors(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	s.runUpdate()
	s.interruptLink(refuseMessage, link{kinds: []wire.Kind{wire.KindSetFloor}})
	s.restartAllServers()
	s.startDefaultAgent()
	s.waitUntil("all servers answer reads", s.areAllServersActive)
	s.joining.provision(false)
	err := s.runApply(membership.Options{Target: s.getReplacedMembership()})
	s.require(err != nil && s.adminStore.Map() == s.initialMap, "Apply returned %v, expected a refusal without a new map", err)
}

func TestRecoverReplacesLostTermsWithoutASuspension(t *testing.T) {
	s := newWriteScript(t, BallotsFromStart)
	edit := s.runUpdate()
	agent := s.startDefaultAgent()
	s.interruptLink(refuseMessage, link{from: agent, kinds: []wire.Kind{wire.KindSetFloor}})
	for _, server := range s.holders {
		wipeDisks(server)
		s.waitUntil("the server answers reads", s.isServing(server))
	}
	agent.stop()
	s.startDefaultAgent()
	s.requireNever("a vote of four members set a floor", haveFloors(s.holders[0]))
	s.requireETag(edit)

	summary := s.recoverWithoutResuming()
	s.require(summary.SuspendedPartitionCount == 0 && summary.MayBeStaleCount == 0, "recover returned %+v, expected no loss", summary)
	s.requireETag(edit)
	s.runUpdate()
}

func TestFloorsOfAllPartitionsArriveOverASlowLink(t *testing.T) {
	layout := topology{faults: 1, groupSize: 6, serverCount: 6, partitionCount: 16384}
	s := newScriptWithOptions(t, layout, Options{Ballots: BallotsDuringFaults, ChecksOnlyResults: true})
	s.addBottleneck(1, func(message) bool { return true })
	lacksFloors := func(server *server) bool { return server.replica.CountFloorlessPartitions() > 0 }
	s.activateBallots()
	haveFloors := func() bool { return !slices.ContainsFunc(s.servers[:6], lacksFloors) }
	s.require(s.runUntil(2*progressTimeout, haveFloors), "timeout until the agent has set the first floors")
	s.servers[0].restart()
	s.require(s.runUntil(2*progressTimeout, func() bool { return !lacksFloors(s.servers[0]) }), "timeout until the agent has set all floors")
}
