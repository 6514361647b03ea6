// Package reload polls files that an operator may replace while a process runs.
package reload

import (
	"context"
	"log/slog"
	"time"
)

const pollInterval = 2 * time.Second

// Poll calls reload at once and then periodically until ctx ends. It logs each change and each
// distinct failure under the name resource. logger may be nil.
func Poll(ctx context.Context, logger *slog.Logger, resource string, reload func(now time.Time) (changed bool, err error)) {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var lastFailure string
	for {
		changed, err := reload(time.Now())
		switch {
		case err == nil:
			lastFailure = ""
		case changed:
			lastFailure = err.Error()
			logger.Error(resource+" has an invalid part, which is ignored", "error", err)
		case err.Error() != lastFailure:
			lastFailure = err.Error()
			logger.Error(resource+" reload failed; the previous one stays in use", "error", err)
		}
		if changed {
			logger.Info(resource + " reloaded")
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
