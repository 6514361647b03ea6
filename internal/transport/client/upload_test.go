package client

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/tlsconn"
	"pickett.example/maskstore/internal/util/clock"
)

// initialRetransmissionTimeout gives retransmissions 0.25, 0.75, 1.75, 3.75, 7.75 and 15.75 s after the last progress.
const initialRetransmissionTimeout = 250 * time.Millisecond

// stallFixture is a slow upload whose probes go through a real route, with a model of the kernel's retransmissions.
type stallFixture struct {
	*scriptedFixture
	stalled    *tlsConnection
	probeCount int
}

func newStallFixture(t *testing.T) *stallFixture {
	f := &stallFixture{scriptedFixture: newScriptedFixture(t)}
	f.stalled = &tlsConnection{host: new(Host), handler: &connection{route: f.client.routes[0]}}
	f.stalled.host.slowUploadAt.Store(int64(f.now))
	return f
}

// runStall polls until isDead returns true, or a retransmission of a live connection arrives, for at most a minute.
// The server answers the probes that are sent while isReachable returns true. Times count from the last progress.
func (f *stallFixture) runStall(isLive bool, isReachable func(elapsed time.Duration) bool) (elapsed time.Duration, isAborted bool) {
	server, transmittedAt, timeout := f.servers[0], time.Duration(0), initialRetransmissionTimeout
	for elapsed < time.Minute {
		f.runFor(uploadPollInterval)
		elapsed += uploadPollInterval
		if elapsed >= transmittedAt+timeout {
			if transmittedAt, timeout = transmittedAt+timeout, 2*timeout; isLive && isReachable(transmittedAt) {
				return elapsed, f.stalled.isDead(f.now, tlsconn.RetransmissionState{})
			}
		}
		server.received = nil
		if f.stalled.isDead(f.now, tlsconn.RetransmissionState{IsActive: true, Timeout: timeout}) {
			return elapsed, true
		}
		for _, probe := range server.received {
			if f.probeCount++; isReachable(elapsed) {
				probe.answerWith(f.client.messages[probe.id].payload, 0)
			}
		}
	}
	return elapsed, false
}

func TestSlowUploadIsAbortedOnlyIfItsServerIsReachable(t *testing.T) {
	const expected = uploadPollInterval + deadConnectionTimeout // The first poll notices the stall.
	if elapsed, _ := newStallFixture(t).runStall(false, func(time.Duration) bool { return true }); elapsed != expected {
		t.Errorf("without an outage, a dead connection lasted %v, expected %v", elapsed, expected)
	}
	for _, outageTime := range []time.Duration{3 * time.Second, 11 * time.Second, time.Minute} {
		if elapsed, isAborted := newStallFixture(t).runStall(true, func(elapsed time.Duration) bool { return elapsed >= outageTime }); isAborted {
			t.Errorf("with an outage of %v, a live connection was aborted after %v", outageTime, elapsed)
		}
	}
}

func TestSlowUploadSurvivesTwoOutages(t *testing.T) {
	const step, secondOutageTime = 250 * time.Millisecond, 4500 * time.Millisecond
	for upAt := 2 * step; upAt <= 5*time.Second; upAt += step {
		for downAt := upAt + step; downAt <= upAt+3*time.Second; downAt += step {
			elapsed, isAborted := newStallFixture(t).runStall(true, func(elapsed time.Duration) bool {
				return (elapsed >= upAt && elapsed < downAt) || elapsed >= downAt+secondOutageTime
			})
			if isAborted {
				t.Errorf("with the link up from %v to %v, a live connection was aborted after %v", upAt, downAt, elapsed)
			}
		}
	}
}

func TestSlowUploadSurvivesAnOutageJustAfterItResumes(t *testing.T) {
	f := newStallFixture(t)
	for index := range 2 {
		if elapsed, isAborted := f.runStall(true, func(elapsed time.Duration) bool { return elapsed > slowUploadMemory }); isAborted {
			t.Errorf("a live connection was aborted %v into outage %d", elapsed, index)
		}
	}
}

func TestSlowUploadReplacesAConnectionThatDiedInAnOutage(t *testing.T) {
	// Each limit is two polls after the first retransmission that follows the outage.
	for outageTime, limit := range map[time.Duration]time.Duration{3 * time.Second: 4400 * time.Millisecond, 11 * time.Second: 16400 * time.Millisecond} {
		if elapsed, _ := newStallFixture(t).runStall(false, func(elapsed time.Duration) bool { return elapsed >= outageTime }); elapsed > limit {
			t.Errorf("with an outage of %v, a dead connection lasted %v, expected at most %v", outageTime, elapsed, limit)
		}
	}
}

func TestProbesOfAStalledUploadBackOff(t *testing.T) {
	const retransmissionCount = 7
	f := newStallFixture(t)
	f.runStall(true, func(time.Duration) bool { return false })
	f.expectBetween("the probe count of a minute", f.probeCount, retransmissionCount, 3*retransmissionCount)
}

func TestLookupBehindAnUploadTakesAConnectionWhenItsMessageExpires(t *testing.T) {
	f := newScriptedFixture(t)
	if err := f.client.routes[0].Send(newRead(0), rpc.Attempt{ID: 1, Deadline: f.now + time.Minute, IsBehindUpload: true}); err != nil {
		t.Fatal(err)
	}
	f.servers[0].Flush()
	f.runFor(datagram.MaxMessageAge + tickInterval)
	f.expectBetween("the dial count", f.servers[0].dialCount, 1, 1)
}

func TestLossBehindAnUploadKeepsTheSizeLimit(t *testing.T) {
	for isBehindUpload, expected := range map[bool]int{false: smallMessageBytes, true: datagram.MaxPayloadBytes} {
		f := newScriptedFixture(t)
		for index, r := range f.client.routes {
			if err := r.Send(newRead(8000), rpc.Attempt{ID: 1, Deadline: f.now + time.Minute, IsBehindUpload: isBehindUpload}); err != nil {
				t.Fatal(err)
			}
			f.servers[index].Flush()
		}
		f.runFor(3 * time.Second)
		for index, r := range f.client.routes {
			r.Repeat(1, time.Millisecond, rpc.Repetition{Budget: f.retries, IsBehindUpload: isBehindUpload})
			latest := f.servers[index].getLatest()
			latest.answerWith(wire.AppendReply(nil, setReply(new(wire.Reply), &latest.request)), 0)
		}
		f.expectBetween("the size limit", f.client.getSizeLimit(f.now), expected, expected)
	}
}

func TestProbeServerReportsOnlyLaterAnswers(t *testing.T) {
	handler := &connection{route: newDatagramFixture(t, respond).route}
	if handler.WasServerReachable(clock.Now()) {
		t.Error("WasServerReachable returned true before the first probe")
	}
	var probeTimes []time.Duration
	waitUntil(t, "the server has answered two consecutive probes", func() bool {
		probeTimes = append(probeTimes, clock.Now())
		handler.ProbeServer()
		return slices.ContainsFunc(probeTimes, handler.WasServerReachable)
	})
}

func TestLookupBehindAnUploadIgnoresTheSizeLimit(t *testing.T) {
	f := newScriptedFixture(t)
	f.client.limitedUntil.Store(int64(f.now + limitTime))
	r := f.client.routes[0]
	if err := r.Send(newRead(8000), rpc.Attempt{ID: 1, Deadline: f.now + time.Minute, IsBehindUpload: true}); err != nil {
		t.Fatal(err)
	}
	f.expectBetween("the reply's size limit", r.messages[0].sizeLimit, datagram.MaxPayloadBytes, datagram.MaxPayloadBytes)
}
