package recovery

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// buildSettledTable returns the request table of the administrator's choice, whose ETag is settled.
//
// The chosen value may contain the effect of any request in a candidate's table, so none of them may be evaluated again.
// Only a stable candidate proves an outcome. The other tables may be forged, so only their IDs are kept.
// All requests age from now on.
func buildSettledTable(candidates []StoredCandidate, settled wire.Version, writer requesttable.Writer) requesttable.Table {
	// The lowest candidate comes first, because only that one can be stable.
	var tables []requesttable.Table
	var stable requesttable.Table
	var requests []requesttable.Entry
	for _, candidate := range slices.Backward(candidates) {
		decoded, _ := requesttable.Decode(candidate.table) // A malformed table is forged, and has no requests.
		tables = append(tables, decoded)
		if candidate.isStable {
			stable = decoded
		}
		for _, entry := range decoded.ListRequests() {
			if !candidate.isStable {
				entry.Outcome = requesttable.Unknown
			}
			requests = append(requests, entry)
		}
	}
	table := requesttable.Table{Horizon: settled.Position(), LastConditional: settled.Position()}
	table.AdvanceSerial(writer)
	isKept := selectNewestIDs(tables)
	isOmitted := func(request requesttable.Entry) bool { return isKept[request.ID] || request.IsAnchored }
	table.Evicted.MergeEntries(slices.DeleteFunc(slices.Clone(requests), isOmitted), table.Serial)
	for _, listed := range requests {
		if !isKept[listed.ID] {
			continue
		}
		delete(isKept, listed.ID)
		entry, isProven := stable.FindEntry(listed.ID)
		if !isProven {
			entry = requesttable.NewEntry(listed.ID, 0, requesttable.Unknown, settled)
		}
		entry.Serial = table.Serial
		table.Entries = append(table.Entries, entry)
	}
	table.AdoptChains(stable.Chains, tables)
	return table
}

// selectNewestIDs returns as many IDs as one table has entries. The tables take turns, so a forged one displaces only its share.
func selectNewestIDs(tables []requesttable.Table) map[uint64]bool {
	isSelected := map[uint64]bool{}
	for distance := 1; distance <= requesttable.MaxEntryCount; distance++ {
		for _, table := range tables {
			if distance <= len(table.Entries) && len(isSelected) < requesttable.MaxEntryCount {
				isSelected[table.Entries[len(table.Entries)-distance].ID] = true
			}
		}
	}
	return isSelected
}
