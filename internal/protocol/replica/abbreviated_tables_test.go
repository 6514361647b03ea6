package replica

import (
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestAbbreviatedTableIsStoredWhole(t *testing.T) {
	f := startBallotFixture(t)
	var table requesttable.Table
	table.Evicted.AddEntry(&requesttable.Entry{ID: 1})
	base := attachTable(newPlainStore(newBallot(1, 1), 1), table.Encode())
	table.Evicted.AddEntry(&requesttable.Entry{ID: 2, UnixSeconds: 100})
	whole := attachTable(newPlainStore(newBallot(2, 1), 2), table.Encode())
	knownGroups := requesttable.NewReference(base.Table).GroupHashes
	abbreviated := whole
	abbreviated.Table = requesttable.AbbreviateTable(whole.Table, knownGroups)

	f.requireStatus(pki.RoleClient, abbreviated, wire.StatusMissingGroup)
	f.completeWrite(base)
	f.completeWrite(abbreviated)
	f.restartWithFloors()
	f.requirePayload(whole)
	reply := f.callAsClient(wire.Request{Kind: wire.KindRead, Record: testRecord, TableChoice: wire.TableAny, KnownGroups: knownGroups})
	requireEqual(t, "table of the reply", string(reply.Table), string(abbreviated.Table))
}
