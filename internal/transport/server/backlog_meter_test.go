package server

import (
	"encoding/binary"
	"io"
	"math"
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

func TestConnectionReportsABacklogOnlyAfterARequestHasAsked(t *testing.T) {
	server := startServer(t)
	server.backlog.backlogUntil.Store(math.MaxInt64)
	conn := dialTLS(t, server.address)
	for _, asksBacklog := range []bool{false, true} {
		must(conn.Write(wire.AppendRequest(nil, &wire.Request{Kind: wire.KindRead, ID: 1, AsksBacklog: asksBacklog})))
		if reply := readReply(conn); reply.HasBacklog != asksBacklog {
			t.Errorf("HasBacklog is %t, expected %t", reply.HasBacklog, asksBacklog)
		}
	}
}

// readReply skips control frames.
func readReply(conn io.Reader) (reply wire.Reply) {
	for {
		header := make([]byte, wire.HeaderBytes)
		must(io.ReadFull(conn, header))
		body := make([]byte, binary.BigEndian.Uint32(header))
		must(io.ReadFull(conn, body))
		if wire.DecodeReply(body, &reply) == nil {
			return reply
		}
	}
}
