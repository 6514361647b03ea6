package atomicfile

import (
	"io"
	"os"
	"path/filepath"
)

// Replace is like Write for an existing file, and keeps its mode, its owner and any symbolic link to it.
// It changes nothing if this process cannot give the new file that owner.
func Replace(path string, data []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return WriteStream(path, getReplacementMode(info), func(output io.Writer) error {
		if err := copyOwner(output.(*os.File), info); err != nil {
			return err
		}
		_, err := output.Write(data)
		return err
	})
}
