package audit

import (
	"encoding/binary"
	"errors"
	"os"
	"syscall"
	"testing"
)

// inotify cannot report an fsync, but after the start nothing except atomicfile.SyncDirectory opens the log's directory.
func TestRotationSyncsTheDirectory(t *testing.T) {
	directory := t.TempDir()
	log := openTestLog(t, Options{Directory: directory})
	requireNoError(t, os.Remove(listFiles(t, directory, openSuffix)[0]))
	watcher, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	requireNoError(t, err)
	defer func() { requireNoError(t, syscall.Close(watcher)) }()
	_, err = syscall.InotifyAddWatch(watcher, directory, syscall.IN_CREATE|syscall.IN_OPEN)
	requireNoError(t, errors.Join(err, log.Append(t.Context(), readEntry)))

	events := make([]byte, 4096)
	byteCount, err := syscall.Read(watcher, events)
	requireNoError(t, err)
	isCreated := false
	for events = events[:byteCount]; len(events) > 0; {
		mask := binary.NativeEndian.Uint32(events[4:])
		isCreated = isCreated || mask == syscall.IN_CREATE
		if isCreated && mask == syscall.IN_OPEN|syscall.IN_ISDIR {
			return
		}
		nameBytes := binary.NativeEndian.Uint32(events[12:])
		events = events[syscall.SizeofInotifyEvent+nameBytes:]
	}
	t.Errorf("the directory was not opened after the new file's creation (created: %t)", isCreated)
}
