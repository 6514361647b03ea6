package replica

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
)

// keepDiskFull stands for another program that takes whatever the replica frees.
func (f *fixture) keepDiskFull() (end func()) {
	f.getFS().SetFault(func(memfs.Operation, string) error {
		f.getFS().SetAvailableBytes(0)
		return nil
	})
	return func() {
		f.getFS().SetFault(nil)
		f.getFS().SetAvailableBytes(-1)
	}
}

func TestRevocationOnAFullDiskAppliesAndIsSavedLater(t *testing.T) {
	f := startSpaceFixture(t, 2048, -1)
	f.requireWrite(0, 500)
	requireNoError(t, f.Sync(f.now))
	freeDisk := f.keepDiskFull()
	list, err := revocation.SignList(revocation.List{Version: 1, Serials: []string{"1"}}, signingKey)
	requireNoError(t, err)
	exchange := wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedRevocations: list.Signed()}}
	requireEqual(t, "version that an agent sees", f.call(exchange).Control.RevocationVersion, list.Version)
	requireEqual(t, "version that the administrator sees", f.send(pki.RoleAdmin, exchange).reply.Control.RevocationVersion, 0)
	requireEqual(t, "list that the administrator sees", f.send(pki.RoleAdmin, exchange).reply.Control.SignedRevocations, nil)
	requireNoError(t, f.Maintain(f.now))
	f.requireReadable()

	freeDisk()
	f.runFor(2 * time.Second)
	requireEqual(t, "version that the administrator sees", f.send(pki.RoleAdmin, exchange).reply.Control.RevocationVersion, list.Version)
	requireEqual(t, "saved version", f.openCrashedCopy(func(*memfs.FS) {}).Revocations().GetVersion(), list.Version)
}

func TestActivationWithAnUndecidedRecordNeedsNoSpace(t *testing.T) {
	f := startSpaceFixture(t, 2048, -1)
	f.requireWrite(0, 500)
	f.reopen()
	f.keepDiskFull()
	f.activateAll(newWrite(1, 1).record)
	f.requireReadable()
	requireEqual(t, "status of the undecided record", f.sendRead(pki.RoleClient, newWrite(1, 1).record).Status, wire.StatusRecovering)
}

func TestQueryReportsExactlyWhatAStoreMayHave(t *testing.T) {
	f := startSpaceFixture(t, 16<<10, 4<<20)
	f.sendMap(signWithBallots(t, *signMap(t, 2, withServer, nil)))
	f.setAllFloors(testTerm)
	f.ballot = newBallot(0, 0)
	queryLimit := func(recordNumber int) int {
		return int(f.call(wire.Request{Kind: wire.KindQuery, Record: newWrite(recordNumber, 1).record}).RefusedValueBytes)
	}
	recordCount := 0
	for ; queryLimit(recordCount) > 2000; recordCount++ {
		requireEqual(t, "status below the limit", f.tryWrite(pki.RoleClient, recordCount, 2000), wire.StatusOK)
		f.maintainUntilIdle()
	}
	for _, recordNumber := range []int{recordCount, 0} {
		requireEqual(t, "status at the limit", f.tryWrite(pki.RoleClient, recordNumber, queryLimit(recordNumber)), wire.StatusStorageError)
	}
	requireEqual(t, "a tombstone fits", queryLimit(0) >= 1000, true)
	requireEqual(t, "status below the limit", f.tryWrite(pki.RoleClient, 0, queryLimit(0)-1), wire.StatusOK)
}

func TestReadsAndWritesContinueWithoutFreeInodes(t *testing.T) {
	t.Run("with reserved files", func(t *testing.T) { requireServiceWithoutFreeInodes(t, nil) })
	t.Run("without reserved files", func(t *testing.T) {
		requireServiceWithoutFreeInodes(t, []string{"MANIFEST.new", "MANIFEST.copy.new"})
	})
}

func requireServiceWithoutFreeInodes(t *testing.T, removedNames []string) {
	for freeInodeCount := range 4 { // A rotation creates four files.
		f := startSpaceFixture(t, 2048, -1)
		for range 10 {
			f.requireWrite(0, 500)
			f.maintainUntilIdle()
		}
		for _, name := range removedNames {
			requireNoError(t, f.getFS().Remove(name))
		}
		f.limitFileCount(len(f.listFiles()) + freeInodeCount)
		for index := range 20 {
			f.requireWrite(index%3, 500)
			f.now += time.Second
			f.maintainUntilIdle()
		}
		f.requireReadableAfterRestart()

		f.getFS().SetFault(nil)
		f.runFor(10 * time.Second)
		requireEqual(t, "the first segment exists", slices.Contains(f.listFiles(), firstSegmentName), false)
		f.requireReadableAfterRestart()
	}
}

func TestNewMapsNeedNoFreeInode(t *testing.T) {
	f := startSpaceFixture(t, 2048, -1)
	f.requireWrite(0, 500)
	maxFileCount := len(f.listFiles())
	f.limitFileCount(maxFileCount)
	for epoch := uint64(2); epoch < 5; epoch++ {
		f.sendMap(signMap(t, epoch, withServer, nil))
		requireEqual(t, "file count", len(f.listFiles()), maxFileCount) // Another program would take a freed inode.
	}
	f.requireReadableAfterRestart()
}

// limitFileCount stands for a file system with maxFileCount inodes.
func (f *fixture) limitFileCount(maxFileCount int) {
	f.getFS().SetFault(func(operation memfs.Operation, name string) error {
		if operation == memfs.OperationCreate && len(f.listFiles()) >= maxFileCount && !slices.Contains(f.listFiles(), name) {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestWriteBacksOfConcurrentWritesFitAfterTheLastQuery(t *testing.T) {
	const valueBytes, writerCount = 1 << 20, 24
	f, recordCount := startSpaceFixture(t, 0, 128<<20), 0
	for ; f.tryWrite(pki.RoleClient, recordCount, valueBytes) == wire.StatusOK; recordCount++ {
		f.maintainUntilIdle()
	}
	for index := range writerCount {
		requireEqual(t, "status of a write-back", f.tryWrite(pki.RoleRepair, recordCount+index, valueBytes), wire.StatusOK)
	}
}
