//go:build !linux

package atomicfile

import "os"

// createUnnamedFile returns nil, because only Linux has such files.
func createUnnamedFile(string) (file *os.File, link func() error) { return nil, nil }
