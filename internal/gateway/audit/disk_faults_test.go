//go:build unix

package audit

import (
	"bytes"
	"errors"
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

	"pickett.example/maskstore/internal/testutil/slowtest"
)

const (
	unlimitedBytes    = math.MaxInt32
	maxTestEntryBytes = 200
)

// faultyDisk injects faults into the writes and fsyncs of a log, within a synctest bubble.
type faultyDisk struct {
	t         *testing.T
	log       *Log
	directory string

	freeBytes     int
	dropsNewline  bool         // the disk fills before the last byte of the next write
	truncationErr error        // the result of Truncate
	beforeWrite   func()       // may move the open segment
	syncFile      func() error // may block
	archive       []byte       // the content that each moved segment had at that time
	requestCount  int
	writeCount    int // of the lines of which at least one byte was stored

	mutex      sync.Mutex
	isSynced   map[string]bool // by record
	isAnswered map[string]bool // by record; false for a refused read
}

type faultyFile struct {
	*os.File
	disk     *faultyDisk
	unsynced []byte
}

func (f *faultyFile) Write(text []byte) (int, error) {
	d := f.disk
	d.beforeWrite()
	if d.dropsNewline {
		d.freeBytes = len(text) - 1
		d.dropsNewline = false
	}
	byteCount, err := f.File.Write(text[:min(len(text), d.freeBytes)])
	d.freeBytes -= byteCount
	for range bytes.Lines(text[:byteCount]) {
		d.writeCount++
	}
	f.unsynced = append(f.unsynced, text[:byteCount]...)
	if byteCount < len(text) {
		err = syscall.ENOSPC
	}
	return byteCount, err
}

func (f *faultyFile) Sync() error {
	d := f.disk
	err := d.syncFile()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, entry := range parseEntries(f.unsynced) {
		d.isSynced[entry.Record] = d.isSynced[entry.Record] || err == nil
	}
	f.unsynced = nil // A later fsync does not cover the pages of a failed one.
	return err
}

func (f *faultyFile) Truncate(size int64) error {
	if f.disk.truncationErr != nil {
		return f.disk.truncationErr
	}
	f.unsynced = nil
	return f.File.Truncate(size)
}

func runWithFaultyDisk(t *testing.T, injectFaults func(*faultyDisk)) {
	synctest.Test(t, func(t *testing.T) {
		d := &faultyDisk{t: t, directory: t.TempDir(), isSynced: map[string]bool{}, isAnswered: map[string]bool{}}
		d.log = openTestLog(t, Options{Directory: d.directory, WrapFile: func(file *os.File) File {
			return &faultyFile{File: file, disk: d}
		}})
		d.clearFaults()
		injectFaults(d)
		d.clearFaults()
		d.submitBatch(0, 1)
		if !d.isAnswered[fmt.Sprint(d.requestCount)] {
			t.Error("the first read after the faults was refused")
		}
		requireNoError(t, d.log.Close())
		d.requireTrueOutcomes()
	})
}

func (d *faultyDisk) clearFaults() {
	d.freeBytes = unlimitedBytes
	d.dropsNewline = false
	d.truncationErr = nil
	d.beforeWrite = func() {}
	d.syncFile = func() error { return nil }
}

// submitBatch submits the entries as one batch, each with a record of its own, and waits until the log is idle.
func (d *faultyDisk) submitBatch(outcomeCount, readCount int) {
	var requests sync.WaitGroup
	synctest.Wait()
	submitAsOneBatch(d.log, outcomeCount+readCount, func() {
		for index := range outcomeCount + readCount {
			d.requestCount++
			entry := Entry{Record: fmt.Sprint(d.requestCount), Outcome: OutcomeOK}
			requests.Go(func() { d.submitEntry(entry, index < outcomeCount) })
			synctest.Wait()
		}
	})
	requests.Wait()
	time.Sleep(100 * testTimeout) // exceeds the stalls of the corrections
	synctest.Wait()
}

