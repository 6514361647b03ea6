package verdict

import (
	"bytes"
	"iter"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// NoMember is the index of a member that does not exist.
const NoMember = -1

// LastRecordID is the highest record ID.
var LastRecordID = wire.RecordID(bytes.Repeat([]byte{0xff}, len(wire.RecordID{})))

// Comparison is the result of comparing one page of listings with the target's.
type Comparison struct {
	End               wire.RecordID // the last record ID that the comparison covers
	TargetState       wire.State    // of the partition
	activeSourceCount int
	Differences       []Difference       // records for which too few sources agree with the target
	Missed            []Difference       // records of which more than b sources have a version that the target lacks
	Excluded          []ExcludedVersions // of the target
	Decided           []wire.RecordID    // undecided records of an active target for which enough do
	OpenCount         int                // differences that at most b sources cause, or that are undecidable
	NeedsVotes        bool               // some missed record has no stable copy
	VouchedCount      int                // records that b+1 members list
	HasAllReplies     bool               // every server has sent its listing, has failed or is silent
	IsFull            bool               // no further listing would extend the page, or a correct source's page ends within it
}

// Difference is a record on which the target lacks a version.
type Difference struct {
	Record      wire.RecordID
	TargetState wire.State
	Vouched     []wire.Version // versions that b+1 members list and the target lacks
	Unconfirmed wire.Version   // see findUnconfirmedVersion
	Stable      StableCopy     // zero unless Unconfirmed is

	IsUndecidable bool
	// MayBeTruncated means that TargetState may be incomplete only because the target's listing omits pending versions.
	MayBeTruncated bool
	// needsRecoveringSources means that the active sources that sent listings cannot decide the record.
	needsRecoveringSources bool
}

// MakesProgress is false if Byzantine listings alone could have set the end of the page.
func (c *Comparison) MakesProgress() bool { return c.End == LastRecordID || c.VouchedCount > 0 }

// MayActiveSourcesDecide is false if a read with only the active sources would merely use up its timeout.
func (c *Comparison) MayActiveSourcesDecide(found Difference, rule SourceRule) bool {
	return c.activeSourceCount >= rule.Exclusion && (!found.needsRecoveringSources || !c.HasAllReplies)
}

// CompareListings compares listings up to the furthest record that enough sources and the target
// have reached. It returns nil if too few sources replied. Only the first rule.GroupSize listings are sources.
func CompareListings(listings []*wire.Reply, target int, rule SourceRule) *Comparison {
	page := findCommonRange(listings[:rule.GroupSize], rule)
	if page == nil {
		return nil
	}
	if target != NoMember {
		page.TargetState = listings[target].State
		if end := GetListingEnd(listings[target]); end.Compare(page.End) <= 0 {
			page.End, page.IsFull = end, true
		}
	}
	for record, entries := range IterateRecords(listings, page.End) {
		page.compareRecord(record, listings, entries, target, rule)
	}
	return page
}

// IterateRecords iterates, in ascending order, over the records up to end that any of listings has.
// With each it yields every listing's entry or nil, in a slice that it reuses.
func IterateRecords(listings []*wire.Reply, end wire.RecordID) iter.Seq2[wire.RecordID, []*wire.ListEntry] {
	return func(yield func(wire.RecordID, []*wire.ListEntry) bool) {
		remaining, entries := make([][]wire.ListEntry, len(listings)), make([]*wire.ListEntry, len(listings))
		for index, listing := range listings {
			if listing != nil {
				remaining[index] = listing.Control.Entries
			}
		}
		for {
			if record, ok := popLowestRecord(remaining, entries); !ok || record.Compare(end) > 0 || !yield(record, entries) {
				return
			}
		}
	}
}

func findCommonRange(sources []*wire.Reply, rule SourceRule) *Comparison {
	var activeEnds, mixedEnds []wire.RecordID
	for _, listing := range sources {
		if listing == nil || listing.State != wire.StateActive && listing.State != wire.StateRecovering {
			continue
		}
		mixedEnds = append(mixedEnds, GetListingEnd(listing))
		if listing.State == wire.StateActive {
			activeEnds = append(activeEnds, GetListingEnd(listing))
		}
	}
	var candidates []wire.RecordID
	addCandidate := func(ends []wire.RecordID, sourceCount int) {
		if len(ends) >= sourceCount {
			slices.SortFunc(ends, wire.RecordID.Compare)
			candidates = append(candidates, ends[len(ends)-sourceCount])
		}
	}
	addCandidate(activeEnds, rule.Exclusion)
	if rule.AllowsRecovering {
		addCandidate(mixedEnds, rule.GetRecoveryExclusion())
	}
	if len(candidates) == 0 {
		return nil
	}
	page := &Comparison{End: slices.MaxFunc(candidates, wire.RecordID.Compare), activeSourceCount: len(activeEnds)}
	endedCount := len(slices.DeleteFunc(mixedEnds, func(end wire.RecordID) bool { return end.Compare(page.End) > 0 }))
	page.IsFull = page.End == LastRecordID || endedCount > rule.Faults
	return page
}

// GetListingEnd returns the last record ID that listing covers.
func GetListingEnd(listing *wire.Reply) wire.RecordID {
	if !listing.Control.More {
		return LastRecordID
	}
	return listing.Control.Entries[len(listing.Control.Entries)-1].Record
}

// popLowestRecord removes the lowest record from remaining, and sets entries to each server's entry for it, or nil.
func popLowestRecord(remaining [][]wire.ListEntry, entries []*wire.ListEntry) (record wire.RecordID, ok bool) {
	for _, list := range remaining {
		if len(list) > 0 && (!ok || list[0].Record != record && list[0].Record.Compare(record) < 0) {
			record, ok = list[0].Record, true
		}
	}
	for index, list := range remaining {
		entries[index] = nil
		if len(list) > 0 && list[0].Record == record {
			entries[index], remaining[index] = &list[0], list[1:]
		}
	}
	return record, ok
}

func (c *Comparison) compareRecord(record wire.RecordID, listings []*wire.Reply, entries []*wire.ListEntry, target int, rule SourceRule) {
	targetEntry := &wire.ListEntry{}
	if target != NoMember && entries[target] != nil {
		targetEntry = entries[target]
	}
	sources := countSources(record, targetEntry, listings[:rule.GroupSize], entries)
	if countListers(entries[:rule.GroupSize]) >= rule.Vouch {
		c.VouchedCount++
	}
	targetState := max(c.TargetState, targetEntry.State)
	found := Difference{Record: record, TargetState: targetState}
	isCurrent, isMissed := rule.IsEnough(sources), sources.DifferingCount > rule.Faults
	if rule.IsCatchUp && targetState == wire.StateIncomplete {
		found.Unconfirmed = findUnconfirmedVersion(targetEntry, listings, entries, rule)
		isCurrent = isCurrent && found.Unconfirmed.IsZero()
		found.MayBeTruncated = c.TargetState != wire.StateIncomplete && len(targetEntry.Pending) > 0
	}
	if !isCurrent || isMissed {
		if found.Unconfirmed.IsZero() {
			found.Stable = findStableCopy(record, targetEntry, listings, entries, rule)
		}
		found.Vouched = findLackedVersions(found, targetEntry, listings[:rule.GroupSize], entries, rule)
	}
	if versions := findExcludedVersions(targetEntry, listings[:rule.GroupSize], entries, rule.Exclusion); len(versions) > 0 {
		c.Excluded = append(c.Excluded, ExcludedVersions{record, versions})
	}
	if isMissed {
		c.Missed = append(c.Missed, found)
		c.NeedsVotes = c.NeedsVotes || found.Stable.Version == nil
	}
	switch {
	case !isCurrent:
		isUndecidableWith := func(allowsRecovering bool) bool {
			readRule := SourceRule{Thresholds: rule.Thresholds, AllowsRecovering: allowsRecovering}
			return IsUndecidable(record, listings[:rule.GroupSize], entries[:rule.GroupSize], readRule)
		}
		if found.Stable.Version == nil { // Otherwise enough sources exclude every higher version.
			found.IsUndecidable = rule.IsCatchUp && isUndecidableWith(true)
			found.needsRecoveringSources = rule.IsCatchUp && isUndecidableWith(false)
		}
		if c.Differences = append(c.Differences, found); !isMissed || found.IsUndecidable {
			c.OpenCount++
		}
	case c.TargetState == wire.StateActive && targetState != wire.StateActive:
		c.Decided = append(c.Decided, record)
	}
}

// findLackedVersions returns found.Vouched. No version above a stable copy is needed, and the copy supersedes the lower ones.
func findLackedVersions(found Difference, target *wire.ListEntry, listings []*wire.Reply, entries []*wire.ListEntry, rule SourceRule) []wire.Version {
	if found.Stable.Version != nil {
		return []wire.Version{*found.Stable.Version}
	}
	vouched := FindVouchedVersions(selectCompleteEntries(listings, entries[:rule.GroupSize]), rule.Vouch)
	return slices.DeleteFunc(vouched, func(version wire.Version) bool {
		return HoldsVersion(target.Committed, target.Pending, version) ||
			IsOvertakenByEdit(found.Record, version, listings, entries, rule.Thresholds)
	})
}

// countSources counts the sources whose listings reach record, by whether target covers them.
func countSources(record wire.RecordID, target *wire.ListEntry, listings []*wire.Reply, entries []*wire.ListEntry) (sources Tally) {
	for member, listing := range listings {
		if entry := entries[member]; entry != nil {
			sources.Add(max(listing.State, entry.State), Covers(target, entry))
		} else if listing != nil && GetListingEnd(listing).Compare(record) >= 0 {
			sources.Add(listing.State, true)
		}
	}
	return sources
}

func countListers(entries []*wire.ListEntry) (count int) {
	for _, entry := range entries {
		if entry != nil {
			count++
		}
	}
	return count
}

// findUnconfirmedVersion returns the highest version of an incomplete target that at most b complete members hold.
func findUnconfirmedVersion(targetEntry *wire.ListEntry, listings []*wire.Reply, entries []*wire.ListEntry, rule SourceRule) (unconfirmed wire.Version) {
	pendingCount := 0
	if rule.FollowsRecovery {
		pendingCount = len(targetEntry.Pending)
	}
	for _, version := range ListVersions(targetEntry, pendingCount) {
		holderCount := 0
		for _, entry := range selectCompleteEntries(listings, entries[:rule.GroupSize]) {
			if HoldsVersion(entry.Committed, entry.Pending, version) {
				holderCount++
			}
		}
		if holderCount < rule.Vouch {
			unconfirmed = version
		}
	}
	return unconfirmed
}

// selectCompleteEntries omits the entries of incomplete members, whose versions a recovery may have dropped.
func selectCompleteEntries(listings []*wire.Reply, entries []*wire.ListEntry) []*wire.ListEntry {
	complete := make([]*wire.ListEntry, 0, len(entries))
	for member, entry := range entries {
		if entry != nil && max(listings[member].State, entry.State) != wire.StateIncomplete {
			complete = append(complete, entry)
		}
	}
	return complete
}

// GetHighestVersion returns the highest version that entry lists, which is zero if it lists none.
func GetHighestVersion(entry *wire.ListEntry) wire.Version {
	if count := len(entry.Pending); count > 0 {
		return entry.Pending[count-1]
	}
	return entry.Committed
}
