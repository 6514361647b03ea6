package replica

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Retained values keep each compacted segment on the disk for a while, so further compactions could use up every reserve.
func TestCompactionOfAMostlyLiveDiskRefusesNoWrite(t *testing.T) {
	const recordCount, valueBytes, segmentBytes = 4000, 2000, 256 << 10
	f := startSpaceFixture(t, segmentBytes, 1<<40)
	for recordNumber := range recordCount {
		f.requireWrite(recordNumber, valueBytes)
		f.maintainUntilIdle()
	}
	const spareBytes = 9 << 19
	f.getFS().SetAvailableBytes(spareBytes)
	lowestAvailableBytes := int64(spareBytes)
	for index := range 3 * recordCount {
		requireEqual(t, "status", f.tryWrite(pki.RoleClient, f.random.IntN(recordCount), valueBytes), wire.StatusOK)
		f.now += 20 * time.Millisecond
		for hasWork := index%5 == 0; hasWork; hasWork = f.NeedsMaintenance() {
			requireNoError(t, f.Maintain(f.now))
			availableBytes, _ := f.getFS().GetAvailableBytes()
			lowestAvailableBytes = min(lowestAvailableBytes, availableBytes)
		}
	}
	requireEqual(t, "the manifest has kept its reserve", lowestAvailableBytes > 4*segmentBytes, true)
	f.requireReadableAfterRestart()
}

// Release 0.7.0 left disks without a free byte, and with segments whose values it had all copied.
func TestFullDiskWithAnUnusedSegmentRecovers(t *testing.T) {
	for _, valueBytes := range []int{100, 2000} {
		const segmentBytes = 256 << 10
		recordCount := 20 * segmentBytes / (valueBytes + 540)
		f := startSpaceFixture(t, segmentBytes, -1)
		for index := range 2 * recordCount { // No time passes, so the replaced values stay live until the restart.
			f.requireWrite(index%recordCount, valueBytes)
			f.maintainUntilIdle()
		}
		f.reopenAfterFailure()
		f.getFS().SetAvailableBytes(0)
		f.activateAll()
		f.runFor(2 * time.Second)
		requireNoError(t, f.Err())
		f.requireWrite(0, valueBytes)
		f.requireReadableAfterRestart()
	}
}
