package gateway

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// inotify cannot report an fsync, but nothing except atomicfile.SyncDirectory opens the log's directory.
func TestRotationSyncsTheDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.log")
	log := openTestLog(t, path)
	watcher, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	requireNoError(t, err)
	defer func() { requireNoError(t, syscall.Close(watcher)) }()
	_, err = syscall.InotifyAddWatch(watcher, filepath.Dir(path), syscall.IN_CREATE|syscall.IN_OPEN)
	requireNoError(t, err)

	requireNoError(t, os.Rename(path, path+".1"))
	requireNoError(t, log.append(auditEntry{}))
	requireNoError(t, log.close())

	events := make([]byte, 4096)
	byteCount, err := syscall.Read(watcher, events)
	requireNoError(t, err)
	isCreated := false
	for events = events[:byteCount]; len(events) > 0; {
		mask, nameBytes := binary.NativeEndian.Uint32(events[4:]), binary.NativeEndian.Uint32(events[12:])
		if isCreated = isCreated || mask == syscall.IN_CREATE; isCreated && mask == syscall.IN_OPEN|syscall.IN_ISDIR {
			return
		}
		events = events[syscall.SizeofInotifyEvent+nameBytes:]
	}
	t.Errorf("the directory was not opened after the new file's creation (created: %t)", isCreated)
}

func TestLogFailsWhileItsPipeHasNoReaderOrIsRemoved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.pipe")
	reader := createPipe(t, path)
	log := openTestLog(t, path)
	requireNoError(t, errors.Join(log.append(auditEntry{}), log.checkHealth(), reader.Close()))
	if log.checkHealth() == nil {
		t.Error("the idle log is healthy although its pipe has no reader")
	}
	requireNoError(t, os.Remove(path))
	if log.append(auditEntry{}) == nil {
		t.Fatal("the log accepts an entry after the removal of its pipe")
	}
	reader = createPipe(t, path)
	requireNoError(t, errors.Join(log.append(auditEntry{}), reader.Close()))
}
