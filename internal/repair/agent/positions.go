package agent

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file detects disks that were restored from an old copy (docs/recovery.md, "Old disks").

var errUncheckedDisk = errors.New("the server has restarted, and its disk may be an old copy")

// PositionStore keeps the last position that each server has reported, also across the agent's restarts. It must not block.
type PositionStore interface {
	// GetPosition returns the zero position for an unknown server.
	GetPosition(serverID string) wire.DiskPosition
	SetPosition(serverID string, position wire.DiskPosition)
}

// savedPositions are those of one server. They differ while read errors hide the end of the log with which it started.
type savedPositions struct {
	latest, lastComparable wire.DiskPosition
}

// isAheadOf reports whether the directory that these positions belong to has been opened with a shorter log.
func (p savedPositions) isAheadOf(reported wire.DiskPosition) bool {
	wasBehind := reported.BeforeRepair != p.latest.BeforeRepair && reported.BeforeRepair.IsBehind(p.lastComparable.Current)
	return wasBehind || reported.OpeningID != p.latest.OpeningID && reported.AtOpening.IsBehind(p.latest.Current)
}

func (a *Agent) getSavedPositions(server cluster.Server) savedPositions {
	lastComparable := a.options.Positions.GetPosition(server.ID)
	return savedPositions{cmp.Or(a.options.Positions.GetPosition(formatUnreadableKey(server)), lastComparable), lastComparable}
}

// pollAndCheckDisk is PollServer, and compares the server's disk with the saved position. A catch-up masks
// one old disk in a group. If two sites have one, they become incomplete, so that they are no sources.
func (a *Agent) pollAndCheckDisk(server cluster.Server, watch *watch) (*wire.Reply, error) {
	if a.options.Positions == nil {
		return a.PollServer(server)
	}
	saved := a.getSavedPositions(server) // It must be older than the reply, also if agents share the store.
	if watch.acceptance != nil {
		a.SendCommand(server, watch.acceptance) // The next comparison repeats it if it fails.
		watch.acceptance = nil
	}
	reply, pollErr := a.PollServer(server)
	// A server that lacks a revocation may have active partitions, so its position still counts.
	if reply == nil {
		return nil, pollErr
	}
	var command wire.Command
	switch needsNewID := a.comparePosition(server, watch, saved, reply.Control); {
	case watch.isRolledBack || a.isSecondOldDisk(server):
		command = &wire.MarkStaleDisk{BootID: reply.Control.BootID, IsIntact: watch.isDiskIntact}
	case needsNewID:
		command = &wire.ChangeDirectoryID{DirectoryID: reply.Control.Position.Current.DirectoryID}
	default:
		return reply, pollErr
	}
	mapID := a.env.Store().Map().ID()
	if _, err := a.Call(server, wire.NewCommandRequest(mapID, command)); err != nil {
		return nil, err
	}
	reply, err := a.Call(server, &wire.Request{Kind: wire.KindStatus, Map: mapID})
	if err != nil {
		return nil, err
	}
	a.comparePosition(server, watch, saved, reply.Control)
	return reply, pollErr
}

