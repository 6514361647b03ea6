package gateway

import (
	"bufio"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"
)

// pipeEntryCount entries exceed the capacity of a pipe.
const pipeEntryCount = 1000

// openPipeLog returns a log whose pipe nobody reads yet.
func openPipeLog(t *testing.T, timeout time.Duration) (log *auditLog, reader *os.File) {
	path := filepath.Join(t.TempDir(), "pipe")
	requireNoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	requireNoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	log, err = openAuditLog(path, slog.New(slog.DiscardHandler), timeout)
	requireNoError(t, err)
	return log, reader
}

// fillWithRetainedEntries returns once the pipe is full, and the rest of pipeEntryCount outcomes is retained.
func fillWithRetainedEntries(log *auditLog) {
	var writers sync.WaitGroup
	for range pipeEntryCount {
		writers.Go(func() { log.appendOutcome(auditEntry{Operation: operationPut, Record: "record", Outcome: outcomeOK}) })
	}
	writers.Wait()
}

func TestCloseWritesRetainedEntriesToASlowCollector(t *testing.T) {
	log, reader := openPipeLog(t, time.Minute)
	fillWithRetainedEntries(log)
	lineCounts := make(chan int)
	go func() {
		time.Sleep(200 * time.Millisecond) // exceeds pipeRetryTimeout
		lineCount := 0
		for scanner := bufio.NewScanner(reader); scanner.Scan(); {
			lineCount++
		}
		lineCounts <- lineCount
	}()
	err := log.close()
	if lineCount := <-lineCounts; err != nil || lineCount != pipeEntryCount {
		t.Errorf("close returned %v after %d lines, expected nil after %d", err, lineCount, pipeEntryCount)
	}
}

func TestCloseFailsBesideAStoppedCollector(t *testing.T) {
	log, _ := openPipeLog(t, 100*time.Millisecond)
	fillWithRetainedEntries(log)
	if log.close() == nil {
		t.Error("close returned nil, expected an error for the retained entries")
	}
}

func TestReadsThatTimeOutBehindASlowWriteGetNoLines(t *testing.T) {
	const readCount = 20
	log, reader := openPipeLog(t, 500*time.Millisecond)
	hasTimedOut := make(chan struct{})
	log.file.writeFile = func(file *os.File, text []byte) (int, error) {
		<-hasTimedOut
		_ = file.SetWriteDeadline(time.Time{})
		return file.Write(text)
	}
	log.isDraining = true // All entries are queued before the first write.
	var readers sync.WaitGroup
	for range readCount {
		readers.Go(func() { _ = log.append(auditEntry{Operation: operationGet, Record: "record", Outcome: outcomeOK}) })
	}
	for queuedCount := 0; queuedCount < readCount && log.errorCount.Load() == 0; time.Sleep(time.Millisecond) {
		log.mutex.Lock()
		queuedCount = len(log.queue)
		log.mutex.Unlock()
	}
	go log.drainQueue()
	readers.Wait()
	close(hasTimedOut)
	log.timeout = time.Minute
	requireNoError(t, log.close())
	lineCount := 0
	for decoder := json.NewDecoder(reader); decoder.Decode(&auditEntry{}) == nil; {
		lineCount++
	}
	if lineCount > 2 {
		t.Errorf("%d refused reads have %d lines, expected at most the one in progress and its correction", readCount, lineCount)
	}
}
