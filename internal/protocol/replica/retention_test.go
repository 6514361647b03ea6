package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

func TestRetentionKeepsVersionsWithOneHashApart(t *testing.T) {
	const versionCount = 3*retentionBlockSize + 1
	f := startFixture(t, newOptions(t))
	getVersion := func(index int) wire.Version { // The hash omits the end of the digest.
		return wire.Version{Counter: uint64(index % 2), Digest: [32]byte{31: byte(index)}}
	}
	isRetained := make([]bool, versionCount)
	requireRetained := func() {
		t.Helper()
		for index, expected := range isRetained {
			value := f.retention.findVersion(wire.RecordID{}, getVersion(index)).payload.Value
			if expected != (len(value) == 1) || (expected && value[0] != byte(index)) {
				t.Fatalf("version %d has the value %v, and isRetained is %t", index, value, expected)
			}
		}
	}
	for index := range versionCount {
		held := heldVersion{storedVersion: storedVersion{version: getVersion(index)}, payload: storage.Payload{Value: []byte{byte(index)}}}
		f.retention.addVersion(time.Duration(index), wire.RecordID{}, held)
		isRetained[index] = true
	}
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(versionCount)[:versionCount/2] {
		f.retention.removeVersion(wire.RecordID{}, storedVersion{version: getVersion(index)})
		isRetained[index] = false
		requireRetained()
	}
	for index := range versionCount {
		f.retention.expireVersions(f.retention.duration + time.Duration(index))
		isRetained[index] = false
		requireRetained()
	}
	requireEqual(t, "the bytes in use", f.retention.usedBytes, 0)
}

func TestSupersededVersionStaysUntilItIsArchived(t *testing.T) {
	options, archiveLag := newOptions(t), time.Minute
	options.GetArchiveLag = func(time.Duration) time.Duration { return archiveLag }
	f := startFixture(t, options)
	version := wire.Version{Counter: 1}
	f.retention.addVersion(0, wire.RecordID{}, heldVersion{storedVersion: storedVersion{version: version}})
	isRetainedAt := func(now time.Duration) bool {
		requireEqual(t, "the error of Maintain", f.Maintain(now), nil)
		return f.retention.findVersion(wire.RecordID{}, version).version == version
	}
	requireEqual(t, "the retention while an archive lags", isRetainedAt(archiveLag), true)
	archiveLag = time.Second
	requireEqual(t, "the retention once it has caught up", isRetainedAt(time.Minute), false)
}

func TestUnarchivedVersionsExpireAboveTheDiskLimit(t *testing.T) {
	f := startFixture(t, newOptions(t))
	version := wire.Version{Counter: 1}
	f.retention.addVersion(0, wire.RecordID{}, heldVersion{storedVersion: storedVersion{version: version}})
	f.retention.diskBytes += maxUnarchivedDiskBytes + 1
	for now, expected := range []wire.Version{version, {}} {
		f.retention.expireArchivedVersions(time.Duration(now)*f.retention.duration, func(time.Duration) time.Duration { return time.Minute })
		requireEqual(t, "the retained version", f.retention.findVersion(wire.RecordID{}, version).version, expected)
	}
	f.retention.diskBytes = 0
}

func TestErasedRecordServesNoRetainedVersion(t *testing.T) {
	f := startFixture(t, newOptions(t))
	version := wire.Version{Counter: 1}
	f.retention.addVersion(0, wire.RecordID{}, heldVersion{storedVersion: storedVersion{version: version}})
	for committed, expected := range map[wire.Version]wire.Version{{Counter: 2}: version, wire.ErasureETag: {}} {
		held := f.findHeldVersion(nil, wire.RecordID{}, &version, &storedVersion{version: committed})
		requireEqual(t, "the version that Fetch finds", held.version, expected)
	}
}
