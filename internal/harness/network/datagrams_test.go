package network

import (
	"net"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
)

// sendToEchoServer sends "12345" through a link with condition. The channels yield what each end receives.
func sendToEchoServer(t *testing.T, options Options, condition Condition) (requests, replies chan string) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	links := New([]cluster.Server{{Site: "a", Address: server.LocalAddr().String()}}, options)
	links.SetCondition(0, condition)
	client, err := links.NewPacketListener(0)(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close(); server.Close() })
	requests, replies = make(chan string, 8), make(chan string, 8)
	for conn, received := range map[net.PacketConn]chan string{server: requests, client: replies} {
		go func() {
			for buffer := make([]byte, 16); ; {
				byteCount, source, err := conn.ReadFrom(buffer)
				if err != nil {
					return
				}
				if received <- string(buffer[:byteCount]); conn == server {
					_, _ = conn.WriteTo(buffer[:byteCount], source) // An error shows as a missing reply.
				}
			}
		}()
	}
	if _, err := client.WriteTo([]byte("12345"), server.LocalAddr()); err != nil {
		t.Fatal(err)
	}
	return requests, replies
}

func TestConditionsApplyToDatagrams(t *testing.T) {
	const delay = 20 * time.Millisecond
	for name, test := range map[string]struct {
		options                  Options
		condition                Condition
		requestCount, replyCount int
		minElapsed               time.Duration
	}{
		"round trip":         {Options{MinRoundTrip: delay, MaxRoundTrip: delay}, Condition{}, 1, 1, delay},
		"slow link":          {Options{}, Condition{Delay: delay, BytesPerSecond: 250}, 1, 1, 3 * delay},
		"shared bandwidth":   {Options{BytesPerSecond: 3000}, Condition{}, 1, 1, 2 * delay},
		"reordering":         {Options{}, Condition{ReorderShare: 1}, 1, 1, 2 * reorderDelay},
		"duplication":        {Options{}, Condition{DuplicateShare: 1}, 2, 4, 0},
		"loss":               {Options{}, Condition{LossShare: 1}, 0, 0, 0},
		"UDP loss":           {Options{}, Condition{UDPLossShare: 1}, 0, 0, 0},
		"queue too small":    {Options{BytesPerSecond: 1e6, QueueBytes: 4}, Condition{}, 0, 0, 0},
		"client's bandwidth": {Options{BytesPerSecond: 3000, LimitsClients: true}, Condition{}, 1, 1, 2 * delay},
		"cut requests":       {Options{}, Condition{CutsRequests: true}, 0, 0, 0},
		"cut replies":        {Options{}, Condition{CutsReplies: true}, 1, 0, 0},
		"blocked replies":    {Options{}, Condition{BlocksUDPReplies: true}, 1, 0, 0},
		"above size limit":   {Options{}, Condition{BlocksUDPRequests: true, MaxUnblockedBytes: 4}, 0, 0, 0},
		"at size limit":      {Options{}, Condition{BlocksUDPRequests: true, MaxUnblockedBytes: 5}, 1, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startedAt := time.Now()
			requests, replies := sendToEchoServer(t, test.options, test.condition)
			for received, count := range map[chan string]int{requests: test.requestCount, replies: test.replyCount} {
				for range count {
					if text := <-received; text != "12345" {
						t.Fatalf("received %q, expected 12345", text)
					}
				}
			}
			if elapsed := time.Since(startedAt); elapsed < test.minElapsed {
				t.Errorf("the replies took %v, expected at least %v", elapsed, test.minElapsed)
			}
			if time.Sleep(50 * time.Millisecond); len(requests)+len(replies) > 0 {
				t.Errorf("%d more requests and %d more replies arrived, expected none", len(requests), len(replies))
			}
		})
	}
}
