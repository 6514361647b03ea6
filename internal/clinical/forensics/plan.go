package forensics

import (
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// This file decides what a revert does to one record. It does no I/O.

// Outcome is the result of a revert for one record.
type Outcome string

// The outcomes.
const (
	OutcomeRestored        Outcome = "restored"
	OutcomeDeleted         Outcome = "deleted" // the client had created the record
	OutcomeAlreadyReverted Outcome = "already reverted"
	OutcomeConflict        Outcome = "conflict"
)

// suspicion is what the archives list for one record and client.
type suspicion struct {
	clientID string
	adminID  string
	since    time.Time // earlier versions are not to be reverted
	// actions has the action of each listed version, by its text.
	actions         map[string]Action
	hasAnnouncement bool
	// otherAnnouncedAt is the time of another client's last listed announcement, or zero.
	otherAnnouncedAt time.Time
}

// maxAnnouncementWait exceeds the time for which a call waits behind one value, with its announcement.
const maxAnnouncementWait = 15 * time.Minute

// mayHideAuthors reports whether the client's versions, from first on, may have applied another client's announced patch
// to target. Their authors prove nothing, because a modified client can omit some.
func (s suspicion) mayHideAuthors(first, target records.HistoryEntry) bool {
	earliest := slices.MaxFunc([]time.Time{target.Time, first.Time.Add(-maxAnnouncementWait)}, time.Time.Compare)
	return !s.otherAnnouncedAt.IsZero() && s.otherAnnouncedAt.After(earliest.Add(-history.RepetitionPeriod))
}

type plan struct {
	outcome Outcome
	reason  string               // of a conflict
	target  records.HistoryEntry // the version to restore
	// changedAt is the time of the client's first version.
	changedAt time.Time
}

func newConflict(reason string) plan { return plan{outcome: OutcomeConflict, reason: reason} }

func (s suspicion) isListed(entry records.HistoryEntry) bool {
	return s.actions[entry.Version.String()] != ""
}

// removeEarlierVersions applies the servers' times. An archive that lacks a version's time lists it
// at the time of its confirmation, which is only an upper bound.
func (s suspicion) removeEarlierVersions(entries []records.HistoryEntry) {
	for _, entry := range entries {
		if !entry.Time.IsZero() && entry.Time.Before(s.since) {
			delete(s.actions, entry.Version.String())
		}
	}
}

// formatRevertActor names the restored version, which is empty for a deletion.
func (s suspicion) formatRevertActor(version string) string {
	return strings.TrimSuffix("revert of "+s.clientID+" to "+version, " to ")
}

// findRevert returns the index of a revert that has restored a version from before every listed one, and that none has followed, or -1.
func (s suspicion) findRevert(entries []records.HistoryEntry) int {
	firstIndex := slices.IndexFunc(entries, s.isListed)
	if firstIndex < 0 {
		return -1
	}
	actor := s.formatRevertActor("")
	for _, entry := range slices.Backward(entries) {
		if s.isListed(entry) {
			break
		}
		actor = s.formatRevertActor(entry.Version.String())
	}
	return slices.IndexFunc(entries[:firstIndex], func(entry records.HistoryEntry) bool { return s.isByRevert(entry, actor) })
}

// mayHaveReturned reports whether a recovery may have lost the revert entries[revertIndex], or a copy of
// one of the client's values has followed it. Such a copy keeps the name of that value's writer.
func (s suspicion) mayHaveReturned(current wire.Version, entries []records.HistoryEntry, revertIndex int) bool {
	later, earlier := entries[:revertIndex], entries[revertIndex:]
	namesClient := func(entry records.HistoryEntry) bool {
		return slices.ContainsFunc(entry.Authors, func(author records.Author) bool { return author.Client == s.clientID })
	}
	return current.Less(earlier[0].Version) || slices.ContainsFunc(later, namesClient) || (len(later) > 0 && mayBeLost(later, earlier))
}

// formatRemovalActor returns the actor of a result of newRemoval.
func (s suspicion) formatRemovalActor() string { return "first step of the revert of " + s.clientID }

func (s suspicion) isByRevert(entry records.HistoryEntry, actor string) bool {
	isByAdmin := entry.IsWriterVerified && entry.Writer == s.adminID && entry.Effect == records.EffectApplied
	return isByAdmin && slices.Equal(entry.Authors, []records.Author{{Client: s.adminID, Actor: actor}})
}

// isSolelyByClient is false for a version with another client's patch, even as its only one, and for a version whose authors are unknown.
func (s suspicion) isSolelyByClient(entry records.HistoryEntry) bool {
	isVerified := s.actions[entry.Version.String()] == ActionWrite && entry.IsWriterVerified && entry.Writer == s.clientID
	hasOtherAuthor := slices.ContainsFunc(entry.Authors, func(author records.Author) bool {
		return author.Client != s.clientID
	})
	hasKnownAuthors := len(entry.Authors) > 0 || entry.Effect == records.EffectReplaced || entry.Content == records.ContentUndecryptable
	// A version without a time may precede the period to revert.
	return isVerified && !entry.Time.IsZero() && hasKnownAuthors && !hasOtherAuthor && !entry.HasOmittedAuthors
}

// planRevert restores a version only if all later ones are the client's alone, rewrites of those, or an interrupted
// revert's removal. found has every listed version and, unless its Next is zero, an unlisted one below them.
func (s suspicion) planRevert(current wire.Version, found records.History) plan {
	entries := found.Entries
	if revertIndex := s.findRevert(entries); revertIndex >= 0 {
		if s.mayHaveReturned(current, entries, revertIndex) {
			return newConflict("a recovery or a restore may have returned the client's value after an earlier revert")
		}
		return plan{outcome: OutcomeAlreadyReverted}
	}
	if s.hasAnnouncement {
		return newConflict("the client has announced a change, which another client's version may include")
	}
	ownCount := 0
	for index, entry := range entries {
		if s.isSolelyByClient(entry) {
			ownCount = index + 1
		} else if (!entry.IsRewrite && !s.isByRevert(entry, s.formatRemovalActor())) || s.isListed(entry) {
			break
		}
	}
	own, earlier := entries[:ownCount], entries[ownCount:]
	if len(earlier) > 0 && s.isListed(earlier[0]) {
		return newConflict("a version is unverified, has other authors too, or is not kept")
	}
	if !s.hasClientsValue(current, own) || slices.ContainsFunc(earlier, s.isListed) {
		return newConflict("another client has written after the change")
	}
	result := plan{outcome: OutcomeDeleted}
	if len(earlier) > 0 {
		result = plan{outcome: OutcomeRestored, target: earlier[0]}
	}
	result.changedAt = own[ownCount-1].Time
	hasGap := slices.ContainsFunc(found.Gaps, func(gap history.Interval) bool { return gap.To.After(result.target.Time) })
	if hasGap || slices.ContainsFunc(own, func(entry records.HistoryEntry) bool { return entry.IsBaseMissing }) {
		return newConflict("the history has a gap, or lacks the replaced version")
	}
	isKept := result.target.Content == records.ContentValue || result.target.Content == records.ContentDeletion
	// The version of a blind write does not show whether it has replaced a value from before the archive's start.
	firstSlot := own[ownCount-1].Version
	firstSlot.Digest = [32]byte{}
	isFirstWrite := firstSlot == wire.Version{}.NextSlot()
	switch {
	case result.outcome == OutcomeDeleted && !isFirstWrite, result.outcome == OutcomeRestored && !isKept:
		return newConflict("the archives have no earlier value")
	case result.outcome == OutcomeRestored && result.target.Effect != records.EffectApplied:
		return newConflict("the earlier version may not have taken effect")
	case result.outcome == OutcomeRestored && (isFirstWrite || mayBeLost(own, earlier)):
		return newConflict("a recovery may have lost the earlier version before the change")
	case !hasEverySuccessor(entries[:min(ownCount+1, len(entries))], current, found):
		return newConflict("the earlier version precedes the archives' coverage, so another write may have followed it")
	case s.mayHideAuthors(own[ownCount-1], result.target):
		return newConflict("another client has announced a change, which the client's versions may include")
	}
	return result
}

// hasClientsValue reports whether current is one of the client's versions in own, or descends from one through the others.
// After a recovery from lost disks, the current version can be below or between the lost ones.
func (s suspicion) hasClientsValue(current wire.Version, own []records.HistoryEntry) bool {
	for _, entry := range own {
		if entry.Version == current {
			if s.isListed(entry) {
				return true
			}
			current = entry.Base
		}
	}
	return false
}

// mayBeLost reports whether own may have replaced another version than earlier[0].
// A recovery starts again from a lower version, so a lost one can be the next below own.
func mayBeLost(own, earlier []records.HistoryEntry) bool {
	target := earlier[0]
	isBelowTarget := func(entry records.HistoryEntry) bool { return !entry.Base.IsZero() && entry.Base.Less(target.Version) }
	followsTarget := func(entry records.HistoryEntry) bool {
		return entry.Effect == records.EffectApplied && entry.CommitEpoch > target.CommitEpoch && entry.Time.After(target.Time)
	}
	mayFollowLoss := func(entry records.HistoryEntry) bool {
		return entry.NamesNoBase && entry.CommitEpoch > target.CommitEpoch
	}
	return slices.ContainsFunc(own, isBelowTarget) || slices.ContainsFunc(own, mayFollowLoss) ||
		(own[len(own)-1].Base.IsZero() && slices.ContainsFunc(earlier, followsTarget))
}

// hasEverySuccessor reports whether entries provably have every version that has taken effect since the last of them.
func hasEverySuccessor(entries []records.HistoryEntry, current wire.Version, found records.History) bool {
	linked := current
	for _, entry := range entries {
		hasLaterGap := slices.ContainsFunc(found.Gaps, func(gap history.Interval) bool { return gap.To.After(entry.Time) })
		isCovered := !found.Since.IsZero() && !entry.Time.Before(found.Since) && !hasLaterGap
		if entry.Version != linked && !isCovered {
			continue
		}
		if entry.Version == entries[len(entries)-1].Version {
			return true
		}
		if entry.Effect == records.EffectApplied {
			linked = entry.Base
		}
	}
	return false
}
