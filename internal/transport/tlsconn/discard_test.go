package tlsconn

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
)

func TestDiscardKeepsTheOtherFramesInOrderAndReleasesItsCharge(t *testing.T) {
	frameSizes := []int{maxPooledBytes + 1, 10, 20 << 10, maxPooledBytes, 30, 40}
	for selectedSet := range 1 << len(frameSizes) {
		c := Conn{TotalQueuedBytes: new(atomic.Int64)}
		c.Initialize(nil)
		isSelected := func(id uint64) bool { return selectedSet>>(id-1)&1 == 1 }
		var expected []byte
		for index, frameBytes := range frameSizes {
			frame, id := bytes.Repeat([]byte{byte(index)}, frameBytes), uint64(index+1)
			c.Enqueue(id, 0, func(queue []byte) []byte { return append(queue, frame...) })
			if index == 0 || !isSelected(id) { // The first frame has begun by the time of the discard.
				expected = append(expected, frame...)
			}
		}
		chunk, hasOutput := c.takePlaintext()
		remainingBytes := c.CountQueuedBytes(isSelected)
		c.DiscardFrames(isSelected, func(_ uint64, frame []byte) { remainingBytes -= len(frame) })
		if expectedBytes := selectedSet & 1 * frameSizes[0]; remainingBytes != expectedBytes || c.CountQueuedBytes(isSelected) != expectedBytes {
			t.Fatalf("selectedSet %06b: %d selected bytes remain, expected %d", selectedSet, remainingBytes, expectedBytes)
		}
		var actual []byte
		for ; hasOutput; chunk, hasOutput = c.takePlaintext() {
			actual = append(actual, chunk.bytes...)
		}
		if !bytes.Equal(actual, expected) || c.GetUnsentBytes() != 0 || c.TotalQueuedBytes.Load() != 0 {
			t.Fatalf("selectedSet %06b: the queue yields %d bytes, expected %d; %d are unsent and %d charged, expected 0",
				selectedSet, len(actual), len(expected), c.GetUnsentBytes(), c.TotalQueuedBytes.Load())
		}
	}
}

func TestFailureReleasesTheChargeOfTheQueue(t *testing.T) {
	c := Conn{TotalQueuedBytes: new(atomic.Int64)}
	c.Initialize(nil)
	for range 2 {
		c.Enqueue(1, 0, func(queue []byte) []byte { return append(queue, newPattern(1<<20)...) })
	}
	c.takePlaintext()
	before := c.TotalQueuedBytes.Load()
	_ = c.Fail(io.EOF)
	if after := c.TotalQueuedBytes.Load(); before != 2<<20 || after != 0 {
		t.Errorf("%d bytes are charged before the failure and %d after it, expected %d and 0", before, after, 2<<20)
	}
}
