package tlsconn

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func newPattern(byteCount int) []byte {
	pattern := make([]byte, byteCount)
	for index := range pattern {
		pattern[index] = byte(index % 251)
	}
	return pattern
}

func newStore(valueBytes int) *wire.Request {
	return &wire.Request{Kind: wire.KindStore, Version: wire.Version{Counter: 1}, Value: newPattern(valueBytes)}
}

func TestSocketOutputIsBounded(t *testing.T) {
	var s Session
	record := make([]byte, 27)
	for writtenBytes := 0; writtenBytes <= 2*maxOutputBytes; writtenBytes += len(record) {
		if _, err := s.Write(record); err != nil {
			return
		}
	}
	t.Errorf("socket accepted %d bytes that nobody took", 2*maxOutputBytes)
}

func TestCursorDropsOnlyWholeExpiredFrames(t *testing.T) {
	for maxBytes := 1; maxBytes <= 30; maxBytes++ {
		for expiredSet := range 1 << 5 {
			cursor := frameCursor{buffer: new(writeBuffer)}
			var expected, actual []byte
			for index := range 5 {
				frame, deadline := bytes.Repeat([]byte{byte(index)}, 3+index), time.Duration(expiredSet>>index&1)
				cursor.buffer.bytes = append(cursor.buffer.bytes, frame...)
				cursor.buffer.frames = append(cursor.buffer.frames, queuedFrame{byteCount: len(frame), deadline: deadline})
				if deadline == 0 {
					expected = append(expected, frame...)
				}
			}
			for cursor.offset < len(cursor.buffer.bytes) {
				if run, _ := cursor.takeBytes(maxBytes); len(run.bytes) > 0 {
					actual = append(actual, run.bytes...)
					cursor.buffer.frames[run.bytes[len(run.bytes)-1]].deadline = 1 // A frame that has begun must be finished.
				}
			}
			if !bytes.Equal(actual, expected) {
				t.Fatalf("maxBytes %d, expiredSet %05b: stream is %v, expected %v", maxBytes, expiredSet, actual, expected)
			}
		}
	}
}

func TestTakeFrameAtEverySplit(t *testing.T) {
	var stream []byte
	for _, valueBytes := range []int{1, 300, 40} {
		stream = wire.AppendRequest(stream, newStore(valueBytes))
	}
	for pieceBytes := 1; pieceBytes <= len(stream); pieceBytes++ {
		var c Conn
		var reassembled []byte
		for offset := 0; offset < len(stream); offset += pieceBytes {
			for piece := stream[offset:min(offset+pieceBytes, len(stream))]; len(piece) > 0; {
				body, rest, err := c.takeFrame(piece)
				var request wire.Request
				if err == nil && body != nil {
					err = wire.DecodeRequest(body, &request)
					reassembled = wire.AppendRequest(reassembled, &request)
				}
				if err != nil {
					t.Fatalf("pieces of %d bytes: %v", pieceBytes, err)
				}
				piece = rest
			}
		}
		if !bytes.Equal(reassembled, stream) || c.partialFrame != nil {
			t.Fatalf("pieces of %d bytes: the frames differ or a partial frame remains", pieceBytes)
		}
	}
}

func TestSocketReturnsOneRecordAtATime(t *testing.T) {
	var stream []byte
	var recordEnds []int
	for _, bodyBytes := range []int{3, 0, 300, 1} {
		stream = append(append(stream, 23, 3, 3, byte(bodyBytes>>8), byte(bodyBytes)), newPattern(bodyBytes)...)
		recordEnds = append(recordEnds, len(stream))
	}
	for pieceBytes := 1; pieceBytes <= len(stream); pieceBytes++ {
		var s Session
		var received []byte
		var readEnds []int
		destination := make([]byte, 100)
		for s.input = range slices.Chunk(stream, pieceBytes) {
			for len(s.input) > 0 {
				byteCount, err := s.Read(destination)
				if err != nil {
					t.Fatal(err)
				}
				received = append(received, destination[:byteCount]...)
				readEnds = append(readEnds, len(received))
			}
		}
		if !bytes.Equal(received, stream) || slices.ContainsFunc(recordEnds, func(end int) bool { return !slices.Contains(readEnds, end) }) {
			t.Fatalf("pieces of %d bytes: reads end at %v, records at %v", pieceBytes, readEnds, recordEnds)
		}
	}
}

func TestPartialFrameGrowsWithBytesReceived(t *testing.T) {
	var c Conn
	if _, _, err := c.takeFrame(wire.AppendRequest(nil, newStore(wire.MaxStoredBytes))[:100]); err != nil {
		t.Fatal(err)
	}
	if _, _, err := c.takeFrame(make([]byte, 100)); err != nil || cap(c.partialFrame) > 1024 {
		t.Errorf("capacity is %d after about 100 bytes, and error is %v", cap(c.partialFrame), err)
	}
}
