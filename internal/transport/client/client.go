// Package client is the client's end of the transport. It gives each server a route, which sends datagrams
// (docs/datagrams.md) and opens a TLS Link only while it needs one. It never blocks a caller on the network.
package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
)

const (
	clientSocketBufferBytes = 2 << 20
	// maxRedialCount bounds a workstation's concurrent dials to servers that have timed out.
	maxRedialCount = 16
	// minTimerDelay lets one run of the timer, which visits every message, serve many of them.
	minTimerDelay = time.Millisecond
	// probePollInterval separates the checks of WaitForProbes.
	probePollInterval = 2 * time.Millisecond
)

// Options configures a Client. The first three fields are required.
type Options struct {
	Credentials *pki.Credentials
	// IsRevoked reports whether a server's certificate is revoked.
	IsRevoked func(pki.Identity) bool
	// GetFaultCount returns how many servers of a group may be faulty. The silence of more suggests that UDP is blocked.
	GetFaultCount func() int
	// Dialer supplies connections. If it is nil, the Client dials TCP.
	Dialer func(ctx context.Context, network, address string) (net.Conn, error)
	// PacketConn is the socket for datagrams, which the Client owns. If it is nil, the Client uses only TLS.
	PacketConn net.PacketConn
	// StateFile keeps the cookies between runs. It may be empty.
	StateFile string
}

// Stats holds a Client's totals.
type Stats struct {
	DatagramRequestCount, TLSRequestCount uint64 // record requests
	RetransmissionCount                   uint64 // messages
}

// serverKey names a server as the cluster map does.
type serverKey struct{ ID, Address string }

// Client holds what the links of one client share: a socket, the goroutine that reads it, and a timer.
// It is safe for concurrent use. Its times are values of clock.GetUptime unless a comment says otherwise.
type Client struct {
	options     Options
	socket      *udp.Socket // nil if the Client uses only TLS
	redialSlots chan struct{}
	goroutines  sync.WaitGroup
	openedAt    time.Duration

	datagramRequestCount, retransmissionCount atomic.Uint64

	// Owned by the receiving goroutine.
	plaintext     [datagram.MaxBytes]byte
	reply         wire.Reply
	batchReceiver rpc.Receiver // has had a reply since its last HandleBatchEnd

	// mutex also guards every route and message. It is acquired after a Peer's mutex and before a Link's.
	mutex           sync.Mutex
	routes          map[serverKey]*route
	streams         map[*stream]struct{} // those that close once they are idle
	messages        map[datagram.MessageID]*message
	unansweredCount int // requests in messages
	budget          retransmissionBudget
	timer           *time.Timer
	timerAt         time.Duration // 0 unless timer is active
	output          *datagram.Output
	silentRoutes    []*route // have had a silent message since the last reply from any server
	checkLimiter    *rate.Limiter
	isBlocked       bool // UDP seems to reach no server, although TLS does
	isDirty         bool // the state file is out of date
	isClosed        bool
}

// NewClient returns a Client that has loaded its cookies and contacted no server.
func NewClient(options Options) *Client {
	c := &Client{
		options: options, openedAt: clock.GetUptime(), checkLimiter: newCheckLimiter(),
		routes: map[serverKey]*route{}, streams: map[*stream]struct{}{}, messages: map[datagram.MessageID]*message{},
		budget: retransmissionBudget{balance: maxRetransmissionBalance},
	}
	if options.Credentials.Identity().Role == pki.RoleClient { // agents are few, and must see a server return at once
		c.redialSlots = make(chan struct{}, maxRedialCount)
	}
	if options.PacketConn != nil {
		c.socket = udp.NewSocket(options.PacketConn, clientSocketBufferBytes)
		c.loadState()
		c.goroutines.Go(func() { c.socket.Receive(c.handleDatagram, func() { c.setBatchReceiver(nil) }) })
	}
	return c
}

