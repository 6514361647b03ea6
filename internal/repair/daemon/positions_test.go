package daemon

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/positions"
)

func requirePositionFile(t *testing.T, directory string) *positionFile {
	t.Helper()
	file, err := openPositionFile(t.Context(), directory, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// 0.6 repair-8: the agent went on without its positions, and its first save replaced them.
func TestFailedReadOfThePositionsIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		file := requirePositionFile(t, directory)
		expected := positions.Entry{DiskPosition: wire.DiskPosition{OpeningID: 1}}
		if err := os.Mkdir(file.path, 0o700); err != nil { // A read of a directory fails.
			t.Fatal(err)
		}
		time.AfterFunc(positionReadTimeout/4, func() {
			if err := errors.Join(os.Remove(file.path), file.savePositions(map[string]positions.Entry{"s1": expected})); err != nil {
				t.Error(err)
			}
		})
		if actual := requirePositionFile(t, directory).GetEntry("s1"); actual != expected {
			t.Errorf("entry is %+v, expected %+v", actual, expected)
		}
	})
}

func TestPositionsSurviveARestartAndADamagedFileIsReplaced(t *testing.T) {
	directory := t.TempDir()
	position := wire.DiskPosition{OpeningID: math.MaxUint64, Current: wire.LogPosition{DirectoryID: 2, Generation: 3, Segment: 4, Length: 5}}
	expected := positions.Entry{DiskPosition: position, Unreadable: wire.DiskPosition{OpeningID: 6}, DirectoryNumber: 7, Previous: position.Current}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 2 {
		file := requirePositionFile(t, directory)
		file.SetEntry("s1", expected)
		file.saveUntilDone(ctx)
		if actual := requirePositionFile(t, directory).GetEntry("s1"); actual != expected {
			t.Fatalf("position is %+v, expected %+v", actual, expected)
		}
		if err := os.Truncate(file.path, 10); err != nil {
			t.Fatal(err)
		}
	}
}

func TestFailedOrStalledSaveIsReportedUntilOneSucceeds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	file := requirePositionFile(t, t.TempDir())
	file.SetEntry("s1", positions.Entry{DirectoryNumber: 1})
	if err := os.Mkdir(file.path, 0o700); err != nil { // No file can replace a directory.
		t.Fatal(err)
	}
	file.saveUntilDone(ctx)
	if file.checkSaved(time.Now()) == nil {
		t.Error("a failed save gave no error")
	}
	if err := os.Remove(file.path); err != nil {
		t.Fatal(err)
	}
	file.saveUntilDone(ctx)
	if err := file.checkSaved(time.Now().Add(time.Hour)); err != nil {
		t.Errorf("got error %v after a successful save", err)
	}
	file.saveStartedAt = time.Now()
	if file.checkSaved(file.saveStartedAt.Add(2*positionSaveTimeout)) == nil {
		t.Error("a stalled save gave no error")
	}
}
