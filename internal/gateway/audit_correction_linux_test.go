package gateway

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestWrittenEntriesOfAFailedBatchAreCorrected(t *testing.T) {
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
	for range entryCount {
		tasks.Go(func() {
			if log.append(auditEntry{Operation: operationGet, Record: "record", Outcome: outcomeOK}) == nil {
				t.Error("append succeeded, expected an error")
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

	uncorrectedIDs, writtenCount := map[string]bool{}, 0
	tasks.Go(func() {
		for decoder := json.NewDecoder(reader); ; {
			var entry auditEntry
			if decoder.Decode(&entry) != nil {
				return
			}
			if entry.Outcome == outcomeOK {
				uncorrectedIDs[entry.ID] = true
				writtenCount++
			}
			delete(uncorrectedIDs, entry.CorrectedID)
		}
	})
	for deadline := time.Now().Add(time.Minute); log.submitRequest(&auditRequest{}, time.Minute) != nil && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	requireNoError(t, log.close())
	tasks.Wait()
	if writtenCount == 0 || len(uncorrectedIDs) > 0 {
		t.Errorf("%d of %d entries have no correction, expected 0 of at least 1", len(uncorrectedIDs), writtenCount)
	}
}
