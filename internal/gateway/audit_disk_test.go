//go:build unix

package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const (
	unlimitedBytes    = math.MaxInt32
	maxTestEntryBytes = 200
)

// faultyAuditDisk injects faults into the writes and fsyncs of an audit log, within a synctest bubble.
type faultyAuditDisk struct {
	t   *testing.T
	log *auditLog

	freeBytes    int
	dropsNewline bool         // the disk fills before the last byte of the next write
	beforeWrite  func()       // may rotate the log
	syncFile     func() error // may block
	archives     []string     // paths of the rotated files
	requestCount int
	writeCount   int // of writes that stored at least one byte

	mutex      sync.Mutex
	isSynced   map[string]bool // by record
	isAnswered map[string]bool // by record; false for a refused read
}

func runWithFaultyAuditDisk(t *testing.T, injectFaults func(*faultyAuditDisk)) {
	synctest.Test(t, func(t *testing.T) {
		d := &faultyAuditDisk{t: t, log: openTestLog(t, filepath.Join(t.TempDir(), "audit.log")), isSynced: map[string]bool{}, isAnswered: map[string]bool{}}
		d.clearFaults()
		injectFaults(d)
		d.clearFaults()
		d.submitBatch(0, 1)
		if !d.isAnswered[fmt.Sprint(d.requestCount)] {
			t.Error("the first read after the faults was refused")
		}
		requireNoError(t, d.log.close())
		d.requireTrueOutcomes()
	})
}

func (d *faultyAuditDisk) clearFaults() {
	d.freeBytes, d.dropsNewline, d.beforeWrite, d.syncFile = unlimitedBytes, false, func() {}, func() error { return nil }
}

// interceptFile applies the faults to the log's current file.
func (d *faultyAuditDisk) interceptFile() {
	var unsynced []byte
	d.log.file.writeFile = func(file *os.File, text []byte) (int, error) {
		d.beforeWrite()
		if d.dropsNewline {
			d.freeBytes, d.dropsNewline = len(text)-1, false
		}
		byteCount, err := file.Write(text[:min(len(text), d.freeBytes)])
		d.freeBytes -= byteCount
		d.writeCount += min(byteCount, 1)
		unsynced = append(unsynced, text[:byteCount]...)
		if byteCount < len(text) {
			err = syscall.ENOSPC
		}
		return byteCount, err
	}
	d.log.file.syncFile = func() error {
		err := d.syncFile()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		for _, entry := range parseWholeEntries(unsynced) {
			d.isSynced[entry.Record] = d.isSynced[entry.Record] || err == nil
		}
		unsynced = nil // A later fsync does not cover the pages of a failed one.
		return err
	}
}

func parseWholeEntries(content []byte) (entries []auditEntry) {
	for line := range bytes.Lines(content) {
		var entry auditEntry
		if json.Unmarshal(line, &entry) == nil {
			entries = append(entries, entry)
		}
	}
	return entries
}

// submitBatch submits the entries as one batch, each with a record of its own, and waits until the log is idle.
func (d *faultyAuditDisk) submitBatch(outcomeCount, readCount int) {
	synctest.Wait()
	d.interceptFile()
	d.log.isDraining = true
	var requests sync.WaitGroup
	for index := range outcomeCount + readCount {
		d.requestCount++
		entry := auditEntry{Record: fmt.Sprint(d.requestCount), Outcome: outcomeOK}
		requests.Go(func() {
			isOutcome := index < outcomeCount
			err := d.log.submitEntry(entry, isOutcome, d.log.timeout)
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.isAnswered[entry.Record] = err == nil || isOutcome
			if err == nil && len(d.archives) == 0 && !d.isSynced[entry.Record] { // A new file's first fsync is not intercepted.
				d.t.Errorf("request %s was answered before the fsync of its entry", entry.Record)
			}
		})
		synctest.Wait()
	}
	d.log.drainQueue()
	requests.Wait()
	time.Sleep(100 * d.log.timeout) // exceeds the stalls of the corrections
	synctest.Wait()
}

func (d *faultyAuditDisk) renameLog() {
	path := fmt.Sprint(d.log.path, ".", len(d.archives))
	if os.Rename(d.log.path, path) == nil { // The next file may not exist yet.
		d.archives = append(d.archives, path)
	}
}

// copyAndTruncateLog appends all copies to one file.
func (d *faultyAuditDisk) copyAndTruncateLog() {
	if content, err := os.ReadFile(d.log.path); err == nil {
		earlier, _ := os.ReadFile(d.log.path + ".copy")
		requireNoError(d.t, os.WriteFile(d.log.path+".copy", fmt.Appendf(earlier, "\n%s", content), 0o600))
		requireNoError(d.t, os.Truncate(d.log.path, 0))
	}
}

