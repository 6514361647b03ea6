package coordinator

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
)

// blockingSaveHandler blocks the goroutine that reports a failed save of the cookies, as a hung disk would, until done is closed.
type blockingSaveHandler struct {
	slog.Handler
	done         <-chan struct{}
	blockedCount atomic.Int32
}

func (*blockingSaveHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h *blockingSaveHandler) Handle(_ context.Context, record slog.Record) error {
	if record.Message == "cannot save the cookies" {
		h.blockedCount.Add(1)
		<-h.done
	}
	return nil
}

func TestBlockedSaveStopsNoPoll(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		handler := &blockingSaveHandler{Handler: slog.DiscardHandler, done: f.background.Done()}
		f.options.Logger = slog.New(handler)
		f.loadCookies(true)
		if err := os.Mkdir(filepath.Join(f.options.StateDirectory, "cookies"), 0o700); err != nil {
			f.t.Fatal(err)
		}
		time.Sleep(2 * time.Minute) // A cookie expires, so the first poll has a change to save.
		f.StartTask(f.runMaintenance)
		time.Sleep(30 * time.Minute)
		expectBetween(f.t, "the count of blocked saves", int(handler.blockedCount.Load()), 1, 1)
		expectBetween(f.t, "the count of polls in 30 minutes", len(f.polls), 23, 40)
	})
}
