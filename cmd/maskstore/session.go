package main

import (
	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/pki"
)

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
