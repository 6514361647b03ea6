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
	f := startFixture(t, options)
	isFailed := func() bool { return f.call(wire.Request{Kind: wire.KindStatus}).Control.Server.StorageFailed }
	var reports []bool
	disk.SetFault(func(operation memfs.Operation, _ string) error {
		for operation == memfs.OperationSync && len(reports) < 2 {
			f.now += 3 * time.Second
			reports = append(reports, isFailed())
		}
		return nil
	})
	f.store(newWrite(1, 1))
	requireEqual(t, "StorageFailed after 3 s, after 6 s and after the sync", append(reports, isFailed()), []bool{false, true, false})
}
