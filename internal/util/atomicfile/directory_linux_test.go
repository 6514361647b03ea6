package atomicfile

import "testing"

// Like some SMB shares, procfs fails the fsync of a directory with EINVAL.
func TestOnlySyncDirectoryRequiresADirectorySync(t *testing.T) {
	if SyncDirectory("/proc") == nil {
		t.Skip("this kernel syncs directories of procfs")
	}
	if err := syncDirectoryIfSupported("/proc"); err != nil {
		t.Errorf("got error %v, expected none", err)
	}
	if syncDirectoryIfSupported("/proc/absent") == nil {
		t.Error("a missing directory gave no error")
	}
}