func (d *faultyDisk) submitEntry(entry Entry, isOutcome bool) {
	var err error
	if isOutcome {
		// AppendOutcome discards this error.
		err = d.log.appendLine(d.t.Context(), newRequest(d.log.completeEntry(entry).encodeLine(), retainAfterFailure))
	} else {
		err = d.log.Append(d.t.Context(), entry)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isAnswered[entry.Record] = err == nil || isOutcome
	if err == nil && !d.isSynced[entry.Record] {
		d.t.Errorf("request %s was answered before the fsync of its entry", entry.Record)
	}
}

// archiveOpenSegment renames the open segment, copies it and removes it.
func (d *faultyDisk) archiveOpenSegment() {
	for _, path := range listFiles(d.t, d.directory, openSuffix) {
		movedPath := filepath.Join(d.directory, "moved")
		requireNoError(d.t, os.Rename(path, movedPath))
		content, err := os.ReadFile(movedPath)
		requireNoError(d.t, errors.Join(err, os.Remove(movedPath)))
		d.archive = append(append(d.archive, content...), '\n')
	}
}

// requireTrueOutcomes requires an uncorrected entry for exactly the answered requests.
func (d *faultyDisk) requireTrueOutcomes() {
	entryIDs := map[string]string{}
	isCorrected := map[string]bool{}
	for _, entry := range parseEntries(append(d.archive, concatenateFiles(d.t, d.directory, closedSuffix)...)) {
		if entry.Outcome == OutcomeOK {
			entryIDs[entry.Record] = entry.ID
		} else {
			isCorrected[entry.CorrectedID] = true
		}
	}
	for record, expected := range d.isAnswered {
		if id, isPresent := entryIDs[record]; (isPresent && !isCorrected[id]) != expected {
			d.t.Errorf("request %s: answered is %t, but its entry is present: %t, corrected: %t", record, expected, isPresent, isCorrected[id])
		}
	}
}

func (d *faultyDisk) requireMaxWriteCount(maxCount int) {
	if d.writeCount > maxCount {
		d.t.Errorf("%d requests took %d lines, expected at most %d", d.requestCount, d.writeCount, maxCount)
	}
}

func TestEntryWithoutItsNewlineIsRemovedOrCorrected(t *testing.T) {
	for _, truncationErr := range []error{nil, syscall.EIO} {
		runWithFaultyDisk(t, func(d *faultyDisk) {
			d.dropsNewline = true
			d.truncationErr = truncationErr
			d.submitBatch(0, 1)
		})
	}
}

func TestRetainedEntriesUseFreedSpaceOnce(t *testing.T) {
	runWithFaultyDisk(t, func(d *faultyDisk) {
		const outcomeCount, retryCount = 100, 20
		d.freeBytes = 0
		d.submitBatch(outcomeCount, 0)
		for range retryCount {
			d.freeBytes = 10 * maxTestEntryBytes
			d.submitBatch(0, 0)
		}
		if entryCount := len(parseEntries(concatenateFiles(d.t, d.directory, ""))); entryCount != outcomeCount {
			d.t.Errorf("the log has %d entries, expected %d", entryCount, outcomeCount)
		}
		requireNoError(d.t, d.log.CheckHealth(d.t.Context()))
	})
}

func TestFailedSyncsAreCorrectedWithBoundedOutput(t *testing.T) {
	for _, failurePeriod := range []int{1, 2, 3} {
		runWithFaultyDisk(t, func(d *faultyDisk) {
			syncCount := 0
			d.syncFile = func() error {
				syncCount++
				if syncCount%failurePeriod == 0 {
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

func TestAuditLogUnderRandomFaults(t *testing.T) {
	slowtest.SkipIfShort(t)
	for index := range uint64(100) {
		seed := 125200000 + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithFaultyDisk(t, func(d *faultyDisk) {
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
func (d *faultyDisk) drawFault(random *rand.Rand) {
	remainingCount := 1 + random.IntN(6)
	isDue := func() bool {
		remainingCount--
		return remainingCount == 0
	}
	switch random.IntN(8) {
	case 0:
		d.freeBytes = random.IntN(10 * maxTestEntryBytes)
	case 1:
		d.beforeWrite = func() { d.dropsNewline = isDue() }
	case 2:
		results := []error{syscall.EIO, nil, nil}[:1+random.IntN(3)]
		d.syncFile = func() error { return results[random.IntN(len(results))] }
	case 3:
		d.syncFile = func() error {
			time.Sleep(testTimeout + time.Second)
			return nil
		}
	case 4:
		d.beforeWrite = func() {
			if isDue() {
				d.archiveOpenSegment()
			}
		}
	case 5:
		d.truncationErr = syscall.EIO
	default:
		d.clearFaults()
	}
}
