package engine

import (
	"time"

	"pickett.example/maskstore/internal/transport/rpc"
)

// foreignDelayMeter estimates the queueing that other clients cause, from the first read of each batch to finish.
// The later ones also wait behind their own batch, and a delay that followed them would leave the servers idle.
// The scheduler's mutex guards it. See journal/peak-throughput.md.
type foreignDelayMeter struct {
	delay time.Duration // a moving average
	// The measured batch started at startedAt and was written at flushedAt, which is 0 once it has a result.
	startedAt, flushedAt time.Duration
}

// recordBatch starts to measure a batch, unless the result of an earlier one is still expected.
func (m *foreignDelayMeter) recordBatch(startedAt, flushedAt time.Duration) {
	if m.flushedAt != 0 {
		if startedAt-m.startedAt <= slowJobTime {
			return
		}
		m.delay /= 2 // A client that has no such reads any more forgets the delay.
	}
	m.startedAt, m.flushedAt = startedAt, flushedAt
}

// recordJob ignores distant servers, where latency matters more than system calls, and
// large values, which need no batch. A second round or a write may have waited for other reasons.
func (m *foreignDelayMeter) recordJob(now time.Duration, e *execution) {
	if m.flushedAt == 0 || e.startedAt < m.startedAt || !e.job.Load().isRead() || e.minRoundTrip >= minFollowUpRoundTrip {
		return
	}
	if result := e.read.Result(); result.Rounds > 1 || len(result.Value) > rpc.MaxSmallBytes {
		return
	}
	if e.startedAt == m.startedAt {
		m.delay += (now - m.flushedAt - e.minRoundTrip - m.delay) / 4
	}
	m.flushedAt = 0
}
