package fhirapi

import (
	"fmt"

	"pickett.example/maskstore/internal/util/rawjson"
)

// A client of the records can give several entries one identity. None of them gets the id of that identity,
// because a reference could then resolve to the wrong drug. An id by index would pass to another entry after a removal.

// assignDuplicateIDs derives the ids of entries, which share identity, from their contents, unless an update has stored one.
func (l *List) assignDuplicateIDs(identity string, entries []*entry) {
	storedIDCounts := map[string]int{}
	for _, e := range entries {
		storedIDCounts[e.getStoredEntryID()]++
	}
	nextNumbers := map[string]int{} // They tell only equal resources apart.
	for _, e := range entries {
		storedID := e.getStoredEntryID()
		if list, isServed := findList(e.resourceType, storedID); isServed && list == l.name && storedIDCounts[storedID] == 1 {
			e.id = storedID
			continue
		}
		content := e.stored.GetDescription().Digest.String()
		for e.id == "" || storedIDCounts[e.id] > 0 {
			e.id = l.name.formatID(e.resourceType, fmt.Sprintf("%s#%s#%d", identity, content, nextNumbers[content]))
			nextNumbers[content]++
		}
	}
}

// getStoredEntryID returns the member id of the Bundle's entry, and not that of its resource.
func (e *entry) getStoredEntryID() string {
	return rawjson.SplitObject(e.stored.EncodeOtherMembers()).GetString("id")
}

// preserveDuplicateID makes the id of e survive a change of its content.
func (l *List) preserveDuplicateID(e *entry) {
	if len(l.entriesByIdentity[e.getIdentity()]) > 1 {
		e.stored.SetOtherMembers(rawjson.Object{{Name: "id", Value: rawjson.QuoteString(e.id)}}.Append(nil))
	}
}
