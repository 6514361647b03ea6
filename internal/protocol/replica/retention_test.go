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
