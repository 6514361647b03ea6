package simulation

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

var dividedAgentCount = flag.Int("agents", 4, "the agents of TestAgentsDivideARefill")

const (
	sharedPartitionCount = 256
	refillTimeout        = 2 * time.Minute
	// rosterDelay lets the agents exchange two heartbeats.
	rosterDelay = 2 * time.Second
)

// newAgentsScript returns a cluster with ballots, in which each agent has its own saved positions and knows the others.
func newAgentsScript(t *testing.T, agentCount int) *script {
	layout := topology{faults: 2, groupSize: 10, serverCount: 10, partitionCount: sharedPartitionCount}
	s := newScriptWithOptions(t, layout, Options{Ballots: BallotsFromStart})
	s.lagging = s.servers[:2]
	s.liars = s.servers[2:4]
	s.holders = s.servers[4:10]
	s.segmentBytes = 1 << 20
	s.applySettings()
	for range agentCount {
		s.startAgent(agent.Options{Positions: positionTable{}})
	}
	s.waitUntil("all servers are active", s.areAllServersActive)
	s.runFor(rosterDelay)
	s.requireAgentCount(agentCount, s.agents...)
	return s
}

func (s *script) requireAgentCount(expected int, agents ...*host) {
	s.t.Helper()
	for _, h := range agents {
		count := h.agent.GetStatistics().AgentCount
		s.require(count == expected, "%s counts %d agents, expected %d", h.name, count, expected)
	}
}

// installRecords spreads recordCount records evenly over the partitions, and commits them on holders.
func (s *script) installRecords(recordCount int, holders []*server) {
	s.checksOnlyResults = true
	for index := range recordCount {
		r := &record{id: s.initialMap.GetFirstRecordID(uint32(index % s.initialMap.PartitionCount))}
		binary.BigEndian.PutUint64(r.id[4:], s.random.Uint64())
		value := s.createValue(r, 0)
		version := s.placeInSharedBallot(r.id, wire.Version{Counter: 1, UnixNano: 1, Digest: sha256.Sum256(value)})
		r.addBlindWrite(version, value)
		s.records = append(s.records, r)
		for _, server := range holders {
			server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindInstall, Record: r.id, Version: version, Value: value})
		}
	}
	for _, server := range holders {
		s.require(server.replica.Sync(s.now) == nil, "the storage of %s has failed", server.ID)
	}
}

// refillCost is the time from a disk's loss until all servers are active, and the Installs for each record.
type refillCost struct {
	duration        time.Duration
	copiesPerRecord float64
}

// measureSharedRefill wipes a server that has recordCount records, whose values take one agent's link soloDuration.
func (s *script) measureSharedRefill(recordCount int, soloDuration time.Duration) refillCost {
	s.t.Helper()
	const valueBytes = 8
	s.installRecords(recordCount, s.servers[:10])
	s.network.timePerByte = soloDuration / time.Duration(recordCount*valueBytes)
	target := s.holders[0]
	installCount := 0
	s.addRule(dropMessage, func(m message) bool {
		if m.reply != nil && m.server == target {
			m.forEachUpload(func(*call) { installCount++ })
		}
		return false
	})
	startedAt := s.now
	wipeDisks(target)
	for !s.areAllServersActive() {
		s.require(s.now < startedAt+refillTimeout, "%s is not active after %v", target.ID, refillTimeout)
		s.runFor(50 * time.Millisecond)
	}
	count := target.replica.Status().RecordCount
	s.require(count == uint64(recordCount), "%s is active with %d records, expected %d", target.ID, count, recordCount)
	cost := refillCost{s.now - startedAt, float64(installCount) / float64(recordCount)}
	s.t.Logf("%d agents: %v, %.3f copies of each record", len(s.agents), cost.duration, cost.copiesPerRecord)
	return cost
}

func TestAgentsDivideARefill(t *testing.T) {
	slowtest.SkipIfShort(t)
	const recordCount, soloDuration = 4096, 16 * time.Second
	solo := newAgentsScript(t, 1).measureSharedRefill(recordCount, soloDuration)
	shared := newAgentsScript(t, *dividedAgentCount).measureSharedRefill(recordCount, soloDuration)
	if shared.duration > solo.duration/3 || shared.copiesPerRecord > 1.1 {
		t.Errorf("the refill cost %+v, expected at most a third of %v, and 1.1 copies", shared, solo.duration)
	}
}

func TestAgentsTakeOverARefill(t *testing.T) {
	slowtest.SkipIfShort(t)
	const recordCount, soloDuration = 2048, 16 * time.Second
	faults := map[string]func(*script, *host){
		"crashed": func(_ *script, h *host) { h.stop() },
		"paused":  func(_ *script, h *host) { h.pause(time.Hour, false) },
		"restarted": func(s *script, h *host) {
			h.stop()
			s.startAgent(agent.Options{Positions: positionTable{}})
		},
		"cut off from the target": func(s *script, h *host) {
			s.interruptLink(dropMessage, link{from: h, to: s.holders[:1]})
		},
		"cut off from most sources": func(s *script, h *host) {
			s.interruptLink(dropMessage, link{from: h, to: s.holders[1:]})
		},
		"stuck except for heartbeats": func(s *script, h *host) { s.dropAllButHeartbeats(h) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			s := newAgentsScript(t, 4)
			s.schedule(time.Second, func() {
				injectFault(s, s.agents[0])
				injectFault(s, s.agents[1])
			})
			cost := s.measureSharedRefill(recordCount, soloDuration)
			limit := soloDuration * 3 / 2
			s.require(cost.duration <= limit, "the refill took %v, expected at most %v", cost.duration, limit)
			s.write()
		})
	}
}

