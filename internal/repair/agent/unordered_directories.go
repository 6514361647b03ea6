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
	orderUnknown   directoryOrder = iota // no group has had enough answers for a catch-up
	orderRefuted                         // a member has a higher term, or an old disk
	orderUnrefuted                       // none has, but some members are silent or have lost their terms
	orderProven
)

// unorderedDirectory is a watch's state for the last directory that has reached orderUnknownDirectory.
type unorderedDirectory struct {
	bootID   uint64
	order    directoryOrder
	deadline time.Duration // unless order is orderUnknown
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
		*directory = unorderedDirectory{bootID: status.BootID}
	}
	reply, err := a.Call(server, a.newNumberRequest())
	hasTimedOut := directory.order != orderUnknown && a.env.Now() >= directory.deadline
	switch {
	case err != nil:
		return saved, err
	case reply.Terms.BootID != status.BootID:
		return saved, errUncheckedDisk
	case reply.Terms.HasRaisedTerm, directory.order == orderProven, hasTimedOut && directory.order == orderUnrefuted:
		return saved.Advance(status.Position), nil
	case hasTimedOut:
		return saved, nil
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

// groupTerms summarizes the reports of one partition.
type groupTerms struct {
	highestTerm  uint64
	answerCount  int
	witnessCount int // of checked or unordered directories that have kept their terms
	hasOldDisk   bool
	// unorderedTerms are those of the unordered directories.
	unorderedTerms []uint64
}

// showsReplacement reports whether an unordered directory with term may have been replaced.
// The volumes that were replaced last have the highest term, but then those before them lack it.
func (g *groupTerms) showsReplacement(term uint64, maxLaggingCount int) bool {
	laggingCount := 0
	for _, other := range g.unorderedTerms {
		if other < g.highestTerm {
			laggingCount++
		}
	}
	return g.hasOldDisk || term < g.highestTerm || laggingCount > maxLaggingCount
}

// compareGroupTerms updates the order of every unordered directory.
func (a *Agent) compareGroupTerms(clusterMap *cluster.Map) {
	groups := make([]groupTerms, clusterMap.PartitionCount)
	unorderedTerms := map[string][]wire.PartitionTerm{} // by server ID; never iterated
	bootIDs := map[string]uint64{}
	// The agent's own Caller refuses the terms of unchecked disks.
	remote.NewCaller(a.env).VisitTermReports(clusterMap, func(server cluster.Server, bootID uint64, partition uint32, report wire.TermReport) {
		watch, group := a.getWatch(server.ID), &groups[partition]
		isUnordered := bootID == watch.unordered.bootID
		group.answerCount++
		group.highestTerm = max(group.highestTerm, report.Term, clusterMap.Recovery.MinTerm())
		group.hasOldDisk = group.hasOldDisk || watch.hasOldDisk
		if report.State == wire.TermLost {
			return
		}
		if isUnordered || bootID == watch.checkedBootID {
			group.witnessCount++
		}
		if isUnordered {
			bootIDs[server.ID] = bootID
			group.unorderedTerms = append(group.unorderedTerms, report.Term)
			unorderedTerms[server.ID] = append(unorderedTerms[server.ID], wire.PartitionTerm{Partition: partition, Term: report.Term})
		}
	})
	for _, server := range clusterMap.Servers {
		if directory := &a.getWatch(server.ID).unordered; bootIDs[server.ID] == directory.bootID {
			if directory.order == orderUnknown {
				directory.deadline = a.env.Now() + directoryOrderTimeout
			}
			directory.order = judgeOrder(clusterMap, server, unorderedTerms[server.ID], groups)
		}
	}
}

func judgeOrder(clusterMap *cluster.Map, server cluster.Server, terms []wire.PartitionTerm, groups []groupTerms) directoryOrder {
	provenCount, hasEnoughAnswers := 0, false
	for _, own := range terms {
		group := groups[own.Partition]
		if group.showsReplacement(own.Term, clusterMap.GroupSize-clusterMap.Thresholds().WriteQuorum) {
			return orderRefuted
		}
		hasEnoughAnswers = hasEnoughAnswers || group.answerCount >= clusterMap.Thresholds().Exclusion
		if group.witnessCount == clusterMap.GroupSize {
			provenCount++
		}
	}
	switch {
	case provenCount == len(clusterMap.GetPartitionsOf(server.ID)):
		return orderProven
	case hasEnoughAnswers:
		return orderUnrefuted
	}
	return orderUnknown
}
