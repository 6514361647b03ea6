package recovery

import (
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// A listing marks a record as incomplete if it omits pending versions. This file tells such an entry from a lost record.

// rereadTruncatedRecords returns the result of rereadCopies for each record up to end whose entry may be truncated.
func (p *partitionRecovery) rereadTruncatedRecords(pages []*wire.Reply, end wire.RecordID) (map[wire.RecordID]copies, error) {
	var records []wire.RecordID
	for record, entries := range verdict.IterateRecords(pages[:p.GroupSize], end) {
		for member, entry := range entries {
			if mayBeTruncated(pages[member], entry) {
				records = append(records, record)
				break
			}
		}
	}
	reread := map[wire.RecordID]copies{}
	return reread, task.RunEach(p.recovery.copySlots, records, func(record wire.RecordID) error {
		reread[record] = p.rereadCopies(pages, record)
		return p.env.Err()
	})
}

func mayBeTruncated(page *wire.Reply, entry *wire.ListEntry) bool {
	return entry != nil && page.State == wire.StateActive && entry.State == wire.StateIncomplete && len(entry.Pending) > 0
}

// rereadCopies is getCopies, with a Read reply in place of each truncated entry of an active record. The reply has the state
// and the highest versions of one moment. It omits lower versions too, so it excludes only those above its highest.
func (p *partitionRecovery) rereadCopies(pages []*wire.Reply, record wire.RecordID) copies {
	c := getCopies(pages, record)
	p.RunFanOut(remote.FanOut{
		Servers: p.servers[:p.GroupSize],
		GetRequest: func(member int) *wire.Request {
			if !mayBeTruncated(pages[member], c[member]) {
				return nil
			}
			return &wire.Request{Kind: wire.KindRead, Map: p.clusterMap.ID(), Record: record}
		},
		HandleReply: func(member int, reply *wire.Reply) {
			if reply != nil && reply.State == wire.StateActive {
				c[member] = &wire.ListEntry{Record: record, Committed: reply.Committed, Pending: reply.Versions}
			}
		},
	})
	return c
}
