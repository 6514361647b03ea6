package repair

import (
	"bytes"
	"iter"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

var lastRecordID = wire.RecordID(bytes.Repeat([]byte{0xff}, len(wire.RecordID{})))

// comparison is the result of comparing one page of listings with the target's.
type comparison struct {
	end               wire.RecordID // the last record ID that the comparison covers
	targetState       wire.State    // of the partition
	activeSourceCount int
	differences       []difference       // records for which too few sources agree with the target
	missed            []difference       // records of which more than b sources have a version that the target lacks
	excluded          []excludedVersions // of the target
	decided           []wire.RecordID    // undecided records of an active target for which enough do
	openCount         int                // differences that at most b sources cause, or that are undecidable
	hasVouchedRecord  bool               // b+1 members list some record
	hasAllReplies     bool               // every server has sent its listing or failed
	isFull            bool               // no further listing would extend the page, or a correct source's page ends within it
}

// difference is a record on which the target lacks a version.
type difference struct {
	record      wire.RecordID
	targetState wire.State
	vouched     []wire.Version // versions that b+1 members list and the target lacks
	unconfirmed wire.Version   // see findUnconfirmedVersion

	isUndecidable bool
	// mayBeTruncated means that targetState may be incomplete only because the target's listing omits pending versions.
	mayBeTruncated bool
	// needsRecoveringSources means that the rule allows them, and that the active ones that sent listings cannot decide the record.
	needsRecoveringSources bool
}

// makesProgress is false if Byzantine listings alone could have set the end of the page.
func (c *comparison) makesProgress() bool { return c.end == lastRecordID || c.hasVouchedRecord }

// mayActiveSourcesDecide is false if a read with only the active sources would merely use up its timeout.
func (c *comparison) mayActiveSourcesDecide(found difference, rule sourceRule) bool {
	return c.activeSourceCount >= rule.Exclusion && (!found.needsRecoveringSources || !c.hasAllReplies)
}

// compareListings compares listings up to the furthest record that enough sources and the target
// have reached. It returns nil if too few sources replied. Only the first rule.GroupSize listings are sources.
func compareListings(listings []*wire.Reply, target int, rule sourceRule) *comparison {
	page := findCommonRange(listings[:rule.GroupSize], rule)
	if page == nil {
		return nil
	}
	if target != noMember {
		page.targetState = listings[target].State
		if end := getListingEnd(listings[target]); end.Compare(page.end) <= 0 {
			page.end, page.isFull = end, true
		}
	}
	for record, entries := range iterateRecords(listings, page.end) {
		page.compareRecord(record, listings, entries, target, rule)
	}
	return page
}

// iterateRecords iterates, in ascending order, over the records up to end that any of listings has.
// With each it yields every listing's entry or nil, in a slice that it reuses.
func iterateRecords(listings []*wire.Reply, end wire.RecordID) iter.Seq2[wire.RecordID, []*wire.ListEntry] {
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

func findCommonRange(sources []*wire.Reply, rule sourceRule) *comparison {
	var activeEnds, mixedEnds []wire.RecordID
	for _, listing := range sources {
		if listing == nil || listing.State != wire.StateActive && listing.State != wire.StateRecovering {
			continue
		}
		mixedEnds = append(mixedEnds, getListingEnd(listing))
		if listing.State == wire.StateActive {
			activeEnds = append(activeEnds, getListingEnd(listing))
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
	if rule.allowsRecovering {
		addCandidate(mixedEnds, rule.GetRecoveryExclusion())
	}
	if len(candidates) == 0 {
		return nil
	}
	page := &comparison{end: slices.MaxFunc(candidates, wire.RecordID.Compare), activeSourceCount: len(activeEnds)}
	endedCount := len(slices.DeleteFunc(mixedEnds, func(end wire.RecordID) bool { return end.Compare(page.end) > 0 }))
	page.isFull = page.end == lastRecordID || endedCount > rule.Faults
	return page
}

func getListingEnd(listing *wire.Reply) wire.RecordID {
	if !listing.Control.More {
		return lastRecordID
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

func (c *comparison) compareRecord(record wire.RecordID, listings []*wire.Reply, entries []*wire.ListEntry, target int, rule sourceRule) {
	targetEntry := &wire.ListEntry{}
	if target != noMember && entries[target] != nil {
		targetEntry = entries[target]
	}
	var sources tally
	listerCount := 0
	for member, listing := range listings[:rule.GroupSize] {
		if entry := entries[member]; entry != nil {
			listerCount++
			sources.add(max(listing.State, entry.State), covers(targetEntry, entry))
		} else if listing != nil && getListingEnd(listing).Compare(record) >= 0 {
			sources.add(listing.State, true)
		}
	}
	c.hasVouchedRecord = c.hasVouchedRecord || listerCount >= rule.Vouch
	targetState := max(c.targetState, targetEntry.State)
	found := difference{record: record, targetState: targetState}
	isCurrent, isMissed := rule.isEnough(sources), sources.differingCount > rule.Faults
	if rule.isCatchUp && targetState == wire.StateIncomplete {
		found.unconfirmed = findUnconfirmedVersion(targetEntry, listings, entries, rule)
		isCurrent = isCurrent && found.unconfirmed.IsZero()
		found.mayBeTruncated = c.targetState != wire.StateIncomplete && len(targetEntry.Pending) > 0
	}
	if !isCurrent || isMissed {
		found.vouched = slices.DeleteFunc(findVouchedVersions(selectCompleteEntries(listings, entries[:rule.GroupSize]), rule.Vouch), func(version wire.Version) bool {
			return holdsVersion(targetEntry.Committed, targetEntry.Pending, version) ||
				isOvertakenByEdit(record, version, listings[:rule.GroupSize], entries, rule.Thresholds)
		})
	}
	if versions := findExcludedVersions(targetEntry, listings[:rule.GroupSize], entries, rule.Exclusion); len(versions) > 0 {
		c.excluded = append(c.excluded, excludedVersions{record, versions})
	}
	if isMissed {
		c.missed = append(c.missed, found)
	}
	switch {
	case !isCurrent:
		isUndecidableWith := func(allowsRecovering bool) bool {
			readRule := sourceRule{Thresholds: rule.Thresholds, allowsRecovering: allowsRecovering}
			return isUndecidable(record, listings[:rule.GroupSize], entries[:rule.GroupSize], readRule)
		}
		found.isUndecidable = rule.isCatchUp && isUndecidableWith(true)
		found.needsRecoveringSources = rule.allowsRecovering && isUndecidableWith(false)
		if c.differences = append(c.differences, found); !isMissed || found.isUndecidable {
			c.openCount++
		}
	case c.targetState == wire.StateActive && targetState != wire.StateActive:
		c.decided = append(c.decided, record)
	}
}

// findUnconfirmedVersion returns the highest version of an incomplete target that at most b complete members hold.
func findUnconfirmedVersion(targetEntry *wire.ListEntry, listings []*wire.Reply, entries []*wire.ListEntry, rule sourceRule) (unconfirmed wire.Version) {
	pendingCount := 0
	if rule.followsRecovery {
		pendingCount = len(targetEntry.Pending)
	}
	for _, version := range listVersions(targetEntry, pendingCount) {
		holderCount := 0
		for _, entry := range selectCompleteEntries(listings, entries[:rule.GroupSize]) {
			if holdsVersion(entry.Committed, entry.Pending, version) {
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
