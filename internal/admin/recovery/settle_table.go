package recovery

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// maxClockErrorSeconds, 8 years, limits how far a forged time can move the others.
const maxClockErrorSeconds = 1 << 28

// buildSettledTable returns the request table of the administrator's choice, whose ETag is settled.
//
// The chosen value may contain the effect of any request in a candidate's table, so none of them may be evaluated again.
// Only a stable candidate proves an outcome. The other tables may be forged, so only their IDs are kept.
func buildSettledTable(candidates []StoredCandidate, settled wire.Version, now time.Time) requesttable.Table {
	table := requesttable.Table{Horizon: settled.Position(), LastConditional: settled.Position()}
	now = findPastTime(candidates, now)
	// The lowest candidate comes first, because only that one can be stable.
	var entriesByCandidate [][]requesttable.Entry
	var requests []requesttable.Entry
	proven := map[uint64]requesttable.Entry{}
	leadSeconds := map[uint64]int32{} // how far the latest time of each ID is ahead of now
	for _, candidate := range slices.Backward(candidates) {
		decoded, _ := requesttable.Decode(candidate.table) // A malformed table is forged, and has no requests.
		decoded.RemoveStamp()
		entriesByCandidate = append(entriesByCandidate, decoded.Entries)
		for _, entry := range append(decoded.Evicted.ListEntries(), decoded.Entries...) {
			if !candidate.isStable {
				entry.Outcome = requesttable.Unknown
			}
			requests = append(requests, entry)
			leadSeconds[entry.ID] = max(leadSeconds[entry.ID], min(int32(entry.UnixSeconds-uint32(now.Unix())), 2*maxClockErrorSeconds))
		}
		for _, entry := range decoded.Entries {
			if candidate.isStable {
				proven[entry.ID] = entry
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
			entry.UnixSeconds += uint32(leadSeconds[listed.ID]) // The next writer lowers a forged time.
		}
		table.Entries = append(table.Entries, entry)
	}
	table.RaiseTimesToLatest(now)
	return table
}

// findPastTime returns a time that has passed, although the administrator's clock, which shows now, may be wrong.
// That is the time of the stable candidate's last entry, or else the earliest of now and the other candidates' last entries.
func findPastTime(candidates []StoredCandidate, now time.Time) time.Time {
	earliest := now
	for _, candidate := range slices.Backward(candidates) {
		decoded, _ := requesttable.Decode(candidate.table)
		if len(decoded.Entries) == 0 {
			continue
		}
		lastTime := time.Unix(int64(decoded.Entries[len(decoded.Entries)-1].UnixSeconds), 0)
		if candidate.isStable {
			return lastTime
		}
		if lastTime.Before(earliest) && now.Sub(lastTime) < maxClockErrorSeconds*time.Second {
			earliest = lastTime
		}
	}
	return earliest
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
