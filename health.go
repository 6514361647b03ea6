package maskstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// healthSampleCount is the number of evenly spaced partitions that CheckHealth tries.
const healthSampleCount = 15

// CheckHealth returns nil if the client has a valid certificate and the active value key, and a read quorum
// serves it under a confirmed map in most of a sample of partitions. It changes no record, and suits a readiness probe.
//
// Neither a few unreadable partitions nor a lack of write quorums fails it. Those affect all clients
// alike, so a load balancer would take every client out of service while most records are still readable.
func (c *Client) CheckHealth(ctx context.Context) error {
	if expiry := c.credentials.Identity().NotAfter; time.Now().After(expiry) {
		return fmt.Errorf("%w: the client's certificate expired at %s", ErrUnavailable, expiry.Format(time.RFC3339))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		clusterMap := c.coordinator.Map()
		failures := runChecks(healthSampleCount, healthSampleCount/2+1, func(index int) error {
			return c.checkPartition(ctx, clusterMap, uint32(index*clusterMap.PartitionCount/healthSampleCount))
		})
		if failures == nil {
			return c.records.CheckValueKey(ctx)
		}
		if c.coordinator.Map() == clusterMap {
			return fmt.Errorf("%w: most sampled partitions have no read quorum, such as %w", ErrUnavailable, failures[0])
		}
	}
}

func (c *Client) checkPartition(ctx context.Context, clusterMap *cluster.Map, partition uint32) error {
	group, record := clusterMap.GetGroup(partition), clusterMap.GetFirstRecordID(partition)
	failures := runChecks(len(group), clusterMap.Thresholds().Exclusion, func(member int) error {
		server := clusterMap.Servers[group[member]]
		// Unlike a Query, a Fetch needs no floor, which only writes require.
		fetch := &wire.Request{Kind: wire.KindFetch, Map: clusterMap.ID(), Record: record}
		if err := c.checkServer(ctx, server, fetch); err != nil {
			return fmt.Errorf("%s: %w", server.ID, err)
		}
		return nil
	})
	err := errors.Join(failures...)
	if err == nil {
		err = c.coordinator.ConfirmMapForRecord(ctx, record)
	}
	if err != nil {
		return fmt.Errorf("partition %d: %w", partition, err)
	}
	return nil
}

func (c *Client) checkServer(ctx context.Context, server cluster.Server, request *wire.Request) error {
	reply, err := c.coordinator.Call(ctx, server, request)
	if err == nil && reply.Status == wire.StatusWrongMap {
		if _, err = c.coordinator.ExchangeWithoutSaving(ctx, server); err == nil {
			reply, err = c.coordinator.Call(ctx, server, request)
		}
	}
	if err == nil && reply.Status != wire.StatusOK {
		return fmt.Errorf("refused: %v", reply.Status)
	}
	if err == nil && reply.State != wire.StateActive { // Servers answer the role admin in any state.
		return fmt.Errorf("the partition is %v", reply.State)
	}
	return err
}

// runChecks runs checkCount checks concurrently. It returns nil as soon as
// requiredCount have passed, or the failures as soon as they make that impossible.
func runChecks(checkCount, requiredCount int, check func(index int) error) (failures []error) {
	results := make(chan error, checkCount)
	for index := range checkCount {
		go func() { results <- check(index) }()
	}
	for passedCount := 0; passedCount < requiredCount; {
		if err := <-results; err == nil {
			passedCount++
		} else if failures = append(failures, err); len(failures) > checkCount-requiredCount {
			return failures
		}
	}
	return nil
}
