package simulation

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// timedFault is a kind of fault that strikes at random times, in the given share of the seeds.
type timedFault struct {
	seedRate float64
	inject   func(*run)
}

var timedFaults = []timedFault{
	{0.4, (*run).cutLinks},
	{0.4, (*run).hideHolders},
	{0.2, (*run).pauseHost},
	{0.15, (*run).crashAgent},
	{0.15, (*run).runNeedlessCommand},
	{0.3, func(r *run) { r.crashServer(r.drawServer()) }},
	{0.2, (*run).crashAllServers},
	{0.25, func(r *run) { r.wipeDisk(r.drawServer()) }},
	{0.3, func(r *run) { r.restoreOldDisk(r.drawServer()) }},
	{0.15, func(r *run) { r.corruptDisk(r.drawServer()) }},
	{0.1, func(r *run) { r.failDisk(r.drawServer()) }},
	{0.03, (*run).corruptAllDisks},
	{0.15, func(r *run) { r.damageBlock(r.drawServer()) }},
	{0.1, func(r *run) { r.replaceFiles(r.drawServer()) }},
	{0.1, (*run).fillDisks},
	{0.1, (*run).zeroLogEnds},
}

// injectFaults runs the fault phase.
func (r *run) injectFaults() {
	r.runFailedWrites()
	if r.hasLargeChanges || r.drawBool(0.25) {
		r.scheduleMembershipChanges()
	}
	if r.drawBool(0.04) {
		r.scheduleUndecidedRegister()
	}
	if r.seed%lostGroupSeedInterval == 0 {
		r.scheduleLostGroup()
	}
	if r.ballots == BallotsDuringFaults {
		r.scheduleActivation()
	}
	r.startClients()
	if r.drawBool(0.15) {
		r.scheduleRemovalRace()
	}
	if r.drawBool(0.5) {
		r.scheduleFault(r.drawUniformDuration(r.duration/2)*drawElement[time.Duration](r.random, 0, 1), r.withholdStores)
	}
	for _, fault := range timedFaults {
		if r.drawBool(fault.seedRate) {
			for range drawElement(r.random, 1, 1, 2, 4) {
				r.scheduleFault(r.drawUniformDuration(r.duration), func() { fault.inject(r) })
			}
		}
	}
	r.installTriggers()
	r.runFor(r.duration)
	if len(r.rules) > 0 && r.drawBool(0.5) {
		// A catch-up that began late gets the time to finish under the network faults.
		r.runUntil(2*quorum.AckWindow, r.areAllServersActive)
	}
	r.isFaulty, r.interceptMessage = false, nil
	r.adversary.inventsInspections = r.seed%4 == 0
}

func (r *run) scheduleFault(delay time.Duration, inject func()) {
	r.schedule(delay, func() {
		if r.isFaulty {
			inject()
		}
	})
}

func (r *run) drawFaultDuration() time.Duration {
	return r.drawDuration(drawElement(r.random, 5*time.Millisecond, time.Second), 8*time.Second)
}

func (r *run) drawServer() *server {
	return drawElement(r.random, r.selectServers(func(*server) bool { return true })...)
}

func (r *run) addTimedRule(action linkAction, duration time.Duration, matches func(message) bool) {
	r.counts[CountLinkFaults]++
	rule := r.addRule(action, matches)
	r.schedule(duration, func() { r.removeRule(rule) })
}

func (r *run) drawAction() linkAction {
	return drawElement(r.random, holdMessage, holdMessage, dropMessage, refuseMessage)
}

// cutLinks separates some hosts from some servers, perhaps only in one direction or for one kind of request.
// The number of servers is mostly next to a threshold.
func (r *run) cutLinks() {
	t := r.thresholds
	count := drawElement(r.random, 1, t.GroupSize-t.WriteQuorum, t.GroupSize-t.WriteQuorum+1,
		t.GroupSize-t.Exclusion, t.GroupSize-t.Exclusion+1, 1+r.random.IntN(t.GroupSize))
	servers := getServerSet(drawSample(r.random, r.selectServers(func(s *server) bool { return !s.isByzantine }), count)...)
	hostMask := drawElement(r.random, r.random.Uint64(), ^uint64(0))
	kind := drawElement(r.random, 0, 0, 0, wire.KindStore, wire.KindCommit, wire.KindExchange, wire.KindActivate)
	kind = drawElement(r.random, kind, kind, kind, wire.KindPrepare, wire.KindAdvance)
	cutsRequests := r.drawBool(0.7)
	cutsReplies := !cutsRequests || r.drawBool(0.5)
	r.tracef("cut hosts %b from servers %b: kind %v, requests %t, replies %t", hostMask, servers, kind, cutsRequests, cutsReplies)
	r.addTimedRule(r.drawAction(), r.drawFaultDuration(), func(m message) bool {
		return servers.Contains(m.server.index) && hostMask>>(m.host.index%64)&1 == 1 && (kind == 0 || kind == m.request.Kind) &&
			(m.reply == nil && cutsRequests || m.reply != nil && cutsReplies)
	})
}

