package tlsconn

import (
	"bytes"
	"testing"
)

func TestQueuedLargeFramesAreNotCopiedAgain(t *testing.T) {
	var c Conn
	c.Initialize(nil)
	var expected, actual []byte
	for _, frameBytes := range []int{10, 1 << 20, 1 << 20, 10, 20, 1 << 20} {
		frame := newPattern(frameBytes)
		expected = append(expected, frame...)
		c.Enqueue(0, 0, func(queue []byte) []byte {
			if len(queue) > maxPooledBytes {
				t.Errorf("a frame is appended to %d bytes, expected at most %d", len(queue), maxPooledBytes)
			}
			return append(queue, frame...)
		})
	}
	for chunk, hasOutput := c.takePlaintext(); hasOutput; chunk, hasOutput = c.takePlaintext() {
		actual = append(actual, chunk.bytes...)
	}
	if !bytes.Equal(actual, expected) {
		t.Errorf("the queue yields %d bytes, expected the %d of its frames in order", len(actual), len(expected))
	}
}
