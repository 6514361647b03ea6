package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair"
)

const (
	// progressTimeout is the simulated time within which a stage of the recovery must finish.
	progressTimeout = 60 * time.Second
	// settleDelay is how long the agents get before the administrator settles the undecided records.
	settleDelay = 20 * time.Second
)

// checkLiveness ends the faults in stages, and requires progress in each.
func (r *run) checkLiveness() {
	if r.change != nil {
		r.change.host.stop()
	}
	r.network, r.maxSyncDuration = networkProfile{hasFastLiars: r.network.hasFastLiars}, time.Millisecond
	r.removeAllRules()
	for _, h := range r.hosts {
		h.pausedUntil = min(h.pausedUntil, r.now+r.drawUniformDuration(time.Second))
	}
	if r.lostDisks.Len() > r.thresholds.GroupSize-r.thresholds.WriteQuorum {
		r.counts[CountSafetyOnly]++
		r.restoreQuorum()
		r.runFor(6 * time.Second)
	} else if isComplete := r.checkQuorumProgress(); !isComplete || r.change != nil || r.drawBool(0.1) {
		r.checkFullProgress()
	}
	for _, agent := range r.agents {
		r.checkSuspects(agent)
	}
	r.counts[CountEpochs] += int(r.adminStore.Map().Epoch - r.initialMap.Epoch)
}

// restoreQuorum starts all servers, but cuts off as many correct ones as leaves q in every
// group. The liars go on lying. It returns the correct servers that remain.
func (r *run) restoreQuorum() serverSet {
	for _, server := range r.selectServers(func(*server) bool { return true }) {
		server.disk.SetFault(nil)
		server.start()
	}
	correct := r.selectServers(func(s *server) bool { return !s.isByzantine })
	byzantineCount := len(r.selectServers(func(s *server) bool { return s.isByzantine }))
	silent := getServerSet(drawSample(r.random, correct, r.thresholds.GroupSize-r.thresholds.WriteQuorum-byzantineCount)...)
	r.addRule(drawElement(r.random, dropMessage, refuseMessage), func(m message) bool { return silent.Contains(m.server.index) })
	r.tracef("the fault phase ends; servers %b stay silent", silent)

	// The agents get the latest map, which may exist nowhere else if the administrator's command was killed.
	for _, agent := range r.agents {
		if _, err := agent.store.InstallMap(r.adminStore.Map().Signed()); err != nil {
			panic(err)
		}
	}
	r.startProbes()
	return getServerSet(correct...) &^ silent
}

// startProbes reads and then writes every record, from a client that has the first map.
func (r *run) startProbes() {
	client := r.addClient()
	for _, record := range r.records {
		read, write := client.newRead(record, register.ReadOptions{}), client.newWrite(record, 0, false)
		read.onDone = func() { write.startRecorded(0) }
		r.operations = append(r.operations, read.startRecorded(0), write)
	}
}

// checkQuorumProgress requires that q correct servers become active, and finish every operation whose record is not
// undecided. It reports whether all operations finished. Lost disks among those q may leave too few sources for that.
func (r *run) checkQuorumProgress() (isComplete bool) {
	restored, hasSources := r.restoreQuorum(), true
	isDone := r.runUntil(progressTimeout, func() bool {
		if hasSources = r.hasEnoughSources(restored); !hasSources {
			return true
		}
		return r.areActive(restored) && !slices.ContainsFunc(r.operations, func(e *execution) bool {
			return !e.isDone && !r.isUndecidable(e.record, restored)
		})
	})
	if !isDone {
		r.reportNoProgress(fmt.Sprintf("with the correct servers %b", restored))
	} else if hasSources {
		r.counts[CountLiveWithQuorum]++
	}
	return r.areOperationsDone()
}

// checkFullProgress lets every server answer truthfully. Everything must then finish. Only
// after a disk or a member was lost may a record need the administrator's settle command.
func (r *run) checkFullProgress() {
	r.tracef("all servers return")
	r.removeAllRules()
	for _, server := range r.selectServers(func(s *server) bool { return s.isLying }) {
		server.isLying = false
		server.crash(false)
		server.start()
	}
	maySettle := r.lostDisks != 0 || r.change != nil
	if r.change != nil {
		r.change = r.startChange(r.change.target)
	}
	isDone := func() bool {
		return r.areOperationsDone() && r.areAllServersActive() && (r.change == nil || r.change.isDone)
	}
	for deadline := r.now + 2*progressTimeout; !r.runUntil(settleDelay, isDone); {
		isLate := r.now >= deadline
		if r.violation == nil && r.change != nil && r.isStallExcused(isLate) {
			r.counts[CountTooManyIncomplete]++
			return
		}
		if isLate || r.violation != nil {
			r.reportNoProgress("with all servers")
			return
		}
		if maySettle {
			r.settleRecords()
		}
	}
	r.counts[CountLiveWithAll]++
}

