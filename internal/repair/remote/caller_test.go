package remote

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// silentEnvironment answers no request.
type silentEnvironment struct {
	Environment
	now        time.Duration
	sentCounts map[string]int
}

func (e *silentEnvironment) Now() time.Duration { return e.now }

func (e *silentEnvironment) Send(server cluster.Server, _ *wire.Request, _ time.Duration, _ func(*wire.Reply, error)) {
	e.sentCounts[server.ID]++
}

func TestSilentServerGetsFewRequestsUnlessItIsATarget(t *testing.T) {
	env := &silentEnvironment{sentCounts: map[string]int{}}
	caller := NewCaller(env)
	caller.IsTarget = func(serverID string) bool { return serverID == "target" }
	for id, expectedCount := range map[string]int{"source": maxSilentOutstandingCount, "target": maxOutstandingCount} {
		for range maxOutstandingCount + 1 {
			caller.Send(cluster.Server{ID: id}, &wire.Request{Kind: wire.KindList}, func(*wire.Reply, error) {})
			env.now += SilenceTimeout
		}
		if env.sentCounts[id] != expectedCount {
			t.Errorf("the %s got %d requests, expected %d", id, env.sentCounts[id], expectedCount)
		}
	}
}
