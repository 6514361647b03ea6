package recovery

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// buildSettledTable returns the request table of the administrator's choice, whose ETag is settled.
//
// The chosen value may contain the effect of any request in a candidate's table, so none of them may be evaluated again.
// Only a stable candidate proves an outcome. The other tables may be forged, so only their IDs are kept.
// The administrator's clock may be wrong, so the time of the stable candidate's last entry replaces now.
func buildSettledTable(candidates []StoredCandidate, settled wire.Version, now time.Time) requesttable.Table {
	table := requesttable.Table{Horizon: settled.Position(), LastConditional: settled.Position()}
	// The lowest candidate comes first, because only that one can be stable.
	var entriesByCandidate [][]requesttable.Entry
	var requests []requesttable.Entry
	proven := map[uint64]requesttable.Entry{}
	for _, candidate := range slices.Backward(candidates) {
		decoded, _ := requesttable.Decode(candidate.table) // A malformed table is forged, and has no requests.
		entriesByCandidate = append(entriesByCandidate, decoded.Entries)
		for _, entry := range append(decoded.Evicted.ListEntries(), decoded.Entries...) {
			if !candidate.isStable {
				entry.Outcome = requesttable.Unknown
			}
			requests = append(requests, entry)
		}
		for _, entry := range decoded.Entries {
			if candidate.isStable {
				proven[entry.ID] = entry
				now = time.Unix(int64(entry.UnixSeconds), 0)
			}
		}
	}
	isKept := selectNewestIDs(entriesByCandidate)
	table.Evicted.MergeAtLatestTime(slices.DeleteFunc(requests, func(request requesttable.Entry) bool { return isKept[request.ID] }), now)
	for _, listed := range slices.Concat(entriesByCandidate...) {
		if !isKept[listed.ID] {
			continue
		}
		delete(isKept, listed.ID)
		entry, isProven := proven[listed.ID]
		if !isProven {
			entry = requesttable.NewEntry(listed.ID, now, requesttable.Unknown, settled)
			entry.UnixSeconds = max(entry.UnixSeconds, listed.UnixSeconds) // The next writer lowers a forged time.
		}
		table.Entries = append(table.Entries, entry)
	}
	return table
}

// selectNewestIDs returns as many IDs as one table has entries. The candidates take turns, so a forged table displaces only its share.
func selectNewestIDs(entriesByCandidate [][]requesttable.Entry) map[uint64]bool {
	isSelected := map[uint64]bool{}
	for distance := 1; distance <= requesttable.MaxEntryCount; distance++ {
		for _, entries := range entriesByCandidate {
			if distance <= len(entries) && len(isSelected) < requesttable.MaxEntryCount {
				isSelected[entries[len(entries)-distance].ID] = true
			}
		}
	}
	return isSelected
}
