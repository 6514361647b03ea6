//go:build !windows

package atomicfile

import (
	"io/fs"
	"os"
)

// createFile creates path exclusively.
func createFile(path string, mode fs.FileMode) (*os.File, error) {
	return os.OpenFile(path, exclusiveCreateFlags, mode)
}
