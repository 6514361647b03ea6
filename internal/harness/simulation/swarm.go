package simulation

import (
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// run is a random workload and fault schedule on a simulation.
//
// Each seed enables only a few features (swarm testing). With all of them in every
// run, one fault would mostly undo the rare state that another has prepared.
type run struct {
	*simulation
	duration     time.Duration // of the fault phase
	agentOptions agent.Options
	clients      []*host
	operations   []*execution // the clients'
	// isFaulty is false once the fault phase has ended, which cancels the faults that are still scheduled.
	isFaulty bool

	// lagging are n-q correct servers from which faults keep writes and maps. Together with
	// the liars they are one short of x, which leaves no margin for an error anywhere else.
	lagging serverSet
	// oldDisks are the correct servers that may have run on an old copy of their disk.
	oldDisks serverSet
	// lostDisks are the correct servers whose disk was wiped or corrupted.
	lostDisks        serverSet
	maxLostDiskCount int

	hasSteadyWriters     bool
	hasConditionalWrites bool
	// refusedIDs are those of the keys whose users have seen a conditional write fail since lastSettle began.
	refusedIDs []wire.RecordID
	lastSettle *command

	change *membershipChange // nil if the run has none
	// redirectedChangeCount changes got another target while unfinished, and so may have left a new member incomplete.
	redirectedChangeCount int
}

func (s *simulation) drawRun() *run {
	r := &run{simulation: s, duration: s.drawDuration(200*time.Millisecond, 12*time.Second), isFaulty: true}
	s.settings, s.handleRefusedMap = s.drawSettings(), r.emptyRefusingServer
	s.createCluster(s.drawTopology(), drawElement(s.random, 1, 1, 1, 2, 3))
	s.refusesBatches = s.seed%3 == 0
	s.keptWriteCount = 1
	s.drawAdversary()
	r.drawTransport()
	r.maxLostDiskCount = s.thresholds.GroupSize - s.thresholds.WriteQuorum
	correct := slices.DeleteFunc(s.getMembers(s.initialMap, s.records[0].id), func(member *server) bool { return member.isByzantine })
	r.lagging = getServerSet(drawSample(s.random, correct, s.thresholds.GroupSize-s.thresholds.WriteQuorum)...)
	if s.drawBool(0.1) {
		r.maxLostDiskCount = len(s.servers)
	}
	r.agentOptions = agent.Options{
		PollInterval:        drawElement(s.random, 200*time.Millisecond, time.Second, time.Second, 2*time.Second),
		AntiEntropyInterval: drawElement(s.random, 500*time.Millisecond, 3*time.Second, 10*time.Second, 10*time.Second),
		AbandonedWriteAge:   drawElement(s.random, time.Millisecond, time.Millisecond, time.Second, 0),
		Healing:             s.healing,
		PageSize:            drawElement(s.random, 1, 2, 0),
	}
	// A seed with fewer liars draws several old disks, which the catch-up must mask without positions.
	if len(s.selectServers(func(other *server) bool { return other.isByzantine })) == s.thresholds.Faults {
		r.agentOptions.Positions = positionTable{}
	}
	for range drawElement(s.random, 1, 1, 2+int(s.seed%3)) {
		s.startAgent(r.agentOptions)
	}
	s.counts[fmt.Sprintf("seeds: b=%d n=%d", s.thresholds.Faults, s.thresholds.GroupSize)]++
	s.tracef("%+v %+v %+v, faults for %v", s.thresholds, s.settings, r.agentOptions, r.duration)
	return r
}

func (s *simulation) drawTopology() topology {
	t := topology{faults: drawElement(s.random, 1, 1, 1, 1, 2, 2, 2, 3), partitionCount: drawElement(s.random, 1, 1, 2)}
	t.groupSize = 4*t.faults + 1 + drawElement(s.random, 0, 0, 0, 1, 1, 2)
	t.serverCount = t.groupSize + drawElement(s.random, 0, 0, 0, 1)
	if t.allowsAmendments = s.healing.ReplaceAfter > 0; t.allowsAmendments {
		t.serverCount += drawElement(s.random, 1, 2, 3)
		t.partitionCount *= 2
	}
	return t
}

func (s *simulation) drawSettings() settings {
	return settings{
		network: networkProfile{
			lossRate:        drawElement(s.random, 0, 0, 0, 0.01, 0.1),
			duplicationRate: drawElement(s.random, 0, 0, 0.05),
			delayRate:       drawElement(s.random, 0, 0.02, 0.2, 0.4),
			maxDelay:        s.drawDuration(10*time.Millisecond, 4*time.Second),
			timePerByte:     drawElement(s.random, 0, 0, 10*time.Microsecond),
			hasFastLiars:    s.drawBool(0.7),
		},
		clockDrift:         drawElement[time.Duration](s.random, 0, 40),
		hasFrozenWallClock: s.drawBool(0.3),
		planSource:         drawElement(s.random, fixedPlans, productionPlans, productionPlans, productionPlans, randomPlans, randomPlans, randomPlans),
		engineLimits:       drawElement(s.random, engine.DefaultLimits, s.drawLowLimits()),
		maxSyncDuration:    drawElement(s.random, time.Millisecond, time.Millisecond, 100*time.Millisecond, 3*time.Second),
		segmentBytes:       drawElement(s.random, 256, 512, 2048),
		retention:          drawElement(s.random, time.Millisecond, 0, 0),
		maxPendingCount:    drawElement(s.random, 0, 0, 0, 1, 2),
	}
}

// drawLowLimits lets a client with a few calls count as saturated. In a third of these seeds, it always works in rounds.
func (s *simulation) drawLowLimits() engine.Limits {
	limits := engine.Limits{BatchingCount: 1, SaturationCount: 1 + s.random.IntN(3), SlotCount: 2, MaxCount: 1000}
	if limits.SaturationCount == 1 {
		limits.RoundTimeout = 10 * time.Millisecond
	}
	return limits
}

// drawAdversary makes up to b servers Byzantine, mostly members of the first record's group.
func (s *simulation) drawAdversary() {
	a := &s.adversary
	enabled := drawSample(s.random, strategies, drawElement(s.random, 1, 2, 3, len(strategies)))
	if s.drawBool(0.4) {
		enabled = append(enabled[1:], imitateOldest, imitateOldest)
	}
	a.selectStrategy = func(*call) strategy { return drawElement(a.random, enabled...) }
	a.behaviors = drawSample(s.random, byzantine.ListBehaviors(), drawElement(s.random, 1, 3))
	a.period, a.isColluding, a.feignsRecovery = s.drawDuration(time.Millisecond, 10*time.Second), s.drawBool(0.9), s.drawBool(0.1)

	liarCount, candidates := s.thresholds.Faults, s.getMembers(s.initialMap, s.records[0].id)
	if s.drawBool(0.15) {
		liarCount = s.random.IntN(liarCount)
	}
	if s.drawBool(0.15) {
		candidates = s.servers
	}
	for _, server := range drawSample(s.random, candidates, liarCount) {
		s.makeByzantine(server)
		s.tracef("%s is Byzantine: %v %v", server.ID, enabled, a.behaviors)
	}
}
