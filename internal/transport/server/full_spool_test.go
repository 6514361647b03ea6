package server

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

// A nearly full disk still accepts values, but leaves the spool no space. Each slow client withholds the last byte of its Store.
func TestSlowUploadsLeaveRoomForAFastOneWithoutASpool(t *testing.T) {
	knownbug.ExpectFailure(t, "s3spool-2", "the fast upload failed", func(t *testing.T) {
		f := newSpoolFixture(t, 0)
		store := &wire.Request{Kind: wire.KindStore, ID: 1, Value: f.value}
		frame := wire.AppendRequest(nil, store)
		for range maxQueuedReplyBytes / wire.MaxValueBytes {
			if _, err := f.pipes.dialTLS(t).Write(frame[:len(frame)-1]); err != nil {
				break
			}
		}
		conn := f.pipes.dialTLS(t)
		if _, err := conn.Write(frame); err != nil {
			t.Fatalf("the fast upload failed: %v", err)
		}
		f.requireReplies(t, conn, store)
	})
}
