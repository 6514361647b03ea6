package client

import (
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/slowtest"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

func TestOnlyLargeValuesUseTLS(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newDatagramFixture(t, respond)
	for _, valueBytes := range []int{1, 2 << 10, 16 << 10, 64 << 10} {
		f.requireValue(valueBytes)
	}
	if stats := f.client.Stats(); stats.TLSRequestCount != 0 || stats.DatagramRequestCount != 8 {
		t.Errorf("stats are %+v, expected 8 requests in datagrams", stats)
	}
	f.requireValue(datagram.MaxPayloadBytes)
	f.requireValue(wire.MaxStoredBytes)
	if stats := f.client.Stats(); stats.TLSRequestCount != 4 {
		t.Errorf("stats are %+v, expected 4 requests over TLS", stats)
	}
	f.waitUntilIdle()
}

func TestRestartOfBothEndsNeedsNoHandshakeOrCorrection(t *testing.T) {
	f := newDatagramFixture(t, respond)
	f.restartServer("1")
	f.restartClient("127.0.0.1")
	if health := f.peer.Health(); !health.Connected || health.RoundTrip == 0 {
		t.Errorf("health is %+v, expected the saved state", health)
	}
	mustExchange(t, f.peer, &wire.Request{Kind: wire.KindQuery}) // As in a write, its reply confirms the saved clock offset.
	f.requireValue(100)
	if stats := &f.server.Counters; f.countHandshakes()+stats.RejectedCount.Load()+stats.WrongAddressCount.Load()+stats.WrongTimeCount.Load() != 0 {
		t.Errorf("there were %d handshakes, and the stats are %+v", f.countHandshakes(), stats)
	}
	if mode := must(os.Stat(f.client.options.StateFile)).Mode(); mode != 0o600 {
		t.Errorf("state file has mode %v", mode)
	}
}

func TestDamagedStateFileCostsOneHandshake(t *testing.T) {
	f := newDatagramFixture(t, respond)
	f.closeClient()
	if err := os.Truncate(f.client.options.StateFile, 100); err != nil {
		t.Fatal(err)
	}
	f.restartClient("127.0.0.1")
	f.requireValue(100)
	if f.waitUntilIdle(); f.countHandshakes() != 2 {
		t.Errorf("there were %d handshakes, expected 2", f.countHandshakes())
	}
}

func TestLostDatagramsAreRetransmitted(t *testing.T) {
	f, random := newDatagramFixture(t, respond), rand.New(rand.NewPCG(1, 1))
	f.socket.setFilter(func(data []byte) []byte {
		if random.IntN(40) == 0 {
			return nil
		}
		return data
	})
	for range 30 {
		f.requireValue(4000)
	}
	if stats := f.client.Stats(); stats.RetransmissionCount == 0 {
		t.Errorf("stats are %+v, expected retransmissions", stats)
	}
}

func TestCommitIsRepeatedAfterItsLostStore(t *testing.T) {
	var isStored, isCommitted, hasDropped atomic.Bool
	f := newDatagramFixture(t, func(client transportserver.Responder, request *wire.Request) {
		isCommitted.CompareAndSwap(false, request.Kind == wire.KindCommit && isStored.Load())
		isStored.CompareAndSwap(false, request.Kind == wire.KindStore)
		hasDropped.Store(true)
		respond(client, request)
	})
	f.socket.setFilter(func(data []byte) []byte {
		if len(data) > 500 && !hasDropped.Load() {
			return nil
		}
		return data
	})
	results := make(resultQueue, 1)
	mustSend(t, f.peer, newStore(500), results, 0)
	f.peer.Flush()
	mustSend(t, f.peer, &wire.Request{Kind: wire.KindCommit, Version: storedVersion}, nil, 0)
	f.peer.flushAndRepeat(results)
	waitUntil(t, "the Commit follows the Store", isCommitted.Load)
}

func TestStoreTimeoutIncludesTheServersDiskTime(t *testing.T) {
	const syncTime = 80 * time.Millisecond
	f := newDatagramFixture(t, func(client transportserver.Responder, request *wire.Request) {
		clone := request.Clone()
		time.AfterFunc(syncTime, func() { respond(client, clone); client.Flush() })
	})
	for range 3 {
		mustExchange(t, f.peer, newStore(10))
	}
	f.socket.setFilter(dropAll)
	lookupTimeout := f.measureTimeout(newRead(10))
	if allowance := f.measureTimeout(newStore(10)) - lookupTimeout; allowance < syncTime {
		t.Errorf("a Store gets %v more than a lookup, expected at least %v", allowance, syncTime)
	}
}

func dropAll([]byte) []byte { return nil }

// sendUnanswered returns the message of a request, which it has sent once.
func (f *datagramFixture) sendUnanswered(request *wire.Request) *message {
	mustSend(f.t, f.peer, request, make(resultQueue, 1), 0)
	var m *message
	f.editRoute(func(r *route) { m = r.messages[len(r.messages)-1] })
	f.peer.Flush()
	return m
}

// findRepeatTime returns when the request of m is due again, if its normal timeout is an hour.
func (f *datagramFixture) findRepeatTime(m *message) time.Duration {
	return f.route.Repeat(m.attempt.ID, time.Hour, rpc.Repetition{}) - time.Hour
}

func (f *datagramFixture) measureTimeout(request *wire.Request) time.Duration {
	m := f.sendUnanswered(request)
	return f.findRepeatTime(m) - m.sentAt[0]
}

func TestDelayFramePostponesRepetition(t *testing.T) {
	f := newDatagramFixture(t, func(transportserver.Responder, *wire.Request) {})
	m := f.sendUnanswered(newRead(10))
	expected := f.findRepeatTime(m) + time.Second
	err := f.client.handleFrame(m, 0, control.AppendNumberFrame(nil, control.KindDelay, uint64(time.Second))[wire.HeaderBytes:])
	if actual := f.findRepeatTime(m); err != nil || actual != expected {
		t.Errorf("the request is due at %v and the error is %v, expected %v", actual, err, expected)
	}
}

func TestBurstBeyondTheWindowMovesToTLS(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newDatagramFixture(t, respond)
	f.socket.setFilter(dropAll) // No reply frees the window during the burst.
	const requestCount = maxWindowCount + 100
	results := make(resultQueue, requestCount)
	for range requestCount {
		mustSend(t, f.peer, newRead(10), results, 0)
	}
	f.peer.Flush()
	f.socket.setFilter(nil)
	f.peer.flushAndRepeat(results)
	for range requestCount {
		must(0, results.receive(t).err)
	}
	if stats := f.client.Stats(); stats.DatagramRequestCount != maxWindowCount || stats.TLSRequestCount < 100 {
		t.Errorf("stats are %+v, expected %d requests in datagrams and the rest over TLS", stats, maxWindowCount)
	}
	f.waitUntilIdle()
}

func TestFullWindowOfASilentServerRefusesAndOpensNoConnection(t *testing.T) {
	f, results := newDatagramFixture(t, respond), make(resultQueue, 2*maxWindowCount)
	f.socket.setFilter(dropAll)
	must(0, f.peer.Send(newRead(10), results, 0, time.Millisecond))
	waitUntil(t, "the message has expired", func() (hasExpired bool) {
		f.editRoute(func(r *route) { hasExpired = r.lastExpiryAt != 0 })
		return hasExpired
	})
	for range maxWindowCount {
		mustSend(t, f.peer, newRead(10), results, 0)
	}
	if err := f.peer.Send(newRead(10), results, 0, testTimeout); !errors.Is(err, rpc.ErrQueueFull) || f.client.Stats().DialCount != 1 {
		t.Errorf("error is %v and stats are %+v, expected a full queue and no further dial", err, f.client.Stats())
	}
}

func TestBusyRouteUsesTLSUntilItIsIdle(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newDatagramFixture(t, respond)
	results := make(resultQueue, busyDemand)
	waitUntil(t, "a request uses TLS", func() bool {
		for range maxWindowCount / 2 {
			mustSend(t, f.peer, newRead(10), results, 0)
		}
		f.peer.flushAndRepeat(results)
		for range maxWindowCount / 2 {
			must(0, results.receive(t).err)
		}
		return f.client.Stats().TLSRequestCount > 0
	})
	f.waitUntilIdle()
}

func TestBlockedPathFallsBackToTLSAndReturns(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, isDropped := range map[string]func([]byte) bool{
		"all":            func([]byte) bool { return true },
		"replies":        isReply,
		"large requests": func(data []byte) bool { return len(data) > 600 && !isReply(data) },
		"large replies":  func(data []byte) bool { return len(data) > 600 && isReply(data) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newDatagramFixture(t, respond)
			f.socket.setFilter(func(data []byte) []byte {
				if isDropped(data) {
					return nil
				}
				return data
			})
			f.requireValue(2000)
			waitUntil(t, "the check has ended", func() bool { return !f.client.IsProbing() })
			if f.restartClient("127.0.0.1"); f.peer.Health().Connected {
				t.Error("the state file does not record that UDP is blocked")
			}
			f.requireValue(2000)
			f.waitUntilIdle()
		})
	}
}

