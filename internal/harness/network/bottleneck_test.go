package network

import (
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/cluster"
)

func TestBottleneckSendsInOrderAtTheCurrentRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packetBytes = packetPayloadBytes + packetHeaderBytes
		var b bottleneck
		b.setRate(packetBytes)
		time.Sleep(time.Minute) // An idle link saves no capacity for later.
		first, second, startedAt := b.enqueue(packetPayloadBytes), b.enqueue(11*packetPayloadBytes), time.Now()
		time.AfterFunc(2*time.Second, func() { b.setRate(5 * packetBytes) })
		for index, offset := range []float64{first, second} {
			err := b.waitUntilSent(t.Context(), offset)
			if elapsed, expected := time.Since(startedAt).Round(10*time.Millisecond), []time.Duration{time.Second, 4 * time.Second}[index]; err != nil || elapsed != expected {
				t.Errorf("transfer %d ended after %v with error %v, expected %v", index, elapsed, err, expected)
			}
		}
	})
}

func TestFullQueueDropsDatagramsUntilEarlierOnesAreSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const datagramBytes = 1000
		var b bottleneck
		b.setRate(datagramBytes + packetHeaderBytes)
		b.enqueue(datagramBytes) // TCP's bytes delay the datagrams, but take none of their space.
		for second, expected := range []int{3, 0, 1, 1} {
			acceptedCount := 0
			for range 5 {
				if _, isAccepted := b.enqueueDatagram(datagramBytes, 3*datagramBytes); isAccepted {
					acceptedCount++
				}
			}
			if acceptedCount != expected {
				t.Errorf("after %d s the queue accepted %d datagrams, expected %d", second, acceptedCount, expected)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestClientsBottleneckIsSharedByItsServersOnly(t *testing.T) {
	links := New(make([]cluster.Server, 2), Options{BytesPerSecond: 1, LimitsClients: true})
	if links.getQueues(0, 0) != links.getQueues(0, 1) || links.getQueues(0, 0) == links.getQueues(1, 0) {
		t.Error("expected one bottleneck for each client, on its paths to both servers")
	}
}
