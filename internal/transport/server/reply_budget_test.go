package server

import (
	"net"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/spool"
	"pickett.example/maskstore/internal/transport/tlsconn"
	"pickett.example/maskstore/internal/util/clock"
)

// sendToStalledReader reports whether a new connection of role, which never writes its queue, gets a value of valueBytes.
func sendToStalledReader(l *Listener, role pki.Role, valueBytes int) bool {
	a := l.newConnection()
	a.Session = &tlsconn.Session{Identity: pki.Identity{Role: role}}
	l.connections[a] = struct{}{}
	version := wire.Version{Counter: 1}
	a.Respond(&wire.Reply{Kind: wire.KindRead, ID: 1, Committed: version, ValueVersion: version, Value: make([]byte, valueBytes)})
	return a.GetUnsentBytes() > int64(valueBytes)
}

// 0.6 stress-5
func TestRepliesOfAllConnectionsShareOneBudget(t *testing.T) {
	netListener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer netListener.Close()
	l := NewListener(netListener, ListenerOptions{TLSConfig: serverCredentials.NewServerTLSConfig(nil)})
	l.nextEvictionAt = clock.Now() + time.Hour
	for _, tier := range []struct{ valueBytes, maxBytes int }{
		{wire.MaxValueBytes, maxQueuedLargeReplyBytes}, {wire.MaxSmallValueBytes, maxQueuedReplyBytes},
	} {
		for count := 1; sendToStalledReader(l, pki.RoleClient, tier.valueBytes); count++ {
			if count*tier.valueBytes > tier.maxBytes {
				t.Fatalf("%d values of %d bytes are queued, expected at most %d bytes", count, tier.valueBytes, tier.maxBytes)
			}
		}
		if queuedBytes := int(l.queuedReplyBytes.Load()); queuedBytes+tier.valueBytes <= tier.maxBytes {
			t.Errorf("a value of %d bytes is refused at %d queued bytes, expected a limit of %d", tier.valueBytes, queuedBytes, tier.maxBytes)
		}
	}
	if count := l.Counters.OverloadedCount.Load(); count != 2 {
		t.Errorf("%d replies have the status overloaded, expected 2", count)
	}
	if !sendToStalledReader(l, pki.RoleClient, 2<<10) || !sendToStalledReader(l, pki.RoleRepair, wire.MaxValueBytes) {
		t.Error("the full budget refuses an ordinary record, or a repair agent")
	}
	for _, isExpected := range []bool{false, true} { // The first check only takes a sample.
		l.evictStalledReaders(l.nextEvictionAt)
		if isSent := sendToStalledReader(l, pki.RoleClient, wire.MaxValueBytes); isSent != isExpected {
			t.Errorf("after a check for stalled readers, the admission of a value is %t, expected %t", isSent, isExpected)
		}
	}
}

// admitsValue reports whether a new workstation that never reads gets a value of the largest size, which number identifies.
func admitsValue(l *Listener, number uint64) bool {
	a := l.newConnection()
	a.Session = &tlsconn.Session{Identity: pki.Identity{Role: pki.RoleClient}}
	version := wire.Version{Counter: number}
	a.Respond(&wire.Reply{Kind: wire.KindRead, ID: 1, Committed: version, ValueVersion: version, Value: make([]byte, wire.MaxValueBytes)})
	return a.GetUnsentBytes() > wire.MaxValueBytes
}

func newBudgetListener(t *testing.T) *Listener {
	netListener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { netListener.Close() })
	return NewListener(netListener, ListenerOptions{TLSConfig: serverCredentials.NewServerTLSConfig(nil)})
}

// s2core-6
func TestSlowReadersOfFewValuesLeaveRoomForAnother(t *testing.T) {
	l := newBudgetListener(t)
	for index := range uint64(30) {
		admitsValue(l, 1+index%3)
	}
	if !admitsValue(l, 4) {
		t.Error("a value without a queued copy is refused")
	}
	for number := range uint64(10) {
		admitsValue(l, 5+number)
	}
	if queuedBytes := l.queuedReplyBytes.Load(); queuedBytes > 40<<20 {
		t.Errorf("%d bytes are queued, expected at most 40 MiB", queuedBytes)
	}
}

// s2core-6
func TestSlowReadersOfManyValuesLeaveRoomForAnother(t *testing.T) {
	const slowReaderCount = 20
	f := newSpoolFixture(t, spool.MaxFileCount)
	initialBytes := measureLiveHeapBytes()
	var slowReaders []net.Conn
	for index := range uint64(slowReaderCount) {
		conn := f.pipes.dialTLS(t)
		must(conn.Write(wire.AppendRequest(nil, &wire.Request{Kind: wire.KindRead, ID: 1 + index})))
		must(conn.Read(make([]byte, 1)))
		slowReaders = append(slowReaders, conn.NetConn())
	}
	if heldBytes := measureLiveHeapBytes() - initialBytes; heldBytes > maxQueuedReplyBytes {
		t.Errorf("the replies hold %d MiB, expected at most %d", heldBytes>>20, maxQueuedReplyBytes>>20)
	}
	requests := []*wire.Request{{Kind: wire.KindQuery, ID: 21}, {Kind: wire.KindRead, ID: 22}, {Kind: wire.KindQuery, ID: 23}}
	var frames []byte
	for _, request := range requests {
		frames = wire.AppendRequest(frames, request)
	}
	conn := f.pipes.dialTLS(t)
	must(conn.Write(frames))
	f.requireReplies(t, conn, requests...)
	for _, conn := range slowReaders {
		conn.Close()
	}
	f.waitUntilReleased(t)
}
