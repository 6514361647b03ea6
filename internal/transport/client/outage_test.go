package client

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/transport/rpc"
)

// simulator-4
func TestCheckOfASilentServerDoesNotDelayTheFirstDialOfAnOutage(t *testing.T) {
	f := newScriptedFixture(t)
	silent, others := f.servers[0], f.servers[1:]
	for range 10 {
		silent.startRequest(newRead(0), time.Second, rpc.StallTime)
		others[0].startRequest(newRead(0), time.Second, rpc.StallTime)
		f.runFor(scriptedRoundTrip)
		others[0].getLatest().answer()
		f.runFor(300 * time.Millisecond)
	}
	f.expectBetween("the silent server's dial count", silent.dialCount, 1, 1)
	for _, s := range others {
		s.startRequest(newRead(0), 5*time.Second, rpc.StallTime)
	}
	f.runFor(3 * time.Second)
	dialCount := 0
	for _, s := range others {
		dialCount += s.dialCount
	}
	f.expectBetween("the other servers' dial count", dialCount, 1, 1)
}
