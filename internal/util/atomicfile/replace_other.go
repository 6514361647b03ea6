//go:build !unix

package atomicfile

import (
	"io/fs"
	"os"
)

// getReplacementMode restricts the file to this process's user, because a mode does not show an access control list.
func getReplacementMode(fs.FileInfo) fs.FileMode { return 0o600 }

func copyOwner(*os.File, fs.FileInfo) error { return nil }
