package audit

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"
)

const testTimeout = time.Minute

var readEntry = Entry{Operation: "get", Record: "record", Outcome: OutcomeOK}

func openTestLog(t *testing.T, options Options) *Log {
	t.Helper()
	options.Logger = slog.New(slog.DiscardHandler)
	if options.Timeout == 0 {
		options.Timeout = testTimeout
	}
	log, err := Open(options)
	requireNoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	return log
}

func listFiles(t *testing.T, directory, suffix string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*"+suffix))
	requireNoError(t, err)
	return paths
}

// concatenateFiles returns the content of the files in directory whose names end with suffix.
func concatenateFiles(t *testing.T, directory, suffix string) (content []byte) {
	t.Helper()
	for _, path := range listFiles(t, directory, suffix) {
		text, err := os.ReadFile(path)
		requireNoError(t, err)
		content = append(content, text...)
	}
	return content
}

// parseEntries skips the lines that are cut off, as the manual tells readers to.
func parseEntries(content []byte) (entries []Entry) {
	for line := range bytes.Lines(content) {
		var entry Entry
		if json.Unmarshal(line, &entry) == nil {
			entries = append(entries, entry)
		}
	}
	return entries
}

func requireEveryEntry(t *testing.T, content []byte, logs ...*Log) {
	t.Helper()
	isPresent := map[string]bool{}
	for _, entry := range parseEntries(content) {
		isPresent[entry.ID] = true
	}
	for _, log := range logs {
		for index := range log.entryCount.Load() {
			if id := log.runID + "-" + strconv.FormatUint(index+1, 10); !isPresent[id] {
				t.Fatalf("entry %s of %d is lost", id, log.entryCount.Load())
			}
		}
	}
}

// submitAsOneBatch keeps the requests that startRequests adds in the queue until there are requestCount, and then drains it.
func submitAsOneBatch(log *Log, requestCount int, startRequests func()) {
	q := log.queue
	q.mutex.Lock()
	q.commitStartedAt = time.Now()
	requestCount += q.requests.Len()
	q.mutex.Unlock()
	errorCount := log.ErrorCount()
	startRequests()
	for queuedCount := 0; queuedCount < requestCount && log.ErrorCount() == errorCount; time.Sleep(time.Millisecond) {
		q.mutex.Lock()
		queuedCount = q.requests.Len()
		q.mutex.Unlock()
	}
	go q.drain()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
