package client

import (
	"errors"
	"regexp"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/udp"
)

// refusingEnvironment ends each dial as a server does that has revoked the client.
type refusingEnvironment struct{ *scriptedFixture }

func (e refusingEnvironment) Dial(_ cluster.Server, handler ConnectionHandler) Connection {
	e.AfterFunc(scriptedRoundTrip, func() { handler.HandleClose(errors.New("remote error: tls: bad certificate"), true, 0, 0) })
	return nil
}

func TestErrorsOfARevokedClientNameTheRefusal(t *testing.T) {
	const timeout = 5 * time.Second
	f := newScriptedFixture(t)
	f.client.environment = refusingEnvironment{f}
	results := make([]resultQueue, len(f.servers))
	for index, s := range f.servers {
		results[index] = s.startRequest(newRead(0), timeout, rpc.StallTime)
	}
	for range 2 * timeout / scriptedRoundTrip {
		f.runFor(scriptedRoundTrip)
		for _, s := range f.servers {
			for ; len(s.received) > 0; s.received = s.received[1:] {
				f.client.HandleDatagram(datagram.NewRejection(s.received[0].id), udp.Path{})
			}
		}
		f.client.EndBatch()
	}
	refusalPattern := regexp.MustCompile("certificate|revoked|reject|refus")
	for index, queue := range results {
		if len(queue) == 0 {
			t.Fatalf("the request to server %d has no result after %v", index, 2*timeout)
		}
		if err := (<-queue).err; err == nil || !refusalPattern.MatchString(err.Error()) {
			t.Errorf("the error of server %d is %q, expected the refusal", index, err)
		}
	}
}
