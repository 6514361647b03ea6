package coordinator

import (
	"context"
	"net"
	"path/filepath"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/rpc"
	transportclient "pickett.example/maskstore/internal/transport/client"
)

// cookieFileName is the transport's file in the state directory.
const cookieFileName = "cookies"

func openTransport(ctx context.Context, options Options) *transportclient.Host {
	clientOptions := transportclient.HostOptions{
		Credentials: options.Credentials, IsRevoked: options.Store.IsRevoked, Dialer: options.Dialer,
		Thresholds: options.Store.Map().Thresholds(),
	}
	if options.StateDirectory != "" {
		clientOptions.StateFile = filepath.Join(options.StateDirectory, cookieFileName)
	}
	if conn, err := listenPacket(ctx, options); err != nil {
		options.Logger.Warn("cannot open a socket for datagrams, so every request uses TLS", "error", err)
	} else {
		clientOptions.PacketConn = conn
	}
	return transportclient.Open(clientOptions)
}

// listenPacket returns nil if the client must not send datagrams.
func listenPacket(ctx context.Context, options Options) (conn net.PacketConn, err error) {
	switch {
	case options.Credentials.Identity().Role != pki.RoleClient: // A cookie grants no other role.
	case options.ListenPacket != nil:
		conn, err = options.ListenPacket(ctx)
	case options.Dialer == nil: // Datagrams would bypass a Dialer's proxy.
		conn, err = new(net.ListenConfig).ListenPacket(ctx, "udp", ":0")
	}
	return conn, err
}

func (c *Coordinator) newLink(description cluster.Server, receiver rpc.Receiver) rpc.Link {
	return c.transport.NewLink(transportclient.Server{ID: description.ID, Address: description.Address}, receiver)
}

// GetTransportStats returns the transport's totals.
func (c *Coordinator) GetTransportStats() transportclient.Stats { return c.transport.Stats() }

// logSaveError does not warn, because a read-only state directory is a supported configuration.
func (c *Coordinator) logSaveError(err error) {
	if err != nil {
		c.options.Logger.Debug("cannot save the cookies", "error", err)
	}
}
