package agent

import (
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/positions"
	"pickett.example/maskstore/internal/repair/remote"
)

// This file orders an unknown directory after an entry of release 0.6.0, which has no number and no term
// (docs/recovery.md, "Directory numbers"). It marks no disk, because another agent may be relying on it.

const (
	// directoryOrderTimeout is how long such a directory waits for missing members, and for another agent to raise its terms.
	directoryOrderTimeout = 10 * time.Second
	// termComparisonInterval bounds the requests that a liar can cause with unknown directories.
	termComparisonInterval = time.Second
)

// directoryOrder is what the terms of a server's groups show. A later directory's floor leaves a higher term on a correct member.
type directoryOrder uint8

const (
	orderUnknown   directoryOrder = iota // no accepted disk supports the directory, or up to b members dispute it
	orderRefuted                         // more than b members have a higher term
	orderUnrefuted                       // an accepted disk supports it, but some members are silent or have lost their terms
	orderProven
)

// unorderedDirectory is a watch's state for the last directory that has reached orderUnknownDirectory.
type unorderedDirectory struct {
	bootID   uint64
	order    directoryOrder
	deadline time.Duration // directoryOrderTimeout after the last change of order
	// objectorCounts has, by partition, the most members that have had a higher term in one comparison.
	objectorCounts map[uint32]int
	isBlocked      bool // its order is still unknown at deadline
}

// termComparison is the agent's state for compareGroupTerms.
type termComparison struct {
	isRunning bool
	nextAt    time.Duration
}

// orderUnknownDirectory is advanceToLaterDirectory for an unnumbered entry. Until it decides, the directory is no source.
// An agent that has raised the directory's terms has accepted it, and has removed all evidence against it.
func (a *Agent) orderUnknownDirectory(server cluster.Server, watch *watch, saved positions.Entry, status *wire.ControlReply) (positions.Entry, error) {
	directory := &watch.unordered
	if directory.bootID != status.BootID {
		*directory = unorderedDirectory{bootID: status.BootID, deadline: a.env.Now() + directoryOrderTimeout, objectorCounts: map[uint32]int{}}
	}
	reply, err := a.Call(server, a.newNumberRequest())
	hasTimedOut := a.env.Now() >= directory.deadline
	isAcceptable := directory.order == orderUnrefuted || (directory.order == orderUnknown && a.options.AcceptsUnorderedDisks)
	switch {
	case err != nil:
		return saved, err
	case reply.Terms.BootID != status.BootID:
		return saved, errUncheckedDisk
	case reply.Terms.HasRaisedTerm, directory.order == orderProven, hasTimedOut && isAcceptable:
		directory.isBlocked = false
		return saved.Advance(status.Position), nil
	case hasTimedOut && directory.order == orderRefuted:
		return saved, nil
	case hasTimedOut && !directory.isBlocked:
		directory.isBlocked = true
		a.logger.Warn("a server has started with a directory that may precede the one that this agent saw before its upgrade", "server", server.ID)
	}
	if comparison := &a.termComparison; !comparison.isRunning && a.env.Now() >= comparison.nextAt {
		comparison.isRunning = true
		a.env.Go(func() {
			a.compareGroupTerms(a.env.Store().Map())
			comparison.isRunning = false
			comparison.nextAt = a.env.Now() + termComparisonInterval
		})
	}
	return saved, errUncheckedDisk
}

// firstTerms has the first report of each partition that this agent has received from a server under bootID.
// A file of release 0.6.0 precedes the agent's start, so the floor of its directory has not caused a later advance.
type firstTerms struct {
	bootID  uint64
	reports map[uint32]wire.TermReport // by partition; never iterated
}

// recordFirstTerm records the current term of a server that has had an old disk, because that disk may have lacked a floor's term.
func (a *Agent) recordFirstTerm(server cluster.Server, bootID uint64, partition uint32, report wire.TermReport) {
	watch := a.getWatch(server.ID)
	if watch.firstTerms.reports == nil || watch.firstTerms.bootID != bootID {
		watch.firstTerms = firstTerms{bootID, map[uint32]wire.TermReport{}}
	}
	if _, isRecorded := watch.firstTerms.reports[partition]; !isRecorded || watch.oldDirectoryID != 0 {
		watch.firstTerms.reports[partition] = report
	}
}

