package agent

import (
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// This file repeats the Commits that a whole group has lost (docs/recovery.md, "Lost Commits"). The members'
// summaries are then equal, so anti-entropy finds nothing, and each member keeps the replaced value as a live one.

// commitSweepPageCount is the number of pages that a sweep lists in one Options.CommitSweepInterval.
const commitSweepPageCount = 20

func (a *Agent) runCommitSweeps() {
	for task.Sleep(a.env, a.options.CommitSweepInterval); a.env.Err() == nil; task.Sleep(a.env, a.options.CommitSweepInterval) {
		owned, _ := a.roster.SelectPartitions(scan.ListAllPartitions(a.env.Store().Map()), a.roster.CountAgents())
		for _, partition := range task.RotateRandomly(a.env, owned) {
			a.commitStoredVersions(a.env.Store().Map(), partition)
		}
	}
}

// commitStoredVersions reads each record with a pending version that a write quorum may have acknowledged.
func (a *Agent) commitStoredVersions(clusterMap *cluster.Map, partition uint32) {
	minHolderCount := clusterMap.Thresholds().WriteQuorum - clusterMap.Faults
	for pager := a.routine.NewPager(clusterMap, partition, nil); !pager.IsFinished && a.env.Err() == nil; {
		task.Sleep(a.env, a.options.CommitSweepInterval/commitSweepPageCount)
		pages := slices.DeleteFunc(pager.CollectPages(nil, nil), func(page *wire.Reply) bool {
			return page == nil || page.State != wire.StateActive
		})
		if len(pages) < clusterMap.Thresholds().WriteQuorum {
			return
		}
		// The liars' short pages do not set the end.
		slices.SortFunc(pages, func(a, b *wire.Reply) int { return verdict.GetListingEnd(b).Compare(verdict.GetListingEnd(a)) })
		end := verdict.GetListingEnd(pages[minHolderCount-1])
		for record, entries := range verdict.IterateRecords(pages, end) {
			if !hasCommonPendingVersion(entries, minHolderCount) {
				continue
			}
			options := register.ReadOptions{OmitsValue: true, AlwaysCommits: true, IsRoutine: true}
			if _, err := a.env.Read(record, options, remote.CallTimeout); err != nil {
				a.logger.Debug("a pending version was not committed", "record", record, "error", err)
			}
		}
		pager.Advance(end)
	}
}

func hasCommonPendingVersion(entries []*wire.ListEntry, minHolderCount int) bool {
	holderCounts := map[wire.Version]int{}
	for _, entry := range entries {
		if entry == nil {
			continue
		}
		for _, version := range entry.Pending {
			holderCounts[version]++
			if holderCounts[version] == minHolderCount {
				return true
			}
		}
	}
	return false
}
