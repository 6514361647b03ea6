// Package coordinator is a client of a real cluster. It gives an engine.Engine its clock, goroutines
// and transport, offers blocking calls, and confirms the cluster map. It handles only record
// IDs and encrypted values.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/pki"
	transportclient "pickett.example/maskstore/internal/transport/client"
	"pickett.example/maskstore/internal/util/clock"
)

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
	// RepairAgents are asked for the map once it is no longer trusted.
	RepairAgents []cluster.Server
	// IsForRepair lets operations run on a majority's word alone, because a catch-up must work without a write quorum.
	// Such a confirmation is neither saved nor passed on.
	IsForRepair bool
	// Logger receives map changes and evidence against servers; nil discards them.
	Logger *slog.Logger
}

// Coordinator is safe for concurrent use.
type Coordinator struct {
	*engine.Engine
	options      Options
	saveWarning  sync.Once // A failed save is repeated with every poll.
	transport    *transportclient.Host
	confirmation confirmation
	firstRefresh firstRefresh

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
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	c := &Coordinator{options: options}
	c.transport = openTransport(ctx, options)
	c.Engine = engine.New(engine.Options{
		Store: options.Store, Clock: clock.System{}, Random: rand.Uint64, NewLink: c.transport.NewLink, Logger: options.Logger,
		Go: func(task func()) { c.StartTask(func(context.Context) { task() }) },
		Yield: func(resume func()) {
			runtime.Gosched()
			resume()
		},
	})
	c.background, c.stopBackground = context.WithCancel(context.Background())
	c.confirmation.extend(time.Since(options.Store.ConfirmedAt()))
	c.confirmation.trustedUntil.Store(c.confirmation.expiresAt.Load())
	// A confirmation that is due brings the list too, and an agent exchanges lists with every server.
	if c.confirmation.isValid() && !options.IsForRepair {
		c.firstRefresh.require()
	}
	c.StartTask(c.runMaintenance)
	c.StartTask(func(ctx context.Context) { options.Credentials.WatchFiles(ctx, options.Logger) })
	return c, nil
}

// Close fails the operations in progress, writes the requests that are still queued, such as
// the Commit of the last write, and closes the connections. It waits for the state directory for at most engine.DefaultTimeout.
func (c *Coordinator) Close() error {
	c.mutex.Lock()
	c.stopBackground()
	c.mutex.Unlock()
	peers := c.Stop()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	var closing sync.WaitGroup
	for _, peer := range peers {
		closing.Go(func() { peer.Close(ctx) })
	}
	closing.Wait()

	saving, stopSaving := applyDefaultTimeout(context.Background())
	defer stopSaving()
	runUntilDone(saving, c.tasks.Wait)
	isSaved := runUntilDone(saving, func() {
		c.logSaveError(c.transport.Close())
		_ = c.saveStore()
	})
	if !isSaved {
		c.options.Logger.Warn("closed without waiting longer for the state directory", "timeout", engine.DefaultTimeout)
	}
	return nil
}

// runUntilDone starts task, and waits until it returns or ctx ends. A system call on a blocked file system cannot be canceled.
func runUntilDone(ctx context.Context, task func()) (hasReturned bool) {
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		task()
	}()
	select {
	case <-returned:
		return true
	case <-ctx.Done():
		return false
	}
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
	return context.WithTimeout(ctx, engine.DefaultTimeout)
}

func openTransport(ctx context.Context, options Options) *transportclient.Host {
	clientOptions := transportclient.HostOptions{
		Credentials: options.Credentials, IsRevoked: options.Store.IsRevoked, Dialer: options.Dialer,
		Thresholds: options.Store.Map().Thresholds(),
	}
	if options.StateDirectory != "" {
		clientOptions.StateFile = filepath.Join(options.StateDirectory, "cookies")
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

// GetTransportStats returns the transport's totals.
func (c *Coordinator) GetTransportStats() transportclient.Stats { return c.transport.Stats() }

// saveStore logs a failure. It returns the error only if the state directory has a fork of the map.
// Operations leave this to the next poll, so that a new map does not make every workstation wait for its disk.
func (c *Coordinator) saveStore() error {
	err := c.options.Store.Save()
	if err != nil {
		c.saveWarning.Do(func() { c.options.Logger.Warn("cluster state is in effect but not on disk", "error", err) })
	}
	if errors.Is(err, cluster.ErrNotPersisted) {
		return nil
	}
	return err
}

// logSaveError does not warn, because a read-only state directory is a supported configuration.
func (c *Coordinator) logSaveError(err error) {
	if err != nil {
		c.options.Logger.Debug("cannot save the cookies", "error", err)
	}
}
