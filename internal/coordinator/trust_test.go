package coordinator

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

// startAfterReboot removes the trust in the map, and lets the servers answer that isReachable accepts.
func (f *fixture) startAfterReboot(isReachable func(serverIndex int) bool) {
	f.confirmation.trustedUntil.Store(0)
	f.StartTask(func(ctx context.Context) {
		for clock.Sleep(ctx, 10*time.Millisecond) {
			for len(f.polls) > 0 {
				next := <-f.polls
				if index, _ := f.Map().FindServer(next.server.ID); isReachable(index) {
					next.answer()
				}
			}
		}
	})
}

func isAtMajoritySite(serverIndex int) bool { return serverIndex%siteCount < majorityCount }

func TestWriteQuorumOfOneGroupConfirmsOnlyItsRecords(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		spec := *f.Map()
		spec.PartitionCount = 16
		f.options.Store = cluster.NewMemoryStore(f.signMap(spec))
		isReachable, askedCount := make([]bool, len(spec.Servers)), 0
		f.startAfterReboot(func(index int) bool { // Only the first handshakes finish in time.
			askedCount++
			isReachable[index] = isReachable[index] || askedCount <= spec.GroupSize
			return isReachable[index]
		})
		var outcomes, expected []bool
		for partition := range uint32(spec.PartitionCount) {
			outcomes = append(outcomes, f.ensureMapConfirmed(f.t.Context(), new(f.Map().GetFirstRecordID(partition))) == nil)
		}
		f.stopBackground()
		f.tasks.Wait()
		for partition := range uint32(spec.PartitionCount) {
			expected = append(expected, f.Map().CountMembers(partition, isReachable) >= f.Map().Thresholds().WriteQuorum)
		}
		if !outcomes[0] || !slices.Contains(outcomes, false) || !slices.Equal(outcomes, expected) {
			f.t.Errorf("the partitions are confirmed: %v, expected the first, not all, and %v", outcomes, expected)
		}
	})
}

func (f *fixture) connectAgentAt(agent *fixture, startsAt time.Duration) {
	f.connectAgent(agent, 100*time.Millisecond)
	dial := f.options.Dialer
	f.options.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		if clock.Now() < startsAt {
			return nil, errors.New("connection refused")
		}
		return dial(ctx, network, address)
	}
}

func TestAgentPrecedesRetiredServersWhenTheNetworkReturns(t *testing.T) {
	for outage := 100 * time.Millisecond; outage <= 2*time.Second; outage += 100 * time.Millisecond {
		for localServerCount := range 2 { // These answer during the outage.
			for _, record := range []*wire.RecordID{nil, {}} {
				runWithSimulatedTime(t, func(f *fixture) {
					agent, startsAt := newFixture(f.t), clock.Now()+outage
					f.check(agent.options.Store.PublishMap(f.signNextMap()))
					f.connectAgentAt(agent, startsAt)
					f.startAfterReboot(func(index int) bool { return index < localServerCount || clock.Now() >= startsAt })
					if err := f.ensureMapConfirmed(f.t.Context(), record); f.Map().ID() != agent.Map().ID() {
						f.t.Errorf("outage of %v with %d local servers: the confirmation returned %v under epoch %d, expected the agent's map", outage, localServerCount, err, f.Map().Epoch)
					}
				})
			}
		}
	}
}

func TestRestartedAgentIsAskedAgainSoon(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		f.connectAgentAt(newFixture(f.t), clock.Now()+2*time.Second)
		f.startAfterReboot(isAtMajoritySite)
		f.check(f.ensureMapConfirmed(f.t.Context(), &wire.RecordID{}))
	})
}

func TestTrustFromAnAgentEndsWithTheAgents(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		agent := newFixture(f.t)
		agent.confirmation.trustedUntil.Store(int64(clock.Now() + time.Minute))
		f.connectAgent(agent, 100*time.Millisecond)
		f.startAfterReboot(func(int) bool { return false })
		if f.ConfirmMap(f.t.Context()) == nil {
			f.t.Error("an agent has confirmed the map without a majority")
		}
		expectBetween(f.t, "the lead of the agent's trust", time.Duration(agent.confirmation.trustedUntil.Load()-f.confirmation.trustedUntil.Load()), 0, time.Second)
	})
}

func TestAgentsWaitForTrustDelaysNoCatchUp(t *testing.T) {
	for delay := 60 * time.Second; delay < 68*time.Second; delay += time.Second {
		runWithSimulatedTime(t, func(f *fixture) {
			startsAt := clock.Now() + delay
			f.options.IsForRepair = true
			f.startAfterReboot(func(int) bool { return clock.Now() >= startsAt })
			f.StartTask(f.KeepMapTrusted)
			time.Sleep(delay)
			f.check(f.ensureMapConfirmed(f.t.Context(), &wire.RecordID{}))
			expectBetween(f.t, "the wait after the servers' start", clock.Now()-startsAt, 0, 100*time.Millisecond)
		})
	}
}
