package recovery

import (
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/auxiliary"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/verdict"
)

// This file decides whose listings are evidence for SettleIDs and Recover.

// getSourceRule allows no recovering source, because only an agent can tell whether it runs on an old disk.
func (g *groupSurvey) getSourceRule() verdict.SourceRule {
	return verdict.SourceRule{Thresholds: g.Thresholds}
}

// wasDropped reports whether enough sources exclude a version for which only incomplete members complete the votes.
// Their directories may be from before a recovery, after which clients have written lower versions.
func (g *groupSurvey) wasDropped(c copies, version wire.Version) bool {
	var excluding verdict.Tally
	for member, entry := range c[:g.GroupSize] {
		if entry != nil {
			excluding.Add(entry.State, !c.holds(member, version))
		}
	}
	return !g.awaitsRestore() && g.getSourceRule().IsEnough(excluding) && !g.hasCompleteVoters(c, version)
}

// awaitsRestore reports whether an earlier recovery may have activated the members without their data.
func (g *groupSurvey) awaitsRestore() bool { return g.earlier.IsPartitionSuspended(g.partition) }

func (g *groupSurvey) hasCompleteVoters(c copies, version wire.Version) bool {
	return g.hasCorrectVoter(func(index int) bool { return c.lists(index, version) && c[index].State != wire.StateIncomplete })
}

// isUnordered reports whether some member's lower version may be the newer value. Clients may have written it after
// a recovery had dropped version, or settle or restore may have written version while that member's disk was missing.
// A former member always lags, so its version counts only while it is unread, or while the record is disputed.
func (g *groupSurvey) isUnordered(c copies, version wire.Version) bool {
	mayBeDropped := g.earlier.RecoveredEpoch != 0 && g.earlier.ResumedEpoch != 0 && !g.hasCompleteVoters(c, version)
	isProvisionalChoice := g.awaitsRestore() && (version.Counter >= firstSettledNumber || g.mayBeProvisional(version))
	for member, entry := range c {
		if member >= g.GroupSize && !slices.Contains(g.unreadCopies[g.partition], g.servers[member].ID) && g.hasCompleteVoters(c, version) {
			continue
		}
		if c.hasOnlyOtherValues(member, version) && (mayBeDropped || (isProvisionalChoice && entry.State == wire.StateIncomplete)) {
			return true
		}
	}
	return false
}

// hasOnlyOtherValues reports whether a server lists only lower versions, of which the highest has another ETag.
func (c copies) hasOnlyOtherValues(index int, version wire.Version) bool {
	listed := verdict.ListVersions(c[index], 1)
	return len(listed) > 0 && !c.holds(index, version) && listed[len(listed)-1].ETag() != version.ETag()
}

// mayBeProvisional reports whether version may have been written during the partition's suspension: by a restore,
// or by a ballot that adopted a stale value. Such a ballot has a term from after the last suspension.
func (g *groupSurvey) mayBeProvisional(version wire.Version) bool {
	if !version.RecordBallot.IsZero() {
		return cluster.GetTermEpoch(version.RecordBallot.Term) > g.earlier.ResumedEpoch
	}
	// A listing does not show who wrote a conditional write's version or a chain fence.
	return version.Sequence >= firstSettledNumber || (version.Sequence > 0 && !auxiliary.IsRegisterVersion(version))
}

// mayHaveDroppedVersion reports whether a member is incomplete and has committed more than version.
// A command does not activate the record there. An agent does, or has the member discard its copy.
func (c copies) mayHaveDroppedVersion(member int, version wire.Version) bool {
	return c[member].State == wire.StateIncomplete && version.Less(c[member].Committed)
}

// withoutSources returns a copy of c in which every server is incomplete.
func (c copies) withoutSources() copies {
	discounted := slices.Clone(c)
	for index, entry := range c {
		if entry != nil {
			discounted[index] = new(*entry)
			discounted[index].State = wire.StateIncomplete
		}
	}
	return discounted
}

// isOutranked reports whether listed is above selected only through a ballot of the partition's suspension.
// selected is then the newer value, from disks that have returned after a restore or an earlier recovery.
func (g *groupSurvey) isOutranked(listed, selected wire.Version) bool {
	return g.awaitsRestore() && selected.Less(listed) && listed.ETag().Less(selected.ETag()) && g.mayBeProvisional(listed)
}

// omitOutrankedVersions returns a copy of c without the versions that selected outranks, and whether there were any.
func (g *groupSurvey) omitOutrankedVersions(c copies, selected wire.Version) (remaining copies, hasOmitted bool) {
	isOutranked := func(listed wire.Version) bool { return g.isOutranked(listed, selected) }
	remaining = slices.Clone(c)
	for index, entry := range c {
		if entry == nil || !slices.ContainsFunc(verdict.ListVersions(entry, len(entry.Pending)), isOutranked) {
			continue
		}
		hasOmitted = true
		remaining[index] = new(*entry)
		remaining[index].Pending = slices.DeleteFunc(slices.Clone(entry.Pending), isOutranked)
		if isOutranked(entry.Committed) {
			remaining[index].Committed = wire.Version{}
		}
	}
	return remaining, hasOmitted
}
