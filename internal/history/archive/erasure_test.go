package archive

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

func (a testArchive) eraseRecord(record wire.RecordID, tombstone wire.Version) {
	a.group.check(a.eraseValues(a.group.Context(), []history.Erasure{{Record: record, Below: tombstone}}))
}

func TestArchiveThatIsCutOffDuringAnErasureStoresNoFailedWrite(t *testing.T) {
	g := newTestGroup(t)
	a, control := g.openArchive(), g.openArchive()
	first := g.writeValue(testRecord, 1)
	failed := g.storeValue(allMembers[:3], testRecord, 9)
	unknownRecord := wire.RecordID{2}
	failedOfUnknownKey := g.storeValue(allMembers[:3], unknownRecord, 1)
	otherRecord := wire.RecordID{3}
	other := g.writeValue(otherRecord, 1)
	tombstone := g.writeValue(testRecord, 2)
	a.readJournals(allMembers[:1])
	a.eraseRecord(testRecord, tombstone)

	for _, erasing := range []testArchive{a, a.restartAfterKill()} {
		erasing.readJournals(allMembers)
		erasing.checkValues(testRecord, tombstone)
		erasing.checkValues(unknownRecord)
		erasing.checkValues(otherRecord, other)
	}
	control.readJournals(allMembers)
	control.checkValues(testRecord, failed, tombstone, first)
	control.checkValues(unknownRecord, failedOfUnknownKey)

	later := g.storeValue(allMembers[:3], testRecord, 3)
	a.readJournals(allMembers)
	a.checkValues(testRecord, later, tombstone)
}

func TestWriteDuringAnErasureIsStoredWithItsCommit(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	version := g.storeValue(allMembers, testRecord, 1)
	g.check(a.Erase(t.Context(), nil))
	a.readJournals(allMembers)
	a.checkValues(testRecord)
	g.commitVersion(testRecord, version)
	a.readJournals(allMembers)
	a.checkValues(testRecord, version)
}

func TestNewArchiveStoresNoValueFromBeforeItsStart(t *testing.T) {
	g := newTestGroup(t)
	g.openArchive()
	g.writeValue(testRecord, 1) // An erasure may have followed, which a lying or cut-off member ignores.
	second := g.openArchive()
	later := g.writeValue(testRecord, 3)
	second = second.restartAfterKill()
	second.readJournals(allMembers)
	second.checkValues(testRecord, later)
}

func TestRepeatedErasureAfterLostDisksKeepsOnlyLaterWrites(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	g.writeValue(testRecord, 5)
	for _, counter := range []uint64{6, 1} {
		tombstone := g.writeValue(testRecord, counter)
		a.readJournals(allMembers)
		a.eraseRecord(testRecord, tombstone)
	}
	tombstone := a.queryRecord(testRecord).Entries[2].ETag
	later := g.writeValue(testRecord, 2)
	a = a.restartAfterKill()
	a.readJournals(allMembers)
	a.checkValues(testRecord, later, tombstone)
}

func TestScanReturnsTheHighestValueOfEachRecord(t *testing.T) {
	f := newDatabaseFixture(t)
	for _, id := range []versionID{
		{wire.RecordID{1}, wire.Version{Counter: 1}}, {wire.RecordID{2}, wire.Version{Counter: 2}},
		{wire.RecordID{2}, wire.Version{Counter: 3}}, {wire.RecordID{3}, wire.Version{Counter: 4}},
	} {
		f.check(f.addValue(id, startTime, make([]byte, maxPageBytes/2)))
	}
	first, err := f.scanValues(history.ScanQuery{})
	f.check(err)
	second, err := f.scanValues(history.ScanQuery{Cursor: first.Next})
	f.check(err)
	lower, err := f.scanValues(history.ScanQuery{Cursor: first.Values[1].Lower, IsSingle: true})
	f.check(err)
	var counters, countersWithLower []uint64
	for _, value := range slices.Concat(first.Values, second.Values, lower.Values) {
		counters = append(counters, value.ETag.Counter)
		if value.Lower != nil {
			countersWithLower = append(countersWithLower, value.ETag.Counter)
		}
	}
	if !slices.Equal(counters, []uint64{4, 3, 1, 2}) || !slices.Equal(countersWithLower, []uint64{3}) || second.Next != nil {
		t.Errorf("the pages have the counters %v, and %v have a lower value; expected [4 3 1 2] and [3]", counters, countersWithLower)
	}
}

// 0.6 archive-6.
func TestWriteBelowAnErasureIsKeptAfterARecovery(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	erased := g.writeValue(testRecord, 5)
	tombstone := g.writeValue(testRecord, 6)
	a.readJournals(allMembers)
	a.eraseRecord(testRecord, tombstone)
	g.beginGeneration()
	restored := g.writeValue(testRecord, 1)
	g.commitVersion(testRecord, erased)
	a = a.restartAfterKill()
	a.readJournals(allMembers)
	a.checkValues(testRecord, tombstone, restored)
}

func TestLateErasureSparesOnlyVersionsThatHaveFollowedItsTombstone(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	g.writeValue(testRecord, 8) // The recovery loses it.
	a.readJournals(allMembers)
	g.beginGeneration()
	a.readJournals(allMembers)
	g.writeValue(testRecord, 1)
	g.storeValue(allMembers[:3], testRecord, 9)
	tombstone, later := g.writeValue(testRecord, 2), g.writeValue(testRecord, 3)
	a.readJournals(allMembers)
	g.check(a.eraseValues(t.Context(), []history.Erasure{{Record: testRecord, Below: tombstone, KeepsLaterVersions: true}}))
	a.checkValues(testRecord, later, tombstone)
}

func TestErasureDigestIsStoredOnlyByTheProcessThatHasErased(t *testing.T) {
	g := newTestGroup(t)
	a := g.openArchive()
	state, err := a.ExchangeErasureState(history.ErasureState{})
	g.check(err)
	state.Digest = wire.RecordID{7}
	restarted := a.restartAfterKill()
	if _, err := restarted.ExchangeErasureState(state); err == nil || restarted.queryRecord(testRecord).ErasureDigest == state.Digest {
		t.Errorf("another process has accepted the digest, error %v", err)
	}
	_, err = a.ExchangeErasureState(state)
	if digest := a.restartAfterKill().queryRecord(testRecord).ErasureDigest; err != nil || digest != state.Digest {
		t.Errorf("after a kill the digest is %v, error %v; expected %v", digest, err, state.Digest)
	}
}

// s1erase-8
func TestRepeatedErasureSparesLaterCommitsOfAnEarlierRelease(t *testing.T) {
	for name, hasAppliedTombstone := range map[string]bool{"applied tombstone": true, "missed tombstone": false} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t)
			a := g.openArchive()
			g.beginGeneration()
			a.readJournals(allMembers)
			g.writeValue(testRecord, 1)
			tombstone := g.writeValue(testRecord, 2)
			a.readJournals(allMembers)
			if hasAppliedTombstone {
				a.eraseRecord(testRecord, tombstone)
			}
			later := g.writeValue(testRecord, 3)
			a.readJournals(allMembers)
			commitWithoutEpoch := make([]byte, 8)
			g.check(a.database.Set(encodeFactKey(versionID{testRecord, later.ETag()}, factCommitted), commitWithoutEpoch, pebble.NoSync))
			g.check(a.eraseValues(t.Context(), []history.Erasure{{Record: testRecord, Below: tombstone, KeepsLaterVersions: true}}))
			if hasAppliedTombstone {
				a.checkValues(testRecord, later, tombstone)
			} else {
				a.checkValues(testRecord, tombstone)
			}
		})
	}
}
