package terms

import (
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file finds the partitions in which returned directories have missed no write (docs/recovery.md, "Replaced directories").
//
// A replacement accepts a write only with a floor, which is above the term of the directory that it replaces. A floor is set
// only once b+1 members that have kept their terms have reached it, so the first such floor leaves its term on a correct
// member's original directory. If all members are on those directories and have one term, there was no such floor.
// A command sets floors without such members, but only in the lowest term of a map that it has signed.

// hasUnchangedTerms reports whether all members have one unchanged term, in reports that were requested after the last restart of any.
func (p *partition) hasUnchangedTerms() bool {
	var restartedBy requestNumber
	for index := range p.members {
		restartedBy = max(restartedBy, p.members[index].needsFloorAfter)
	}
	for index := range p.members {
		m := &p.members[index]
		if m.reportedBy <= restartedBy || m.isUnfenced() || !m.report.IsUnchanged || m.report.Term != p.members[0].report.Term {
			return false
		}
	}
	return p.members[0].report.Term >= p.minTerm
}

func (m *member) needsReinstatement() bool {
	return m.report.IsReinstatable() && m.partition.hasUnchangedTerms()
}

func newReinstateRequest(s *server, members []*member) *wire.Request {
	return &wire.Request{Kind: wire.KindReinstate, Reinstate: &wire.ReinstateRequest{BootID: s.bootID, Partitions: listPartitions(members)}}
}
