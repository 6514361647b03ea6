package network

import (
	"testing"
	"testing/synctest"
	"time"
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
