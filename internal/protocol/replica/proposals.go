package replica

import (
	"cmp"
	"slices"

	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
)

// listOpenProposals returns the accepted registers whose highest version is an open proposal.
// Beyond the limit it prefers those from the request's partition on, in cyclic order.
func (r *Replica) listOpenProposals(control *wire.ControlRequest) (entries []wire.ListEntry) {
	maxCount := int(min(cmp.Or(control.Limit, wire.PolledProposalCount), wire.MaxListedProposalCount))
	members, firstIndex := *r.members.Load(), 0
	if len(control.Partitions) > 0 {
		firstIndex, _ = slices.BinarySearch(members, control.Partitions[0])
	}
	compareEntries := func(a, b wire.ListEntry) int { return a.Record.Compare(b.Record) }
	for offset := 0; offset < len(members) && len(entries) < maxCount; offset++ {
		previousCount := len(entries)
		entries = r.partitions[members[(firstIndex+offset)%len(members)]].appendOpenProposals(entries)
		slices.SortFunc(entries[previousCount:], compareEntries)
	}
	entries = entries[:min(len(entries), maxCount)]
	slices.SortFunc(entries, compareEntries)
	return entries
}

func (p *partition) appendOpenProposals(entries []wire.ListEntry) []wire.ListEntry {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	appendIfOpen := func(id wire.RecordID) {
		highest, _ := p.getHighest(id)
		if current := p.committed.getVersion(conditional.GetRecordID(id, highest.version)); conditional.IsOpenProposal(highest.version, current.version) {
			entries = append(entries, wire.ListEntry{Record: id, Committed: highest.version})
		}
	}
	for id := range p.committed.proposals {
		appendIfOpen(id)
	}
	for id := range p.pending {
		if _, isVisited := p.committed.proposals[id]; !isVisited {
			appendIfOpen(id)
		}
	}
	return entries
}

// trackProposal keeps recordTable.proposals in step with the committed version of id.
func (t *recordTable) trackProposal(id wire.RecordID, committed wire.Version) {
	if !conditional.IsProposal(committed) {
		delete(t.proposals, id)
		return
	}
	if t.proposals == nil {
		t.proposals = map[wire.RecordID]struct{}{}
	}
	t.proposals[id] = struct{}{}
}
