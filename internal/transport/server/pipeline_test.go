package server

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/udp"
)

func TestUnauthorizedRequestReachesNoHandler(t *testing.T) {
	request := &wire.Request{Kind: wire.KindList, ID: 1}
	expected := wire.AppendReply(nil, &wire.Reply{Kind: wire.KindList, ID: 1, Status: wire.StatusForbidden})

	conn := dialTLS(t, startServer(t).address) // Its Handler would answer with StatusOK.
	must(conn.Write(wire.AppendRequest(nil, request)))
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("on a connection the reply is %x and the error is %v, expected %x", actual, err, expected)
	}

	f := newDatagramFixture(func(Responder, *wire.Request) { t.Error("the request was executed") })
	if reply := decodeReply(t, f.exchange(f.newMessage(1, 1, request))); reply.Status != wire.StatusForbidden {
		t.Errorf("in a datagram the status is %v, expected StatusForbidden", reply.Status)
	}
}

// lockedSender lets concurrent batches share a fixture.
type lockedSender struct {
	mutex sync.Mutex
	udp.Sender
}

func (s *lockedSender) Send(batch *udp.Batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.Sender.Send(batch)
}

func TestConcurrentBatchesJoinFragmentsAndSendEveryReply(t *testing.T) {
	const messageCount, batchCount = 200, 4
	value := bytes.Repeat([]byte("value"), 1000)
	var executedCount atomic.Int32
	var deferred sync.WaitGroup
	f := newDatagramFixture(func(client Responder, request *wire.Request) {
		executedCount.Add(1)
		if !bytes.Equal(request.Value, value) {
			t.Error("a request has another value")
		}
		deferred.Go(func() { // like a group commit, which may end before or after the batch
			client.Respond(&wire.Reply{Kind: wire.KindStore})
			client.Flush()
		})
	})
	f.server.environment.Sender = &lockedSender{Sender: f}
	var messages []*testMessage
	var datagrams [][]byte
	for number := range byte(messageCount) {
		m := f.newMessage(number, number, &wire.Request{Kind: wire.KindStore, Value: value})
		messages = append(messages, m)
		datagrams = append(datagrams, m.transmit()...)
	}
	var receivers sync.WaitGroup
	for firstIndex := range batchCount {
		receivers.Go(func() {
			batch := &datagramBatch{server: f.server}
			for index := firstIndex; index < len(datagrams); index += batchCount {
				batch.HandleDatagram(datagrams[index], udp.Path{Remote: addresses[0]})
				batch.EndBatch()
			}
		})
	}
	receivers.Wait()
	deferred.Wait()
	for _, m := range messages {
		decodeReply(t, m.receive(f.sent...))
	}
	if count := executedCount.Load(); count != messageCount {
		t.Errorf("%d requests were executed, expected %d", count, messageCount)
	}
}
