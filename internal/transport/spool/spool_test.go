package spool

import (
	"errors"
	"os"
	"testing"
)

func TestSpoolRefusesAFileBeyondEachLimit(t *testing.T) {
	for name, limits := range map[string]struct {
		fileCount, fileBytes int
		spareBytes           int64
	}{
		"count": {2, 1, 100}, "spare bytes": {100, 40, 100}, "size": {100, maxBytes / 2, 4 * maxBytes},
	} {
		directory := t.TempDir()
		s := New(directory, limits.fileCount, func() int64 { return limits.spareBytes })
		for range 2 {
			file, err := s.CreateFile(limits.fileBytes)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
		}
		if _, err := s.CreateFile(limits.fileBytes); !errors.Is(err, ErrFull) {
			t.Errorf("%s: the third file has error %v, expected %v", name, err, ErrFull)
		}
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("%s: the directory has %v with error %v, expected no entry", name, entries, err)
		}
	}
}

func TestChangedFileFailsAtItsLastByte(t *testing.T) {
	file, err := New(t.TempDir(), 1, func() int64 { return 100 }).CreateFile(4)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	appendErr := file.AppendBytes([]byte("abcd"))
	_, writeErr := file.file.WriteAt([]byte("x"), 1)
	if err := errors.Join(appendErr, writeErr, file.ReadNext(make([]byte, 3))); err != nil {
		t.Fatal(err)
	}
	if file.ReadNext(make([]byte, 1)) == nil {
		t.Error("the read of the last byte succeeded, expected a checksum error")
	}
}
