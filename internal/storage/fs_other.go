//go:build !linux

package storage

import "os"

func newOSFile(file *os.File) File { return osFile{file} }
