package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
	"pickett.example/maskstore/internal/util/sentinel"
)

// RefreshRevocations returns nil once the store has every revocation that a write quorum of each group had at the call.
func (c *Coordinator) RefreshRevocations(ctx context.Context) error {
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	return c.refreshRevocationsFrom(ctx, c.selectResponsiveGroup(), c.startExchangeIfActive)
}

// exchangeStarter has the signature of startGatedExchange.
type exchangeStarter func(server cluster.Server, downloadTimeout time.Duration, isNeeded func() bool, recordAnswer func(*wire.Reply, error))

// startExchangeIfActive is startGatedExchange for a caller without an operation, which would exclude the servers that
// may have lost their lists with their disks. An agent activates a server only after it has given it the list.
func (c *Coordinator) startExchangeIfActive(
	server cluster.Server, downloadTimeout time.Duration, isNeeded func() bool, recordAnswer func(*wire.Reply, error),
) {
	c.Engine.Call(server, &wire.Request{Kind: wire.KindStatus, Map: c.Map().ID()}, isNeeded, func(reply *wire.Reply, err error) {
		switch {
		case err != nil:
			recordAnswer(nil, err)
		case reply.Control == nil || reply.Control.Server.ActiveCount == 0:
			recordAnswer(nil, fmt.Errorf("server %s is not active", server.ID))
		case reply.Map == c.Map().ID() && reply.Control.RevocationVersion == c.options.Store.Revocations().GetVersion():
			recordAnswer(reply, nil)
		default:
			c.StartTask(func(context.Context) { c.startGatedExchange(server, downloadTimeout, isNeeded, recordAnswer) })
		}
	})
}

// selectResponsiveGroup returns a record whose group has a write quorum that has just answered, or else the most such members.
func (c *Coordinator) selectResponsiveGroup() wire.RecordID {
	clusterMap, now := c.Map(), clock.Now()
	isResponsive := make([]bool, len(clusterMap.Servers))
	for index, server := range clusterMap.Servers {
		health := c.GetPeer(server).Health()
		isResponsive[index] = health.Connected && (health.WaitingSince == 0 || now-health.WaitingSince < rpc.StallTime)
	}
	first := rand.Uint32N(uint32(clusterMap.PartitionCount))
	selected, selectedCount := first, 0
	for offset := uint32(0); int(offset) < clusterMap.PartitionCount && selectedCount < clusterMap.Thresholds().WriteQuorum; offset++ {
		partition := (first + offset) % uint32(clusterMap.PartitionCount)
		if count := clusterMap.CountMembers(partition, isResponsive); count > selectedCount {
			selected = partition
			selectedCount = count
		}
	}
	return clusterMap.GetFirstRecordID(selected)
}

// refreshRevocationsFrom exchanges lists with the group of record. The answers that a read needs include that of
// a correct member of each write quorum, so they suffice here too.
func (c *Coordinator) refreshRevocationsFrom(ctx context.Context, record wire.RecordID, startExchange exchangeStarter) error {
	for {
		clusterMap := c.Map()
		err := c.exchangeWithGroup(ctx, clusterMap, clusterMap.GetPartition(record), startExchange)
		if c.Map() == clusterMap || ctx.Err() != nil {
			return err
		}
	}
}

// exchangeWithGroup needs a deadline. It returns early if an answer brings another map.
func (c *Coordinator) exchangeWithGroup(ctx context.Context, clusterMap *cluster.Map, partition uint32, startExchange exchangeStarter) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.background, cancel)()
	deadline, _ := ctx.Deadline() // A longer timeout gives a slow link's first download more time alone.
	group := clusterMap.GetGroup(partition)
	outcomes := make(chan error, len(group))
	for _, index := range group {
		isNeeded := func() bool { return ctx.Err() == nil }
		startExchange(clusterMap.Servers[index], time.Until(deadline)/2, isNeeded, func(_ *wire.Reply, err error) {
			outcomes <- err
		})
	}
	requiredCount := clusterMap.Thresholds().Exclusion
	answerCount, failureCount := 0, 0
	var lastErr error
	for answerCount < requiredCount && failureCount <= len(group)-requiredCount && ctx.Err() == nil && c.Map() == clusterMap {
		select {
		case err := <-outcomes:
			if err == nil {
				answerCount++
			} else {
				failureCount++
				lastErr = sentinel.Mask(err)
			}
		case <-ctx.Done():
		}
	}
	if answerCount < requiredCount {
		return errors.Join(fmt.Errorf("%d members of partition %d have shown their revocation lists, expected %d",
			answerCount, partition, requiredCount), ctx.Err(), lastErr)
	}
	return nil
}

// firstRefresh precedes a client's first result, because a command exits before the first poll.
type firstRefresh struct {
	isDue atomic.Bool
	start sync.Once
	ended chan struct{} // closed when the first attempt has ended
	// repetition lets one operation at a time repeat a failed attempt.
	repetition *semaphore.Weighted
}

func (r *firstRefresh) require() {
	r.isDue.Store(true)
	r.ended = make(chan struct{})
	r.repetition = semaphore.NewWeighted(1)
}

// runAfterRefresh calls runOperation, and returns an error if that may have counted a revoked server's vote.
//
// It waits for the refresh for at most half of timeout, and starts the operation even after a failure.
// The operation needs as many answers, but retries and names the cause. If it succeeds, the refresh follows it.
func (c *Coordinator) runAfterRefresh(
	ctx context.Context, record wire.RecordID, timeout time.Duration, runOperation func() (isSuccess bool),
) error {
	r := &c.firstRefresh
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(c.background, cancel)()
	r.start.Do(func() {
		c.StartTask(func(background context.Context) {
			defer close(r.ended)
			background, cancel := context.WithTimeout(background, max(timeout, engine.DefaultTimeout))
			defer cancel()
			if c.refreshRevocationsFrom(background, record, c.startGatedExchange) == nil {
				r.isDue.Store(false)
			}
		})
	})
	timer := time.NewTimer(timeout / 2)
	defer timer.Stop()
	select {
	case <-r.ended:
	case <-timer.C:
	case <-ctx.Done():
	}
	isRefreshed := !r.isDue.Load()
	formerList := c.options.Store.Revocations()
	if !runOperation() || isRefreshed {
		return nil
	}
	if err := c.repeatFirstRefresh(ctx, record); err != nil {
		return fmt.Errorf("the current revocation list has not arrived; a large one may need a longer timeout once: %w", err)
	}
	if c.options.Store.Revocations().GetVersion() != formerList.GetVersion() {
		return errors.New("a new revocation list has arrived during the operation, which may have counted a revoked server's vote")
	}
	return nil
}

func (c *Coordinator) repeatFirstRefresh(ctx context.Context, record wire.RecordID) error {
	r := &c.firstRefresh
	if err := r.repetition.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.repetition.Release(1)
	for r.isDue.Load() {
		err := c.refreshRevocationsFrom(ctx, record, c.startGatedExchange)
		if err == nil {
			r.isDue.Store(false)
		} else if !clock.Sleep(ctx, minRoundInterval) {
			return err
		}
	}
	return nil
}
