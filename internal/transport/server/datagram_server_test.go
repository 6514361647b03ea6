package server

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
)

var signedMap = bytes.Repeat([]byte("map "), 3300)

// sendMap answers an Exchange as a server with a newer map does.
func sendMap(client Responder, request *wire.Request) {
	client.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID, Control: &wire.ControlReply{SignedMap: signedMap}})
}

func newExchange(arguments wire.ControlRequest) *wire.Request {
	return &wire.Request{Kind: wire.KindExchange, Control: &arguments}
}

func decodeReply(t *testing.T, bodies [][]byte) (reply wire.Reply) {
	t.Helper()
	if len(bodies) != 1 || wire.DecodeReply(bodies[0], &reply) != nil {
		t.Fatalf("the frames are %.20x, expected one reply", bodies)
	}
	return reply
}

func TestMalformedFrameKeepsEveryRequestOfItsMessageFromRunning(t *testing.T) {
	query := &wire.Request{Kind: wire.KindQuery}
	for name, suffix := range map[string][]byte{
		"unknown kind":      {0, 0, 0, 1, 0x7f},
		"partial frame":     {0, 0, 1, 0, 1},
		"too many requests": bytes.Repeat(wire.AppendRequest(nil, query), datagram.MaxRequestCount),
	} {
		f := newDatagramFixture(func(Responder, *wire.Request) { t.Errorf("%s: a request was executed", name) })
		m := f.newMessage(1, 1, query)
		m.payload = append(m.payload, suffix...)
		f.exchange(m)
		if count := f.server.Counters.MalformedCount.Load(); count != 1 {
			t.Errorf("%s: %d messages count as malformed, expected 1", name, count)
		}
	}
}

func TestReplyLimitCoversAllRepliesToATransmission(t *testing.T) {
	for replyLimit, expectedCount := range map[int]int{1: 0, 13 << 10: 1, 26 << 10: 2, 0: 5, 1 << 20: 5} {
		f := newDatagramFixture(sendMap)
		m := f.newMessage(1, 1, slices.Repeat([]*wire.Request{newExchange(wire.ControlRequest{})}, 8)...)
		m.ReplyLimit = replyLimit
		var kinds []byte
		for _, body := range f.exchange(m) {
			kinds = append(kinds, body[0])
		}
		expected := bytes.Repeat([]byte{control.KindOversize}, 8)
		copy(expected, bytes.Repeat([]byte{byte(wire.KindExchange)}, expectedCount))
		if !bytes.Equal(kinds, expected) {
			t.Errorf("with ReplyLimit %d the frames have the kinds %v, expected %v", replyLimit, kinds, expected)
		}
	}
}

func TestOnlyAnExchangeWithADocumentTakesOneOfAFewGoroutines(t *testing.T) {
	f := newDatagramFixture(sendMap)
	var messages []*testMessage
	for index := range byte(maxConcurrentInstallCount + 1) {
		arguments := []wire.ControlRequest{{SignedMap: signedMap}, {SignedRevocations: []byte{1}}}[index%2]
		messages = append(messages, f.newMessage(1, index, newExchange(arguments)))
	}
	for _, m := range messages[1:] {
		if bodies := f.exchange(m); len(bodies) > 0 {
			t.Fatal("the receiving goroutine installed a document")
		}
	}
	if reply := decodeReply(t, f.exchange(messages[0])); reply.Status != wire.StatusOverloaded {
		t.Errorf("a further Exchange has status %v, expected StatusOverloaded", reply.Status)
	}
	poll := f.newMessage(2, 0, newExchange(wire.ControlRequest{}))
	if reply := decodeReply(t, f.exchange(poll)); !bytes.Equal(reply.Control.SignedMap, signedMap) {
		t.Errorf("a poll has status %v, expected the map", reply.Status)
	}
	for _, run := range f.goroutines {
		run()
	}
	for _, m := range messages[1:] {
		if reply := decodeReply(t, m.receive(f.sent...)); reply.Status != wire.StatusOK {
			t.Errorf("an Exchange with a document has status %v", reply.Status)
		}
	}
	f.exchange(messages[0])
	if len(f.goroutines) != maxConcurrentInstallCount+1 {
		t.Error("the goroutines that have ended still count")
	}
}

func TestRepeatedExchangeAddsNoAccusationAndAmplifiesNothing(t *testing.T) {
	accusationCount := 0
	f := newDatagramFixture(func(client Responder, request *wire.Request) {
		accusationCount += len(request.Control.Accusations)
		sendMap(client, request)
	})
	m := f.newMessage(1, 1, newExchange(wire.ControlRequest{Accusations: []wire.Accusation{{ServerID: "s2"}}}))
	data := m.transmit()[0]
	f.deliver(addresses[0], data)
	for _, delay := range []time.Duration{0, datagram.MaxMessageAge + 1} {
		f.elapsed += delay
		for _, sender := range addresses {
			f.sent = nil
			f.deliver(sender, data)
			if replyBytes := len(slices.Concat(f.sent...)); replyBytes > len(data) {
				t.Errorf("a replay of %d bytes from %v after %v got %d", len(data), sender, delay, replyBytes)
			}
		}
	}
	m.Time += f.elapsed
	if reply := decodeReply(t, f.exchange(m)); reply.Status != wire.StatusOK || accusationCount != 1 {
		t.Errorf("a retransmission has status %v, and there are %d accusations, expected 1", reply.Status, accusationCount)
	}
}

func BenchmarkExchangeInDatagrams(b *testing.B) {
	for _, mapBytes := range []int{0, len(signedMap)} {
		b.Run(fmt.Sprint("map=", mapBytes), func(b *testing.B) {
			reply := &wire.Reply{Kind: wire.KindExchange, Control: &wire.ControlReply{SignedMap: signedMap[:mapBytes]}}
			f := newDatagramFixture(func(client Responder, _ *wire.Request) { client.Respond(reply) })
			var polls [][]byte // Each misses the caches, as those of many workstations do.
			for number := range byte(255) {
				polls = append(polls, f.newMessage(number, number, newExchange(wire.ControlRequest{})).transmit()...)
			}
			for index := 0; b.Loop(); index++ {
				f.sent = nil
				f.deliver(addresses[0], polls[index%len(polls)])
			}
		})
	}
}
