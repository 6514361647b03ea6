package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// backgroundDelay precedes the background handshakes, so that a one-shot command connects to only one group.
	backgroundDelay = 100 * time.Millisecond
	// pollInterval separates the exchanges with one server, which bring new maps and revocations, and confirm the map.
	pollInterval = time.Minute
	// connectConcurrency bounds the handshakes of WaitUntilConnected.
	connectConcurrency = 16
	probePollInterval  = 2 * time.Millisecond
)

// runMaintenance obtains the missing cookies, and then polls the sites in turn and renews cookies until ctx ends.
func (c *Coordinator) runMaintenance(ctx context.Context) {
	if !clock.Sleep(ctx, backgroundDelay) {
		return
	}
	servers := c.Map().Servers
	for _, index := range rand.Perm(len(servers)) {
		c.GetPeer(servers[index]).Connect()
	}
	saveRequests := make(chan struct{}, 1)
	c.StartTask(func(ctx context.Context) { c.runSaves(ctx, saveRequests) })
	for turn := rand.N(1 << 20); clock.Sleep(ctx, clock.AddJitter(pollInterval, rand.Uint64())); turn++ {
		c.pollSite(turn)
		c.transport.Maintain(c.Map().Servers)
		select {
		case saveRequests <- struct{}{}:
		default:
		}
	}
}

// runSaves saves the client's state at each request until ctx ends. It has its own goroutine, so that a blocked disk stops no poll.
func (c *Coordinator) runSaves(ctx context.Context, requests <-chan struct{}) {
	cookieSaves := rate.Sometimes{Interval: time.Hour}
	for {
		select {
		case <-ctx.Done():
			return
		case <-requests:
		}
		cookieSaves.Do(func() { c.logSaveError(c.transport.SaveState()) })
		_ = c.saveStore()
	}
}

// pollSite asks one server. Consecutive values of turn select consecutive sites.
func (c *Coordinator) pollSite(turn int) {
	clusterMap := c.Map()
	sites := groupBySite(clusterMap)
	site := sites[turn%len(sites)]
	server := site[rand.N(len(site))]
	c.PollServer(server, c.newExchangeCallback(clusterMap, server))
}

// WaitUntilConnected completes one round trip with every server, and returns the failures.
func (c *Coordinator) WaitUntilConnected(ctx context.Context) error {
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	clusterMap := c.Map()
	failures := make([]error, len(clusterMap.Servers))
	// A silent server loses its slot so early that every server is asked in the first quarter of the time.
	deadline, _ := ctx.Deadline()
	slotTimeout := time.Until(deadline) / time.Duration(4*(1+len(clusterMap.Servers)/connectConcurrency))
	slots := make(chan struct{}, connectConcurrency)
	var connecting sync.WaitGroup
	for _, index := range rand.Perm(len(clusterMap.Servers)) {
		slots <- struct{}{}
		connecting.Go(func() {
			slot, releaseSlot := context.WithTimeout(ctx, slotTimeout)
			defer releaseSlot()
			context.AfterFunc(slot, func() { <-slots })
			s := clusterMap.Servers[index]
			// Any reply to a Query, a refusal too, gives the transport a round-trip time.
			if _, err := c.Call(ctx, s, &wire.Request{Kind: wire.KindQuery, Map: clusterMap.ID()}); err != nil {
				failures[index] = fmt.Errorf("%s: %w", s.ID, err)
			}
		})
	}
	connecting.Wait()
	for c.transport.IsProbing() && ctx.Err() == nil {
		clock.Sleep(ctx, probePollInterval)
	}
	if c.background.Err() != nil {
		return engine.ErrClosed
	}
	runUntilDone(ctx, func() { c.logSaveError(c.transport.SaveState()) })
	return errors.Join(failures...)
}
