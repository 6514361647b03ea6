package network

import (
	"io"
	"net"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
)

// connect returns the two ends of a connection through a new network.
func connect(t *testing.T, options Options) (links *Network, client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	links = New([]cluster.Server{{Site: "a", Address: listener.Addr().String()}}, options)
	if client, err = links.NewDialer(0)(t.Context(), "tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if server, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close(); server.Close() })
	return links, client, server
}

// transfer sends text, and returns a channel that yields what the receiver read.
func transfer(t *testing.T, sender, receiver net.Conn, text string) <-chan string {
	if _, err := io.WriteString(sender, text); err != nil {
		t.Fatal(err)
	}
	received := make(chan string, 1)
	go func() {
		data, _ := io.ReadAll(io.LimitReader(receiver, int64(len(text)))) // an error shows as missing bytes
		received <- string(data)
	}()
	return received
}

func TestRequestsTakeAtLeastRoundTripDelayAndTransferTime(t *testing.T) {
	links, client, server := connect(t, Options{MinRoundTrip: 20 * time.Millisecond, MaxRoundTrip: 30 * time.Millisecond})
	links.SetCondition(0, Condition{Delay: 20 * time.Millisecond, BytesPerSecond: 250})
	startedAt := time.Now()
	received := <-transfer(t, client, server, "12345")
	if elapsed, expected := time.Since(startedAt), links.GetRoundTrip(0, 0)+40*time.Millisecond; received != "12345" || elapsed < expected {
		t.Fatalf("received %q after %v, expected 12345 after at least %v", received, elapsed, expected)
	}
}

func TestCutHoldsOneDirectionUntilItEnds(t *testing.T) {
	for _, condition := range []Condition{{CutsRequests: true}, {CutsRequestsAbove: 3}, {CutsReplies: true}} {
		links, sender, receiver := connect(t, Options{})
		if condition.CutsReplies {
			sender, receiver = receiver, sender
		}
		links.SetCondition(0, condition)
		held := transfer(t, sender, receiver, "held")
		if received := <-transfer(t, receiver, sender, "open"); received != "open" {
			t.Fatalf("%+v: the other direction delivered %q", condition, received)
		}
		select {
		case received := <-held:
			t.Fatalf("%+v: %q crossed the cut", condition, received)
		case <-time.After(50 * time.Millisecond):
		}
		links.SetCondition(0, Condition{})
		if received := <-held; received != "held" {
			t.Fatalf("%+v: received %q after the cut", condition, received)
		}
	}
}

func TestCloseUnblocksWriteOnFullQueue(t *testing.T) {
	links, client, _ := connect(t, Options{})
	links.SetCondition(0, Condition{CutsRequests: true})
	if _, err := client.Write(make([]byte, maxQueuedBytes+1)); err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(20*time.Millisecond, func() { client.Close() })
	if _, err := client.Write([]byte{1}); err == nil {
		t.Fatal("a write to a full queue succeeded, expected it to block until Close")
	}
}
