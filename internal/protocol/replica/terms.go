package replica

import (
	"slices"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file executes the requests by which agents fence the promises that a restart has lost.
// Package acceptor has the states and their transitions.

// handleTermsRequest executes a ReportTerms, an Advance, a SetFloor or a Reinstate.
// It holds controlMutex, so the reports belong to the reply's boot ID.
func (r *Replica) handleTermsRequest(role pki.Role, request *wire.Request, reply *wire.Reply) wire.Status {
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	status := r.checkMap(request.Map)
	var partitions []uint32
	switch {
	case status != wire.StatusOK:
	case request.Kind == wire.KindReportTerms && request.ReportTerms != nil:
		partitions = request.ReportTerms.Partitions
		status = r.checkMembership(partitions)
		if len(partitions) > 0 && !canRepair(role) { // A client gets only the counts, which "maskstore status" shows.
			status = wire.StatusForbidden
		}
	case request.Kind == wire.KindAdvance && request.Advance != nil:
		partitions = listPartitions(request.Advance.Terms)
		status = r.advanceTerms(request.Advance.Terms)
	case request.Kind == wire.KindSetFloor && request.SetFloor != nil:
		partitions = listPartitions(request.SetFloor.Terms)
		status = r.setFloors(request.SetFloor)
	case request.Kind == wire.KindReinstate && request.Reinstate != nil:
		partitions = request.Reinstate.Partitions
		status = r.reinstatePartitions(request.Reinstate)
	}
	if status == wire.StatusOK {
		reply.Terms = r.reportTerms(partitions, request.AsksTermChanges)
	}
	return status
}

func (r *Replica) handleReportOpeningTerms(request *wire.Request, reply *wire.Reply) wire.Status {
	if request.ReportTerms == nil {
		return wire.StatusInvalid
	}
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	if status := r.checkMembership(request.ReportTerms.Partitions); status != wire.StatusOK {
		return status
	}
	reply.Terms = &wire.TermsReply{BootID: r.bootID.Load(), Directory: r.assignDirectoryNumber()}
	reply.Terms.HasRaisedTerm = slices.ContainsFunc(*r.members.Load(), func(index uint32) bool {
		p := &r.partitions[index]
		return p.lifecycle.IsComplete() && p.openingTerm != 0 && p.acceptor.Report().Term > p.openingTerm
	})
	for _, index := range request.ReportTerms.Partitions {
		reply.Terms.Reports = append(reply.Terms.Reports, wire.TermReport{Term: r.partitions[index].openingTerm})
	}
	return wire.StatusOK
}

func listPartitions(terms []wire.PartitionTerm) []uint32 {
	return convertSlice(terms, func(term wire.PartitionTerm) uint32 { return term.Partition })
}

// checkMembership requires controlMutex.
func (r *Replica) checkMembership(partitions []uint32) wire.Status {
	for _, index := range partitions {
		if index >= uint32(len(r.partitions)) {
			return wire.StatusInvalid
		}
		if !r.partitions[index].lifecycle.IsMember() {
			return wire.StatusNotMember
		}
	}
	return wire.StatusOK
}

// reportTerms requires controlMutex.
func (r *Replica) reportTerms(partitions []uint32, asksTermChanges bool) *wire.TermsReply {
	reply := &wire.TermsReply{
		BootID:       r.bootID.Load(),
		ChangeCount:  r.acceptorTotals.ChangeCount(),
		PromiseCount: uint32(r.acceptorTotals.PromiseCount()),
	}
	for _, index := range *r.members.Load() {
		if !r.partitions[index].acceptor.HasFloor() {
			reply.FloorlessCount++
		}
	}
	for _, index := range partitions {
		p := &r.partitions[index]
		report := p.acceptor.Report()
		report.IsUnchanged = asksTermChanges && p.isTermUnchanged()
		reply.Reports = append(reply.Reports, report)
	}
	return reply
}

// CountFloorlessPartitions returns the number of the server's partitions that refuse writes for lack of a floor.
func (r *Replica) CountFloorlessPartitions() (count int) {
	if !r.Map().UsesBallots() {
		return 0
	}
	for _, index := range *r.members.Load() {
		p := &r.partitions[index]
		p.mutex.Lock()
		if !p.acceptor.HasFloor() {
			count++
		}
		p.mutex.Unlock()
	}
	return count
}

// PromiseCount returns the number of promises that count toward wire.MaxPromiseCount.
func (r *Replica) PromiseCount() int { return r.acceptorTotals.PromiseCount() }

func (r *Replica) advanceTerms(terms []wire.PartitionTerm) wire.Status {
	if !r.Map().UsesBallots() {
		return wire.StatusInvalid
	}
	if status := r.saveTerms(terms, wire.TermLost); status != wire.StatusOK {
		return status
	}
	for _, raised := range terms {
		p := &r.partitions[raised.Partition]
		p.mutex.Lock()
		p.acceptor.RaiseTerm(raised.Term)
		p.mutex.Unlock()
	}
	return wire.StatusOK
}

func (r *Replica) setFloors(request *wire.SetFloorRequest) wire.Status {
	if !r.Map().UsesBallots() {
		return wire.StatusInvalid
	}
	if request.BootID != r.bootID.Load() {
		return wire.StatusStaleBootID
	}
	if status := r.saveTerms(request.Terms, wire.TermKept); status != wire.StatusOK {
		return status
	}
	for _, floor := range request.Terms {
		p := &r.partitions[floor.Partition]
		p.mutex.Lock()
		p.acceptor.SetFloor(floor.Term)
		p.mutex.Unlock()
	}
	return wire.StatusOK
}

// saveTerms ensures that a restart finds at least terms, each with at least minState. It changes no
// acceptor, so no reply shows a term before it is durable. The caller holds controlMutex.
func (r *Replica) saveTerms(terms []wire.PartitionTerm, minState wire.TermState) wire.Status {
	if status := r.checkMembership(listPartitions(terms)); status != wire.StatusOK {
		return status
	}
	current := r.listTermReports()
	next := slices.Clone(current)
	for _, raised := range terms {
		report := &next[raised.Partition]
		report.Term = max(report.Term, raised.Term)
		report.State = max(report.State, minState)
	}
	if slices.Equal(next, current) {
		return wire.StatusOK
	}
	// The manifest has its own reserve on the disk. If another program has taken that, reads continue.
	encoded := r.encodeMetadataWithTerms(r.Map(), r.Revocations(), next)
	if r.saveOrDeferEncoded(encoded, r.Revocations()) != nil || r.isMetadataDeferred {
		return wire.StatusStorageError
	}
	return wire.StatusOK
}

// listTermReports returns a report for each partition of the cluster. The caller holds controlMutex.
func (r *Replica) listTermReports() []wire.TermReport {
	reports := make([]wire.TermReport, len(r.partitions))
	for index := range r.partitions {
		reports[index] = r.partitions[index].acceptor.Report()
	}
	return reports
}

// loadTerms follows the loading of the map and of the partitions' states.
func (r *Replica) loadTerms(stored storedTerms) error {
	terms, err := stored.decodeTerms(len(r.partitions))
	if err != nil {
		return err
	}
	for index, term := range terms {
		p := &r.partitions[index]
		p.acceptor.RaiseTerm(term)
		if r.Map().IsActivated() && r.Map().UsesBallots() {
			p.openingTerm = p.acceptor.Report().Term
		}
		// A directory without ballots has no stored terms. It has had only the first, unless it replaces a lost one.
		isOriginal := p.lifecycle.IsCompleteIfReadable()
		if stored.Kept.contains(index) || (!r.Map().UsesBallots() && isOriginal) {
			p.acceptor.KeepTerm()
		}
	}
	return nil
}

// confirmFirstTerm follows the activation of p, whose lock the caller holds.
// Without ballots, that activation shows that no member of the group has promised anything yet.
func (r *Replica) confirmFirstTerm(p *partition) {
	switch {
	case !r.Map().IsActivated():
		p.acceptor.SetFloor(wire.FirstTerm)
	case !r.Map().UsesBallots():
		p.acceptor.KeepTerm()
	}
}
