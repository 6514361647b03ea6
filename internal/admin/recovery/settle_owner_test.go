package recovery

import (
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// The related IDs of one record in 2^20 include one that looks like a chunk's. If that were
// the owner, settle would activate the record itself as an unused ID, which then reads as absent.
func TestIDLikeAChunksDoesNotOwnAnUndecidedRecord(t *testing.T) {
	chunk := requesttable.GetChunkID(wire.RecordID{}, wire.ChunkAddress{})
	record := chunk
	record[len(record)-1]++
	for name, test := range map[string]struct {
		undecidedIDs, keyedIDs []wire.RecordID // the first of undecidedIDs is settled
		expected               wire.RecordID   // zero if no owner is proven
	}{
		"a chunk":                    {undecidedIDs: []wire.RecordID{chunk}, expected: chunk},
		"a record with its key":      {undecidedIDs: []wire.RecordID{record}, keyedIDs: []wire.RecordID{record}, expected: record},
		"a record without its key":   {undecidedIDs: []wire.RecordID{record}},
		"a forgery next to a record": {undecidedIDs: []wire.RecordID{chunk, record}},
	} {
		page := &wire.Reply{Control: &wire.ControlReply{}}
		page.State = wire.StateActive
		for _, id := range test.undecidedIDs {
			page.Control.Entries = append(page.Control.Entries, wire.ListEntry{Record: id, State: wire.StateIncomplete})
		}
		group := &groupSurvey{survey: &survey{clusterMap: &cluster.Map{}}, Thresholds: quorum.Thresholds{GroupSize: 1, Vouch: 1}}
		s := settlement{
			groupSurvey: group, record: test.undecidedIDs[0], pages: []*wire.Reply{page}, options: SettleOptions{KeyedIDs: test.keyedIDs},
		}
		if owner, isIdentified := s.findOwner(); owner != test.expected || isIdentified != (owner != wire.RecordID{}) {
			t.Errorf("%s: findOwner returned %s and %t, expected %s", name, owner, isIdentified, test.expected)
		}
	}
}
