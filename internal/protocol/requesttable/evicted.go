package requesttable

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
)

const (
	idBytes = 8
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
	serial  uint64 // at least that of each request
	outcome Outcome
	ids     []byte // big-endian, in ascending order
}

func (g *requestGroup) countIDs() int { return len(g.ids) / idBytes }

func (g *requestGroup) getID(index int) uint64 { return binary.BigEndian.Uint64(g.ids[index*idBytes:]) }

func (g *requestGroup) hasWildcard() bool { return g.getID(0) == wildcardID }

func (g *requestGroup) searchID(id uint64) (index int, isFound bool) {
	return sort.Find(g.countIDs(), func(index int) int { return cmp.Compare(id, g.getID(index)) })
}

// AddEntry keeps the ID and outcome of entry until it expires.
func (e *EvictedRequests) AddEntry(entry *Entry) {
	groupIndex := slices.IndexFunc(*e, func(group requestGroup) bool {
		return group.serial == entry.Serial && group.outcome == entry.Outcome
	})
	if groupIndex < 0 {
		groupIndex = len(*e)
		*e = append(*e, requestGroup{serial: entry.Serial, outcome: entry.Outcome})
	}
	group := &(*e)[groupIndex]
	index, _ := group.searchID(entry.ID)
	group.ids = slices.Insert(group.ids, index*idBytes, binary.BigEndian.AppendUint64(nil, entry.ID)...)
}

// FindOutcome finds every ID, with the outcome Unknown, while e has the wildcard.
func (e *EvictedRequests) FindOutcome(id uint64) (outcome Outcome, isFound bool) {
	hasWildcard := false
	for _, group := range *e {
		if _, isFound := group.searchID(id); isFound {
			return group.outcome, true
		}
		hasWildcard = hasWildcard || group.hasWildcard()
	}
	return Unknown, hasWildcard
}

// ListEntries returns entries without ETags.
func (e *EvictedRequests) ListEntries() (entries []Entry) {
	for _, group := range *e {
		for index := range group.countIDs() {
			entries = append(entries, Entry{ID: group.getID(index), Serial: group.serial, Outcome: group.outcome})
		}
	}
	return entries
}

// MergeEntries adds those of entries that e lacks, with serial. An ID that occurs twice keeps its first outcome.
// If the result exceeds MaxRetainedCount, the wildcard replaces all requests.
func (e *EvictedRequests) MergeEntries(entries []Entry, serial uint64) {
	if len(entries) == 0 {
		return
	}
	existing := e.ListEntries()
	entries = slices.Concat(existing, entries)
	for index := len(existing); index < len(entries); index++ {
		entries[index].Serial = serial
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.ID, b.ID) })
	*e = nil
	for addedCount := 1; len(entries) > 0; addedCount++ {
		merged := entries[0]
		for ; len(entries) > 0 && entries[0].ID == merged.ID; entries = entries[1:] {
			merged.Serial = max(merged.Serial, entries[0].Serial)
		}
		e.AddEntry(&merged)
		if addedCount+groupHeaderSlotCount*len(*e) > MaxRetainedCount {
			*e = nil
			e.AddWildcard(serial)
			return
		}
	}
}

// AddWildcard gives every unanchored request without an entry the outcome Unknown, until serial expires.
func (e *EvictedRequests) AddWildcard(serial uint64) {
	e.AddEntry(&Entry{ID: wildcardID, Serial: serial, Outcome: Unknown})
}

// countSlots returns the encoded size of e in IDs, so that MaxRetainedCount bounds the size of a table.
func (e *EvictedRequests) countSlots() (count int) {
	for _, group := range *e {
		count += groupHeaderSlotCount + group.countIDs()
	}
	return count
}
