package agent

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/positions"
	"pickett.example/maskstore/internal/repair/remote"
)

// This file orders an unknown directory after an entry of release 0.6.0, which has no number and no term
// (docs/recovery.md, "Directory numbers"). It marks no disk, because another agent may be relying on it.

const (
	// directoryOrderTimeout is how long such a directory is neither a source nor an old disk. Any running agent raises its terms earlier.
	directoryOrderTimeout = 10 * time.Second
	// termComparisonInterval bounds the requests that a liar can cause with unknown directories.
	termComparisonInterval = time.Second
)

// termComparison is the agent's state for compareGroupTerms.
type termComparison struct {
	isRunning bool
	nextAt    time.Duration
}

// orderUnknownDirectory is advanceToLaterDirectory for an unnumbered entry.
// An agent that has raised the directory's terms has accepted it, and has removed all evidence against it.
func (a *Agent) orderUnknownDirectory(server cluster.Server, watch *watch, saved positions.Entry, status *wire.ControlReply) (positions.Entry, error) {
	watch.unorderedBootID = status.BootID
	reply, err := a.Call(server, a.newNumberRequest())
	switch {
	case err != nil:
		return saved, err
	case reply.Terms.BootID != status.BootID:
		return saved, errUncheckedDisk
	case reply.Terms.HasRaisedTerm || watch.currentBootID == status.BootID:
		return saved.Advance(status.Position), nil
	case a.env.Now() >= watch.mergedAt+directoryOrderTimeout:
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

// compareGroupTerms finds the servers in whose groups all members have kept one term. A later directory's floor
// would have left a higher one on a correct member, as for a reinstatement.
func (a *Agent) compareGroupTerms(clusterMap *cluster.Map) {
	terms := make([][]uint64, clusterMap.PartitionCount)
	bootIDs := map[string]uint64{}
	// The agent's own Caller refuses the terms of unchecked disks.
	remote.NewCaller(a.env).VisitTermReports(clusterMap, func(server cluster.Server, bootID uint64, partition uint32, report wire.TermReport) {
		watch := a.getWatch(server.ID)
		if _, isKnown := bootIDs[server.ID]; !isKnown {
			bootIDs[server.ID] = bootID
		}
		isWitness := !watch.hasOldDisk && bootID == bootIDs[server.ID] && (bootID == watch.checkedBootID || bootID == watch.unorderedBootID)
		if isWitness && report.State != wire.TermLost && report.Term >= clusterMap.Recovery.MinTerm() {
			terms[partition] = append(terms[partition], report.Term)
		}
	})
	mayBeReplaced := func(partition uint32) bool {
		return len(terms[partition]) < clusterMap.GroupSize || slices.Min(terms[partition]) != slices.Max(terms[partition])
	}
	for _, server := range clusterMap.Servers {
		if !slices.ContainsFunc(clusterMap.GetPartitionsOf(server.ID), mayBeReplaced) {
			a.getWatch(server.ID).currentBootID = bootIDs[server.ID]
		}
	}
}
