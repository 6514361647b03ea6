//go:build !linux

package storage

import "os"

type osFile struct{ *os.File }

func newOSFile(file *os.File) (File, error) { return osFile{file}, nil }

func (f osFile) IsLinked() bool { return isSameFile(f.File) }
