package server

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"

	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/storage/memfs"
)

// logMatcher reports whether any line has contained text.
type logMatcher struct {
	text     string
	hasMatch atomic.Bool
}

func (m *logMatcher) Write(line []byte) (int, error) {
	m.hasMatch.CompareAndSwap(false, bytes.Contains(line, []byte(m.text)))
	return len(line), nil
}

func TestFullDiskIsLogged(t *testing.T) {
	f, disk, log := newInProcessFixture(t), memfs.New(), &logMatcher{text: "the disk is full"}
	f.runServer(Options{
		Logger:           slog.New(slog.NewTextHandler(log, nil)),
		ConfigureReplica: func(options *replica.Options) { options.FS = disk },
	})
	if log.hasMatch.Load() {
		t.Error("an empty disk is logged as full")
	}
	disk.SetAvailableBytes(1 << 20)
	f.waitUntil("the log names the full disk", log.hasMatch.Load)
}
