package replica

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
)

func TestStatusReportsASyncThatDoesNotFinish(t *testing.T) {
	options, disk := newOptions(t), memfs.New()
	options.FS = disk
	now := time.Second
	options.GetMonotonicTime = func() time.Duration { return now }
	f := startFixture(t, options)
	isFailed := func() bool { return f.call(wire.Request{Kind: wire.KindStatus}).Control.Server.StorageFailed }
	var reports []bool
	disk.SetFault(func(operation memfs.Operation, _ string) error {
		for operation == memfs.OperationSync && len(reports) < 2 {
			now += 3 * time.Second
			reports = append(reports, isFailed())
		}
		return nil
	})
	f.store(newWrite(1, 1))
	requireEqual(t, "StorageFailed after 3 s, after 6 s and after the sync", append(reports, isFailed()), []bool{false, true, false})
}

func TestRepeatedSlowSyncsCountAsAFailureUntilTheDiskHasBeenFast(t *testing.T) {
	options, disk := newOptions(t), memfs.New()
	options.FS = disk
	now := time.Second
	options.GetMonotonicTime = func() time.Duration { return now }
	f := startFixture(t, options)
	var reports []bool
	for index, syncSeconds := range []time.Duration{3, 3, 3, 0, 0, 0, 3, 0} {
		disk.SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync {
				now += syncSeconds * time.Second
			}
			return nil
		})
		f.store(newWrite(index, 1))
		now += 9 * time.Second
		reports = append(reports, f.call(wire.Request{Kind: wire.KindStatus}).Control.Server.StorageFailed)
	}
	requireEqual(t, "StorageFailed after each sync", reports, []bool{false, true, true, true, true, false, false, false})
}

// Maintenance syncs the index file after every write, and each file of a new segment.
func TestStatusDoesNotWaitForTheSyncsOfMaintenance(t *testing.T) {
	options, disk := newOptions(t), memfs.New()
	options.FS = disk
	f := startFixture(t, options)
	f.store(newWriteWithValue(1, 1, make([]byte, options.SegmentBytes)))
	syncCount, previous := 0, f.getPosition().Current
	disk.SetFault(func(operation memfs.Operation, name string) error {
		if operation != memfs.OperationSync {
			return nil
		}
		syncCount++
		answered := make(chan wire.LogPosition, 1)
		go func() { answered <- f.getPosition().Current }()
		select {
		case position := <-answered:
			requireEqual(t, "the position has fallen", position.IsBehind(previous), false)
			previous = position
		case <-time.After(30 * time.Second):
			t.Errorf("Status waits for the sync of %s", name)
		}
		return nil
	})
	requireNoError(t, f.Maintain(f.now))
	requireEqual(t, "a rotation has synced its files", syncCount > 4, true)
}
