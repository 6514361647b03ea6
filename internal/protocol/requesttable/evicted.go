package requesttable

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"time"
)

const (
	idBytes = 8
	// groupSeconds is the precision of an evicted request's time. It is a power of two.
	groupSeconds = 32
	// groupHeaderSlotCount is the size of an encoded group's other fields, in IDs, rounded up.
	groupHeaderSlotCount = 2
	// wildcardID stands for requests whose IDs are lost, and matches every ID. No request has it.
	wildcardID = 0
)

// EvictedRequests holds the IDs and outcomes of the entries that were evicted before they expired.
// They stay encoded, because a busy record has so many that decoding them would delay each write.
type EvictedRequests []requestGroup

// requestGroup holds the requests that have one outcome and expire together.
type requestGroup struct {
	unixSeconds uint32 // at or after the time of each request
	outcome     Outcome
	ids         []byte // big-endian, in ascending order
}

func (g *requestGroup) countIDs() int { return len(g.ids) / idBytes }

func (g *requestGroup) getID(index int) uint64 { return binary.BigEndian.Uint64(g.ids[index*idBytes:]) }

func (g *requestGroup) searchID(id uint64) (index int, isFound bool) {
	return sort.Find(g.countIDs(), func(index int) int { return cmp.Compare(id, g.getID(index)) })
}

// AddEntry keeps the ID and outcome of entry until it expires.
func (e *EvictedRequests) AddEntry(entry *Entry) {
	unixSeconds := entry.UnixSeconds | (groupSeconds - 1)
	groupIndex := slices.IndexFunc(*e, func(group requestGroup) bool {
		return group.unixSeconds == unixSeconds && group.outcome == entry.Outcome
	})
	if groupIndex < 0 {
		groupIndex = len(*e)
		*e = append(*e, requestGroup{unixSeconds: unixSeconds, outcome: entry.Outcome})
	}
	group := &(*e)[groupIndex]
	index, _ := group.searchID(entry.ID)
	group.ids = slices.Insert(group.ids, index*idBytes, binary.BigEndian.AppendUint64(nil, entry.ID)...)
}

// FindOutcome ignores the requests that have expired at now.
func (e *EvictedRequests) FindOutcome(id uint64, now time.Time) (outcome Outcome, isFound bool) {
	hasWildcard := false
	for _, group := range *e {
		if isExpired(group.unixSeconds, now) {
			continue
		}
		if _, isFound := group.searchID(id); isFound {
			return group.outcome, true
		}
		hasWildcard = hasWildcard || group.getID(0) == wildcardID
	}
	return Unknown, hasWildcard
}

// ListEntries returns entries without ETags.
func (e *EvictedRequests) ListEntries() (entries []Entry) {
	for _, group := range *e {
		for index := range group.countIDs() {
			entries = append(entries, Entry{ID: group.getID(index), UnixSeconds: group.unixSeconds, Outcome: group.outcome})
		}
	}
	return entries
}

// MergeEntries adds those of entries that need retention at now. An ID that occurs twice keeps its first outcome and
// its latest time. If the result exceeds MaxRetainedCount, every ID has the outcome Unknown for one Retention instead.
func (e *EvictedRequests) MergeEntries(entries []Entry, now time.Time) {
	if len(entries) == 0 {
		return
	}
	entries = slices.DeleteFunc(slices.Concat(e.ListEntries(), entries), func(entry Entry) bool { return !entry.needsRetention(now) })
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.ID, b.ID) })
	*e = nil
	for addedCount := 1; len(entries) > 0; addedCount++ {
		merged, minAge := entries[0], Retention
		for ; len(entries) > 0 && entries[0].ID == merged.ID; entries = entries[1:] {
			minAge = min(minAge, computeAge(entries[0].UnixSeconds, now))
		}
		// A forged time in the future must not occupy the table for longer than Retention.
		merged.UnixSeconds = uint32(now.Add(-max(minAge, 0)).Unix())
		e.AddEntry(&merged)
		if addedCount+groupHeaderSlotCount*len(*e) > MaxRetainedCount {
			*e = nil
			e.AddEntry(&Entry{ID: wildcardID, UnixSeconds: uint32(now.Unix()), Outcome: Unknown})
			return
		}
	}
}

// MergeAtLatestTime is MergeEntries for a caller that knows only a time earliestNow that has passed. It gives all
// entries that need retention then the latest of their times, which the next writer lowers if it is forged.
func (e *EvictedRequests) MergeAtLatestTime(entries []Entry, earliestNow time.Time) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return !entry.needsRetention(earliestNow) })
	latest := earliestNow
	for _, entry := range entries {
		if at := earliestNow.Add(min(-computeAge(entry.UnixSeconds, earliestNow), maxLeadSeconds*time.Second)); at.After(latest) {
			latest = at
		}
	}
	for index := range entries {
		entries[index].UnixSeconds = uint32(latest.Unix())
	}
	e.MergeEntries(entries, latest)
}

// countSlots returns the encoded size of the groups that have not expired at now, in IDs.
func (e *EvictedRequests) countSlots(now time.Time) (count int) {
	for _, group := range *e {
		if !isExpired(group.unixSeconds, now) {
			count += groupHeaderSlotCount + group.countIDs()
		}
	}
	return count
}

func (e *EvictedRequests) removeExpired(now time.Time) {
	*e = slices.DeleteFunc(*e, func(group requestGroup) bool { return isExpired(group.unixSeconds, now) })
}
