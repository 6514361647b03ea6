package agent

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/positions"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

// This file detects disks that were restored from an old copy (docs/recovery.md, "Old disks").

const (
	// mergeTimeout is how long the first poll of an opening waits for the merge. The catch-up's wait then begins without it.
	mergeTimeout = 200 * time.Millisecond
	// An old disk that has answered no poll for oldDiskTimeout is no source, and no longer counts against another one.
	oldDiskTimeout = 5 * time.Second
)

var errUncheckedDisk = errors.New("the server has restarted, and its disk may be an old copy")

// pollAndCheckDisk is PollServer, and compares the server's disk with the saved position. A catch-up masks
// one old disk in a group. If two sites have one, they become incomplete, so that they are no sources.
func (a *Agent) pollAndCheckDisk(server cluster.Server, watch *watch) (*wire.Reply, error) {
	if a.options.Positions == nil {
		return a.PollServer(server)
	}
	if watch.acceptance != nil {
		a.SendCommand(server, watch.acceptance) // The next comparison repeats it if it fails.
		watch.acceptance = nil
	}
	saved := a.options.Positions.GetEntry(server.ID) // It must be older than the reply, and a merge may change it meanwhile.
	reply, pollErr := a.PollServer(server)
	if reply != nil && !watch.isMerged(reply) && !watch.isMerging && a.mergePositions(server, watch, reply.Control.Position.OpeningID) {
		saved = a.options.Positions.GetEntry(server.ID)
		reply, pollErr = a.PollServer(server)
	}
	// A server that lacks a revocation may have active partitions, so its position still counts.
	if reply == nil || !watch.isMerged(reply) {
		return reply, pollErr
	}
	if err := a.fetchNumberOfOtherDirectory(server, watch, saved, reply.Control); err != nil {
		return nil, err
	}
	saved, err := a.advanceToLaterDirectory(server, watch, saved, reply)
	if err != nil {
		return nil, err
	}
	var command wire.Command
	switch needsNewID := a.comparePosition(server, watch, saved, reply.Control); {
	case watch.isRolledBack || a.isSecondOldDisk(server, watch):
		command = &wire.MarkStaleDisk{BootID: reply.Control.BootID, IsIntact: watch.isDiskIntact}
	case needsNewID:
		wasFoundLate := reply.Control.Server.ActiveCount > 0 && watch.oldDirectoryID != reply.Control.Position.Current.DirectoryID
		if wasFoundLate && !a.saveLateFinding(server, watch, saved) {
			return reply, pollErr
		}
		command = &wire.ChangeDirectoryID{DirectoryID: reply.Control.Position.Current.DirectoryID}
	default:
		return reply, pollErr
	}
	mapID := a.env.Store().Map().ID()
	if _, err := a.Call(server, wire.NewCommandRequest(mapID, command)); err != nil {
		return nil, err
	}
	reply, err = a.Call(server, &wire.Request{Kind: wire.KindStatus, Map: mapID})
	if err != nil {
		return nil, err
	}
	if watch.isMerged(reply) {
		a.comparePosition(server, watch, saved, reply.Control)
	}
	return reply, pollErr
}

func (w *watch) isMerged(status *wire.Reply) bool {
	return status.Control.Position.OpeningID == w.mergedOpeningID
}

// mergePositions merges what other agents knew before openingID began, and reports whether that has ended within mergeTimeout.
func (a *Agent) mergePositions(server cluster.Server, watch *watch, openingID uint64) (hasEnded bool) {
	ended := a.env.NewSignal()
	watch.isMerging = true
	a.env.Go(func() {
		a.exchanger.MergeAfterRestart(server.ID)
		a.mergeUnreadableTables(server.ID)
		watch.mergedOpeningID = openingID
		watch.isMerging = false
		ended.Notify()
	})
	task.WaitUntil(a.env, ended, a.env.Now()+mergeTimeout, func() bool { return !watch.isMerging })
	return !watch.isMerging
}

