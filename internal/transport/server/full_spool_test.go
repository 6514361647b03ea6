package server

import (
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

var otherClientCredentials = must(authority.NewCredentials(pki.Identity{ID: "client-2", Role: pki.RoleClient}))

// checkFastUploadBesideSlowOnes sends a Store with credentials, after slow clients have each withheld the last byte of theirs.
func checkFastUploadBesideSlowOnes(t *testing.T, credentials *pki.Credentials) {
	f := newSpoolFixture(t, 0)
	store := &wire.Request{Kind: wire.KindStore, ID: 1, Value: f.value}
	frame := wire.AppendRequest(nil, store)
	for range maxQueuedReplyBytes / wire.MaxValueBytes {
		if _, err := f.pipes.dialTLS(t).Write(frame[:len(frame)-1]); err != nil {
			break
		}
	}
	conn := f.pipes.dialTLSAs(t, credentials)
	if _, err := conn.Write(frame); err != nil {
		t.Fatalf("the fast upload failed: %v", err)
	}
	f.requireReplies(t, conn, store)
}

// s3spool-2: a nearly full disk still accepts values, but leaves the spool no space.
func TestSlowUploadsLeaveRoomForAFastOneWithoutASpool(t *testing.T) {
	checkFastUploadBesideSlowOnes(t, otherClientCredentials)
}

func TestSlowUploadsLeaveRoomForAFastOneWithTheirClientID(t *testing.T) {
	knownbug.ExpectFailure(t, "s3spool-2", "the fast upload failed", func(t *testing.T) {
		checkFastUploadBesideSlowOnes(t, clientCredentials)
	})
}

// s3spool-2: further slow uploads begin while the fast one runs.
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
	conn := f.pipes.dialTLSAs(t, otherClientCredentials)
	must(conn.Write(frame[:len(frame)/2]))
	startSlowUploads()
	must(conn.Write(frame[len(frame)/2:]))
	f.requireReplies(t, conn, store)
}

// s3spool-2
func TestUploadsOfManyClientsStayWithinTheBudgetWithoutASpool(t *testing.T) {
	f := newSpoolFixture(t, 0)
	frame := wire.AppendRequest(nil, &wire.Request{Kind: wire.KindStore, ID: 1, Value: f.value})
	for index := range 2 * maxQueuedReplyBytes / wire.MaxValueBytes {
		credentials := must(authority.NewCredentials(pki.Identity{ID: fmt.Sprint("ward-", index), Role: pki.RoleClient}))
		must(f.pipes.dialTLSAs(t, credentials).Write(frame[:len(frame)-1]))
		waitUntil(t, "the open connections' partial requests fit in the budget", func() bool {
			return len(f.listConnections())*len(frame) <= maxQueuedReplyBytes
		})
	}
}

// What remains of s3spool-2.
func TestSlowUploadsFinishWithoutASpool(t *testing.T) {
	knownbug.ExpectFailure(t, "s3spool-2", "a slow upload failed", func(t *testing.T) {
		f := newSpoolFixture(t, 0)
		frame := wire.AppendRequest(nil, &wire.Request{Kind: wire.KindStore, ID: 1, Value: f.value})
		for range maxQueuedReplyBytes / wire.MaxValueBytes {
			if _, err := f.pipes.dialTLS(t).Write(frame[:len(frame)-1]); err != nil {
				t.Fatalf("a slow upload failed: %v", err)
			}
		}
	})
}
