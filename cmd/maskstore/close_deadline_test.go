package main

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// delayedCloser is an io.Closer whose Close takes that duration.
type delayedCloser time.Duration

func (c delayedCloser) Close() error {
	time.Sleep(time.Duration(c))
	return nil
}

func TestCloseWithinDeadlineWarnsOnlyAtItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for delay, expected := range map[time.Duration]bool{minCloseTime / 2: false, 2 * minCloseTime: true} {
			var output strings.Builder
			closeWithinDeadline(t.Context(), delayedCloser(delay), slog.New(slog.NewTextHandler(&output, nil)))
			if strings.Contains(output.String(), "state.lock") != expected {
				t.Errorf("a Close of %v logged %q, expected a warning: %v", delay, output.String(), expected)
			}
			time.Sleep(delay) // synctest requires that Close returns.
		}
	})
}
