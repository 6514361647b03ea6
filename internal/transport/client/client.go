// Package client is the client end of the transport. It gives each server a route, which sends
// datagrams, and opens a TLS connection only while it needs one. docs/transport.md has the rules.
//
// A timeout, a delay or a refusal may reduce a client's work, but never makes a request more expensive.
// Only an operation sends a request again, through Repeat, and only the dialer opens a connection.
//
// Open returns the Client of a real process. All else takes its time and network from an Environment,
// so the simulator runs it deterministically.
package client

import (
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
)

// tickInterval is the resolution of the Client's only timer, which runs while any route has something to expire.
const tickInterval = 250 * time.Millisecond

// Options configures a Client.
type Options struct {
	// GetIdentity returns the identity in the client's current certificate.
	GetIdentity func() pki.Identity
	// IsRevoked reports whether a server's certificate is revoked.
	IsRevoked  func(pki.Identity) bool
	Thresholds quorum.Thresholds
	// HasSocket is false if the Client uses only TLS.
	HasSocket bool
	// NewMessageID replaces datagram.NewMessageID in a simulation, unless it is nil.
	NewMessageID func() datagram.MessageID
}

// Stats holds a Client's totals.
type Stats struct {
	DatagramRequestCount, TLSRequestCount uint64 // record requests
	RetransmissionCount                   uint64 // messages
	PacketCount                           uint64 // datagrams
	DialCount                             uint64
}

// Client holds what the routes of one client share. It is safe for concurrent use.
type Client struct {
	Options
	environment     Environment
	limitedUntil    atomic.Int64 // see getSizeLimit
	tlsRequestCount atomic.Uint64

	// Owned by the caller of HandleDatagram.
	plaintext     [datagram.MaxBytes]byte
	reply         wire.Reply
	batchReceiver rpc.Receiver // of the latest reply since EndBatch

	// mutex also guards every route, message and connection. It is acquired after a Peer's mutex.
	mutex       sync.Mutex
	routes      []*route
	routesByKey map[cluster.Server]*route // the key of a route without a link is that of getKey
	messages    map[datagram.MessageID]*message
	dialer      dialer
	backlog     linkBacklog
	checks      *rpc.Budget // see checkReachabilityLocked
	largeLosses *rpc.Budget // see recordLossLocked
	firewallState
	badPathCount int           // since the last answered probe
	contactAt    time.Duration // of the latest sign that any server runs
	lossyUntil   time.Duration // follows a proven loss; without one, a silent server has probably paused
	watched      []*route      // for the next tick
	timer        clock.Timer   // nil unless a tick is due
	stats        Stats
	isDirty      bool // the saved state is out of date
	isClosed     bool
	// These are the work that unlock does outside the mutex.
	output    *datagram.Output
	unflushed []Connection
	callbacks []func()
	// transmissions counts the outputs that unlock has taken before isClosed was set, and is still sending.
	transmissions sync.WaitGroup
}

// New returns a Client that has contacted no server.
func New(environment Environment, options Options) *Client {
	if options.NewMessageID == nil {
		options.NewMessageID = datagram.NewMessageID
	}
	return &Client{
		Options: options, environment: environment, dialer: newDialer(options),
		firewallState: firewallState{createdAt: environment.Now()},
		routesByKey:   map[cluster.Server]*route{}, messages: map[datagram.MessageID]*message{},
		checks:      rpc.NewBudget(options.Thresholds.GroupSize, checkInterval),
		largeLosses: rpc.NewBudget(options.Thresholds.Faults, largeLossInterval),
	}
}

// NewLink returns the only link to server. With a saved cookie, it is connected at once.
func (c *Client) NewLink(server cluster.Server, receiver rpc.Receiver) rpc.Link {
	c.mutex.Lock()
	r := c.getRouteLocked(server)
	// A server that moves to another site gets another link, which must not take over the route of the first.
	delete(c.routesByKey, getKey(server))
	r.server, r.receiver, c.routesByKey[server] = server, receiver, r
	c.mutex.Unlock()
	if r.savedRoundTrip > 0 {
		receiver.HandleConnect(c.environment.Now(), r.savedRoundTrip)
	}
	return r
}

// getKey identifies a route that has no link yet. It omits the site, which a saved route need not have.
func getKey(server cluster.Server) cluster.Server {
	return cluster.Server{ID: server.ID, Address: server.Address}
}

func (c *Client) getRouteLocked(server cluster.Server) *route {
	r := c.routesByKey[getKey(server)]
	if r == nil {
		r = &route{client: c, server: server}
		c.routes, c.routesByKey[getKey(server)] = append(c.routes, r), r
	}
	return r
}

// Stats returns the totals.
func (c *Client) Stats() Stats {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stats := c.stats
	stats.TLSRequestCount = c.tlsRequestCount.Load()
	return stats
}

// lock acquires the mutex and returns the time.
func (c *Client) lock() time.Duration {
	c.mutex.Lock()
	return c.environment.Now()
}

// unlock releases the mutex. It then sends what was prepared under it, and calls the receivers.
func (c *Client) unlock() {
	output, unflushed, callbacks := c.output, c.unflushed, c.callbacks
	c.output, c.unflushed, c.callbacks = nil, nil, nil
	if len(callbacks) > 0 && !c.isClosed {
		c.environment.Go(func() { // The caller may hold a Peer's mutex.
			for _, callback := range callbacks {
				callback()
			}
		})
	}
	if output != nil && !c.isClosed {
		c.stats.PacketCount += uint64(output.Len())
		c.transmissions.Add(1)
		defer c.transmissions.Done()
	}
	c.mutex.Unlock()
	if output != nil {
		output.SendAndRelease(c.environment)
	}
	for _, connection := range unflushed {
		connection.Flush()
	}
}

// watchLocked sees to a call of the route's handleTickLocked.
func (r *route) watchLocked() {
	c := r.client
	if !r.isWatched {
		r.isWatched, c.watched = true, append(c.watched, r)
	}
	if c.timer == nil && !c.isClosed {
		c.timer = c.environment.AfterFunc(tickInterval, c.handleTick)
	}
}

func (c *Client) handleTick() {
	now := c.lock()
	defer c.unlock()
	watched := c.watched
	c.watched, c.timer = nil, nil
	for _, r := range watched {
		r.isWatched = false
		r.handleTickLocked(now)
	}
	c.startDialsLocked(now)
}
