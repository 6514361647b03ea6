package coordinator

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

func (f *fixture) blockSaves(done <-chan struct{}) *blockingSaveHandler {
	handler := &blockingSaveHandler{Handler: slog.DiscardHandler, done: done}
	f.options.Logger = slog.New(handler)
	f.loadCookies(true)
	if err := os.Mkdir(filepath.Join(f.options.StateDirectory, "cookies"), 0o700); err != nil {
		f.t.Fatal(err)
	}
	time.Sleep(2 * time.Minute) // A cookie expires, so the first poll has a change to save.
	return handler
}

func TestBlockedSaveStopsNoPoll(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		handler := f.blockSaves(f.background.Done())
		f.StartTask(f.runMaintenance)
		time.Sleep(30 * time.Minute)
		expectBetween(f.t, "the count of blocked saves", int(handler.blockedCount.Load()), 1, 1)
		expectBetween(f.t, "the count of polls in 30 minutes", len(f.polls), 23, 40)
	})
}

func TestBlockedSaveOutlastsNoCall(t *testing.T) {
	for name, call := range map[string]func(*fixture){
		"Close":              func(f *fixture) { _ = f.Close() },
		"WaitUntilConnected": func(f *fixture) { _ = f.WaitUntilConnected(f.t.Context()) },
		"Close during a save": func(f *fixture) {
			f.StartTask(f.runMaintenance)
			time.Sleep(2 * pollInterval)
			_ = f.Close()
		},
	} {
		runWithSimulatedTime(t, func(f *fixture) {
			blocked, unblock := context.WithTimeout(f.t.Context(), 5*time.Minute)
			defer unblock()
			handler := f.blockSaves(blocked.Done())
			f.transport.Maintain(f.Map().Servers) // It drops the expired cookie.
			call(f)
			synctest.Wait()
			expectBetween(f.t, "the count of blocked saves", int(handler.blockedCount.Load()), 1, 2)
			if blocked.Err() != nil {
				f.t.Errorf("%s waited for the save", name)
			}
		})
	}
}
