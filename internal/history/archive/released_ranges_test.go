package archive

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestValueInAReleasedRangeExpiresOnlyAfterItsReplacement(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	replaced, unchanged, unavailable := wire.RecordID{1}, wire.RecordID{1, 1}, wire.RecordID{255}
	versions := map[wire.RecordID]wire.Version{}
	for _, record := range []wire.RecordID{replaced, unchanged, unavailable} {
		versions[record] = g.writeValue(record, 1)
	}
	a.readJournals(allMembers)
	var kept wire.RecordRanges
	kept.Add(0)
	a.coverage.releaseRanges(kept.Invert(), a.getTime())
	g.writeValue(replaced, 2)
	delete(g.current, unavailable)
	a.readJournals(allMembers)

	checkedAt := time.Now()
	g.check(a.checkReleasedRanges(t.Context()))
	a.expireCommits(checkedAt)
	a.checkValues(replaced, versions[replaced])
	a.expireCommits(time.Now())
	a.checkValues(replaced)
	a.checkValues(unchanged, versions[unchanged])
	a.checkValues(unavailable, versions[unavailable])
}