// NewLink returns the link to one server. With a saved cookie, it is connected at once.
func (c *Client) NewLink(serverID, address string, receiver rpc.Receiver) rpc.Link {
	key := serverKey{serverID, address}
	c.mutex.Lock()
	r := c.routes[key]
	if r == nil || r.receiver != nil {
		r = &route{client: c}
	}
	// This also replaces the strings from the state file with the caller's, which are shared.
	r.server, r.receiver, c.routes[key] = key, receiver, r
	roundTrip := r.roundTrip.mean
	c.mutex.Unlock()
	if roundTrip > 0 {
		receiver.HandleConnect(clock.Now(), roundTrip)
	}
	return r
}

// NeedsCookie reports whether the Connect method of a server's link would obtain or renew a cookie.
func (c *Client) NeedsCookie(serverID, address string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r := c.routes[serverKey{serverID, address}]; r != nil {
		return r.needsGrantLocked()
	}
	return c.socket != nil
}

// WaitForProbes returns once each probe in progress has shown whether its server is reachable by datagrams, or ctx ends.
func (c *Client) WaitForProbes(ctx context.Context) {
	for c.isProbing() && ctx.Err() == nil {
		clock.Sleep(ctx, probePollInterval)
	}
}

func (c *Client) isProbing() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, m := range c.messages {
		if m.purpose == purposeProbe && m.silentAt != 0 {
			return true
		}
	}
	return false
}

// Stats returns the totals.
func (c *Client) Stats() Stats {
	stats := Stats{DatagramRequestCount: c.datagramRequestCount.Load(), RetransmissionCount: c.retransmissionCount.Load()}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, r := range c.routes {
		stats.TLSRequestCount += r.tlsRequestCount.Load()
	}
	return stats
}

// Close closes the socket and returns the result of SaveState. The caller has closed the links.
func (c *Client) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.isDirty = c.isDirty || clock.GetUptime()-c.openedAt > minEstimateTime
	if c.timer != nil {
		c.timer.Stop()
	}
	c.mutex.Unlock()
	if c.socket != nil {
		c.socket.Close()
	}
	c.goroutines.Wait()
	return c.SaveState()
}

// sendAndUnlock releases the mutex, and then sends the datagrams that were sealed under it.
func (c *Client) sendAndUnlock() {
	output := c.output
	c.output = nil
	c.mutex.Unlock()
	if output != nil {
		output.SendAndRelease(c.socket)
	}
}

// scheduleLocked makes handleTimer run at dueAt or earlier.
func (c *Client) scheduleLocked(now, dueAt time.Duration) {
	dueAt = max(dueAt, now+minTimerDelay)
	switch {
	case c.isClosed || (c.timerAt != 0 && c.timerAt <= dueAt):
		return
	case c.timer == nil:
		c.timer = time.AfterFunc(dueAt-now, c.handleTimer)
	default:
		c.timer.Reset(dueAt - now)
	}
	c.timerAt = dueAt
}

// postponeTimerLocked moves the timer to the next time at which anything is due. A client with
// few messages calls it after a reply, which is cheaper than a wake-up that finds nothing to do.
func (c *Client) postponeTimerLocked(now time.Duration) {
	const maxVisitedCount = 32
	if c.timerAt == 0 || len(c.messages) > maxVisitedCount || len(c.streams) > 0 {
		return
	}
	if c.timerAt = 0; len(c.messages) == 0 {
		c.timer.Stop()
		return
	}
	dueAt := now + datagram.MaxMessageAge
	for _, m := range c.messages {
		dueAt = min(dueAt, m.getDueTime())
	}
	c.scheduleLocked(now, dueAt)
}

func (c *Client) handleTimer() {
	c.mutex.Lock()
	defer c.sendAndUnlock()
	now := clock.GetUptime()
	c.timerAt = 0
	for _, m := range c.messages {
		m.handleTimerLocked(now)
	}
	for s := range c.streams {
		s.closeIfIdleLocked(now)
	}
}
