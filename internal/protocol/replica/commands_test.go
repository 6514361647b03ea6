package replica

import (
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestCommandsForAnotherStateChangeNothing(t *testing.T) {
	f, stored := startFixture(t, newOptions(t)), newWrite(0, 1)
	f.storeAndCommit(stored)
	bootID, position := f.getBootID(), f.log.GetPosition()
	for command, expected := range map[wire.Command]wire.Status{
		&wire.MarkStaleDisk{BootID: bootID + 1}:                                           wire.StatusStaleBootID,
		&wire.ChangeDirectoryID{DirectoryID: position.DirectoryID + 1}:                    wire.StatusOK,
		&wire.MarkIncomplete{BootID: bootID + 1, Records: []wire.RecordID{stored.record}}: wire.StatusStaleBootID,
		&wire.ConfirmCopies{BootID: bootID, Partitions: []uint32{0}}:                      wire.StatusInvalid,
		&wire.ConfirmCopies{BootID: bootID, Partitions: []uint32{testPartitionCount}}:     wire.StatusInvalid,
	} {
		requireEqual(t, command.Kind().String(), f.send(pki.RoleAdmin, newCommandRequest(command)).reply.Status, expected)
	}
	requireEqual(t, "boot ID", f.getBootID(), bootID)
	requireEqual(t, "directory ID", f.log.GetPosition().DirectoryID, position.DirectoryID)
	requireEqual(t, "undecided count", f.Status().UndecidedCount, 0)
	requireEqual(t, "active count", f.Status().ActiveCount, testPartitionCount)
}

func TestClientsMaySendNoCommand(t *testing.T) {
	f := startFixture(t, newOptions(t))
	for _, command := range []wire.Command{
		&wire.MarkStaleDisk{}, &wire.ChangeDirectoryID{}, &wire.AcceptDisk{},
		&wire.ResetPartition{}, &wire.MarkIncomplete{}, &wire.ConfirmCopies{},
	} {
		status := f.send(pki.RoleClient, newCommandRequest(command)).reply.Status
		requireEqual(t, command.Kind().String(), status, wire.StatusForbidden)
	}
}
