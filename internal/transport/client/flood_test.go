package client

import (
	"bytes"
	"errors"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

func TestFloodClosesTheConnectionAfterBoundedWork(t *testing.T) {
	t.Parallel()
	const count = 1000
	for name, handler := range map[string]transportserver.Handler{
		"unsolicited replies": func(client transportserver.Responder, _ *wire.Request) {
			for range count {
				respond(client, newRead(200))
			}
		},
		"clock frames": func(client transportserver.Responder, _ *wire.Request) {
			client.WriteRaw(bytes.Repeat(control.AppendNumberFrame(nil, control.KindClock, 1), 20*count))
		},
		// KeyUpdate messages look the same to the budget: records that hardly advance a frame.
		"records of one byte": func(client transportserver.Responder, request *wire.Request) {
			for _, value := range wire.AppendReply(nil, setReply(new(wire.Reply), request))[:count] {
				client.WriteRaw([]byte{value})
				client.Flush()
			}
		},
	} {
		peer := newTestPeer(t, startServer(t, transportserver.ListenerOptions{Handler: handler}).address, nil)
		if _, err := exchange(t, peer, newRead(2*count)); !errors.Is(err, ErrFlooded) || peer.MalformedCount() != 0 {
			t.Errorf("%s: error is %v and MalformedCount is %d, expected ErrFlooded and 0", name, err, peer.MalformedCount())
		}
	}
}

func TestDuplicateAndVeryLateRepliesAreNoFlood(t *testing.T) {
	t.Parallel()
	const lateBytes = 4 * maxUnpaidCost
	server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		if request.Map.Epoch == lateBytes {
			request.ID = 0 // The client no longer knows this request.
		} else {
			respond(client, request)
		}
		respond(client, request)
	}})
	peer := newTestPeer(t, server.address, newPacedDialer(536, 0))
	mustSend(t, peer, newRead(lateBytes), make(resultQueue, 1), 0)
	for index := range 200 {
		mustExchange(t, peer, newRead(index%2*index*20))
	}
	for range 2 {
		mustExchange(t, peer, newRead(2*maxUnpaidCost))
	}
}

func TestReplyInReadsOfOneByteCausesBoundedWork(t *testing.T) {
	var budget InputBudget
	for readCount := 1; readCount <= 10_000; readCount++ {
		if budget.AddInput(1, 0); budget.SettleBatch(readCount) {
			return
		}
	}
	t.Error("the budget is not exhausted after 10,000 reads of one byte")
}

func TestManySmallRepliesAreNoFlood(t *testing.T) {
	t.Parallel()
	peer := newTestPeer(t, startServer(t, transportserver.ListenerOptions{}).address, nil)
	for range 500 {
		mustExchange(t, peer, newRead(0))
	}
}
