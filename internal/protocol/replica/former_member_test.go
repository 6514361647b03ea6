package replica

import (
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// startFormerMember returns a former member that has a record in each of partitionCount suspended partitions, and their indexes.
func startFormerMember(t *testing.T, partitionCount int) (f *fixture, partitions []uint32) {
	resign := func(unsigned cluster.Map) *cluster.Map {
		unsigned.PartitionCount = partitionCount
		signed, err := cluster.SignMap(unsigned, signingKey)
		requireNoError(t, err)
		return signed
	}
	options := newOptions(t)
	options.SegmentBytes, options.BootstrapMap = 1<<20, resign(*options.BootstrapMap)
	f = openFixture(t, options)
	for index := range partitionCount {
		w, prefix := newWrite(0, 1), index<<16/partitionCount
		w.record = wire.RecordID{byte(prefix >> 8), byte(prefix)}
		f.storeAndCommit(w)
		partitions = append(partitions, f.Map().GetPartition(w.record))
	}
	recovered := *signMap(t, 2, withoutServer, withServer)
	recovered.Recovery.RecoveredEpoch = recovered.Epoch
	recovered.Recovery.SuspendPartitions(partitions)
	f.sendMap(resign(recovered))
	return f, partitions
}

func (f *fixture) sendCopiesRead(partitions []uint32) wire.Status {
	request := newCommandRequest(&wire.ConfirmCopies{BootID: f.getBootID(), Partitions: partitions})
	return f.send(pki.RoleAdmin, request).reply.Status
}

func TestFormerMemberOnAFullDiskSavesReadPartitionsLater(t *testing.T) {
	f, partitions := startFormerMember(t, testPartitionCount)
	requireNoError(t, f.Sync(f.now))
	freeDisk := f.keepDiskFull()
	requireEqual(t, "ConfirmCopies status", f.sendCopiesRead(partitions), wire.StatusOK)
	freeDisk()
	requireNoError(t, f.Maintain(f.now))
	f.reopen()
	requireEqual(t, "unread copies", f.hasUnreadCopies(partitions[0]), false)
}

// The later maps of the recovery must fit on a disk that had space for the first.
func TestReadPartitionsAddLittleMetadata(t *testing.T) {
	f, partitions := startFormerMember(t, 4096)
	initialBytes := len(f.log.Metadata())
	requireEqual(t, "ConfirmCopies status", f.sendCopiesRead(partitions), wire.StatusOK)
	if addedBytes := len(f.log.Metadata()) - initialBytes; addedBytes == 0 || addedBytes > 1024 {
		t.Fatalf("the metadata grew by %d bytes, expected 1 to 1024", addedBytes)
	}
}
