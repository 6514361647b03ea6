package agent

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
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

// removal is the agent's state for one ExcludedVersions.
type removal struct {
	verdict.ExcludedVersions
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
func (a *Agent) trackExcludedVersions(server cluster.Server, found verdict.ExcludedVersions) bool {
	queue := &a.getWatch(server.ID).removalQueue
	isFull := len(queue.removals) == maxTrackedRecordCount || queue.versionCount+len(found.Versions) > maxTrackedVersionCount
	if isFull || slices.ContainsFunc(queue.removals, func(r *removal) bool { return r.Record == found.Record }) {
		return false
	}
	queue.versionCount += len(found.Versions)
	queue.removals = append(queue.removals, &removal{ExcludedVersions: found, dueAt: a.env.Now() + a.options.AbandonedWriteAge})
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
			queue.versionCount -= len(r.Versions)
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
				a.logger.Debug("an abandoned write was not removed", "server", server.ID, "record", r.Record, "error", err)
			}
			return nil
		})
	}
	runStep(a.markVersions)
	task.Sleep(a.env, scan.CatchUpDelay)
	runStep(a.removeMarkedVersions)
}

func (a *Agent) markVersions(clusterMap *cluster.Map, server cluster.Server, r *removal) error {
	reply, err := a.Call(server, &wire.Request{Kind: wire.KindMark, Map: clusterMap.ID(), Record: r.Record, Versions: r.Versions})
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
	pager := a.NewPager(clusterMap, clusterMap.GetPartition(r.Record), &server)
	pager.Cursor, pager.PageSize, pager.AwaitsAll = r.Record, 1, true
	page, err := pager.ReadPage()
	if err != nil || len(page.Excluded) == 0 || page.Excluded[0].Record != r.Record {
		return err
	}
	versions := slices.DeleteFunc(page.Excluded[0].Versions, func(version wire.Version) bool { return !verdict.HoldsVersion(wire.Version{}, r.Versions, version) })
	control := &wire.ControlRequest{BootID: r.mark.BootID, MarkNumber: r.mark.MarkNumber}
	if _, err := a.Call(server, &wire.Request{Kind: wire.KindRemove, Map: clusterMap.ID(), Record: r.Record, Versions: versions, Control: control}); err != nil {
		return err
	}
	a.removedVersionCount += uint64(len(versions))
	return nil
}
