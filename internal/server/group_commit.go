package server

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/util/clock"
	"pickett.example/maskstore/internal/util/threadsleep"
)

const (
	// minSyncInterval separates the starts of group commits, so it never delays a Store on an
	// idle server. On a busy one, fewer syncs lower the tail latency; see journal/storage-engine.md.
	minSyncInterval = time.Millisecond
	// A sync takes the CPU time of about ten requests. While many clients keep a server busy, it therefore waits
	// until it expects targetStoreCount Stores, up to maxSyncInterval. See journal/server-speed.md.
	targetStoreCount = 8
	maxSyncInterval  = threadsleep.MaxDuration
)

// requestSync runs after each read batch, so that all Stores of a batch share one fsync.
func (s *server) requestSync() {
	if s.replica.Load().NeedsSync() {
		select {
		case s.syncRequests <- struct{}{}:
		default:
		}
	}
}

func (s *server) runGroupCommit(ctx context.Context, current *replica.Replica) error {
	var sleeper threadsleep.Sleeper
	var storeGap time.Duration // the recent mean time between two Stores
	for previousStartedAt := clock.Now(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-s.syncRequests:
		}
		storeCount := current.CountWaitingStores()
		if storeCount == 0 {
			continue
		}
		startedAt := clock.Now()
		err := current.Sync(startedAt)
		s.metrics.syncDuration.Observe((clock.Now() - startedAt).Seconds())
		s.listener.FlushReplies()
		if err != nil {
			return err
		}
		storeGap = updateStoreGap(storeGap, startedAt-previousStartedAt, storeCount)
		previousStartedAt = startedAt
		if now := clock.Now(); s.listener.IsBusy() {
			sleeper.Sleep(startedAt + getBusySyncInterval(storeGap) - now)
		} else {
			time.Sleep(startedAt + getQueuedSyncInterval(s.listener.Admission.GetQueueingDelay(now)) - now)
		}
	}
}

// updateStoreGap adds a period with storeCount Stores to the moving average storeGap.
func updateStoreGap(storeGap, period time.Duration, storeCount int) time.Duration {
	sample := min(period, 2*maxSyncInterval) / time.Duration(storeCount)
	return storeGap + (sample-storeGap)/4
}

// getQueuedSyncInterval lets a Store wait about as long for its sync as requests already wait in queues.
// See journal/peak-throughput.md.
func getQueuedSyncInterval(queueingDelay time.Duration) time.Duration {
	return min(max(queueingDelay, minSyncInterval), maxSyncInterval)
}

func getBusySyncInterval(storeGap time.Duration) time.Duration {
	return min(max(targetStoreCount*storeGap, minSyncInterval), maxSyncInterval)
}
