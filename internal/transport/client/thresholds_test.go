package client

import (
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/rpc"
)

// Each of these tests fails without some timer or threshold. journal/client-thresholds.md says which.

// noStall is the stall time of an operation that other members complete.
const noStall = time.Hour

func TestSilentServerLeavesTheRetryBudgetToOthers(t *testing.T) {
	f := newScriptedFixture(t)
	for range 10 {
		f.servers[0].startRequest(newRead(0), time.Second, noStall)
	}
	f.runFor(time.Second)
	f.servers[1].startRequest(newRead(0), time.Second, noStall)
	f.runFor(50 * time.Millisecond)
	f.expectBetween("the transmission count of another server's lost request", len(f.servers[1].received), 2, 2)
}

func TestServerThatOnlyAnnouncesDelaysGetsFewRepetitions(t *testing.T) {
	f := newScriptedFixture(t)
	s := f.servers[0]
	s.startRequest(newRead(0), 5*time.Second, noStall)
	for range 50 {
		s.getLatest().answerWith(control.AppendNumberFrame(nil, control.KindDelay, 0), 0)
		f.runFor(100 * time.Millisecond)
	}
	f.expectBetween("the transmission count", len(s.received), 2, 10)
}

func TestFloodOfReplyDatagramsIsNotDecrypted(t *testing.T) {
	f := newScriptedFixture(t)
	f.servers[0].startRequest(newRead(0), time.Second, noStall)
	f.revocationCheckCount = 0
	for range 2000 {
		f.servers[0].getLatest().answerWith(control.AppendNumberFrame(nil, control.KindDelay, 0), 0)
	}
	f.expectBetween("the count of decrypted datagrams", f.revocationCheckCount, 1, 200)
}

func TestLostStoreIsRepeatedWhateverDiskTimeItsServerReports(t *testing.T) {
	f := newScriptedFixture(t)
	s := f.servers[0]
	s.startRequest(newRead(0), time.Second, noStall)
	s.getLatest().answerWith(s.getLatest().encodeReply(wire.KindRead), time.Minute)
	s.startRequest(newStore(10), 2*time.Second, noStall)
	f.runFor(2 * time.Second)
	f.expectBetween("the count of the Store's repetitions", int(s.getLatest().number), 1, 2)
}

func TestFollowUpIsDeliveredWheneverItsReplyArrives(t *testing.T) {
	const window = 20 * time.Millisecond
	for delay := window; delay < 600*time.Millisecond; delay += window / 2 {
		f, read := newScriptedFixture(t), newRead(0)
		read.Window = window
		results := f.servers[0].startRequest(read, time.Second, noStall)
		received := f.servers[0].getLatest()
		f.runFor(delay)
		received.answer()
		f.runFor(window + 10*time.Millisecond) // The follow-up is longer in transit than the reply.
		received.answerWith(received.encodeReply(wire.KindFollowUp), 0)
		f.expectBetween("the count of messages after a round trip of "+delay.String(), len(results), 2, 2)
	}
}

func TestRepliesAfterTheirTimeoutReduceTheRequests(t *testing.T) {
	f := newScriptedFixture(t)
	s := f.servers[0]
	for _, roundTrip := range []time.Duration{scriptedRoundTrip, 2 * time.Second} {
		s.startRequest(newRead(0), time.Second, noStall)
		received := s.getLatest()
		f.runFor(roundTrip)
		received.answer()
	}
	s.received = nil
	for range 10 {
		s.startRequest(newRead(0), time.Second, noStall)
	}
	f.runFor(500 * time.Millisecond)
	f.expectBetween("the count of messages to a server with a queue of 2 s", len(s.received), 1, 2)

	f.runFor(2 * time.Second)
	s.received = nil
	for range 10 {
		s.startRequest(newRead(0), time.Second, noStall)
	}
	f.expectBetween("the count of messages 2 s later", len(s.received), 10, 10)
}

func TestAnnouncedDelayIsNotReportedAsQueueing(t *testing.T) {
	const delay = 50 * time.Millisecond
	for isAnnounced, expected := range map[bool]time.Duration{false: delay, true: 0} {
		f := newScriptedFixture(t)
		s := f.servers[0]
		for _, serverDelay := range []time.Duration{0, delay} {
			s.startRequest(newRead(0), time.Second, noStall)
			received := s.getLatest()
			f.runFor(scriptedRoundTrip)
			if isAnnounced && serverDelay > 0 {
				received.answerWith(control.AppendNumberFrame(nil, control.KindDelay, uint64(serverDelay)), 0)
			}
			f.runFor(serverDelay)
			received.answer()
		}
		s.startRequest(newRead(0), time.Second, noStall)
		if actual := s.getLatest().request.QueueingDelay; actual != expected {
			t.Errorf("QueueingDelay is %v with isAnnounced %t, expected %v", actual, isAnnounced, expected)
		}
	}
}

