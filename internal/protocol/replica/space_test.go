package replica

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// spaceFixture writes as a client, and remembers what was acknowledged.
type spaceFixture struct {
	*fixture
	ballot       wire.RecordBallot // of the writes
	random       *rand.Rand
	counter      uint64
	acknowledged map[int]write
}

func startSpaceFixture(t *testing.T, segmentBytes int, availableBytes int64) *spaceFixture {
	options := newOptions(t)
	options.SegmentBytes = segmentBytes
	options.FS.(*memfs.FS).SetAvailableBytes(availableBytes)
	return &spaceFixture{fixture: startFixture(t, options), random: rand.New(rand.NewPCG(1, 1)), acknowledged: map[int]write{}}
}

func (f *spaceFixture) tryWrite(role pki.Role, recordNumber, valueBytes int) wire.Status {
	f.counter++
	w := newWriteWithValue(recordNumber, f.counter, bytes.Repeat([]byte{byte(f.counter)}, valueBytes))
	w.version.RecordBallot = f.ballot
	recorder := f.sendStore(role, w)
	if _ = f.Sync(f.now); recorder.reply.Status == wire.StatusOK {
		f.commit(w)
		f.acknowledged[recordNumber] = w
	}
	return recorder.reply.Status
}

// requireWrite retries for a second.
func (f *spaceFixture) requireWrite(recordNumber, valueBytes int) {
	f.t.Helper()
	for attempt := 0; f.tryWrite(pki.RoleClient, recordNumber, valueBytes) != wire.StatusOK; attempt++ {
		requireEqual(f.t, "a Store was refused for a second", attempt == 10, false)
		f.now += 100 * time.Millisecond
		f.maintainUntilIdle()
	}
}

func (f *spaceFixture) requireReadable() {
	f.t.Helper()
	for _, w := range f.acknowledged {
		reply := f.sendRead(pki.RoleClient, w.record)
		if reply.Status != wire.StatusOK || reply.ValueVersion.Less(w.version) {
			f.t.Fatalf("Read returned %v with version %v, expected at least %v", reply.Status, reply.ValueVersion, w.version)
		}
	}
}

func (f *spaceFixture) requireReadableAfterRestart() {
	f.t.Helper()
	f.reopenAfterFailure()
	f.requireAllStates(wire.StateRecovering)
	f.activateAll()
	f.maintainUntilIdle()
	f.requireReadable()
}

func TestOverwritesContinueOnDiskThatFillsWithSupersededValues(t *testing.T) {
	const recordCount, valueBytes = 200, 2000
	f := startSpaceFixture(t, 16<<10, recordCount*valueBytes*2)
	for index := range 3000 {
		f.requireWrite(f.random.IntN(recordCount), valueBytes)
		if index%20 == 0 {
			f.maintainUntilIdle()
		}
		if index%500 == 0 {
			f.requireReadableAfterRestart()
		}
	}
	f.requireReadable()
}

func TestDiskFullOfLiveDataServesReadsRepairsAndDeletions(t *testing.T) {
	f, recordCount := startSpaceFixture(t, 16<<10, 4<<20), 0
	for _, role := range []pki.Role{pki.RoleClient, pki.RoleRepair} {
		requireEqual(t, "status of the first Store of role "+role.String(), f.tryWrite(role, recordCount, 2000), wire.StatusOK)
		for ; f.tryWrite(role, recordCount+1, 2000) == wire.StatusOK; recordCount++ {
			if recordCount%100 == 0 { // lets the segments grow far beyond their size
				f.maintainUntilIdle()
			}
		}
		requireNoError(t, f.Err())
		requireEqual(t, "DiskFull", f.Status().DiskFull, true)
		f.requireReadableAfterRestart()
	}
	for _, recordNumber := range f.random.Perm(recordCount)[:recordCount/3] {
		f.requireWrite(recordNumber, 40)
	}
	for index := range recordCount / 6 {
		f.requireWrite(recordCount+1+index, 2000)
	}
	f.requireReadableAfterRestart()
}

