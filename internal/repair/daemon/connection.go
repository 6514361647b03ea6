package daemon

import (
	"context"
	"fmt"
	"log/slog"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/repair/remote"
)

// Connection is a remote.Environment over a host's connections to the cluster.
type Connection struct {
	*remote.LiveEnvironment
	Credentials *pki.Credentials
	coordinator *coordinator.Coordinator
}

// Connect opens a Connection that stops when ctx ends. The host needs the repair or admin role. logger may be nil.
func Connect(ctx context.Context, host config.Host, logger *slog.Logger) (*Connection, error) {
	credentials, store, err := host.Open()
	if err != nil {
		return nil, err
	}
	if role := credentials.Identity().Role; role != pki.RoleRepair && role != pki.RoleAdmin {
		return nil, fmt.Errorf("%s has role %s, expected %s or %s", host.CertificateFile, role, pki.RoleRepair, pki.RoleAdmin)
	}
	network, err := coordinator.Open(ctx, coordinator.Options{Credentials: credentials, Store: store, Logger: logger, IsForRepair: true})
	if err != nil {
		return nil, err
	}
	return &Connection{LiveEnvironment: remote.NewLiveEnvironment(ctx, network, store), Credentials: credentials, coordinator: network}, nil
}

// Close waits for the environment's tasks and closes the connections.
func (c *Connection) Close() error {
	c.LiveEnvironment.Close()
	return c.coordinator.Close()
}
