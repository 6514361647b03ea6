package repair

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

// This file removes abandoned writes (docs/recovery.md, "Abandoned writes"). A failed write that reached
// at most b correct servers would otherwise stay pending, and Byzantine servers could vouch for it at any later time.

const (
	defaultAbandonedWriteAge = time.Minute

	// The most that an agent tracks of one server. Each record stays for Options.AbandonedWriteAge, so
	// these also bound the work that a server causes by listing versions which do not exist.
	maxTrackedRecordCount  = 512
	maxTrackedVersionCount = 2 * wire.MaxListPendingCount
)

// excludedVersions are pending versions of one record on one server that x active members exclude.
type excludedVersions struct {
	record   wire.RecordID
	versions []wire.Version // ascending
}

// removal is the agent's state for one excludedVersions.
type removal struct {
	excludedVersions
	dueAt time.Duration
	mark  *wire.ControlReply // nil until the server has marked some of the versions
}

// removalQueue holds one server's removals, in the order in which they are due.
type removalQueue struct {
	removals     []*removal
	versionCount int
}

// trackExcludedVersions schedules the removal of found from server. It reports false if the record
// is already scheduled or the queue is full. A later comparison then finds what remains.
func (a *Agent) trackExcludedVersions(server cluster.Server, found excludedVersions) bool {
	queue := &a.getWatch(server.ID).removalQueue
	isFull := len(queue.removals) == maxTrackedRecordCount || queue.versionCount+len(found.versions) > maxTrackedVersionCount
	if isFull || slices.ContainsFunc(queue.removals, func(r *removal) bool { return r.record == found.record }) {
		return false
	}
	queue.versionCount += len(found.versions)
	queue.removals = append(queue.removals, &removal{excludedVersions: found, dueAt: a.env.Now() + a.options.AbandonedWriteAge})
	if len(queue.removals) == 1 {
		a.env.Go(func() { a.runRemovals(server.ID, queue) })
	}
	return true
}

// runRemovals executes the removals as they become due, until queue is empty.
func (a *Agent) runRemovals(serverID string, queue *removalQueue) {
	for len(queue.removals) > 0 && a.env.Err() == nil {
		task.Sleep(a.env, queue.removals[0].dueAt-a.env.Now())
		now, clusterMap := a.env.Now(), a.env.Store().Map()
		due := slices.DeleteFunc(slices.Clone(queue.removals), func(r *removal) bool { return r.dueAt > now })
		if index, isMember := clusterMap.FindServer(serverID); isMember {
			a.removeAbandonedWrites(clusterMap, clusterMap.Servers[index], due)
		}
		for _, r := range due {
			queue.versionCount -= len(r.versions)
		}
		queue.removals = slices.Delete(queue.removals, 0, len(due))
	}
}

// removeAbandonedWrites marks the versions, waits until no client counts an acknowledgement from before
// the mark, and removes those that are still excluded. All three steps use one map.
func (a *Agent) removeAbandonedWrites(clusterMap *cluster.Map, server cluster.Server, removals []*removal) {
	runStep := func(step func(*cluster.Map, cluster.Server, *removal) error) {
		_ = task.RunEach(task.NewSemaphore(a.env, maxRepairScanCount), removals, func(r *removal) error { // It fails only when the agent stops.
			if err := step(clusterMap, server, r); err != nil {
				a.logger.Debug("an abandoned write was not removed", "server", server.ID, "record", r.record, "error", err)
			}
			return nil
		})
	}
	runStep(a.markVersions)
	task.Sleep(a.env, catchUpDelay)
	runStep(a.removeMarkedVersions)
}

func (a *Agent) markVersions(clusterMap *cluster.Map, server cluster.Server, r *removal) error {
	reply, err := a.Call(server, &wire.Request{Kind: wire.KindMark, Map: clusterMap.ID(), Record: r.record, Versions: r.versions})
	if err == nil && reply.Control.MarkNumber != 0 {
		r.mark = reply.Control
	}
	return err
}

// removeMarkedVersions takes the vote from listings. Unlike a read, they never complete the write.
func (a *Agent) removeMarkedVersions(clusterMap *cluster.Map, server cluster.Server, r *removal) error {
	if r.mark == nil {
		return nil
	}
	a.getWatch(server.ID).pace.Wait(a.env)
	scan := a.newScan(clusterMap, clusterMap.GetPartition(r.record), &server)
	scan.cursor, scan.pageSize, scan.awaitsAll = r.record, 1, true
	page, err := scan.readPage()
	if err != nil || len(page.excluded) == 0 || page.excluded[0].record != r.record {
		return err
	}
	versions := slices.DeleteFunc(page.excluded[0].versions, func(version wire.Version) bool { return !holdsVersion(wire.Version{}, r.versions, version) })
	control := &wire.ControlRequest{BootID: r.mark.BootID, MarkNumber: r.mark.MarkNumber}
	if _, err := a.Call(server, &wire.Request{Kind: wire.KindRemove, Map: clusterMap.ID(), Record: r.record, Versions: versions, Control: control}); err != nil {
		return err
	}
	a.removedVersionCount += uint64(len(versions))
	return nil
}

// findExcludedVersions returns the pending versions of target that at least exclusionCount active members exclude.
// listings has each member's listing or nil, and entries its entry for the record or nil.
func findExcludedVersions(target *wire.ListEntry, listings []*wire.Reply, entries []*wire.ListEntry, exclusionCount int) (excluded []wire.Version) {
	for _, version := range target.Pending {
		if countExcluders(target.Record, version, listings, entries) >= exclusionCount {
			excluded = append(excluded, version)
		}
	}
	return excluded
}

func countExcluders(record wire.RecordID, version wire.Version, listings []*wire.Reply, entries []*wire.ListEntry) (excluderCount int) {
	for member, listing := range listings {
		if listing == nil || listing.State != wire.StateActive || getListingEnd(listing).Compare(record) < 0 {
			continue
		}
		if entry := entries[member]; entry == nil || entry.State == wire.StateActive && !holdsVersion(entry.Committed, entry.Pending, version) {
			excluderCount++
		}
	}
	return excluderCount
}

// isOvertakenByEdit reports whether version is an excluded blind write whose completion would replace a conditional write.
func isOvertakenByEdit(record wire.RecordID, version wire.Version, listings []*wire.Reply, entries []*wire.ListEntry, thresholds quorum.Thresholds) bool {
	editHolderCount := 0
	for _, entry := range entries[:len(listings)] {
		if entry != nil && entry.Committed.Sequence > 0 && entry.Committed.Less(version) {
			editHolderCount++
		}
	}
	return version.Sequence == 0 && editHolderCount >= thresholds.Vouch && countExcluders(record, version, listings, entries) >= thresholds.Exclusion
}
