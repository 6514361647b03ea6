package main

import (
	"log/slog"
	"os/signal"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/monitor"
)

// logFlushTimeout bounds how long a blocked standard error can delay a daemon's exit.
const logFlushTimeout = time.Second

// isolateDaemon makes the process independent of its terminal and of whatever reads its
// standard error, and returns its diagnostic logger.
func isolateDaemon(command *cobra.Command) *slog.Logger {
	signal.Ignore(ignoredDaemonSignals...)
	command.SetErr(monitor.NewLogQueue(command.ErrOrStderr()))
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	slog.SetDefault(logger) // Libraries such as net/http log through the default logger.
	return logger
}

// flushDaemonLog does nothing unless command has called isolateDaemon.
func flushDaemonLog(command *cobra.Command) {
	if queue, isDaemon := command.ErrOrStderr().(*monitor.LogQueue); isDaemon {
		queue.Flush(logFlushTimeout)
	}
}
