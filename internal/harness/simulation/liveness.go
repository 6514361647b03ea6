package simulation

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// progressTimeout is the simulated time within which a stage of the recovery must finish.
	progressTimeout = 60 * time.Second
	// interventionDelay is how long the agents get before each of the administrator's commands.
	interventionDelay = 20 * time.Second
)

// checkLiveness ends the faults in stages, and requires progress in each.
func (r *run) checkLiveness() {
	if r.change != nil {
		r.change.host.stop()
	}
	r.network, r.maxSyncDuration = networkProfile{hasFastLiars: r.network.hasFastLiars}, time.Millisecond
	r.removeAllRules()
	for _, h := range r.hosts {
		if h.acceptsLostWrites {
			h.stop() // Two runs of recover would end each other, so the administrator's lock admits only one.
		}
		h.pausedUntil = min(h.pausedUntil, r.now+r.drawUniformDuration(time.Second))
	}
	paused := r.removePausedOperations()
	if r.hasSteadyWriters {
		r.startSteadyWriters()
	}
	if isComplete := r.checkQuorumProgress(); !isComplete || r.change != nil || r.countSpareSources(0) < 0 || r.drawBool(0.1) {
		wasDeferred := !isComplete && r.needsAnotherRecovery()
		if r.checkFullProgress(); wasDeferred && r.violation == nil {
			r.checkQuorumProgress()
			r.removeAllRules()
		}
	}
	r.checkPausedOperations(paused)
	for _, agent := range r.agents {
		r.checkSuspects(agent)
	}
	r.counts[CountEpochs] += int(r.adminStore.Map().Epoch - r.initialMap.Epoch)
}

// restoreQuorum starts all servers, but cuts off as many correct ones as leaves q in every
// group. The liars go on lying. It returns the correct servers that remain, and the silent ones.
func (r *run) restoreQuorum() (restored, silent serverSet) {
	for _, server := range r.selectServers(func(*server) bool { return true }) {
		server.disk.SetFault(nil)
		server.disk.SetAvailableBytes(-1)
		server.start()
		// Only maintenance measures the free space. A real server always runs it, but a simulated one only after a write.
		if server.hasDiskFault && server.isRunning() {
			server.scheduleMaintenance(time.Second)
		}
	}
	correct := r.selectServers(func(s *server) bool { return !s.isByzantine })
	byzantineCount := len(r.selectServers(func(s *server) bool { return s.isByzantine }))
	silent = getServerSet(drawSample(r.random, correct, r.thresholds.GroupSize-r.thresholds.WriteQuorum-byzantineCount)...)
	r.addRule(drawElement(r.random, dropMessage, refuseMessage), func(m message) bool { return silent.Contains(m.server.index) })
	r.tracef("the fault phase ends; servers %b stay silent", silent)

	// The agents get the latest map, which may exist nowhere else if the administrator's command was killed.
	for _, agent := range r.agents {
		if _, err := agent.store.InstallMap(r.adminStore.Map().Signed()); err != nil {
			panic(err)
		}
	}
	r.ensureActivation()
	r.startProbes()
	return getServerSet(correct...) &^ silent, silent
}

// startProbes reads, updates and then writes every record, from a client that has the first map.
func (r *run) startProbes() {
	client := r.addClient()
	for _, record := range r.records {
		read, write := client.newRead(record, register.ReadOptions{OmitsValue: r.omitsValues}), client.newWrite(record, 0)
		read.onDone = func() { write.startRecorded(0) }
		if r.hasConditionalWrites {
			read.onDone = func() { r.startUpdateProbe(write) }
		}
		r.operations = append(r.operations, read.startRecorded(0), write)
	}
	for _, record := range r.inventedRecords {
		r.operations = append(r.operations, client.newRead(record, register.ReadOptions{OmitsValue: r.omitsValues}).start(0))
	}
}

// startUpdateProbe repeats an Update until it succeeds, and then starts write. Its user reports each refusal.
func (r *run) startUpdateProbe(write *execution) {
	progress := write.host.newConditionalCall(write.record, nil).start(0).progress
	r.operations = append(r.operations, progress)
	progress.onDone = func() {
		if progress.err == nil {
			write.startRecorded(0)
			return
		}
		r.refusedIDs = append(r.refusedIDs, write.record.id)
		r.scheduleOn(write.host, time.Second, func() { r.startUpdateProbe(write) })
	}
}

// getLostDisks adds to r.lostDisks the servers whose copies a signed recovery has given up. One that has
// records refuses the map and is emptied, and one without records becomes incomplete by itself.
func (r *run) getLostDisks() serverSet {
	return r.lostDisks | getServerSet(r.selectServers(func(s *server) bool { return s.wasIgnored && s.hasEverMissedRecovery() })...)
}

