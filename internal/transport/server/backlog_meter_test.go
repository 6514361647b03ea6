package server

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/udp"
)

// s1core-1
func TestBacklogIsReportedOnRequestWhileTheSocketStaysNonEmpty(t *testing.T) {
	f := newDatagramFixture(func(client Responder, request *wire.Request) {
		client.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID})
	})
	var messageNumber byte
	expectBacklog := func(situation string, asksBacklog, expected bool) {
		t.Helper()
		messageNumber++
		bodies := f.exchange(f.newMessage(1, messageNumber, &wire.Request{Kind: wire.KindRead, ID: 1, AsksBacklog: asksBacklog}))
		var reply wire.Reply
		if err := wire.DecodeReply(bodies[0], &reply); err != nil || reply.HasBacklog != expected {
			t.Errorf("%s: HasBacklog is %t and the error %v, expected %t", situation, reply.HasBacklog, err, expected)
		}
	}
	deliverBatches := func(datagramCount int, duration time.Duration) {
		for end := f.elapsed + duration; f.elapsed <= end; f.elapsed += time.Millisecond {
			f.deliver(addresses[0], slices.Repeat([][]byte{{0}}, datagramCount)...)
		}
	}
	deliverBatches(udp.MaxBatchCount-1, 2*minBacklogTime)
	expectBacklog("every read empties the socket", true, false)
	deliverBatches(udp.MaxBatchCount, minBacklogTime/2)
	expectBacklog("after a burst", true, false)
	deliverBatches(udp.MaxBatchCount, minBacklogTime)
	expectBacklog("during a backlog", true, true)
	expectBacklog("for a client that cannot decode the field", false, false)
	f.elapsed += backlogLifetime
	expectBacklog("after the backlog", true, false)
}
