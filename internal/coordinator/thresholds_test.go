package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
)

// Each of these tests fails without some timer or threshold. journal/client-thresholds.md says which.

// runWithSimulatedTime starts synctest's clock at the real time, so that clock.Now does not step.
func runWithSimulatedTime(t *testing.T, run func(*fixture)) {
	// A channel or timer must not cross the boundary of a bubble, and two collections empty every sync.Pool.
	emptyPools := func() {
		runtime.GC()
		runtime.GC()
	}
	emptyPools()
	defer emptyPools()
	clock.Now()
	startsAt := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(startsAt))
		f := newFixture(t)
		authority, err := pki.NewAuthority("test")
		if err == nil {
			f.options.Credentials, err = authority.NewCredentials(pki.Identity{ID: "client", Role: pki.RoleClient})
		}
		if err != nil {
			t.Fatal(err)
		}
		f.options.Dialer = newRefusingDialer(0)
		f.transport = openTransport(t.Context(), f.options)
		run(f)
	})
}

var errRefused = errors.New("mock refusal")

func newRefusingDialer(delay time.Duration) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, _, _ string) (net.Conn, error) {
		clock.Sleep(ctx, delay)
		return nil, errRefused
	}
}

// openCoordinator returns one with the production transport, whose only network is f.options.Dialer.
func (f *fixture) openCoordinator() *Coordinator {
	c, err := Open(f.t.Context(), f.options)
	if err != nil {
		f.t.Fatal(err)
	}
	return c
}

func expectBetween[T int | time.Duration](t *testing.T, name string, actual, lowest, highest T) {
	t.Helper()
	if actual < lowest || actual > highest {
		t.Errorf("%s is %v, expected %v to %v", name, actual, lowest, highest)
	}
}

func TestExpiredConfirmationAsksRarelyAndKeepsAsking(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		ctx, cancel := context.WithTimeout(f.t.Context(), 3*time.Minute)
		defer cancel()
		go f.ensureMapConfirmed(ctx, nil) //nolint:errcheck // No server answers.
		time.Sleep(10 * time.Second)
		expectBetween(f.t, "the count of rounds in the first 10 s", len(f.polls)/siteCount, 2, 8)
		time.Sleep(110 * time.Second)
		previousCount := len(f.polls)
		time.Sleep(50 * time.Second)
		expectBetween(f.t, "the count of rounds in the last 50 s", (len(f.polls)-previousCount)/siteCount, 4, 9)
	})
}

func TestIdleClientConfirmsItsMapAndRarelySavesThat(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		var pollCount atomic.Int32
		f.StartTask(f.runMaintenance)
		f.StartTask(func(ctx context.Context) {
			for clock.Sleep(ctx, time.Second) {
				if len(f.polls) > 0 {
					(<-f.polls).answer()
					pollCount.Add(1)
				}
			}
		})
		time.Sleep(10 * time.Minute)
		f.requireValid(true, "after 10 minutes without an operation")
		savedAt := f.options.Store.ConfirmedAt()
		time.Sleep(20 * time.Minute)
		expectBetween(f.t, "the count of polls in 30 minutes", int(pollCount.Load()), 23, 40)
		expectBetween(f.t, "the change of the saved confirmation", f.options.Store.ConfirmedAt().Sub(savedAt), 0, 0)
	})
}

func TestPollOfASilentServerNeverStalls(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		f.handleRepeat = func(repetition rpc.Repetition) time.Duration {
			if clock.Now() >= repetition.StallsAt {
				f.t.Error("the link may check the server's reachability, expected only repetitions")
				return 0
			}
			return clock.Now() + 30*time.Millisecond
		}
		f.startPoll(0)
		time.Sleep(time.Minute)
	})
}

func TestOneShotCommandDialsNothingInTheBackground(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		c := f.openCoordinator()
		defer c.Close()
		time.Sleep(50 * time.Millisecond)
		expectBetween(f.t, "the dial count after 50 ms", int(c.GetTransportStats().DialCount), 0, 0)
		time.Sleep(time.Second)
		expectBetween(f.t, "the dial count after 1 s", int(c.GetTransportStats().DialCount), 1, len(f.Map().Servers))
	})
}

func TestReadOfSilentServersEndsAtItsDeadline(t *testing.T) {
	for _, hasDistantDeadline := range []bool{false, true} {
		runWithSimulatedTime(t, func(f *fixture) {
			f.completePolls(0, siteCount)
			ctx, cancel := context.WithCancel(f.t.Context())
			defer time.AfterFunc(time.Minute, cancel).Stop()
			expected := context.DeadlineExceeded
			if hasDistantDeadline {
				ctx, cancel = context.WithDeadline(ctx, time.Now().AddDate(1000, 0, 0))
				defer cancel()
				expected = context.Canceled
			}
			if _, err := f.Read(ctx, wire.RecordID{}, register.ReadOptions{}); !errors.Is(err, expected) {
				f.t.Errorf("error is %q with hasDistantDeadline %t, expected %q", err, hasDistantDeadline, expected)
			}
		})
	}
}

func TestWaitUntilConnectedDialsEveryServerOfALargeCluster(t *testing.T) {
	const serverCount = 120
	runWithSimulatedTime(t, func(f *fixture) {
		var servers []cluster.Server
		for index := range serverCount {
			id, site := fmt.Sprint("s", index), fmt.Sprint("site", index%siteCount)
			servers = append(servers, cluster.Server{ID: id, Site: site, Address: formatAddress(index)})
		}
		f.options.Store = cluster.NewMemoryStore(f.signMap(f.Map().NewSuccessor(servers, nil)))
		f.options.Dialer = newRefusingDialer(400 * time.Millisecond)
		c := f.openCoordinator()
		defer c.Close()
		dialedCount := strings.Count(fmt.Sprint(c.WaitUntilConnected(f.t.Context())), errRefused.Error())
		expectBetween(f.t, "the count of dialed servers", dialedCount, serverCount, serverCount)
	})
}

func TestCloseWaitsBrieflyForAQueuedRequest(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		f.options.Dialer = newRefusingDialer(time.Hour)
		c := f.openCoordinator()
		c.Engine.Call(f.Map().Servers[0], &wire.Request{Kind: wire.KindQuery}, nil, func(*wire.Reply, error) {})
		startedAt := time.Now()
		_ = c.Close()
		expectBetween(f.t, "the duration of Close", time.Since(startedAt), 200*time.Millisecond, 2*time.Second)
	})
}