// countSpareSources returns how many members beyond x+1 are certainly correct, reachable and complete, given the
// faults that the run has injected. Below b a record may need settle. Below 0 the run is past the fault model.
func (r *run) countSpareSources(silent serverSet) int {
	faulty, joiningCount := silent|r.getLostDisks()|getServerSet(r.selectServers(func(s *server) bool { return s.isByzantine })...), 0
	if r.change != nil {
		// An old disk may be from before its server joined the group.
		faulty, joiningCount = faulty|r.oldDisks, 1+r.redirectedChangeCount
	}
	return r.thresholds.GroupSize - faulty.Len() - joiningCount - r.thresholds.GetRecoveryExclusion()
}

// checkQuorumProgress requires that q correct servers become active and finish every operation, and reports
// whether they did. It ends early only if lost disks and silent servers together are past the fault model,
// or if an interrupted recover must be repeated, which needs every server. The check then runs again after that.
func (r *run) checkQuorumProgress() (isComplete bool) {
	restored, silent := r.restoreQuorum()
	needsSilentServers := func() bool {
		return r.countSpareSources(silent) < 0 && !r.hasEnoughSources(restored) || r.needsAnotherRecovery()
	}
	isDone := r.runWithAdministrator(progressTimeout, func() *command { return r.settleRecords(restored, silent) }, func() bool {
		return needsSilentServers() || r.areActive(restored) && r.areOperationsDone()
	})
	if !isDone {
		r.reportNoProgress(fmt.Sprintf("with the correct servers %b", restored))
	} else if isComplete = !needsSilentServers(); isComplete {
		r.counts[CountLiveWithQuorum]++
	}
	return isComplete
}

// checkFullProgress lets the silent servers return, while the liars go on lying. Everything must then finish.
func (r *run) checkFullProgress() {
	r.tracef("all servers return")
	r.removeAllRules()
	if r.change != nil {
		if r.thresholds.CanStall() {
			r.stopLying() // At these sizes a change refuses to go on without a member.
		}
		r.change = r.startChange(r.change.target)
	}
	// Without the liars, n-q lost disks leave enough sources, so repairing the liars must make recover unnecessary.
	mayRecover := r.countSpareSources(0) < 0
	// An old disk that has missed a recovery is incomplete.
	lostDisks := r.getLostDisks() | r.oldDisks&getServerSet(r.selectServers((*server).hasEverMissedRecovery)...)
	if mayRecover && r.change == nil && lostDisks.Len() <= r.thresholds.GroupSize-r.thresholds.WriteQuorum && r.drawBool(0.5) {
		r.stopLying()
		mayRecover = false
	}
	truthful := getServerSet(r.selectServers(func(s *server) bool { return !s.isLying })...)
	intervene := func() *command {
		if mayRecover && !r.hasEnoughSources(truthful) || r.needsAnotherRecovery() {
			r.counts[CountRecoveries]++
			return r.startRecover(r.agentOptions.PageSize)
		}
		return r.settleRecords(truthful, 0)
	}
	if r.runWithAdministrator(2*progressTimeout, intervene, func() bool {
		return r.areOperationsDone() && r.areAllServersActive() && (r.change == nil || r.change.isDone)
	}) {
		r.counts[CountLiveWithAll]++
		r.checkFaultyMembers()
	} else {
		r.reportNoProgress("with all servers")
	}
}

func (r *run) stopLying() {
	for _, server := range r.selectServers(func(s *server) bool { return s.isLying }) {
		server.isLying = false
		server.crash(false)
		server.start()
	}
}

// runWithAdministrator reports whether isDone became true within timeout. After each interventionDelay it calls
// intervene, which may start a command. The timeout does not count the time that up to three commands take,
// and applies to each epoch of a membership change by itself.
func (r *run) runWithAdministrator(timeout time.Duration, intervene func() *command, isDone func() bool) bool {
	const maxCommandCount = 3
	epoch, commandCount := r.adminStore.Map().Epoch, 0
	for deadline := r.now + timeout; !r.runUntil(interventionDelay, isDone); {
		if latest := r.adminStore.Map(); latest.HasChangedServersSince(epoch) {
			epoch, deadline = latest.Epoch, r.now+timeout
		}
		if r.now >= deadline || r.violation != nil {
			return false
		}
		if !r.needsAnotherRecovery() {
			r.resumePartitions()
		}
		if c, startedAt := intervene(), r.now; c != nil {
			if !r.runUntil(2*progressTimeout, func() bool { return c.isDone }) {
				return false
			}
			if commandCount++; commandCount <= maxCommandCount {
				deadline += r.now - startedAt
			}
		}
	}
	return true
}