// comparePosition keeps the saved position while it shows an old disk, so that every other agent sees that too.
// An old disk that has caught up needs a new directory ID, because later snapshots with its ID may be ahead of its position.
func (a *Agent) comparePosition(server cluster.Server, watch *watch, saved positions.Entry, status *wire.ControlReply) (needsNewID bool) {
	reported, now := status.Position, a.env.Now()
	isOtherDirectory := saved.IsOtherDirectory(reported)
	wasReplaced := a.wasReplaced(server, saved, reported)
	// Any directory but a new one may lack the saved one's writes, whether or not an agent has seen it before.
	isForeign := wasReplaced || (isOtherDirectory && !isNewDirectory(status))
	isBehind := wasReplaced || saved.IsAheadOf(reported)
	mayBeSource := mayBeRecoveringSource(status)
	// A process that was restored from a memory image is still active, so no catch-up would mask it.
	hasFallen := saved.HasFallenTo(reported) || (wasReplaced && reported.OpeningID == saved.GetLatest().OpeningID)
	// Copies advance the position, so after a further restart only the earlier verdict shows the old disk.
	isOld := (isBehind || isForeign || (watch.hasOldDisk && !isNewDirectory(status))) && mayBeSource
	isNewlyOld := isOld && !watch.hasOldDisk
	isIntact := isOpeningIntact(reported, saved, isForeign, wasReplaced)
	if reported.OpeningID != watch.openingID {
		// Copies advance the position of an old disk, so a restart does not make it intact.
		watch.isDiskIntact = (watch.isDiskIntact || !watch.hasOldDisk) && isIntact
		watch.openingID = reported.OpeningID
	} else if isNewlyOld && !isIntact { // A table has arrived late.
		watch.isDiskIntact = false
	}
	watch.isDiskIntact = watch.isDiskIntact && !hasFallen
	keepsDirectoryID := reported.Current.DirectoryID == watch.directoryID
	watch.isRolledBack, watch.directoryID = hasFallen || watch.isRolledBack && keepsDirectoryID, reported.Current.DirectoryID
	needsNewID = (isBehind || watch.hasOldDisk && keepsDirectoryID) && !mayBeSource
	if isOld {
		watch.oldDirectoryID = reported.Current.DirectoryID
	}
	if isNewlyOld {
		a.logger.Warn("a server has started from an old copy of its disk", "server", server.ID)
	}
	if isNewlyOld || !a.hasAnswered(watch) {
		watch.foundOldAt = now
	}
	// The saved directory stays the current one until the other has served. An empty one is not even the first.
	isCurrentDirectory := status.Server.ActiveCount > 0 || (!isOtherDirectory && (mayBeSource || !saved.IsZero()))
	if !isOld && !needsNewID && !watch.isRolledBack && isCurrentDirectory {
		a.savePosition(server, watch, saved, status)
	}
	if watch.acceptance = nil; !isOld && reported.BeforeRepair != (wire.LogPosition{}) {
		watch.acceptance = &wire.AcceptDisk{OpeningID: reported.OpeningID}
	}
	watch.hasOldDisk, watch.checkedBootID = isOld, status.BootID
	watch.checkedAt = now
	return needsNewID
}

func (a *Agent) savePosition(server cluster.Server, watch *watch, saved positions.Entry, status *wire.ControlReply) {
	entry := saved.Advance(status.Position).RaiseNumber(watch.directoryNumber)
	if a.terms != nil {
		entry.Term = cmp.Or(a.terms.FindFlooredTerm(server.ID, status.BootID), entry.Term)
	}
	a.exchanger.SaveEntry(server.ID, entry)
	a.requestDirectoryNumber(server, watch, status.Position.Current.DirectoryID)
}

// wasReplaced reports whether the directory of reported is known to precede that of saved.
func (a *Agent) wasReplaced(server cluster.Server, saved positions.Entry, reported wire.DiskPosition) bool {
	directoryID := reported.Current.DirectoryID
	isKnown := directoryID == saved.Previous.DirectoryID || a.options.Positions.ListsAsReplaced(server.ID, directoryID)
	number := a.getWatch(server.ID).directoryNumber
	hasLowerNumber := number.DirectoryID == directoryID && number.Number < saved.OwnNumber
	return saved.IsOtherDirectory(reported) && (isKnown || hasLowerNumber)
}

// advanceToLaterDirectory returns the entry with which status must be compared. That is saved, unless the server has started
// with an unknown directory whose term shows that it was caught up after saved: an earlier one has a term below saved's floor.
func (a *Agent) advanceToLaterDirectory(server cluster.Server, watch *watch, saved positions.Entry, status *wire.Reply) (positions.Entry, error) {
	reported := status.Control.Position
	isUnknown := saved.IsOtherDirectory(reported) && !isNewDirectory(status.Control) && !a.wasReplaced(server, saved, reported)
	isUndecided := isUnknown && !watch.hasOldDisk && mayBeRecoveringSource(status.Control)
	if isUndecided && saved.IsUnnumbered() {
		return a.orderUnknownDirectory(server, watch, saved, status.Control)
	}
	watch.hasUnorderedDisk = false
	clusterMap := a.env.Store().Map()
	canAskTerm := saved.Term.Term != 0 && status.Map == clusterMap.ID() && isMemberOf(clusterMap, server, saved.Term.Partition)
	if !isUndecided || !canAskTerm || !isFirstOpening(reported) {
		return saved, nil
	}
	partitions := &wire.ReportTermsRequest{Partitions: []uint32{saved.Term.Partition}}
	reply, err := a.Call(server, &wire.Request{Kind: wire.KindReportOpeningTerms, Map: status.Map, ReportTerms: partitions})
	switch {
	case err != nil:
		return saved, err
	case reply.Terms.BootID != status.Control.BootID:
		return saved, errUncheckedDisk
	case reply.Terms.Reports[0].Term > saved.Term.Term:
		return saved.Advance(reported), nil
	}
	return saved, nil
}

func isMemberOf(clusterMap *cluster.Map, server cluster.Server, partition uint32) bool {
	isServer := func(member cluster.Server) bool { return member.ID == server.ID }
	return partition < uint32(clusterMap.PartitionCount) && slices.ContainsFunc(remote.GetMembers(clusterMap, partition), isServer)
}

