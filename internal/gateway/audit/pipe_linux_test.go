package audit

import (
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
)

// pipeEntryCount entries exceed the capacity of a pipe.
const pipeEntryCount = 1000

// createPipe returns the reader of a new named pipe.
func createPipe(t *testing.T, path string) *os.File {
	requireNoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	requireNoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	return reader
}

// openPipeLog returns a log whose pipe nobody reads yet.
func openPipeLog(t *testing.T, options Options) (log *Log, reader *os.File) {
	options.PipePath = filepath.Join(t.TempDir(), "pipe")
	reader = createPipe(t, options.PipePath)
	return openTestLog(t, options), reader
}

// closeAndCollect closes log, and starts to read its pipe after delay.
func closeAndCollect(t *testing.T, log *Log, reader *os.File, delay time.Duration) []Entry {
	closed := make(chan error, 1)
	go func() { closed <- log.Close() }()
	time.Sleep(delay)
	content, err := io.ReadAll(reader)
	requireNoError(t, errors.Join(err, <-closed))
	return parseEntries(content)
}

// fillWithRetainedEntries returns once the pipe is full, and the rest of pipeEntryCount outcomes is retained.
func fillWithRetainedEntries(t *testing.T, log *Log) {
	var writers sync.WaitGroup
	for range pipeEntryCount {
		writers.Go(func() { log.AppendOutcome(t.Context(), Entry{Operation: "put", Record: "record", Outcome: OutcomeOK}) })
	}
	writers.Wait()
}

func TestCloseWritesRetainedEntriesToASlowCollector(t *testing.T) {
	log, reader := openPipeLog(t, Options{})
	fillWithRetainedEntries(t, log)
	if entries := closeAndCollect(t, log, reader, 200*pipeRetryTimeout); len(entries) != pipeEntryCount {
		t.Errorf("the collector got %d entries, expected %d", len(entries), pipeEntryCount)
	}
}

func TestCloseFailsBesideAStoppedCollector(t *testing.T) {
	log, _ := openPipeLog(t, Options{Timeout: 100 * time.Millisecond})
	fillWithRetainedEntries(t, log)
	if log.Close() == nil {
		t.Error("Close returned nil, expected an error for the retained entries")
	}
}

// delayedFile writes only once isWritable is closed.
type delayedFile struct {
	*os.File
	isWritable chan struct{}
}

func (f delayedFile) Write(text []byte) (int, error) {
	<-f.isWritable
	_ = f.SetWriteDeadline(time.Time{})
	return f.File.Write(text)
}

func TestReadsThatTimeOutBehindASlowWriteGetNoLines(t *testing.T) {
	const readCount = 20
	hasTimedOut := make(chan struct{})
	log, reader := openPipeLog(t, Options{
		Timeout: 500 * time.Millisecond, WrapFile: func(file *os.File) File { return delayedFile{file, hasTimedOut} },
	})
	var reads sync.WaitGroup
	submitAsOneBatch(log, readCount, func() {
		for range readCount {
			reads.Go(func() { _ = log.Append(t.Context(), readEntry) })
		}
	})
	reads.Wait()
	close(hasTimedOut)
	log.timeout = testTimeout
	if entries := closeAndCollect(t, log, reader, 0); len(entries) > 2 {
		t.Errorf("%d refused reads have %d lines, expected at most the one in progress and its correction", readCount, len(entries))
	}
}

func TestFullPipeGetsOnlyTheEntriesOfAnsweredReads(t *testing.T) {
	log, reader := openPipeLog(t, Options{})
	var reads sync.WaitGroup
	var mutex sync.Mutex
	answeredCounts := map[string]int{}
	submitAsOneBatch(log, pipeEntryCount, func() {
		for index := range pipeEntryCount {
			reads.Go(func() {
				if record := strconv.Itoa(index); log.Append(t.Context(), Entry{Operation: "get", Record: record, Outcome: OutcomeOK}) == nil {
					mutex.Lock()
					defer mutex.Unlock()
					answeredCounts[record]++
				}
			})
		}
	})
	reads.Wait()
	if !log.isFailing.Load() {
		t.Error("isFailing is false after a partly written batch")
	}
	lineCounts := map[string]int{}
	for _, entry := range closeAndCollect(t, log, reader, 0) {
		lineCounts[entry.Record]++
	}
	if len(lineCounts) == 0 || len(lineCounts) == pipeEntryCount || !maps.Equal(lineCounts, answeredCounts) {
		t.Errorf("%d of %d reads have lines, expected one line for each of the %d answered ones, and some refusals",
			len(lineCounts), pipeEntryCount, len(answeredCounts))
	}
}

func TestFullPipeRefusesEntriesUntilItIsRead(t *testing.T) {
	log, reader := openPipeLog(t, Options{})
	var err error
	for err == nil {
		err = log.Append(t.Context(), readEntry)
	}
	for err = nil; err == nil; { // A shorter entry may still fit.
		err = log.Append(t.Context(), Entry{})
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) || log.CheckHealth(t.Context()) == nil {
		t.Fatalf("Append to a full pipe returns %v, expected a timeout and a failed health check", err)
	}
	_, err = io.CopyN(io.Discard, reader, 8192)
	requireNoError(t, err)
	for log.CheckHealth(t.Context()) != nil { // On a busy machine, pipeRetryTimeout can expire before the write.
		time.Sleep(pipeRetryTimeout)
	}
	requireNoError(t, reader.Close())
	if err := log.Append(t.Context(), readEntry); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("Append to a closed pipe returns %v, expected EPIPE", err)
	}
}

func TestLogFailsWhileItsPipeHasNoReaderOrIsRemoved(t *testing.T) {
	log, reader := openPipeLog(t, Options{})
	requireNoError(t, errors.Join(log.Append(t.Context(), readEntry), log.CheckHealth(t.Context()), reader.Close()))
	if log.CheckHealth(t.Context()) == nil {
		t.Error("the idle log is healthy although its pipe has no reader")
	}
	requireNoError(t, os.Remove(reader.Name()))
	if log.Append(t.Context(), readEntry) == nil {
		t.Fatal("the log accepts an entry after the removal of its pipe")
	}
	createPipe(t, reader.Name())
	requireNoError(t, log.Append(t.Context(), readEntry))
}