// memberTerm is one member's first report for one partition.
type memberTerm struct {
	watch  *watch
	bootID uint64
	wire.TermReport
}

// isAccepted reports whether the member has kept its term, on a disk that the agent has compared and found current.
// Unordered directories cannot support each other, because snapshots of one moment have equal terms too.
func (m memberTerm) isAccepted() bool {
	return m.State != wire.TermLost && m.bootID == m.watch.checkedBootID && !m.watch.hasOldDisk && !m.watch.isRolledBack
}

func (m memberTerm) isUnordered() bool {
	return m.State != wire.TermLost && m.bootID == m.watch.unordered.bootID
}

// compareGroupTerms updates the order of every unordered directory.
func (a *Agent) compareGroupTerms(clusterMap *cluster.Map) {
	groups := make([][]memberTerm, clusterMap.PartitionCount)
	unorderedTerms := map[string][]wire.PartitionTerm{} // by server ID; never iterated
	bootIDs := map[string]uint64{}
	// The agent's own Caller refuses the terms of unchecked disks.
	remote.NewCaller(a.env).VisitTermReports(clusterMap, func(server cluster.Server, bootID uint64, partition uint32, report wire.TermReport) {
		a.recordFirstTerm(server, bootID, partition, report)
		watch := a.getWatch(server.ID)
		member := memberTerm{watch, bootID, watch.firstTerms.reports[partition]}
		groups[partition] = append(groups[partition], member)
		if member.isUnordered() {
			bootIDs[server.ID] = bootID
			unorderedTerms[server.ID] = append(unorderedTerms[server.ID], wire.PartitionTerm{Partition: partition, Term: report.Term})
		}
	})
	for _, server := range clusterMap.Servers {
		directory := &a.getWatch(server.ID).unordered
		if bootID, hasReported := bootIDs[server.ID]; !hasReported || bootID != directory.bootID {
			continue
		}
		if order := directory.judgeOrder(clusterMap, server, unorderedTerms[server.ID], groups); order != directory.order {
			directory.order, directory.deadline, directory.isBlocked = order, a.env.Now()+directoryOrderTimeout, false
		}
	}
}

// countVotes compares the terms of group with that of an unordered directory. A witness has kept its term, and has no old disk.
func countVotes(group []memberTerm, term uint64) (objectorCount, supporterCount, witnessCount int) {
	for _, member := range group {
		if member.Term > term {
			objectorCount++
		} else if member.isAccepted() {
			supporterCount++
		}
		if member.isAccepted() || member.isUnordered() {
			witnessCount++
		}
	}
	return objectorCount, supporterCount, witnessCount
}

func (d *unorderedDirectory) judgeOrder(clusterMap *cluster.Map, server cluster.Server, terms []wire.PartitionTerm, groups [][]memberTerm) directoryOrder {
	provenCount, isSupported, isDisputed := 0, false, false
	for _, own := range terms {
		group := groups[own.Partition]
		objectorCount, supporterCount, witnessCount := countVotes(group, own.Term)
		objectorCount = max(objectorCount, d.objectorCounts[own.Partition])
		d.objectorCounts[own.Partition] = objectorCount
		if objectorCount > clusterMap.Faults || own.Term < clusterMap.Recovery.MinTerm() {
			return orderRefuted
		}
		isDisputed = isDisputed || (objectorCount > 0 && supporterCount <= clusterMap.Faults)
		isSupported = isSupported || (supporterCount > 0 && len(group) >= clusterMap.Thresholds().Exclusion)
		if witnessCount == clusterMap.GroupSize {
			provenCount++
		}
	}
	switch {
	case isDisputed || !isSupported:
		return orderUnknown
	case provenCount == len(clusterMap.GetPartitionsOf(server.ID)):
		return orderProven
	}
	return orderUnrefuted
}
