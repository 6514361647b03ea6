package config

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// GetAbsolutePath is filepath.Abs for the file that the operating system would open at path.
func GetAbsolutePath(path string) (string, error) {
	if runtime.GOOS == "windows" {
		return filepath.Abs(path)
	}
	if filepath.IsAbs(path) {
		return joinPath("/", path), nil
	}
	workingDirectory, err := os.Getwd()
	return joinPath(workingDirectory, path), err
}

// joinPath is filepath.Join, except that on Unix ".." leaves the target of a symbolic link, as it does in the kernel.
// Other links stay in the result, so that a reload follows one that an operator has replaced.
func joinPath(directory, path string) string {
	for element := range strings.SplitSeq(path, "/") {
		if element == ".." && runtime.GOOS != "windows" {
			if target, err := filepath.EvalSymlinks(directory); err == nil {
				directory = target
			}
		}
		directory = filepath.Join(directory, element)
	}
	return directory
}