// comparePosition keeps the saved position while it shows an old disk, so that the next agent process sees that too.
// An old disk that has caught up needs a new directory ID, because later snapshots with its ID may be ahead of its position.
func (a *Agent) comparePosition(server cluster.Server, watch *watch, positions savedPositions, status *wire.ControlReply) (needsNewID bool) {
	reported, saved := status.Position, positions.latest
	isOtherDirectory := saved.OpeningID != 0 && reported.OpeningID != 0 && reported.Current.DirectoryID != saved.Current.DirectoryID
	wasReplaced := isOtherDirectory && a.options.Positions.GetPosition(formatReplacedKey(server, reported)).OpeningID != 0
	isBehind := wasReplaced || positions.isAheadOf(reported)
	mayBeSource := status.Server.RecoveringCount+status.Server.UndecidedCount > 0 || reported.HasUnreadableData
	// A process that was restored from a memory image is still active, so no catch-up would mask it.
	hasFallen := reported.OpeningID == saved.OpeningID && (wasReplaced || reported.Current.IsBehind(saved.Current))
	if reported.OpeningID != watch.openingID {
		// Copies advance the position of an old disk, so a restart does not make it intact.
		watch.isDiskIntact = (watch.isDiskIntact || !watch.hasOldDisk) && a.isOpeningIntact(server, reported, positions, wasReplaced)
		watch.openingID = reported.OpeningID
	}
	watch.isDiskIntact = watch.isDiskIntact && !hasFallen
	keepsDirectoryID := reported.Current.DirectoryID == watch.directoryID
	watch.isRolledBack, watch.directoryID = hasFallen || watch.isRolledBack && keepsDirectoryID, reported.Current.DirectoryID
	needsNewID = (isBehind || watch.hasOldDisk && keepsDirectoryID) && !mayBeSource
	// Copies advance the position, so after a further restart only the earlier verdict shows the old disk.
	isOld := (isBehind || watch.hasOldDisk) && mayBeSource
	if isOld && !watch.hasOldDisk {
		a.logger.Warn("a server has started from an old copy of its disk", "server", server.ID)
	}
	isComparable := reported.AtOpening.Length != wire.UnknownLength && reported.BeforeRepair.Length != wire.UnknownLength || !reported.HasUnreadableData
	// The saved directory stays the current one until the other has served.
	if !isOld && !needsNewID && !watch.isRolledBack && (!isOtherDirectory || status.Server.ActiveCount > 0) {
		if isOtherDirectory {
			a.options.Positions.SetPosition(formatReplacedKey(server, saved), saved)
			a.options.Positions.SetPosition(formatPreviousKey(server), saved)
		}
		a.savePosition(server, reported, isComparable)
	}
	if watch.acceptance = nil; !isOld && reported.BeforeRepair != (wire.LogPosition{}) {
		watch.acceptance = &wire.AcceptDisk{OpeningID: reported.OpeningID}
	}
	watch.hasOldDisk, watch.checkedBootID = isOld, status.BootID
	return needsNewID
}

// isOpeningIntact reports whether the server's directory has all that the agent last saw in it. A replaced directory must also
// be the one that the saved directory has replaced, and in its first opening since, because an earlier one may have raised its terms.
func (a *Agent) isOpeningIntact(server cluster.Server, reported wire.DiskPosition, positions savedPositions, wasReplaced bool) bool {
	if !wasReplaced {
		return !positions.isAheadOf(reported)
	}
	previous := a.options.Positions.GetPosition(formatPreviousKey(server)).Current
	isFirstOpening := reported.BeforeRepair == reported.AtOpening
	return reported.AtOpening.DirectoryID == previous.DirectoryID && isFirstOpening && !reported.AtOpening.IsBehind(previous)
}

// hasIntactDisk implements terms.Keeper.HasIntactDisk.
func (a *Agent) hasIntactDisk(serverID string, bootID uint64) bool {
	watch := a.getWatch(serverID)
	return watch.checkedBootID == bootID && watch.isDiskIntact
}

func (a *Agent) savePosition(server cluster.Server, position wire.DiskPosition, isComparable bool) {
	store, unreadableKey := a.options.Positions, formatUnreadableKey(server)
	if !isComparable {
		store.SetPosition(unreadableKey, position)
		return
	}
	if store.SetPosition(server.ID, position); store.GetPosition(unreadableKey).OpeningID != 0 {
		store.SetPosition(unreadableKey, wire.DiskPosition{})
	}
}

// formatUnreadableKey returns the PositionStore's key for a savedPositions.latest that is not comparable.
func formatUnreadableKey(server cluster.Server) string { return server.ID + "/unreadable" }

// formatPreviousKey returns the PositionStore's key for the directory that server had last before its current one.
func formatPreviousKey(server cluster.Server) string { return server.ID + "/previous" }

// formatReplacedKey returns the PositionStore's key for a directory that server has had before its current one.
func formatReplacedKey(server cluster.Server, position wire.DiskPosition) string {
	return fmt.Sprintf("%s/%x", server.ID, position.Current.DirectoryID)
}

// isSecondOldDisk reports whether server and a server of another site have old disks.
func (a *Agent) isSecondOldDisk(server cluster.Server) bool {
	return a.getWatch(server.ID).hasOldDisk && slices.ContainsFunc(a.env.Store().Map().Servers, func(other cluster.Server) bool {
		return other.Site != server.Site && a.getWatch(other.ID).hasOldDisk
	})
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
	isChecked := bootID == a.getWatch(server.ID).checkedBootID && !a.isSecondOldDisk(server)
	if isChecked || a.getSavedPositions(server).latest.OpeningID == 0 || !reliesOnRestartedDisk(reply) {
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