// requireTrueOutcomes requires an uncorrected entry for exactly the answered requests.
func (d *faultyAuditDisk) requireTrueOutcomes() {
	paths, err := filepath.Glob(d.log.path + "*")
	requireNoError(d.t, err)
	entryIDs, isCorrected := map[string]string{}, map[string]bool{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(d.t, err)
		for _, entry := range parseWholeEntries(content) {
			if entry.Outcome == outcomeOK {
				entryIDs[entry.Record] = entry.ID
			} else {
				isCorrected[entry.CorrectedID] = true
			}
		}
	}
	for record, expected := range d.isAnswered {
		if id, isPresent := entryIDs[record]; (isPresent && !isCorrected[id]) != expected {
			d.t.Errorf("request %s: answered is %t, but its entry is present: %t, corrected: %t", record, expected, isPresent, isCorrected[id])
		}
	}
}

func (d *faultyAuditDisk) requireMaxWriteCount(maxCount int) {
	if d.writeCount > maxCount {
		d.t.Errorf("%d requests took %d writes, expected at most %d", d.requestCount, d.writeCount, maxCount)
	}
}

func TestEntryWithoutItsNewlineIsCorrected(t *testing.T) {
	runWithFaultyAuditDisk(t, func(d *faultyAuditDisk) {
		d.dropsNewline = true
		d.submitBatch(0, 1)
		d.renameLog()
	})
}

func TestRetainedEntriesUseFreedSpaceOnce(t *testing.T) {
	runWithFaultyAuditDisk(t, func(d *faultyAuditDisk) {
		const outcomeCount, retryCount = 100, 20
		d.freeBytes = 0
		d.submitBatch(outcomeCount, 0)
		for range retryCount {
			d.freeBytes = 10 * maxTestEntryBytes
			d.submitBatch(0, 0)
		}
		d.requireMaxWriteCount(outcomeCount + 2*retryCount)
		requireNoError(d.t, d.log.checkHealth())
	})
}

func TestFailedSyncsAreCorrectedWithBoundedOutput(t *testing.T) {
	for _, failurePeriod := range []int{1, 2, 3} {
		runWithFaultyAuditDisk(t, func(d *faultyAuditDisk) {
			syncCount := 0
			d.syncFile = func() error {
				if syncCount++; syncCount%failurePeriod == 0 {
					return syscall.EIO
				}
				return nil
			}
			for range 30 {
				d.submitBatch(2, 8)
			}
			d.requireMaxWriteCount(5 * d.requestCount)
		})
	}
}

func TestReplayIsRepeatedAfterAFailedSync(t *testing.T) {
	runWithFaultyAuditDisk(t, func(d *faultyAuditDisk) {
		const readCount, retryCount = 50, 10
		d.submitBatch(0, readCount)
		requireNoError(d.t, os.Truncate(d.log.path, 0))
		clear(d.isSynced)
		d.syncFile = func() error { return syscall.EIO }
		for range retryCount {
			d.log.maintain()
		}
		d.clearFaults()
		d.log.maintain()
		synctest.Wait()
		d.requireMaxWriteCount(3*readCount + 2*retryCount)
		for record := range d.isAnswered {
			if !d.isSynced[record] {
				d.t.Fatalf("no fsync has covered the entry of request %s since the truncation", record)
			}
		}
	})
}

func TestAuditLogUnderRandomFaults(t *testing.T) {
	for index := range uint64(100) {
		seed := 125200000 + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithFaultyAuditDisk(t, func(d *faultyAuditDisk) {
				for step := range uint64(20) {
					random := rand.New(rand.NewPCG(seed, step))
					d.drawFault(random)
					d.submitBatch(random.IntN(8), random.IntN(8))
				}
				d.requireMaxWriteCount(4 * d.requestCount)
			})
		})
	}
}

// drawFault adds one fault to the current ones, or clears them.
func (d *faultyAuditDisk) drawFault(random *rand.Rand) {
	remainingCount := 1 + random.IntN(6)
	isDue := func() bool { remainingCount--; return remainingCount == 0 }
	switch random.IntN(8) {
	case 0:
		d.freeBytes = random.IntN(10 * maxTestEntryBytes)
	case 1:
		d.beforeWrite = func() { d.dropsNewline = isDue() }
	case 2:
		results := []error{syscall.EIO, nil, nil}[:1+random.IntN(3)]
		d.syncFile = func() error { return results[random.IntN(len(results))] }
	case 3:
		d.syncFile = func() error { time.Sleep(d.log.timeout + time.Second); return nil }
	case 4, 5:
		rotateLog := []func(){d.renameLog, d.copyAndTruncateLog}[random.IntN(2)]
		d.beforeWrite = func() {
			if isDue() {
				rotateLog()
			}
		}
	default:
		d.clearFaults()
	}
}
