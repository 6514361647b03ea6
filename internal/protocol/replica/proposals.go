package replica

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
)

// listOpenProposals returns the lowest accepted registers whose highest version is an open proposal.
func (r *Replica) listOpenProposals(limit uint32) (entries []wire.ListEntry) {
	maxCount := int(min(limit, wire.MaxListedProposalCount))
	for _, index := range *r.members.Load() {
		if entries = r.partitions[index].appendOpenProposals(entries); len(entries) >= maxCount {
			break
		}
	}
	slices.SortFunc(entries, func(a, b wire.ListEntry) int { return a.Record.Compare(b.Record) })
	return entries[:min(len(entries), maxCount)]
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