func (s *script) dropAllButHeartbeats(agents ...*host) {
	s.addRule(dropMessage, func(m message) bool {
		return slices.Contains(agents, m.host) && m.request.Kind != wire.KindHeartbeat
	})
}

func TestOneWorkingAgentRestartsTheCluster(t *testing.T) {
	s := newAgentsScript(t, 16)
	version := s.writeToAll()
	s.dropAllButHeartbeats(s.agents[1:]...)
	s.restartAllServers()
	s.waitUntil("all servers are active", s.areAllServersActive)
	s.requireAgentCount(16, s.agents[0])
	s.requireRead(version)
	s.write()
}

func TestOneWorkingAgentRepairsAnActiveServer(t *testing.T) {
	s := newAgentsScript(t, 4)
	s.dropAllButHeartbeats(s.agents[1:]...)
	s.installRecords(sharedPartitionCount, s.servers[1:10])
	s.runFor(2 * time.Minute)
	s.requireAgentCount(4, s.agents[0])
	count := s.servers[0].replica.Status().RecordCount
	s.require(count == sharedPartitionCount, "the server has %d records, expected %d", count, sharedPartitionCount)
}

func TestAntiEntropyPacesEachServerAndReportsItsBacklog(t *testing.T) {
	const recordCount, ratePerServer = 4096, 4000
	s := newAgentsScript(t, 1)
	s.installRecords(recordCount, s.servers[2:10])
	countMissing := func(server *server) int { return recordCount - int(server.replica.Status().RecordCount) }
	s.waitUntil("the repair starts", func() bool { return countMissing(s.lagging[0]) < recordCount })
	initialCounts := []int{countMissing(s.lagging[0]), countMissing(s.lagging[1])}
	s.runFor(time.Second / 2)
	for index, server := range s.lagging {
		missingCount := countMissing(server)
		rate := 2 * (initialCounts[index] - missingCount)
		s.require(rate > ratePerServer*3/4 && rate <= ratePerServer,
			"%s gets %d records a second, expected nearly %d", server.ID, rate, ratePerServer)
		backlog := s.agents[0].agent.GetReport().Backlog[server.ID]
		s.require(backlog > missingCount*9/10 && backlog < missingCount*11/10,
			"the backlog of %s is %d, expected about %d", server.ID, backlog, missingCount)
	}
	s.runFor(time.Second)
	backlog := s.agents[0].agent.GetReport().Backlog
	s.require(len(backlog) == 0 && countMissing(s.lagging[1]) == 0, "the backlog is %v, expected a finished repair", backlog)
}

func TestLiarsNeitherInventNorHideAgents(t *testing.T) {
	s := newAgentsScript(t, 3)
	s.startLying(inventState, inventState)
	s.adversary.isColluding = true
	s.adversary.period = time.Second
	s.network.hasFastLiars = true
	s.interruptLink(dropMessage, link{to: s.holders[1:]}) // b+1 correct members remain.
	for range 30 {
		s.runFor(time.Second)
		s.requireAgentCount(3, s.agents...)
	}
	s.agents[0].stop()
	s.runFor(wire.HeartbeatLifetime + rosterDelay)
	s.requireAgentCount(2, s.agents[1:]...)
}

func TestAgentDetectsOldDisksInOtherAgentsPartitions(t *testing.T) {
	s := newAgentsScript(t, 1)
	s.writeToAll()
	for _, server := range s.servers[:10] {
		server.takeSnapshot()
	}
	s.writeToAll()
	for _, server := range s.servers[:10] {
		server.restoreLastSnapshot()
	}
	for range 7 {
		s.startAgent(agent.Options{Positions: positionTable{}})
	}
	s.runFor(observationTime)
	s.requireAgentCount(8, s.agents...)
	for _, server := range s.servers[:10] {
		count := server.replica.Status().ActiveCount
		s.require(count == 0, "%s serves %d partitions from an old disk", server.ID, count)
	}
}

func TestAgentsDoNotMultiplyAdvances(t *testing.T) {
	s := newAgentsScript(t, 16)
	s.maxSyncDuration = 20 * time.Millisecond
	advancedCount := 0
	s.interceptMessage = func(m message) {
		if m.reply == nil && m.request.Kind == wire.KindAdvance && m.server == s.holders[1] {
			advancedCount += len(m.request.Advance.Terms)
		}
	}
	s.holders[0].crash(true)
	s.holders[0].start()
	s.runFor(observationTime)
	s.require(s.holders[0].replica.CountFloorlessPartitions() == 0, "the restarted server lacks floors")
	t.Logf("%.1f advances of each partition", float64(advancedCount)/sharedPartitionCount)
	const maxCount = 8 * sharedPartitionCount // A single agent needs two for each partition.
	s.require(advancedCount <= maxCount, "a member got %d advances, expected at most %d", advancedCount, maxCount)
}