// settleRecords settles the IDs that status shows as undecided or suspended, and the keys whose conditional writes users
// report as refused. It adds the keys of the users' stalled operations if the last command asked for a key.
// The checker only forbids the IDs for which the run's faults cannot explain the need.
func (r *run) settleRecords(servers, silent serverSet) *command {
	ids := slices.DeleteFunc(r.listReportedIDs(), func(id wire.RecordID) bool {
		return !r.hasPartialState(r.getRecord(id), servers) || r.countSpareSources(silent) >= r.thresholds.Faults
	})
	ids = append(ids, r.adminStore.Map().Recovery.ListSuspendedRecords()...)
	keyedIDs := r.refusedIDs
	if r.lastSettle != nil && errors.Is(r.lastSettle.err, recovery.ErrUnidentified) && len(ids) > 0 {
		for _, e := range r.operations {
			if !e.isDone {
				keyedIDs = append(keyedIDs, r.getOwner(e.record.id).id) // A user knows the key of its own operation.
			}
		}
	}
	if len(ids)+len(keyedIDs) == 0 {
		return nil
	}
	r.refusedIDs, r.lastSettle = nil, r.startSettleWithKeys(r.drawCandidate, ids, keyedIDs)
	return r.lastSettle
}

func (s *server) isUndecided(r *record) bool {
	state, isMember := s.readState(r.id, pki.RoleRepair)
	return isMember && state.state != wire.StateActive && s.getPartitionState(s.sim.initialMap.GetPartition(r.id)) == wire.StateActive
}

// hasPartialState reports whether one of servers has a version of the record that is not committed, or has lost the record.
func (s *simulation) hasPartialState(r *record, servers serverSet) bool {
	for index := range servers.All {
		state, isMember := s.servers[index].readState(r.id, pki.RoleRepair)
		if isMember && (len(state.pending) > 0 || state.state == wire.StateIncomplete || state.excludes(r.stable)) {
			return true
		}
	}
	return false
}

// countStates returns, by wire.State, the members of partition among servers. One that lacks the latest map is not counted.
func (s *simulation) countStates(partition uint32, servers serverSet) (counts [wire.StateIncomplete + 1]int, memberCount int) {
	latest := s.adminStore.Map()
	for _, member := range s.getGroup(latest, partition) {
		if !servers.Contains(member.index) {
			continue
		}
		if memberCount++; member.isRunning() && member.replica.Map().Epoch == latest.Epoch {
			counts[member.getPartitionState(partition)]++
		}
	}
	return counts, memberCount
}

// hasEnoughSources is false if servers include fewer than x active and fewer than x+1 complete members of some group.
func (s *simulation) hasEnoughSources(servers serverSet) bool {
	for partition := range uint32(s.initialMap.PartitionCount) {
		counts, memberCount := s.countStates(partition, servers)
		completeCount := memberCount - counts[wire.StateIncomplete]
		if completeCount <= s.thresholds.Exclusion && completeCount-counts[wire.StateRecovering] < s.thresholds.Exclusion {
			return false
		}
		if !s.hasEnoughTermSources(partition, servers) {
			return false
		}
	}
	return true
}

// listReportedIDs returns the undecided IDs that status prints, which include those that liars claim.
func (s *simulation) listReportedIDs() (ids []wire.RecordID) {
	for _, h := range s.agents {
		for _, undecided := range h.agent.GetReport().Undecided {
			id, err := hex.DecodeString(undecided.Record)
			if err != nil {
				panic(err)
			}
			ids = append(ids, wire.RecordID(id))
		}
	}
	return ids
}

func (s *simulation) areActive(servers serverSet) bool {
	for partition := range uint32(s.initialMap.PartitionCount) {
		if counts, memberCount := s.countStates(partition, servers); counts[wire.StateActive] < memberCount {
			return false
		}
	}
	return true
}

// areAllServersActive covers the servers that are not lying, and their undecided records too.
func (s *simulation) areAllServersActive() bool {
	servers := s.selectServers(func(server *server) bool { return !server.isLying })
	return s.areActive(getServerSet(servers...)) && !slices.ContainsFunc(servers, func(server *server) bool {
		return server.isRunning() && server.replica.Map().Epoch == s.adminStore.Map().Epoch && server.replica.Status().UndecidedCount > 0
	})
}

func (r *run) areOperationsDone() bool {
	return !slices.ContainsFunc(r.operations, func(e *execution) bool { return !e.isDone })
}

func (r *run) reportNoProgress(stage string) {
	var details strings.Builder
	for _, e := range r.operations {
		if !e.isDone && e.isStarted {
			e.cancel(errTimeout)
			fmt.Fprintf(&details, "\n  the %s of %v by %s waits in epoch %d: %v", e.kind, e.record, e.host.name, e.host.store.Map().Epoch, e.err)
		}
	}
	for _, record := range r.listRegisters() {
		fmt.Fprintf(&details, "\n  %v, stable at %v:", record, record.stable)
		for _, server := range r.servers {
			if state, isMember := server.readState(record.id, pki.RoleRepair); isMember {
				fmt.Fprintf(&details, "\n    %v undecided=%t byzantine=%t", state, server.isUndecided(record), server.isByzantine)
			}
		}
	}
	r.reportViolation(ViolationNoProgress, "%s in epoch %d:%s", stage, r.adminStore.Map().Epoch, details.String())
}