func TestStoppedServerIsNamedAndNotTakenForAFirewall(t *testing.T) {
	f := newDatagramFixture(t, respond)
	f.server.stop()
	if _, err := exchange(t, f.peer, newStore(10)); err == nil || !strings.Contains(err.Error(), "refused") || strings.Contains(err.Error(), "not sent") {
		t.Errorf("error is %v, expected a refused connection for a request that was sent", err)
	}
	f.waitUntilIdle()
	f.restartServer("1")
	if f.requireValue(10); f.countHandshakes() != 0 {
		t.Errorf("there were %d handshakes after the restart", f.countHandshakes())
	}
}

func TestWrongClockEstimateIsCorrected(t *testing.T) {
	f := newDatagramFixture(t, respond)
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		f.editRoute(func(r *route) { r.clockOffset += step })
		f.restartClient("127.0.0.1")
		mustExchange(t, f.peer, newRead(10))
	}
	if stats := &f.server.Counters; stats.WrongTimeCount.Load() < 2 || f.countHandshakes() != 1 {
		t.Errorf("stats are %+v with %d handshakes, expected corrections without a further handshake", stats, f.countHandshakes())
	}
}

func TestCookieIsRenewedWhenDueAndNotUsedAfterExpiry(t *testing.T) {
	f := newDatagramFixture(t, respond)
	due := f.getGrant()
	due.RenewAt = 0
	f.editRoute(func(r *route) { r.grant = &due })
	f.client.Maintain([]cluster.Server{f.route.server})
	waitUntil(t, "the cookie is renewed", func() bool { return f.getGrant().RenewAt != 0 })
	f.waitUntilIdle()
	expired := f.getGrant()
	expired.ExpiresAt = 0
	f.editRoute(func(r *route) { r.grant = &expired })
	mustExchange(t, f.peer, newRead(10))
	if stats := f.client.Stats(); stats.DatagramRequestCount != 0 || expired.Keys == due.Keys {
		t.Errorf("stats are %+v, expected new keys and no request with the expired cookie", stats)
	}
}
