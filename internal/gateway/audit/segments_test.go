//go:build unix

package audit

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestSegmentIsClosedAtItsSizeLimit(t *testing.T) {
	const entryBytes = maxSegmentBytes / 4
	directory := t.TempDir()
	log := openTestLog(t, Options{Directory: directory})
	for range 5 {
		requireNoError(t, log.Append(t.Context(), Entry{Client: strings.Repeat("x", entryBytes)}))
	}
	for suffix, expectedCount := range map[string]int{closedSuffix: 4, openSuffix: 1} {
		if lineCount := bytes.Count(concatenateFiles(t, directory, suffix), []byte("\n")); lineCount != expectedCount {
			t.Errorf("*%s has %d lines, expected %d", suffix, lineCount, expectedCount)
		}
	}
}

func TestIdleLogClosesItsSegmentAndLeavesNoEmptyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		log := openTestLog(t, Options{Directory: directory})
		go log.FlushPeriodically(t.Context())
		requireNoError(t, log.Append(t.Context(), readEntry))
		time.Sleep(maxSegmentAge + 2*flushInterval)
		requireEveryEntry(t, concatenateFiles(t, directory, closedSuffix), log)
		time.Sleep(2 * maxSegmentAge)
		synctest.Wait()
		requireNoError(t, log.Close())
		paths := listFiles(t, directory, "")
		info, err := os.Stat(paths[0])
		requireNoError(t, err)
		if len(paths) != 1 || info.Mode().Perm() != 0o400 {
			t.Errorf("the files are %q, the first with mode %v, expected one read-only file", paths, info.Mode())
		}
	})
}

// An archiver may take any time between copying a closed segment and truncating it, and the gateway may crash meanwhile.
func TestLateTruncationLosesNoEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		crashed := openTestLog(t, Options{Directory: directory})
		requireNoError(t, crashed.Append(t.Context(), readEntry))
		time.Sleep(maxSegmentAge)
		requireNoError(t, crashed.Append(t.Context(), readEntry))

		archivedPath := listFiles(t, directory, closedSuffix)[0]
		archive := concatenateFiles(t, directory, closedSuffix)
		requireNoError(t, crashed.Append(t.Context(), readEntry))
		restarted := openTestLog(t, Options{Directory: directory})
		requireNoError(t, restarted.Append(t.Context(), readEntry))
		time.Sleep(24 * time.Hour)
		requireNoError(t, errors.Join(os.Chmod(archivedPath, 0o600), os.Truncate(archivedPath, 0), restarted.Close()))

		content := append(archive, concatenateFiles(t, directory, closedSuffix)...) //nolint:gocritic // archive is not used again.
		requireEveryEntry(t, content, crashed, restarted)
		if entryCount := len(parseEntries(content)); entryCount != 4 {
			t.Errorf("4 reads have %d entries", entryCount)
		}
	})
}

// Each start of another gateway closes the open segments, which an archiver then moves away.
func TestArchivingUnderTwoWritersLosesNoEntry(t *testing.T) {
	directory := t.TempDir()
	logs := []*Log{openTestLog(t, Options{Directory: directory}), openTestLog(t, Options{Directory: directory})}
	var isFinished atomic.Bool
	var writers errgroup.Group
	for _, log := range logs {
		writers.Go(func() (err error) {
			for err == nil && !isFinished.Load() {
				err = log.Append(t.Context(), readEntry)
			}
			return err
		})
	}
	var archive []byte
	for range 20 {
		requireNoError(t, openTestLog(t, Options{Directory: directory}).Close())
		paths := listFiles(t, directory, closedSuffix)
		for _, path := range paths {
			content, _ := os.ReadFile(path) // An empty segment is removed at once.
			archive = append(append(archive, content...), '\n')
		}
		requireNoError(t, errors.Join(logs[0].Append(t.Context(), readEntry), logs[1].Append(t.Context(), readEntry)))
		for _, path := range paths {
			requireNoError(t, os.RemoveAll(path))
		}
	}
	isFinished.Store(true)
	requireNoError(t, errors.Join(writers.Wait(), logs[0].Close(), logs[1].Close()))
	requireEveryEntry(t, append(archive, concatenateFiles(t, directory, closedSuffix)...), logs...)
}

func TestChangeOfTheOpenSegmentIsReported(t *testing.T) {
	for name, change := range map[string]func(path string) error{
		"truncation": func(path string) error { return os.Truncate(path, 0) },
		"removal":    os.Remove,
	} {
		directory := t.TempDir()
		log := openTestLog(t, Options{Directory: directory})
		requireNoError(t, log.Append(t.Context(), readEntry))
		requireNoError(t, errors.Join(change(listFiles(t, directory, openSuffix)[0]), log.Append(t.Context(), readEntry)))
		if entries := parseEntries(concatenateFiles(t, directory, "")); len(entries) != 1 || log.ErrorCount() != 1 {
			t.Errorf("after a %s the log has %d entries and %d errors, expected the later entry and 1", name, len(entries), log.ErrorCount())
		}
	}
}

func TestTornLineSpoilsNoEntryOfTheNextSegment(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(directory+"/0"+closedSuffix+openSuffix, []byte(`{"format":1,"ti`), 0o600))
	log := openTestLog(t, Options{Directory: directory})
	requireNoError(t, errors.Join(log.Append(t.Context(), readEntry), log.Close()))
	requireEveryEntry(t, concatenateFiles(t, directory, closedSuffix), log)
}

func TestLogFailsWhileItsDirectoryIsMissing(t *testing.T) {
	directory := t.TempDir()
	log := openTestLog(t, Options{Directory: directory})
	requireNoError(t, errors.Join(log.CheckHealth(t.Context()), os.RemoveAll(directory)))
	if log.CheckHealth(t.Context()) == nil || log.Append(t.Context(), readEntry) == nil {
		t.Error("the log is healthy or accepts an entry without a directory")
	}
	requireNoError(t, os.Mkdir(directory, 0o700))
	requireNoError(t, errors.Join(log.CheckHealth(t.Context()), log.Append(t.Context(), readEntry)))
}

// 0.6 listed-27
func TestSegmentIsClosedAfterItsDirectoryReturns(t *testing.T) {
	directory := t.TempDir() + "/audit"
	log := openTestLog(t, Options{Directory: directory})
	requireNoError(t, errors.Join(log.Append(t.Context(), readEntry), os.Rename(directory, directory+"-moved")))
	if log.CheckHealth(t.Context()) == nil {
		t.Fatal("the log is healthy without a directory")
	}
	requireNoError(t, errors.Join(os.Rename(directory+"-moved", directory), log.CheckHealth(t.Context()), log.Close()))
	requireEveryEntry(t, concatenateFiles(t, directory, closedSuffix), log)
}
