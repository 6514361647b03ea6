package client

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
)

// intermittentResponder is a server that answers the probes which are sent while isReachable returns true.
type intermittentResponder struct {
	ConnectionHandler
	isReachable        func(elapsed time.Duration) bool
	stalledAt, elapsed time.Duration
	lastAnsweredSentAt time.Duration
}

func (r *intermittentResponder) ProbeServer(since time.Duration) bool {
	hasAnswered := r.lastAnsweredSentAt >= since
	if !hasAnswered && r.isReachable(r.elapsed) {
		r.lastAnsweredSentAt = r.stalledAt + r.elapsed
	}
	return hasAnswered
}

// simulateSlowUploadStall polls a slow upload that delivers nothing for stallTime, until isDead returns true.
func simulateSlowUploadStall(stallTime time.Duration, isReachable func(elapsed time.Duration) bool) (elapsed time.Duration, isAborted bool) {
	server := &intermittentResponder{isReachable: isReachable, stalledAt: time.Hour}
	stalled := &tlsConnection{host: new(Host), handler: server}
	stalled.host.slowUploadAt.Store(int64(server.stalledAt))
	for ; server.elapsed < stallTime; server.elapsed += uploadPollInterval {
		if stalled.isDead(server.stalledAt+server.elapsed, true) {
			return server.elapsed, true
		}
	}
	return stallTime, false
}

func TestSlowUploadSurvivesTwoOutages(t *testing.T) {
	knownbug.ExpectFailure(t, "transport6-1", "a live connection was aborted after 4s", func(t *testing.T) {
		// The kernel's retransmissions at 0.25, 0.75, 1.75 and 3.75 s are lost, and the next one arrives.
		// pollUpload notices the stall one interval after the first outage begins.
		const stallTime = 7750*time.Millisecond - uploadPollInterval
		elapsed, isAborted := simulateSlowUploadStall(stallTime, func(elapsed time.Duration) bool {
			sinceOutage := elapsed + uploadPollInterval
			return (sinceOutage >= time.Second && sinceOutage < 1500*time.Millisecond) || sinceOutage >= 6*time.Second
		})
		if isAborted {
			t.Errorf("a live connection was aborted after %v, expected it to resume after %v", elapsed, stallTime)
		}
	})
}

func TestSlowUploadReplacesAConnectionThatDiedInAnOutage(t *testing.T) {
	knownbug.ExpectFailure(t, "transport6-3", "a dead connection is still open after 15s", func(t *testing.T) {
		const outageTime = 3 * time.Second
		elapsed, isAborted := simulateSlowUploadStall(15*time.Second, func(elapsed time.Duration) bool { return elapsed >= outageTime })
		if !isAborted {
			t.Errorf("a dead connection is still open after %v, although the outage ended after %v", elapsed, outageTime)
		}
	})
}
