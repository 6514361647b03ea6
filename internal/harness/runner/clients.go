package runner

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/network"
)

const (
	connectTimeout = 10 * time.Second // for each client
	// concurrentConnectCount clients of a process connect at a time, each to every server.
	concurrentConnectCount = 4
	// maxQueryBytes lies between the sizes of a Query and the smallest Store, as TLS records.
	maxQueryBytes  = 140
	hotKeyCount    = 10
	cookieFileName = "cookies" // in a client's state directory
)

// client adapts a maskstore client to load.Client.
type client struct {
	config  maskstore.Config
	startAt time.Duration // in a run with a fault of kind start-clients

	mutex           sync.RWMutex       // Operations share it, and a restart holds it exclusively.
	store           *maskstore.Client  // nil until the client has started
	earlierRequests load.RequestCounts // before the latest restart
}

func (c *client) Get(ctx context.Context, key string) ([]byte, load.Trace, error) {
	if err := c.lockOpenStore(ctx); err != nil {
		return nil, load.Trace{}, err
	}
	defer c.mutex.RUnlock()
	var trace maskstore.Trace
	record, err := c.store.Get(maskstore.WithTrace(ctx, &trace), key)
	return record.Value, convertTrace(trace), convertError(err)
}

func (c *client) Put(ctx context.Context, key string, value []byte) (load.Trace, error) {
	if err := c.lockOpenStore(ctx); err != nil {
		return load.Trace{}, err
	}
	defer c.mutex.RUnlock()
	var trace maskstore.Trace
	_, err := c.store.Put(maskstore.WithTrace(ctx, &trace), key, value)
	return convertTrace(trace), convertError(err)
}

func convertTrace(trace maskstore.Trace) load.Trace {
	return load.Trace{Rounds: trace.Rounds, WaitedForHandshake: trace.WaitedForHandshake}
}

func convertError(err error) error {
	switch {
	case errors.Is(err, maskstore.ErrNotFound):
		return load.ErrNotFound
	case errors.Is(err, maskstore.ErrConflict):
		return load.ErrConflict
	case errors.Is(err, maskstore.ErrUndecryptable):
		return nil // the vote chose bytes that no client wrote; the empty value is recorded as corrupt
	case errors.Is(err, maskstore.ErrUnavailable):
		return unavailableError{err}
	}
	return err
}

// unavailableError marks an error as load.ErrUnavailable without formatting it, which would cost more than the refusal did.
type unavailableError struct{ error }

func (unavailableError) Is(target error) bool { return target == load.ErrUnavailable }

// clientSet holds clients that share no state and no connection.
type clientSet []load.Client

// openClients opens the Go clients of shard, unless the scenario starts them later.
func (e *experiment) openClients(ctx context.Context, shard load.Shard) (clientSet, error) {
	if e.clientDirectory == "" && e.needsClientDirectory() {
		return nil, fmt.Errorf("scenario %s starts or revokes clients, which needs --client-dir", e.Name)
	}
	var clients clientSet
	start := e.FindClientStart()
	for _, index := range slices.DeleteFunc(shard.ListClients(&e.Plan), e.IsGatewayClient) {
		next, err := e.newClient(index)
		if err == nil && start == nil {
			err = next.open(ctx)
		} else if err == nil && start.DeletesCookies {
			err = os.RemoveAll(filepath.Join(next.config.StateDirectory, cookieFileName))
		}
		if err != nil {
			clients.close()
			return nil, err
		}
		clients = append(clients, next)
	}
	return clients, nil
}

func (e *experiment) newClient(index int) (*client, error) {
	c := &client{config: e.clientConfig, startAt: e.GetClientStart(index)}
	// Without emulation the client keeps its fastest paths, which need plain sockets.
	if e.network != nil && (e.Network.MaxRoundTrip.Duration > 0 || e.Network.MegabitsPerSecond > 0 || e.hasFault(fault.NeedsNetwork)) {
		c.config.Dialer, c.config.ListenPacket = e.network.NewDialer(index), e.network.NewPacketListener(index)
	}
	// Multiples of the golden ratio spread the shares evenly over any range of indexes, and so over the workloads.
	switch _, fraction := math.Modf(float64(index) * math.Phi); {
	case fraction < e.Clients.TLSOnlyShare:
		c.config.ListenPacket = network.RefuseSocket
	case fraction < e.Clients.TLSOnlyShare+e.Clients.UDPBlockedShare:
		c.config.ListenPacket = network.ListenBehindFirewall
	}
	if e.clientDirectory != "" {
		if err := e.assignIdentity(&c.config, index); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// connectClients waits until each client has tried every server, or ctx ends.
func (e *experiment) connectClients(ctx context.Context, clients clientSet) {
	if e.ColdStart || e.FindClientStart() != nil {
		return
	}
	var group errgroup.Group
	group.SetLimit(concurrentConnectCount)
	for _, next := range clients {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			return next.(*client).store.WaitUntilConnected(ctx)
		})
	}
	if err := group.Wait(); err != nil {
		e.logger.Warn("not every client is connected to every server", "error", err)
	}
}

func (s clientSet) close() {
	var closing sync.WaitGroup
	for _, next := range s {
		if store := next.(*client).store; store != nil {
			closing.Go(func() { store.Close() })
		}
	}
	closing.Wait()
}

// crashWriter writes through a new client whose Stores reach fewer servers than a write
// quorum, and closes it when ctx ends. Half of these writes are to hot keys.
func (e *experiment) crashWriter(ctx context.Context, generator *load.Generator, random *rand.Rand) error {
	key := uint32(random.IntN([]int{min(hotKeyCount, e.KeyCount), e.KeyCount}[random.IntN(2)]))
	links, config := network.New(e.clusterMap.Servers, network.Options{}), e.clientConfig
	config.Dialer, config.ListenPacket = links.NewDialer(0), network.RefuseSocket
	store, err := maskstore.Open(ctx, config)
	if err != nil {
		return err
	}
	defer store.Close()
	connectContext, cancel := context.WithTimeout(ctx, fault.WriterCrashDelay/2)
	defer cancel()
	_ = store.WaitUntilConnected(connectContext) // other faults may keep some servers unreachable

	group := e.clusterMap.GetGroup(e.getPartition(key))
	reachedCount := 1 + random.IntN(max(e.clusterMap.Thresholds().WriteQuorum-1, 1))
	for _, member := range random.Perm(len(group))[reachedCount:] {
		links.SetCondition(int(group[member]), network.Condition{CutsRequestsAbove: maxQueryBytes})
	}
	outcome := generator.InjectWrite(ctx, &client{store: store}, key)
	e.logger.Info("writer crashed", "key_index", key, "reachable_servers", reachedCount, "outcome", outcome)
	return nil
}
