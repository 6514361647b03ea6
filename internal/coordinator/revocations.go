package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/sentinel"
)

// RefreshRevocations returns nil once the store has every revocation that a write quorum of each group had at the call.
func (c *Coordinator) RefreshRevocations(ctx context.Context) error {
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	return c.refreshRevocationsFrom(ctx, wire.RecordID{byte(rand.Uint32()), byte(rand.Uint32())})
}

// refreshRevocationsFrom exchanges lists with the group of record. The answers that a read needs include that of
// a correct member of each write quorum, so they suffice here too.
func (c *Coordinator) refreshRevocationsFrom(ctx context.Context, record wire.RecordID) error {
	for {
		clusterMap := c.Map()
		err := c.exchangeWithGroup(ctx, clusterMap, clusterMap.GetPartition(record))
		if c.Map() == clusterMap || ctx.Err() != nil {
			return err
		}
	}
}

// exchangeWithGroup returns early if an answer brings another map.
func (c *Coordinator) exchangeWithGroup(ctx context.Context, clusterMap *cluster.Map, partition uint32) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.background, cancel)()
	group := clusterMap.GetGroup(partition)
	outcomes := make(chan error, len(group))
	for _, index := range group {
		isNeeded := func() bool { return ctx.Err() == nil }
		c.startGatedExchange(clusterMap.Servers[index], getDownloadTimeout(ctx), isNeeded, func(_ *wire.Reply, err error) {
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

// firstRefresh precedes a client's first operation, because a command exits before the first poll.
type firstRefresh struct {
	start sync.Once
	done  chan struct{}
}

// waitForFirstRefresh takes at most half of timeout, and ignores a failure. The operation needs as many answers as
// the refresh, so it then normally fails too, and names the cause.
func (c *Coordinator) waitForFirstRefresh(ctx context.Context, record wire.RecordID, timeout time.Duration) {
	r := &c.firstRefresh
	if r.done == nil {
		return
	}
	r.start.Do(func() {
		c.StartTask(func(background context.Context) {
			defer close(r.done)
			background, cancel := applyDefaultTimeout(background)
			defer cancel()
			_ = c.refreshRevocationsFrom(background, record)
		})
	})
	select {
	case <-r.done:
		return
	default:
	}
	ctx, cancel := context.WithTimeout(ctx, timeout/2)
	defer cancel()
	select {
	case <-r.done:
	case <-ctx.Done():
	case <-c.background.Done():
	}
}
