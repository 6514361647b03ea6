package daemon

import (
	"context"
	"log/slog"
	"math"
	"os"
	"testing"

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
