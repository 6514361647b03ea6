package main

import (
	"context"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/pki"
)

// minCloseTime allows a second for the queued requests, and another for the state directory.
const minCloseTime = 2 * time.Second

// session is a connection to the cluster for a command that needs more than the public client offers.
type session struct {
	config      config.Client
	credentials *pki.Credentials
	store       *cluster.Store
	coordinator *coordinator.Coordinator
}

// openSession opens the configuration that --config names. The caller closes the coordinator.
func openSession(command *cobra.Command) (s session, err error) {
	if s.config, err = loadConfig(command, config.LoadClient); err != nil {
		return session{}, err
	}
	if s.credentials, s.store, err = s.config.Open(); err != nil {
		return session{}, err
	}
	s.coordinator, err = coordinator.Open(command.Context(), coordinator.Options{
		Credentials: s.credentials, Store: s.store, RepairAgents: s.config.RepairAgents, Logger: newWarningLogger(command),
	})
	return s, err
}

// closeWithinDeadline waits for client.Close, which a locked state directory delays, until the deadline of ctx, but allows it at least minCloseTime.
func closeWithinDeadline(ctx context.Context, client io.Closer, logger *slog.Logger) {
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		_ = client.Close()
	}()
	deadline, _ := ctx.Deadline()
	select {
	case <-closed:
	case <-time.After(max(time.Until(deadline), minCloseTime)):
		logger.Warn("exiting before the state directory was saved, so a new map or revocation list may be lost: check for a held state.lock or a slow disk, or raise --timeout")
	}
}
