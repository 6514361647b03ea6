// Package coordinator is a client of a real cluster. It gives an engine.Engine its clock, goroutines
// and transport, offers blocking calls, and confirms the cluster map. It handles only record
// IDs and encrypted values.
package coordinator

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/pki"
	transportclient "pickett.example/maskstore/internal/transport/client"
)

// DefaultTimeout applies to a call whose context has no deadline.
const DefaultTimeout = engine.DefaultTimeout

// closeTimeout bounds how long Close waits for queued requests to be written.
const closeTimeout = time.Second

// Options are the arguments of Open.
type Options struct {
	Credentials *pki.Credentials
	Store       *cluster.Store
	// Dialer opens connections; nil means TCP.
	Dialer func(ctx context.Context, network, address string) (net.Conn, error)
	// ListenPacket opens the socket for datagrams. If it is nil, that is a UDP socket, or none if there is a Dialer.
	ListenPacket func(ctx context.Context) (net.PacketConn, error)
	// StateDirectory keeps the cookies for datagrams between runs. It may be empty.
	StateDirectory string
	// Logger receives map changes and evidence against servers; nil discards them.
	Logger *slog.Logger
}

// Coordinator is safe for concurrent use.
type Coordinator struct {
	*engine.Engine
	options      Options
	transport    *transportclient.Host
	confirmation confirmation

	background     context.Context // ends at Close
	stopBackground context.CancelFunc
	tasks          sync.WaitGroup
	mutex          sync.Mutex // orders the start of a task with Close
}

// Open returns a coordinator that connects in the background. It does not wait for any server.
func Open(ctx context.Context, options Options) (*Coordinator, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	c := &Coordinator{options: options}
	c.transport = openTransport(ctx, options)
	c.Engine = engine.New(engine.Options{
		Store: options.Store, Clock: clock.System{}, Random: rand.Uint64, NewLink: c.newLink, Logger: options.Logger,
		Go: func(task func()) { c.StartTask(func(context.Context) { task() }) },
		Yield: func(resume func()) {
			runtime.Gosched()
			resume()
		},
	})
	c.background, c.stopBackground = context.WithCancel(context.Background())
	c.confirmation.extend(time.Since(options.Store.ConfirmedAt()))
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
	peers := c.Stop()
	c.tasks.Wait()

	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	var closing sync.WaitGroup
	for _, peer := range peers {
		closing.Go(func() { peer.Close(ctx) })
	}
	closing.Wait()
	c.logSaveError(c.transport.Close())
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

// applyDefaultTimeout gives ctx a deadline if it has none.
func applyDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, DefaultTimeout)
}
