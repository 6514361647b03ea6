package client

import (
	"testing"
	"time"

	"golang.org/x/time/rate"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/protocol/wire"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

func TestCongestionOpensFewConnections(t *testing.T) {
	client := &Client{checkLimiter: rate.NewLimiter(rate.Every(time.Hour), checkBurstCount)}
	saturatedCount := 0
	for range 240 {
		congested := &route{client: client, congestedUntil: time.Second, unansweredCount: maxCongestedRequestCount}
		if congested.isSaturatedLocked(0) {
			saturatedCount++
		}
	}
	if saturatedCount != checkBurstCount {
		t.Errorf("%d congested routes would open a connection, expected %d", saturatedCount, checkBurstCount)
	}
	if busy := (&route{client: client, unansweredCount: maxRouteRequestCount}); !busy.isSaturatedLocked(0) {
		t.Error("the limit keeps a busy route from using TLS")
	}
}

func TestProbeAfterASlowHandshakeWaitsLonger(t *testing.T) {
	f := newDatagramFixture(t, func(transportserver.Responder, *wire.Request) {})
	f.editRoute(func(r *route) {
		const handshakeDuration = 1200 * time.Millisecond
		now := clock.GetUptime()
		r.sendProbeLocked(now, handshakeDuration)
		probe := r.listMessagesLocked()[0]
		if probe.handleTimerLocked(now + handshakeDuration); !r.isUsable.Load() {
			t.Error("a probe that is as slow as its handshake moved the route to TLS")
		}
		if probe.handleTimerLocked(now + probeLifetime); r.isUsable.Load() {
			t.Error("an unanswered probe left the route on datagrams")
		}
	})
}