// Another program fills the disk before each file operation of a workload in turn.
func TestReplicaServesReadsOnDiskFilledByAnotherProgram(t *testing.T) {
	for fillingIndex, operationCount := 1, 1; fillingIndex <= operationCount; fillingIndex++ {
		f := startSpaceFixture(t, 2048, -1)
		operationCount = 0
		f.getFS().SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationWrite {
				if operationCount++; operationCount >= fillingIndex {
					f.getFS().SetAvailableBytes(0) // It also takes whatever the replica frees.
				}
			}
			return nil
		})
		for index := 0; index < 40 && f.Err() == nil; index++ {
			f.tryWrite(pki.RoleClient, f.random.IntN(5), 500)
			f.now += time.Second
			_ = f.Maintain(f.now)
		}
		f.requireReadableAfterRestart()
		for _, w := range f.acknowledged {
			f.commit(w)
		}
		f.tryWrite(pki.RoleRepair, 0, 500)
		f.maintainUntilIdle()
		f.requireReadable()

		f.getFS().SetFault(nil)
		f.getFS().SetAvailableBytes(-1)
		f.requireWrite(0, 500)
		f.requireReadableAfterRestart()
	}
}

func TestWritesSlowDownBeforeDiskUsagePassesItsBound(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const recordCount, valueBytes = 100, 64 << 10
	const maxDiskBytes = recordCount*(valueBytes+350)*2 + 64<<20
	f, status := startSpaceFixture(t, 0, 1<<30), wire.StatusOK
	requireBound := func() {
		if availableBytes, _ := f.getFS().GetAvailableBytes(); 1<<30-availableBytes > maxDiskBytes {
			t.Fatalf("the files have %d bytes, expected at most %d", 1<<30-availableBytes, maxDiskBytes)
		}
	}
	for status == wire.StatusOK { // Compaction gets no time at all.
		status = f.tryWrite(pki.RoleClient, f.random.IntN(recordCount), valueBytes)
		requireBound()
	}
	requireEqual(t, "Store status", status, wire.StatusOverloaded)
	requireEqual(t, "DiskFull", f.Status().DiskFull, false)
	for range 50 {
		f.requireWrite(f.random.IntN(recordCount), valueBytes)
		requireBound()
	}
	f.requireReadable()
}

func TestRetainedValuesRaiseTheSizeLimitOnlyUpToItsCap(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const valueBytes, maxDiskBytes = 256 << 10, 130 << 20
	f := startSpaceFixture(t, 0, 1<<30)
	for f.tryWrite(pki.RoleClient, 0, valueBytes) == wire.StatusOK { // No time passes, so no retained value expires.
		if f.counter%64 == 0 {
			requireNoError(t, f.Maintain(f.now))
		}
		if availableBytes, _ := f.getFS().GetAvailableBytes(); 1<<30-availableBytes > maxDiskBytes {
			t.Fatalf("the files have %d bytes, expected at most %d", 1<<30-availableBytes, maxDiskBytes)
		}
	}
	f.requireWrite(0, valueBytes)
	f.requireReadable()
}

func TestSteadyOverwritesOfASmallLogAreNeverRefused(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// The live data has 64 MiB, and each retention period overwrites as much.
	const recordCount, valueBytes, writesPerMaintain = 1024, 64 << 10, 20
	f := startSpaceFixture(t, 0, 1<<30)
	for count := range 6 * recordCount {
		record := count
		if count >= recordCount {
			record = f.random.IntN(recordCount)
		}
		if status := f.tryWrite(pki.RoleClient, record, valueBytes); status != wire.StatusOK {
			t.Fatalf("the status of Store %d is %v, expected %v", count, status, wire.StatusOK)
		}
		if count%writesPerMaintain == 0 {
			f.now += 100 * time.Millisecond
			// Compaction gets twice the disk bandwidth of the writes.
			for step := 0; step == 0 || (step < 2*writesPerMaintain*valueBytes/maxCompactionStepBytes && f.NeedsMaintenance()); step++ {
				requireNoError(t, f.Maintain(f.now))
			}
		}
	}
}

func TestWriteBackIsAdmittedAtTheSizeLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const valueBytes = 256 << 10
	f := startSpaceFixture(t, 0, 1<<30)
	for status := wire.StatusOK; status == wire.StatusOK; {
		status = f.tryWrite(pki.RoleClient, 0, valueBytes)
	}
	requireEqual(t, "status of a write-back", f.tryWrite(pki.RoleRepair, 0, valueBytes), wire.StatusOK)
	requireEqual(t, "status of a Store", f.tryWrite(pki.RoleClient, 0, valueBytes), wire.StatusOverloaded)
}
