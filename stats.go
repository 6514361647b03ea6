package maskstore

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/coordinator/engine"
)

// Trace describes how one successful operation ran: its Rounds, and whether it WaitedForHandshake.
type Trace = engine.Trace

// WithTrace returns a context that makes one call of a Client fill in trace before it returns.
func WithTrace(ctx context.Context, trace *Trace) context.Context {
	return coordinator.WithTrace(ctx, trace)
}

// ServerStats counts one server's replies: Replies and LaggingReplies, and the DigestMismatches,
// FalseCommits and MalformedReplies that no correct server causes.
type ServerStats = engine.Evidence

// Stats is a snapshot of a client's state.
type Stats struct {
	Epoch             uint64 // of the cluster map in use
	CertificateExpiry time.Time
	Servers           []ServerStats // the servers that the client has used, ordered by ID
	// DatagramRequests and TLSRequests count the record requests that were sent to servers on each transport.
	DatagramRequests, TLSRequests uint64
	// Retransmissions counts the messages of datagrams that were sent again.
	Retransmissions uint64
	// Datagrams counts the UDP packets that were sent, including fragments and probes.
	Datagrams uint64
	// Dials counts the attempts to open a TLS connection.
	Dials uint64
}

// Stats returns the client's current state and its counts since Open.
func (c *Client) Stats() Stats {
	totals := c.coordinator.GetTransportStats()
	return Stats{
		Epoch: c.coordinator.Map().Epoch, CertificateExpiry: c.credentials.Identity().NotAfter, Servers: c.coordinator.Evidence(),
		DatagramRequests: totals.DatagramRequestCount, TLSRequests: totals.TLSRequestCount, Retransmissions: totals.RetransmissionCount,
		Datagrams: totals.PacketCount, Dials: totals.DialCount,
	}
}