func (r *run) settleRecords() {
	for _, record := range r.listRegisters() {
		if len(r.selectServers(func(s *server) bool { return s.isUndecided(record) })) > 0 {
			r.counts[CountSettled]++
			r.startSettle(record)
		}
	}
}

func (s *simulation) startSettle(r *record) {
	admin := s.addHost(pki.RoleAdmin, s.adminStore.CloneInMemory())
	admin.Go(func() {
		version, err := repair.Settle(admin, r.id, func(version wire.Version, value []byte) bool {
			written, isWritten := r.findValue(version)
			return isWritten && bytes.Equal(written, value)
		})
		s.tracef("%s settles %v at %v: %v", admin.name, r, version, err)
	})
}

func (s *server) isUndecided(r *record) bool {
	state, isMember := s.readState(r.id, pki.RoleRepair)
	return isMember && state.state != wire.StateActive && s.getPartitionState(s.sim.initialMap.GetPartition(r.id)) == wire.StateActive
}

// isUndecidable reports whether one of servers abstains on the record and has a reason to:
// one of them has a version that is not committed, or has lost the record.
func (s *simulation) isUndecidable(r *record, servers serverSet) bool {
	hasAbstainer, hasReason := false, false
	for index := range servers.All {
		if state, isMember := s.servers[index].readState(r.id, pki.RoleRepair); isMember {
			hasAbstainer = hasAbstainer || s.servers[index].isUndecided(r)
			hasReason = hasReason || len(state.pending) > 0 || state.state == wire.StateIncomplete || state.excludes(r.stable)
		}
	}
	return hasAbstainer && hasReason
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
	}
	return true
}

// isStallExcused reports whether a membership change lacks the sources to finish. A record that only a liar has
// listed excuses nothing else: the agents get their whole timeout, and every operation must have finished.
func (r *run) isStallExcused(isLate bool) bool {
	if isLate {
		return r.areOperationsDone() && r.hasLostTooMuchData(r.listUndecidedIDs())
	}
	return r.hasLostTooMuchData(r.listWorkloadIDs())
}

// listWorkloadIDs returns the IDs of the clients' records, and one ID in each partition.
func (s *simulation) listWorkloadIDs() (ids []wire.RecordID) {
	for partition := range uint32(s.initialMap.PartitionCount) {
		ids = append(ids, s.initialMap.GetFirstRecordID(partition))
	}
	for _, r := range s.listRegisters() {
		ids = append(ids, r.id)
	}
	return ids
}

// listUndecidedIDs includes the records that only a liar has listed.
func (s *simulation) listUndecidedIDs() (ids []wire.RecordID) {
	for _, server := range s.selectServers((*server).isRunning) {
		ids = append(ids, server.replica.Status().Undecided...)
	}
	return ids
}

// listIncompleteMembers returns, for each of ids, the members of its group that lack the record.
func (s *simulation) listIncompleteMembers(ids []wire.RecordID) (lists [][]*server) {
	for _, id := range ids {
		lists = append(lists, slices.DeleteFunc(s.getMembers(s.adminStore.Map(), id), func(member *server) bool {
			state, _ := member.readState(id, pki.RoleRepair)
			return state.state != wire.StateIncomplete
		}))
	}
	return lists
}

// hasLostTooMuchData reports whether one of ids has too few complete members for a catch-up, which needs x+1 sources
// and, with its target, a write quorum. Within the limit on lost disks only a membership change gets there, because
// its new member is incomplete too. That is excused only if a disk was lost or restored, or a former liar kept no data.
func (r *run) hasLostTooMuchData(ids []wire.RecordID) bool {
	t := r.thresholds
	return slices.ContainsFunc(r.listIncompleteMembers(ids), func(incomplete []*server) bool {
		return t.GroupSize-len(incomplete) < max(t.Exclusion+1, t.WriteQuorum-1) &&
			(r.lostDisks|r.oldDisks != 0 || slices.ContainsFunc(incomplete, func(member *server) bool { return member.isByzantine }))
	})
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
		if !e.isDone && e.clusterMap != nil {
			fmt.Fprintf(&details, "\n  the %s of %v by %s waits in epoch %d: %v", e.kind, e.record, e.host.name, e.clusterMap.Epoch, e.operation.Failures())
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
