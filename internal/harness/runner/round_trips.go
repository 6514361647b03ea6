package runner

import (
	"cmp"
	"context"
	"sync"
	"time"

	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/harness/distributed"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	roundTripProbeCount = 10
	roundTripTimeout    = 3 * time.Second // for all probes together
)

// measureRoundTrips returns the time of the fastest Query to each server, or 0 if it answered none.
// The minimum leaves out handshakes and queues, so it never flatters a ratio to the network limit.
func (e *experiment) measureRoundTrips(ctx context.Context) ([]time.Duration, error) {
	connections, err := coordinator.Open(ctx, coordinator.Options{Credentials: e.credentials, Store: e.store})
	if err != nil {
		return nil, err
	}
	defer connections.Close()
	ctx, cancel := context.WithTimeout(ctx, roundTripTimeout)
	defer cancel()
	roundTrips := make([]time.Duration, len(e.clusterMap.Servers))
	var probes sync.WaitGroup
	for index, server := range e.clusterMap.Servers {
		probes.Go(func() {
			for range roundTripProbeCount {
				sentAt := time.Now()
				if _, err := connections.Call(ctx, server, &wire.Request{Kind: wire.KindQuery, Map: e.clusterMap.ID()}); err == nil {
					roundTrips[index] = min(cmp.Or(roundTrips[index], roundTripTimeout), time.Since(sentAt))
				}
			}
		})
	}
	probes.Wait()
	return roundTrips, nil
}

// measuredRoundTrips holds the result of measureRoundTrips for each shard. It is empty for a cluster on this machine.
type measuredRoundTrips [][]time.Duration

func mergeRoundTrips(parts []*distributed.Part) (measured measuredRoundTrips) {
	for _, part := range parts {
		if len(measured) == 0 {
			measured = make(measuredRoundTrips, max(part.Shard.Count, 0))
		}
		if part.Shard.Index >= 0 && part.Shard.Index < part.Shard.Count {
			measured[part.Shard.Index] = part.RoundTrips
		}
	}
	return measured
}

func (m measuredRoundTrips) getRoundTrip(client uint32, server uint16) (roundTrip time.Duration, isReachable bool) {
	if len(m) == 0 {
		return 0, true
	}
	if roundTrips := m[int(client)%len(m)]; int(server) < len(roundTrips) {
		roundTrip = roundTrips[server]
	}
	return roundTrip, roundTrip > 0
}