func TestLargeLossesMoveLargeValuesToTLS(t *testing.T) {
	for name, test := range map[string]struct {
		serverCount int
		stallTime   time.Duration
		dialCount   int
	}{
		"b servers":           {1, noStall, 0},
		"b+1 servers":         {2, noStall, 1},
		"a stalled operation": {1, 0, 1},
	} {
		f := newScriptedFixture(t)
		for _, s := range f.servers[:test.serverCount] {
			s.startRequest(newStore(20_000), time.Second, test.stallTime)
			f.runFor(time.Millisecond)
			s.startRequest(newRead(0), time.Second, noStall)
			s.getLatest().answer() // This proves that the Store was lost.
		}
		f.runFor(100 * time.Millisecond)
		other := f.servers[5]
		other.startRequest(newStore(20_000), time.Second, noStall)
		f.expectBetween("the dial count after losses for "+name, other.dialCount, test.dialCount, test.dialCount)
	}
}

func TestProbeProvesTheLossOfALargeStoreUnlessItsServerDelaysIt(t *testing.T) {
	for isDelayed, expectedDialCount := range map[bool]int{false: 1, true: 0} {
		f := newScriptedFixture(t)
		for _, s := range f.servers[:2] {
			s.startRequest(newStore(20_000), time.Second, noStall)
			store := s.getLatest()
			f.runFor(25 * time.Millisecond)
			f.expectBetween("the count of the Store and its probe", len(s.received), 2, 2)
			if isDelayed {
				store.answerWith(control.AppendNumberFrame(nil, control.KindDelay, uint64(time.Second)), 0)
			}
			s.getLatest().answerWith(control.AppendFrame(nil, control.KindProbe, nil), 0)
		}
		f.expectBetween("the dial count", f.servers[1].dialCount, expectedDialCount, expectedDialCount)
	}
}

func TestOnlyALargeClockCorrectionIsSaved(t *testing.T) {
	for offset, expected := range map[time.Duration]bool{20 * time.Millisecond: false, 5 * time.Second: true} {
		f := newScriptedFixture(t)
		s := f.servers[0]
		s.clockOffset = offset
		s.startRequest(newRead(0), time.Second, noStall)
		if s.getLatest().answer(); f.client.isDirty != expected {
			t.Errorf("isDirty is %t after a correction of %v, expected %t", !expected, offset, expected)
		}
	}
}

func TestFailingServerDoesNotStarveAnotherServersDial(t *testing.T) {
	f := newScriptedFixture(t)
	failing, other := f.servers[0], f.servers[1]
	sendLargeStores := func(servers ...*scriptedServer) {
		for _, s := range servers {
			s.startRequest(newStore(100_000), time.Second, noStall)
		}
		f.runFor(100 * time.Millisecond)
	}
	for failing.dialCount < 12 { // It uses up the tokens, and then takes each new one.
		sendLargeStores(failing)
	}
	for range 30 {
		sendLargeStores(other, failing)
	}
	f.expectBetween("the other server's dial count in 3 s", other.dialCount, 1, 3)
}

func TestSilentServerLeavesTheChecksToOthers(t *testing.T) {
	f := newScriptedFixture(t)
	for range 10 {
		f.servers[0].startRequest(newRead(0), time.Second, rpc.StallTime)
		f.runFor(50 * time.Millisecond)
	}
	f.runFor(250 * time.Millisecond)
	f.servers[1].startRequest(newRead(0), time.Second, rpc.StallTime)
	f.runFor(2 * time.Second)
	f.expectBetween("the second silent server's dial count", f.servers[1].dialCount, 1, 1)
}

func TestNoCookieIsRenewedWhileChecksFail(t *testing.T) {
	for hasFailedCheck, expected := range map[bool]int{false: 1, true: 0} {
		f := newScriptedFixture(t)
		if hasFailedCheck {
			f.servers[0].startRequest(newRead(0), time.Second, rpc.StallTime)
		}
		f.runFor(5 * time.Second)
		f.client.Maintain([]cluster.Server{f.servers[1].description})
		f.expectBetween("the count of renewals", f.servers[1].dialCount, expected, expected)
	}
}

func TestRetiredConnectionClosesAlthoughAReplyIsWithheld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		retired := &tlsConnection{cancelDial: func() {}}
		retired.Initialize(retired)
		retired.unansweredCount.Store(1)
		retired.Retire()
		time.Sleep(30 * time.Second)
		wasClosed := retired.HasFailed()
		time.Sleep(5 * time.Minute)
		if wasClosed || !retired.HasFailed() {
			t.Errorf("HasFailed is %t after 30 s and %t after 5 minutes, expected false and true",
				wasClosed, retired.HasFailed())
		}
	})
}

func TestCongestionRefusesLookupsButNoStore(t *testing.T) {
	f := newScriptedFixture(t)
	s := f.servers[0]
	for range 2 {
		s.startRequest(newRead(0), time.Second, noStall)
	}
	for index, delay := range []time.Duration{time.Millisecond, 2 * congestionDelay} { // The second queues behind the first.
		f.runFor(delay)
		s.received[index].answer()
	}
	previousCount := len(s.received)
	for range 5 {
		s.startRequest(newRead(0), time.Second, noStall)
	}
	f.expectBetween("the count of lookups", len(s.received)-previousCount, congestedWindowCount, congestedWindowCount)
	previousCount = len(s.received)
	for range 5 {
		s.startRequest(newStore(10), time.Second, noStall)
	}
	f.expectBetween("the count of Stores", len(s.received)-previousCount, 5, 5)
}
