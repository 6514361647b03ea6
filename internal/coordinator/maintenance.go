package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// connectInterval separates background connections, so that the workstations of a whole
	// site can start together, and a one-shot command connects to little more than one group.
	connectInterval = 50 * time.Millisecond
	// maxConnectWait is how long one background connection may delay the next.
	maxConnectWait = 10 * time.Second
	// pollInterval separates exchanges with one random server, which bring new maps and revocations.
	pollInterval = time.Minute
	// saveInterval separates the writes of renewed cookies.
	saveInterval = time.Hour
	// renewalMargin is how long before its expiry the map's confirmation is renewed.
	renewalMargin = confirmationLifetime / 2
	// connectConcurrency bounds the handshakes of WaitUntilConnected.
	connectConcurrency = 16
)

// runMaintenance connects to every server once, and then polls and renews cookies until ctx ends.
func (c *Coordinator) runMaintenance(ctx context.Context) {
	needsCookie := func(s cluster.Server) bool { return c.transport.NeedsCookie(s.ID, s.Address) }
	c.connectInBackground(ctx, func(s cluster.Server) bool { return needsCookie(s) || !c.GetPeer(s).Health().Connected })
	c.transport.WaitForProbes(ctx)
	c.logSaveError(c.transport.SaveState())
	saves := rate.Sometimes{Interval: saveInterval}
	for clock.Sleep(ctx, clock.AddJitter(pollInterval, rand.Uint64())) {
		c.poll(ctx)
		renewalContext, cancel := context.WithTimeout(ctx, maxConnectWait) // Servers that are down must not delay the next poll.
		c.connectInBackground(renewalContext, needsCookie)
		cancel()
		saves.Do(func() { c.logSaveError(c.transport.SaveState()) })
	}
}

// connectInBackground keeps one handshake in progress, so that it slows down when the servers do. At a fixed
// rate, thousands of clients that start together make most handshakes time out; see journal/scale-bottlenecks.md.
func (c *Coordinator) connectInBackground(ctx context.Context, needsHandshake func(cluster.Server) bool) {
	servers := c.Map().Servers
	for _, index := range rand.Perm(len(servers)) {
		var waitUntil time.Duration
		for needsHandshake(servers[index]) && (waitUntil == 0 || clock.Now() < waitUntil) {
			if !clock.Sleep(ctx, clock.AddJitter(connectInterval/2, rand.Uint64())) {
				return
			}
			if waitUntil == 0 {
				waitUntil = clock.Now() + maxConnectWait
				c.GetPeer(servers[index]).Connect()
			}
		}
	}
}

func (c *Coordinator) poll(ctx context.Context) {
	c.DisconnectRevokedServers()
	servers := c.Map().Servers
	c.RequestExchange(servers[rand.N(len(servers))])
	if err := c.ensureMapConfirmed(ctx, renewalMargin); err != nil && ctx.Err() == nil {
		c.options.Logger.Warn("cannot confirm the cluster map", "error", err)
	}
}

// WaitUntilConnected completes one round trip with every server, and returns the failures.
func (c *Coordinator) WaitUntilConnected(ctx context.Context) error {
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	clusterMap := c.Map()
	failures := make([]error, len(clusterMap.Servers))
	var connecting errgroup.Group
	connecting.SetLimit(connectConcurrency)
	for _, index := range rand.Perm(len(clusterMap.Servers)) {
		connecting.Go(func() error {
			s := clusterMap.Servers[index]
			// Any reply to a Query, a refusal too, gives the transport a round-trip time.
			if _, err := c.Call(ctx, s, &wire.Request{Kind: wire.KindQuery, Map: clusterMap.ID()}); err != nil {
				failures[index] = fmt.Errorf("%s: %w", s.ID, err)
			}
			return nil
		})
	}
	defer c.transport.WaitForProbes(ctx)
	return errors.Join(connecting.Wait(), errors.Join(failures...))
}
