//go:build unix

package atomicfile

import (
	"io/fs"
	"os"
	"syscall"
)

func getReplacementMode(info fs.FileInfo) fs.FileMode { return info.Mode().Perm() }

func copyOwner(file *os.File, info fs.FileInfo) error {
	status := info.Sys().(*syscall.Stat_t)
	return file.Chown(int(status.Uid), int(status.Gid))
}