// isFirstOpening reports whether the directory has been activated since its last change in an earlier opening,
// which may have raised its terms.
func isFirstOpening(reported wire.DiskPosition) bool {
	return reported.BeforeRepair == reported.AtOpening
}

// isNewDirectory reports whether the running server has created its directory, or has been marked. Both take the boot ID as
// the directory ID, and make every partition incomplete. So an agent has since activated or reinstated each complete one.
func isNewDirectory(status *wire.ControlReply) bool {
	directoryID := status.Position.Current.DirectoryID
	return directoryID == status.BootID || directoryID == status.Position.OpeningID
}

// mayBeRecoveringSource reports whether a catch-up may rely on data that the server had at its start.
// A server keeps BeforeRepair while an undecided record is such data, unless an agent has accepted its disk.
func mayBeRecoveringSource(status *wire.ControlReply) bool {
	hasRecoveringRecords := status.Server.UndecidedCount > 0 && status.Position.BeforeRepair != wire.LogPosition{}
	return status.Server.RecoveringCount > 0 || hasRecoveringRecords || status.Position.HasUnreadableData
}

// isOpeningIntact reports whether the server's directory has all that an agent last saw in it. Another directory must also
// be the one that the saved directory has replaced, and in its first opening since.
// Beside an unnumbered entry, an unknown directory may be the later one, so only the group's terms can tell.
func isOpeningIntact(reported wire.DiskPosition, saved positions.Entry, isForeign, wasReplaced bool) bool {
	if !isForeign {
		return !saved.IsAheadOf(reported)
	}
	previous := saved.Previous
	isPrevious := reported.AtOpening.DirectoryID == previous.DirectoryID && !reported.AtOpening.IsBehind(previous)
	mayBeLater := saved.IsUnnumbered() && !wasReplaced
	return (isPrevious || mayBeLater) && isFirstOpening(reported)
}

// hasIntactDisk implements terms.Keeper.HasIntactDisk.
func (a *Agent) hasIntactDisk(serverID string, bootID uint64) bool {
	watch := a.getWatch(serverID)
	return watch.checkedBootID == bootID && watch.isDiskIntact
}

func (a *Agent) hasAnswered(watch *watch) bool { return a.env.Now() < watch.checkedAt+oldDiskTimeout }

// hasOtherOldDisk reports whether a server of another site has an old disk, answers polls, and satisfies isCounted.
func (a *Agent) hasOtherOldDisk(server cluster.Server, isCounted func(*watch) bool) bool {
	return slices.ContainsFunc(a.env.Store().Map().Servers, func(otherServer cluster.Server) bool {
		other := a.getWatch(otherServer.ID)
		return otherServer.Site != server.Site && other.hasOldDisk && a.hasAnswered(other) && isCounted(other)
	})
}

// isSecondOldDisk reports whether server must be marked. A mark cannot be undone, so the other old disk must still answer.
// The disk that was found first stays a source, unless the other outlasts oldDiskTimeout.
func (a *Agent) isSecondOldDisk(server cluster.Server, own *watch) bool {
	return own.hasOldDisk && a.hasOtherOldDisk(server, func(other *watch) bool {
		hasPrecedence := other.foundOldAt <= own.foundOldAt || other.checkedAt >= other.foundOldAt+oldDiskTimeout
		return hasPrecedence && other.checkedAt > own.foundOldAt
	})
}

// isOnlyOldDisk reports whether a catch-up may use the old disk of server, which it then masks.
func (a *Agent) isOnlyOldDisk(server cluster.Server, own *watch) bool {
	return a.hasAnswered(own) && !a.hasOtherOldDisk(server, func(*watch) bool { return true })
}

// checkSource refuses what a restarted server reports from its disk, until pollAndCheckDisk has accepted that disk.
func (a *Agent) checkSource(server cluster.Server, reply *wire.Reply) error {
	var bootID uint64
	switch {
	case reply.Terms != nil:
		bootID = reply.Terms.BootID
	case reply.Control != nil && (reply.Kind == wire.KindSummarize || reply.Kind == wire.KindSketch || reply.Kind == wire.KindList):
		bootID = reply.Control.BootID
	default:
		return nil
	}
	watch := a.getWatch(server.ID)
	isChecked := bootID == watch.checkedBootID && (!watch.hasOldDisk || a.isOnlyOldDisk(server, watch))
	if isChecked || !reliesOnRestartedDisk(reply) {
		return nil
	}
	return errUncheckedDisk
}

// reliesOnRestartedDisk reports whether a listing, a summary, a sketch or a term in reply is one that no agent has confirmed.
func reliesOnRestartedDisk(reply *wire.Reply) bool {
	if reply.Terms != nil {
		return slices.ContainsFunc(reply.Terms.Reports, func(report wire.TermReport) bool { return report.State == wire.TermKept || report.IsReinstatable() })
	}
	isRecovering := func(summary wire.Summary) bool { return summary.State == wire.StateRecovering }
	return reply.State == wire.StateRecovering || slices.ContainsFunc(reply.Control.Summaries, isRecovering)
}
