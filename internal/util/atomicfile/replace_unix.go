//go:build unix

package atomicfile

import (
	"io/fs"
	"os"
	"syscall"
)

func getReplacementMode(info fs.FileInfo) fs.FileMode { return info.Mode().Perm() }

// copyOwner changes only an owner that differs, because the packaged unit denies every chown.
func copyOwner(file *os.File, info fs.FileInfo) error {
	status := info.Sys().(*syscall.Stat_t)
	current, err := file.Stat()
	if err != nil {
		return err
	}
	if owner := current.Sys().(*syscall.Stat_t); owner.Uid == status.Uid && owner.Gid == status.Gid {
		return nil
	}
	return file.Chown(int(status.Uid), int(status.Gid))
}
