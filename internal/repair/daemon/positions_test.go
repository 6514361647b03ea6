package daemon

import (
	"context"
	"log/slog"
	"math"
	"os"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestPositionsSurviveARestartAndADamagedFileIsReplaced(t *testing.T) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	expected := wire.DiskPosition{OpeningID: math.MaxUint64, Current: wire.LogPosition{DirectoryID: 2, Generation: 3, Segment: 4, Length: 5}}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 2 {
		file := openPositionFile(directory, logger)
		file.SetPosition("s1", expected)
		file.saveUntilDone(ctx)
		if actual := openPositionFile(directory, logger).GetPosition("s1"); actual != expected {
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
	file := openPositionFile(t.TempDir(), slog.New(slog.DiscardHandler))
	file.SetPosition("s1", wire.DiskPosition{OpeningID: 1})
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
