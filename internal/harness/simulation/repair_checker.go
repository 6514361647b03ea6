package simulation

import (
	"slices"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file checks what agents, settle and recover do.

// The counts of repair under ballots.
const (
	CountFloors    = "ballots: floors after lost promises"
	CountAdoptions = "ballots: unstable versions adopted by repair"
)

// checkRepairUpload takes each Store and Install that an agent or a command sends outside a read.
func (s *simulation) checkRepairUpload(c *call) {
	r, version := s.getRecord(c.request.Record), c.request.Version
	s.addTable(r, c.request.Table)
	_, isWritten := r.findValue(version)
	switch {
	case c.request.Kind == wire.KindInstall:
		s.checkCommit(c)
	case isWritten || version.RecordBallot.IsZero():
	case c.host.role == pki.RoleAdmin && slices.Contains(r.choices, version.ETag()):
		s.counts[CountSettled]++
		r.writes = append(r.writes, write{version, c.request.Value})
	case c.host.role == pki.RoleAdmin && s.getOwner(r.id).isFence(r.id, version.ETag()): // checkStore adds it.
	default:
		s.counts[CountAdoptions]++
		s.checkWriteBack(c.request)
	}
}

// watchPromises precedes the execution of request. The function that it returns follows that execution.
// Together they require that each floor exceeds every promise that the server has lost.
func (s *server) watchPromises(request *wire.Request) (check func()) {
	switch {
	case s.isByzantine || s.sim.checksOnlyResults:
	case request.Kind == wire.KindQuery || request.Kind == wire.KindPrepare || request.Kind == wire.KindStore:
		return func() { s.recordPromise(request.Record) }
	case request.Kind == wire.KindSetFloor:
		hasFloor := func(floor wire.PartitionTerm) bool { return s.hasFloor(floor.Partition) }
		floorless := slices.DeleteFunc(slices.Clone(request.SetFloor.Terms), hasFloor)
		return func() {
			for _, floor := range floorless {
				s.checkFloor(floor.Partition)
			}
		}
	}
	return func() {}
}

// readPromise uses a Prepare with a cursor, which changes no promise.
func (s *server) readPromise(id wire.RecordID) wire.RecordBallot {
	return s.callDirectly(pki.RoleAdmin, wire.Request{Kind: wire.KindPrepare, Record: id, Cursor: wire.MaxVersion}).Promise
}

func (s *server) recordPromise(id wire.RecordID) {
	if s.highestPromises == nil {
		s.highestPromises = map[uint32]wire.RecordBallot{}
	}
	partition := s.replica.Map().GetPartition(id)
	s.highestPromises[partition] = wire.SelectHigherBallot(s.highestPromises[partition], s.readPromise(id))
}

func (s *server) checkFloor(partition uint32) {
	report := s.reportTerm(partition)
	if report.State != wire.TermFloored {
		return
	}
	s.sim.counts[CountFloors]++
	if lost := s.highestPromises[partition]; (wire.RecordBallot{Term: report.Floor}).Less(lost) {
		s.sim.reportViolation(ViolationLowBallot, "%s got the floor %d in partition %d after it had promised %v", s.ID, report.Floor, partition, lost)
	}
}

// reportTerm returns the zero report for a server that is down or is no member of partition.
func (s *server) reportTerm(partition uint32) wire.TermReport {
	if s.isRunning() {
		request := wire.Request{Kind: wire.KindReportTerms, ReportTerms: &wire.ReportTermsRequest{Partitions: []uint32{partition}}}
		if reply := s.callDirectly(pki.RoleRepair, request); reply.Status == wire.StatusOK {
			return reply.Terms.Reports[0]
		}
	}
	return wire.TermReport{}
}

func (s *server) hasFloor(partition uint32) bool {
	return s.reportTerm(partition).State == wire.TermFloored
}

// hasEnoughTermSources reports whether a vote among servers can bound the terms of partition.
func (s *simulation) hasEnoughTermSources(partition uint32, servers serverSet) bool {
	latest := s.adminStore.Map()
	var counts [wire.TermFloored + 1]int
	for _, member := range s.getGroup(latest, partition) {
		switch {
		case !servers.Contains(member.index):
		case member.isRunning() && member.replica.Map().Epoch == latest.Epoch:
			counts[member.reportTerm(partition).State]++
		default:
			counts[wire.TermFloored]++ // It may still prove to be a source.
		}
	}
	return !latest.UsesBallots() || s.thresholds.HasEnoughSources(counts[wire.TermFloored], counts[wire.TermKept])
}

// placeInSharedBallot returns version in a shared ballot that every server admits, if the cluster has ballots.
func (s *simulation) placeInSharedBallot(id wire.RecordID, version wire.Version) wire.Version {
	if !s.adminStore.Map().UsesBallots() {
		return version
	}
	ballot := wire.RecordBallot{Term: wire.FirstTerm}
	for _, server := range s.selectServers((*server).isRunning) {
		ballot = wire.SelectHigherBallot(ballot, server.readPromise(id))
	}
	if ballot.IsExclusive() {
		ballot = wire.RecordBallot{Term: ballot.Term, Round: ballot.Round + 1}
	}
	version.RecordBallot = ballot
	return version
}
