// Package coordinator runs register operations against a cluster. It owns the connections,
// decides which servers to ask first, keeps the cluster map current, and collects evidence
// against servers that misbehave. It handles only record IDs and encrypted values.
package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
	"pickett.example/maskstore/internal/transport"
)

// DefaultTimeout applies to a call whose context has no deadline.
const DefaultTimeout = 10 * time.Second

// maxRedialCount bounds a client's concurrent dials to servers that have timed out.
const maxRedialCount = 16

// closeTimeout bounds how long Close waits for queued requests to be written.
const closeTimeout = time.Second

var (
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("client is closed")
	// ErrMapChanged means that the cluster map is not the one that ReadOptions.Map names.
	ErrMapChanged = errors.New("cluster map changed")
)

// Options are the arguments of Open.
type Options struct {
	Credentials *pki.Credentials
	Store       *cluster.Store
	// Dialer opens connections; nil means TCP.
	Dialer func(ctx context.Context, network, address string) (net.Conn, error)
	// Logger receives map changes and evidence against servers; nil discards them.
	Logger *slog.Logger
}

// Coordinator is safe for concurrent use.
type Coordinator struct {
	options Options
	view    atomic.Pointer[view]
	// confirmedUntil is the clock.Now value at which the map's confirmation expires.
	confirmedUntil atomic.Int64
	redialSlots    chan struct{} // see transport.LinkOptions
	confirmation   chan struct{} // semaphore: one confirmation runs at a time
	slots          chan struct{} // semaphore; see slotCount
	batcher        batcher
	planner        planner

	background     context.Context // ends at Close
	stopBackground context.CancelFunc
	tasks          sync.WaitGroup

	mutex   sync.Mutex // guards the fields below, and starting a task
	servers map[cluster.Server]*server
}

// view pairs a map with the connections to its servers.
type view struct {
	clusterMap *cluster.Map
	servers    []atomic.Pointer[server] // parallel to clusterMap.Servers; filled on first use
}

// Open returns a coordinator that connects in the background. It does not wait for any server.
func Open(ctx context.Context, options Options) (*Coordinator, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	c := &Coordinator{options: options, confirmation: make(chan struct{}, 1), servers: map[cluster.Server]*server{}}
	if options.Credentials.Identity().Role == pki.RoleClient { // agents are few, and must see a server return at once
		c.redialSlots = make(chan struct{}, maxRedialCount)
	}
	c.slots = make(chan struct{}, slotCount)
	c.batcher.reads = map[wire.RecordID]*execution{}
	c.background, c.stopBackground = context.WithCancel(context.Background())
	c.setConfirmedAt(options.Store.ConfirmedAt())
	c.StartTask(c.runMaintenance)
	c.StartTask(func(ctx context.Context) { options.Credentials.WatchFiles(ctx, options.Logger) })
	return c, nil
}

// Close fails the operations in progress, writes the requests that are still queued, such as
// the Commit of the last write, and closes the connections.
func (c *Coordinator) Close() error {
	c.mutex.Lock()
	c.stopBackground()
	c.mutex.Unlock()
	c.tasks.Wait()

	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	var closing sync.WaitGroup
	for _, s := range c.listServers() {
		closing.Go(func() { s.peer.Close(ctx) })
	}
	closing.Wait()
	return nil
}

// Map returns the current cluster map.
func (c *Coordinator) Map() *cluster.Map { return c.options.Store.Map() }

// StartTask runs task on a goroutine that Close cancels and waits for.
func (c *Coordinator) StartTask(task func(ctx context.Context)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.background.Err() == nil {
		c.tasks.Go(func() { task(c.background) })
	}
}

// getView follows the store, in which other components may install maps too.
func (c *Coordinator) getView() *view {
	current, clusterMap := c.view.Load(), c.Map()
	if current == nil || current.clusterMap != clusterMap {
		current = &view{clusterMap: clusterMap, servers: make([]atomic.Pointer[server], len(clusterMap.Servers))}
		c.view.Store(current)
	}
	return current
}

func (c *Coordinator) getServerAt(v *view, index int) *server {
	s := v.servers[index].Load()
	if s == nil {
		s = c.getServer(v.clusterMap.Servers[index])
		v.servers[index].Store(s)
	}
	return s
}

func (c *Coordinator) getServer(description cluster.Server) *server {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.servers[description]
	if s == nil {
		s = &server{Server: description, peer: rpc.NewPeer(rpc.PeerOptions{
			Clock:      clock.System{},
			OnBatchEnd: c.batcher.requestFlush,
			NewLink: func(receiver rpc.Receiver) rpc.Link {
				return transport.NewLink(transport.LinkOptions{
					Address:     description.Address,
					TLSConfig:   c.options.Credentials.NewClientTLSConfig(description.ID, pki.RoleServer, c.options.Store.IsRevoked),
					Dialer:      c.options.Dialer,
					RedialSlots: c.redialSlots,
				}, receiver)
			},
		})}
		c.servers[description] = s
		if c.background.Err() != nil {
			s.peer.Close(c.background)
		}
	}
	return s
}

func (c *Coordinator) listServers() []*server {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	servers := make([]*server, 0, len(c.servers))
	for _, s := range c.servers {
		servers = append(servers, s)
	}
	return servers
}

// applyDefaultTimeout gives ctx a deadline if it has none.
func applyDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, DefaultTimeout)
}
