package server

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

// s3spool-2: a nearly full disk still accepts values, but leaves the spool no space. Each slow client withholds the last byte of its Store.
func TestSlowUploadsLeaveRoomForAFastOneWithoutASpool(t *testing.T) {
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
}

// s3spool-2: slow clients whose connections were closed begin their uploads again while the fast one runs.
func TestNewSlowUploadsDoNotDisplaceAFastOneWithoutASpool(t *testing.T) {
	f := newSpoolFixture(t, 0)
	store := &wire.Request{Kind: wire.KindStore, ID: 1, Value: f.value}
	frame := wire.AppendRequest(nil, store)
	startSlowUploads := func() {
		for range 20 {
			must(f.pipes.dialTLS(t).Write(frame[:32<<10]))
		}
	}
	startSlowUploads()
	conn := f.pipes.dialTLS(t)
	must(conn.Write(frame[:len(frame)/2]))
	startSlowUploads()
	must(conn.Write(frame[len(frame)/2:]))
	f.requireReplies(t, conn, store)
}
