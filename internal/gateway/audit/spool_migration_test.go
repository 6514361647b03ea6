//go:build unix

package audit

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

const releasedDirectory = "testdata/release-0.4.0"

// copyReleasedSpool returns a state directory of release 0.4.0, and the log whose entries its spool has.
func copyReleasedSpool(t *testing.T) (stateDirectory string, releasedLog []byte) {
	stateDirectory = t.TempDir()
	requireNoError(t, os.CopyFS(stateDirectory, os.DirFS(filepath.Join(releasedDirectory, "state"))))
	return stateDirectory, concatenateFiles(t, releasedDirectory, closedSuffix)
}

func TestEntriesKeepTheReleasedFormat(t *testing.T) {
	expected := concatenateFiles(t, releasedDirectory, closedSuffix)
	expected = append(expected, `{"format":1,"id":"A-2","time":"2027-01-09T13:21:57Z","client":"a","address":"b",`+
		`"operation":"get","record":"c","outcome":"audit_log_unavailable","corrects":"A-1"}`+"\n"...)
	var actual []byte
	for _, entry := range parseEntries(expected) {
		actual = append(actual, entry.encodeLine()...)
	}
	if !bytes.Equal(actual, expected) {
		t.Errorf("the entries are encoded as\n%s, expected\n%s", actual, expected)
	}
}

func TestReleasedSpoolIsReplayedOnce(t *testing.T) {
	stateDirectory, expected := copyReleasedSpool(t)
	requireNoError(t, os.WriteFile(filepath.Join(stateDirectory, spoolPrefix+"torn.0"), []byte("\n148 {\"format\":1,"), 0o600))
	directory := t.TempDir()
	for range 3 {
		log := openTestLog(t, Options{Directory: directory})
		requireNoError(t, errors.Join(log.ReplaySpool(t.Context(), stateDirectory), log.Close()))
	}
	if actual := concatenateFiles(t, directory, ""); !bytes.Equal(actual, expected) {
		t.Errorf("the log is\n%s, expected\n%s", actual, expected)
	}
	if paths := listFiles(t, stateDirectory, ""); len(paths) > 0 {
		t.Errorf("the state directory still has %q", paths)
	}
}

func TestSpoolStaysUntilAFullLogAcceptsItsEntries(t *testing.T) {
	stateDirectory, expected := copyReleasedSpool(t)
	runWithFaultyDisk(t, func(d *faultyDisk) {
		d.freeBytes = 0
		if d.log.ReplaySpool(d.t.Context(), stateDirectory) == nil {
			d.t.Error("ReplaySpool returned nil for a full disk")
		}
		d.submitBatch(0, 0)
		d.clearFaults()
		requireNoError(d.t, d.log.ReplaySpool(d.t.Context(), stateDirectory))
		if actual := concatenateFiles(d.t, d.directory, ""); !bytes.Equal(actual, expected) {
			d.t.Errorf("the log is\n%s, expected\n%s", actual, expected)
		}
	})
}

func TestRestartsDoNotGrowASpoolWithAnUnreadableFile(t *testing.T) {
	stateDirectory, expected := copyReleasedSpool(t)
	directory := t.TempDir()
	// A file mode would not restrict root, so a directory stands for the unreadable file.
	unreadablePath := listFiles(t, stateDirectory, ".1")[0]
	hiddenPath := filepath.Join(t.TempDir(), "hidden")
	requireNoError(t, errors.Join(os.Rename(unreadablePath, hiddenPath), os.Mkdir(unreadablePath, 0o700)))
	for range 3 {
		log := openTestLog(t, Options{Directory: directory})
		if log.ReplaySpool(t.Context(), stateDirectory) == nil {
			t.Error("ReplaySpool returned nil for an unreadable file")
		}
		requireNoError(t, errors.Join(log.Append(t.Context(), readEntry), log.Close()))
		if paths := listFiles(t, stateDirectory, ""); len(paths) != 1 {
			t.Fatalf("the state directory has %q, expected only the unreadable file", paths)
		}
	}
	requireNoError(t, errors.Join(os.Remove(unreadablePath), os.Rename(hiddenPath, unreadablePath)))
	requireNoError(t, openTestLog(t, Options{Directory: directory}).ReplaySpool(t.Context(), stateDirectory))
	actual := concatenateFiles(t, directory, "")
	for line := range bytes.Lines(expected) {
		if copyCount := bytes.Count(actual, line); copyCount != 1 {
			t.Errorf("the log has %d copies of %s, expected 1", copyCount, line)
		}
	}
}
