package server

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
)

// Each step of a fuzz input has one of these actions and two arguments.
const (
	actionSend = iota
	actionRetransmit
	actionDeliverRequest
	actionDeliverReply
	actionRouteTransmission
	actionAlter
	actionWait
	actionRestart
	actionCount
)

// attackedNetwork has two correct clients, a correct server, and between them an attacker that holds no key.
type attackedNetwork struct {
	*datagramFixture
	t        *testing.T
	random   *rand.ChaCha8
	messages []*testMessage
	requests [][]byte // every datagram that a client has sent or the attacker has made
	// sentRequests holds the client's ID and the frame of each request, and sentReplies the body of each reply.
	sentRequests, sentReplies    map[string]bool
	executedCount, acceptedCount int
}

func describeRequest(clientID string, request wire.Request) string {
	request.Deadline = 0 // The server converts it to its own clock.
	return clientID + string(wire.AppendRequest(nil, &request))
}

func (n *attackedNetwork) drawBytes(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = n.random.Read(data)
	return data
}

func (n *attackedNetwork) executeRequest(client Responder, request *wire.Request) {
	if !n.sentRequests[describeRequest(client.Identity().ID, *request)] {
		n.t.Fatalf("the server executed a %v of record %v that no client has sent", request.Kind, request.Record)
	}
	n.executedCount++
	// Each execution has another reply, of two fragments.
	reply := &wire.Reply{Kind: wire.KindRead, ID: request.ID, ValueVersion: wire.Version{Counter: 1}, Value: n.drawBytes(1500)}
	n.sentReplies[string(wire.AppendReply(nil, reply)[wire.HeaderBytes:])] = true
	client.Respond(reply)
}

// sendMessage sends a Store of up to 4 KB, if sizeClass is odd, and up to 31 Reads.
func (n *attackedNetwork) sendMessage(clientNumber, sizeClass byte) {
	var requests []*wire.Request
	if sizeClass%2 == 1 {
		requests = append(requests, &wire.Request{Kind: wire.KindStore, Value: n.drawBytes(16 * int(sizeClass))})
	}
	for range sizeClass / 2 % 32 {
		requests = append(requests, &wire.Request{Kind: wire.KindRead, Record: wire.RecordID(n.drawBytes(16))})
	}
	for _, request := range requests {
		request.ID = uint64(len(n.messages))
		n.sentRequests[describeRequest(fmt.Sprint(clientNumber), *request)] = true
	}
	m := n.newMessage(clientNumber, byte(len(n.messages)), requests...)
	n.messages, n.requests = append(n.messages, m), append(n.requests, m.transmit()...)
}

func (n *attackedNetwork) deliverReply(data []byte) {
	for number, m := range n.messages {
		for _, body := range m.receive(data) {
			switch {
			case body[0] == control.KindRetry && len(body) > 1:
				m.Cookie = body[1:]
				n.requests = append(n.requests, m.transmit()...)
			case body[0] >= control.KindOversize:
			case !n.sentReplies[string(body)] || binary.BigEndian.Uint64(body[1:]) != uint64(number):
				n.t.Fatalf("message %d accepted a reply that the server has not sent for it", number)
			default:
				n.acceptedCount++
			}
		}
	}
}

// routeTransmission takes each fragment's source address from two bits of routes.
func (n *attackedNetwork) routeTransmission(m *testMessage, routes byte, deliversReplies bool) {
	previousCount, datagrams := len(n.sent), m.transmit()
	n.requests = append(n.requests, datagrams...)
	for index, data := range datagrams {
		n.deliver(addresses[routes>>(2*index)%4], data)
	}
	if deliversReplies {
		for _, data := range n.sent[previousCount:] {
			n.deliverReply(data)
		}
	}
}

// selectRecent counts from the end, so that small arguments select what belongs together.
func selectRecent[T any](elements []T, age byte) T {
	return elements[len(elements)-1-int(age)%len(elements)]
}

func (n *attackedNetwork) runStep(action, first, second byte) {
	switch action % actionCount {
	case actionSend:
		n.sendMessage(second%2, first)
	case actionRetransmit:
		n.requests = append(n.requests, selectRecent(n.messages, first).transmit()...)
	case actionDeliverRequest:
		n.deliver(addresses[second%4], selectRecent(n.requests, first))
	case actionDeliverReply:
		if len(n.sent) > 0 {
			n.deliverReply(selectRecent(n.sent, first))
		}
	case actionRouteTransmission:
		n.routeTransmission(selectRecent(n.messages, second/2), first, second%2 == 0)
	case actionAlter:
		// The start of one datagram joins the rest of another, which may have gone in the other direction.
		all := slices.Concat(n.sent, n.requests)
		start, rest := selectRecent(all, first%16), all[int(first/16)%len(all)]
		spliced := slices.Concat(start[:min(int(second), len(start))], rest[min(int(second), len(rest)):])
		n.requests, n.sent = append(n.requests, spliced), append(n.sent, spliced)
	case actionWait:
		n.elapsed += time.Duration(first) * 50 * time.Millisecond
	case actionRestart:
		n.restartServer()
	}
}

func runAttack(t *testing.T, steps []byte) *attackedNetwork {
	n := &attackedNetwork{t: t, random: rand.NewChaCha8([32]byte{}), sentRequests: map[string]bool{}, sentReplies: map[string]bool{}}
	n.datagramFixture = newDatagramFixture(n.executeRequest)
	n.sendMessage(0, 75)
	const stepBytes, maxStepCount = 3, 32
	for steps = steps[:min(len(steps), stepBytes*maxStepCount)]; len(steps) >= stepBytes; steps = steps[stepBytes:] {
		n.runStep(steps[0], steps[1], steps[2])
		if n.server.Counters.MalformedCount.Load() > 0 {
			t.Fatal("the server parsed a message that no client has sent")
		}
	}
	return n
}

// undisturbedSteps deliver one Read and its reply.
var undisturbedSteps = []byte{actionSend, 2, 1, actionDeliverRequest, 0, 0, actionDeliverReply, 0, 0, actionDeliverReply, 1, 0}

func TestFuzzedNetworkCarriesUndisturbedMessages(t *testing.T) {
	if n := runAttack(t, undisturbedSteps); n.executedCount != 1 || n.acceptedCount != 1 {
		t.Errorf("%d requests were executed and %d replies accepted, expected 1 of each", n.executedCount, n.acceptedCount)
	}
}

// FuzzAttackerWithoutKeys requires that every executed request and every accepted reply equals one that was sent.
func FuzzAttackerWithoutKeys(f *testing.F) {
	f.Add(undisturbedSteps)
	// A copy from an IPv6 address gets the client a longer cookie, and one fragment of each transmission arrives.
	f.Add([]byte{actionDeliverRequest, 1, 1, actionDeliverReply, 0, 0, actionDeliverRequest, 1, 1, actionDeliverRequest, 2, 0})
	for seed := range byte(64) {
		steps := make([]byte, 96)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(steps)
		f.Add(steps)
	}
	f.Fuzz(func(t *testing.T, steps []byte) { runAttack(t, steps) })
}
