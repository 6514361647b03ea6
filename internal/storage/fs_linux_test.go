package storage

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeSpaceIgnoresTheTransferSize(t *testing.T) {
	if blockBytes := getBlockBytes(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); blockBytes != 4096 {
		t.Errorf("a block has %d bytes, expected 4096", blockBytes)
	}
}
