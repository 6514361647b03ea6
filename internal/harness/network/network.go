// Package network delays, throttles and cuts the TCP connections and the datagrams of clients in this process.
package network

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/harness/timer"
)

// Condition is the state of the links between all clients and one server. The zero value is
// healthy. Like TCP during an outage, a cut holds bytes back and delivers them when it ends. It drops datagrams.
type Condition struct {
	CutsRequests      bool
	CutsReplies       bool
	CutsRequestsAbove int // if positive, cuts requests from the first write of more bytes than this
	Delay             time.Duration
	BytesPerSecond    float64 // for each connection and direction; 0 is unlimited

	// These are shares of the packets in each direction. TCP turns loss and reordering into delay, and hides duplicates.
	LossShare, DuplicateShare, ReorderShare float64
	// UDPLossShare is like LossShare, but leaves TCP alone.
	UDPLossShare float64
	// These drop the datagrams of more than MaxUnblockedBytes, and leave TCP alone.
	BlocksUDPRequests, BlocksUDPReplies bool
	MaxUnblockedBytes                   int
}

const (
	reorderDelay        = 10 * time.Millisecond
	retransmissionDelay = 200 * time.Millisecond // Linux's minimum for TCP
)

func (c *Condition) drawReorderDelay() time.Duration {
	if rand.Float64() < c.ReorderShare {
		return reorderDelay
	}
	return 0
}

// drawSegmentDelay returns the time for which loss and reordering stall a TCP connection.
func (c *Condition) drawSegmentDelay() time.Duration {
	if rand.Float64() < c.LossShare {
		return retransmissionDelay
	}
	return c.drawReorderDelay()
}

func (c *Condition) getTransferTime(byteCount int) time.Duration {
	if c.BytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) / c.BytesPerSecond * float64(time.Second))
}

type linkState struct {
	Condition
	replaced chan struct{} // closed when a newer state is stored
}

type link struct {
	state  atomic.Pointer[linkState]
	queues bottleneckPair
}

// waitWhile blocks while isCut holds for the link's condition.
func (l *link) waitWhile(ctx context.Context, isCut func(*Condition) bool) (*Condition, error) {
	for {
		state := l.state.Load()
		if !isCut(&state.Condition) {
			return &state.Condition, nil
		}
		select {
		case <-state.replaced:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Options give each pair of client and site a round trip, uniform between the limits.
type Options struct {
	MinRoundTrip, MaxRoundTrip time.Duration
	Seed                       uint64
	// BytesPerSecond is each server's bandwidth in each direction, for all connections together. 0 is unlimited.
	BytesPerSecond float64
	// LimitsClients makes BytesPerSecond the bandwidth of each client instead, for all servers together.
	LimitsClients bool
	// QueueBytes is the most datagram bytes that wait for that bandwidth in each direction. A datagram
	// that does not fit is dropped. 0 is unlimited.
	QueueBytes int
}

// Dialer has the type of maskstore.Config.Dialer.
type Dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// Network holds the links to a set of servers. It is safe for concurrent use.
type Network struct {
	options        Options
	servers        []cluster.Server
	links          []link
	indexByAddress map[string]int

	getIndexByEndpoint   func() map[netip.AddrPort]int
	clientQueues         sync.Map // from a client's index to its *bottleneckPair
	droppedDatagramCount atomic.Int64
}

// New returns a network with healthy links to servers.
func New(servers []cluster.Server, options Options) *Network {
	n := &Network{options: options, servers: servers, links: make([]link, len(servers)), indexByAddress: map[string]int{}}
	for index, server := range servers {
		n.indexByAddress[server.Address] = index
		n.links[index].state.Store(&linkState{replaced: make(chan struct{})})
		n.SetBandwidth(index, 0)
	}
	n.getIndexByEndpoint = sync.OnceValue(n.resolveServers)
	return n
}

// SetCondition replaces the condition of the links to the server with the given index.
func (n *Network) SetCondition(server int, condition Condition) {
	close(n.links[server].state.Swap(&linkState{Condition: condition, replaced: make(chan struct{})}).replaced)
}

// SetBandwidth replaces Options.BytesPerSecond for one server, also for the bytes already queued. 0 restores it.
// It has no effect with Options.LimitsClients.
func (n *Network) SetBandwidth(server int, bytesPerSecond float64) {
	n.links[server].queues.setRate(cmp.Or(bytesPerSecond, n.options.BytesPerSecond))
}

// getQueues returns the bottleneck of the path between a client and a server.
func (n *Network) getQueues(client, server int) *bottleneckPair {
	if !n.options.LimitsClients {
		return &n.links[server].queues
	}
	queues, isKnown := n.clientQueues.Load(client)
	if !isKnown {
		created := new(bottleneckPair)
		created.setRate(n.options.BytesPerSecond)
		queues, _ = n.clientQueues.LoadOrStore(client, created)
	}
	return queues.(*bottleneckPair)
}

// CountQueueDrops returns the number of datagrams that have found their queue full.
func (n *Network) CountQueueDrops() int64 { return n.droppedDatagramCount.Load() }

// GetRoundTrip returns the round trip of the healthy link between a client and a server.
func (n *Network) GetRoundTrip(client, server int) time.Duration {
	hash := xxh3.HashStringSeed(n.servers[server].Site, n.options.Seed<<32+uint64(client))
	return n.options.MinRoundTrip + time.Duration(hash%uint64(n.options.MaxRoundTrip-n.options.MinRoundTrip+1))
}

func newUnknownAddressError(address string) error {
	return fmt.Errorf("address %s is not in the cluster map that the run started with", address)
}

// NewDialer returns the dialer of the client with the given index.
func (n *Network) NewDialer(client int) Dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		server, ok := n.indexByAddress[address]
		if !ok {
			return nil, newUnknownAddressError(address)
		}
		link, roundTrip := &n.links[server], n.GetRoundTrip(client, server)
		condition, err := link.waitWhile(ctx, func(c *Condition) bool { return c.CutsRequests || c.CutsReplies })
		if err != nil {
			return nil, err
		}
		if err := timer.SleepUntil(ctx, time.Now().Add(roundTrip+condition.Delay)); err != nil {
			return nil, err
		}
		dialer := net.Dialer{KeepAlive: -1}
		if n.options.BytesPerSecond > 0 {
			dialer.Control = limitReceiveWindow
		}
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return newConnection(conn, link, n.getQueues(client, server), roundTrip), nil
	}
}
