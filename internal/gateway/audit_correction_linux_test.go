package gateway

import (
	"encoding/json"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestFullPipeGetsOnlyTheEntriesOfAnsweredReads(t *testing.T) {
	const entryCount = 1000 // exceeds the capacity of a pipe
	path := filepath.Join(t.TempDir(), "pipe")
	requireNoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	requireNoError(t, err)
	defer reader.Close()
	log, err := openAuditLog(path, slog.New(slog.DiscardHandler), time.Minute)
	requireNoError(t, err)
	log.isDraining = true // All entries form one batch.
	var tasks sync.WaitGroup
	var mutex sync.Mutex
	answeredCounts := map[string]int{}
	for index := range entryCount {
		tasks.Go(func() {
			if record := strconv.Itoa(index); log.append(auditEntry{Operation: operationGet, Record: record, Outcome: outcomeOK}) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answeredCounts[record]++
			}
		})
	}
	for queuedCount := 0; queuedCount < entryCount; time.Sleep(time.Millisecond) {
		log.mutex.Lock()
		queuedCount = len(log.queue)
		log.mutex.Unlock()
	}
	log.drainQueue()
	tasks.Wait()
	if !log.isFailing.Load() {
		t.Error("isFailing is false after a partly written batch")
	}

	lineCounts := map[string]int{}
	tasks.Go(func() {
		for decoder := json.NewDecoder(reader); ; {
			var entry auditEntry
			if decoder.Decode(&entry) != nil {
				return
			}
			lineCounts[entry.Record]++
		}
	})
	for deadline := time.Now().Add(time.Minute); log.submitRequest(&auditRequest{}, time.Minute) != nil && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	requireNoError(t, log.close())
	tasks.Wait()
	if len(lineCounts) == 0 || len(lineCounts) == entryCount || !maps.Equal(lineCounts, answeredCounts) {
		t.Errorf("%d of %d reads have lines, expected one line for each of the %d answered ones, and some refusals", len(lineCounts), entryCount, len(answeredCounts))
	}
}