// withholdStores keeps every Store from the lagging servers.
func (r *run) withholdStores() {
	r.tracef("servers %b get no Store", r.lagging)
	r.addTimedRule(drawElement(r.random, dropMessage, refuseMessage), time.Hour, func(m message) bool {
		return m.reply == nil && r.lagging.Contains(m.server.index) && m.request.Kind == wire.KindStore
	})
}

// hideHolders keeps the lookups of one role from the active, correct servers that have a stable version.
func (r *run) hideHolders() {
	role, record := drawElement(r.random, pki.RoleClient, pki.RoleRepair, pki.RoleRepair), drawElement(r.random, r.records...)
	hidesRecovering := r.drawBool(0.5)
	r.tracef("hide the holders of %v from role %v", record, role)
	r.addTimedRule(r.drawAction(), r.drawFaultDuration()+drawElement(r.random, 0, r.duration), func(m message) bool {
		if m.reply != nil || m.host.role != role || m.server.isByzantine || !isLookup(m.request.Kind) || record.stable.IsZero() {
			return false
		}
		state, isMember := m.server.readState(record.id, pki.RoleRepair)
		return isMember && !state.excludes(record.stable) && (hidesRecovering || state.state == wire.StateActive)
	})
}

func isLookup(kind wire.Kind) bool {
	return kind.StartsWrite() || kind == wire.KindRead || kind == wire.KindSummarize || kind == wire.KindSketch || kind == wire.KindList
}

func (r *run) pauseHost() {
	h := drawElement(r.random, r.hosts...)
	h.pause(r.drawFaultDuration(), r.stopsClocks())
	r.counts[CountPauses]++
}

// crashAgent replaces an agent with one that has the first map.
func (r *run) crashAgent() {
	index := r.random.IntN(len(r.agents))
	r.counts[CountAgentCrashes]++
	r.tracef("%s crashes", r.agents[index].name)
	r.checkSuspects(r.agents[index])
	r.agents[index].stop()
	r.agents = slices.Delete(r.agents, index, index+1)
	options := r.agentOptions
	if options.Positions != nil && r.drawBool(0.5) { // It has lost its file.
		options.Positions = positionTable{}
	}
	r.startAgent(options)
}

// installTriggers injects faults at the moments at which they do the most harm.
func (r *run) installTriggers() {
	ackRate := drawElement(r.random, 0, 0, 0, 0.02, 0.2)
	mapRate := drawElement(r.random, 0, 0.1)
	activationRate := drawElement(r.random, 0, 0, 0, 0.3)
	partialWriteRate := drawElement(r.random, 0, 0, 0.05)
	remainingCount := 4
	r.interceptMessage = func(m message) {
		if m.server.isByzantine || remainingCount == 0 {
			return
		}
		var inject func(*server)
		switch kind, isAccepted := m.request.Kind, m.reply != nil && m.reply.Status == wire.StatusOK; {
		case kind == wire.KindStore && isAccepted && r.drawBool(ackRate):
			r.delayStores(m, holdMessage, quorum.AckWindow/2+r.drawUniformDuration(2*quorum.AckWindow))
			r.stopClockOf(m.host)
			inject = drawElement(r.random, r.wipeDisk, r.restoreOldDisk, r.crashServer, r.damageBlock)
		case kind == wire.KindStore && isAccepted && r.drawBool(partialWriteRate):
			r.delayStores(m, dropMessage, time.Hour)
			inject = drawElement(r.random, func(*server) { r.crashAllServers() }, func(*server) {})
		case kind == wire.KindExchange && isAccepted && len(m.request.Control.SignedMap) > 0 && r.drawBool(mapRate):
			r.stopClockOf(m.host)
			inject = r.restoreOldDisk
		case kind == wire.KindActivate && m.reply == nil && r.drawBool(activationRate):
			r.addTimedRule(holdMessage, r.drawDuration(time.Millisecond, 4*time.Second), func(other message) bool { return other == m })
			inject = drawElement(r.random, r.corruptDisk, r.damageBlock, r.wipeDisk, r.restoreOldDisk)
		default:
			return
		}
		remainingCount--
		r.scheduleFault(0, func() { inject(m.server) })
	}
}

// delayStores stops the write that acknowledgement belongs to from reaching any further correct server.
func (r *run) delayStores(acknowledgement message, action linkAction, duration time.Duration) {
	version := acknowledgement.request.Version
	r.tracef("the Stores of %v are stopped for %v", version, duration)
	r.addTimedRule(action, duration, func(m message) bool {
		return m.reply == nil && m.request.Kind == wire.KindStore && m.request.Version == version && m.host == acknowledgement.host && !m.server.isByzantine
	})
}
