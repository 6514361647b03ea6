package replica

import (
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
)

func (f *fixture) getPosition() wire.DiskPosition {
	f.t.Helper()
	return f.call(wire.Request{Kind: wire.KindStatus}).Control.Position
}

func (f *fixture) activateAsAdmin(control wire.ControlRequest) {
	f.t.Helper()
	control.BootID = f.getBootID()
	requireEqual(f.t, "Activate status", f.send(pki.RoleAdmin, wire.Request{Kind: wire.KindActivate, Control: &control}).reply.Status, wire.StatusOK)
}

func TestFirstPositionOutlastsACrashWhileTheDiskIsAnUncheckedSource(t *testing.T) {
	pending, next := newWrite(0, 1), newWrite(0, 2)
	records := []wire.RecordID{pending.record}
	for name, test := range map[string]struct {
		activation *wire.ControlRequest
		isCommit   bool
	}{
		"Store without an Activate":          {},
		"Commit without an Activate":         {isCommit: true},
		"Activate of a record, as in settle": {activation: &wire.ControlRequest{Decided: records}},
		"Activate of some partitions":        {activation: &wire.ControlRequest{Partitions: allPartitions[:3]}},
		"Activate with an undecided record":  {activation: &wire.ControlRequest{Partitions: allPartitions, Undecided: records}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newOptions(t))
			f.store(pending)
			f.reopen()
			first := f.getPosition().AtOpening
			if test.activation != nil {
				f.activateAsAdmin(*test.activation)
			}
			if test.isCommit {
				f.commit(pending)
			} else {
				f.sendStore(pki.RoleAdmin, next)
			}
			requireNoError(t, f.Sync(f.now))
			position := f.openCrashedCopy(func(*memfs.FS) {}).getPosition()
			requireEqual(t, "the log has advanced", first.IsBehind(position.AtOpening), true)
			requireEqual(t, "BeforeRepair", position.BeforeRepair, first)
		})
	}
}

func TestFirstPositionEndsWithTheLastRecoveringPartition(t *testing.T) {
	f := startFixture(t, newOptions(t))
	f.reopen()
	f.activateAsAdmin(wire.ControlRequest{Partitions: allPartitions[:3]})
	f.store(newWrite(0, 1))
	f.activateAsAdmin(wire.ControlRequest{Partitions: allPartitions[3:]})
	position := f.openCrashedCopy(func(*memfs.FS) {}).getPosition()
	requireEqual(t, "BeforeRepair", position.BeforeRepair, position.AtOpening)
}

func TestUncheckedDiskRefusesAStoreUnlessItCanSaveItsFirstPosition(t *testing.T) {
	f := startSpaceFixture(t, 2048, -1)
	f.requireWrite(0, 500)
	f.reopen()
	for _, name := range []string{"MANIFEST.new", "MANIFEST.copy.new"} {
		requireNoError(t, f.getFS().Remove(name))
	}
	f.limitFileCount(len(f.listFiles()))
	f.activateAsAdmin(wire.ControlRequest{Partitions: allPartitions[:3]})
	requireEqual(t, "Store status", f.tryWrite(pki.RoleAdmin, 0, 500), wire.StatusStorageError)
	requireEqual(t, "Read status", f.sendRead(pki.RoleClient, newWrite(0, 1).record).Status, wire.StatusOK)

	f.activateAsAdmin(wire.ControlRequest{Partitions: allPartitions[3:]})
	f.requireWrite(0, 500)
}

// The agent that has marked a disk may stop before its next request.
func TestMarkedDiskTakesANewDirectoryIDInTheSameRequest(t *testing.T) {
	f := startFixture(t, newOptions(t))
	oldID := f.getPosition().Current.DirectoryID
	f.call(newCommandRequest(&wire.MarkStaleDisk{BootID: f.getBootID()}))
	reopened := f.openCrashedCopy(func(*memfs.FS) {})
	reopened.requireAllStates(wire.StateIncomplete)
	requireEqual(t, "the directory ID has changed", reopened.getPosition().Current.DirectoryID != oldID, true)
}
