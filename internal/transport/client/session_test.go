package client

import (
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

func TestRenewingASessionFailsNoRequest(t *testing.T) {
	t.Parallel()
	for name, exhaust := range map[string]func(*tlsconn.Session){
		"age":     func(s *tlsconn.Session) { s.RenewAt -= tlsconn.MaxSessionAge },
		"records": func(s *tlsconn.Session) { s.RecordCount.Add(tlsconn.MaxSessionRecordCount) },
	} {
		deferred := make(chan func(), 1)
		server := startServer(t, transportserver.ListenerOptions{Handler: newStoreDeferrer(deferred)})
		peer, results := newTestPeer(t, server.address, nil), make(resultQueue, 1)
		mustSend(t, peer, newStore(1), results, 0)
		acknowledge := <-deferred
		peer.host.mutex.Lock() // The dialing goroutine read RenewAt under this mutex, when it sent the Store.
		exhaust(peer.getConnection().Session)
		peer.host.mutex.Unlock()
		mustExchange(t, peer, newRead(0))
		acknowledge()
		server.FlushReplies()
		if err, stats := results.receive(t).err, &server.Counters; err != nil || stats.FullHandshakeCount.Load()+stats.ResumedHandshakeCount.Load() != 2 {
			t.Errorf("%s: the Store's error is %v and stats are %+v, expected none and two handshakes", name, err, stats)
		}
	}
}

// lineQueue receives a logger's lines.
type lineQueue chan string

func (q lineQueue) Write(line []byte) (int, error) {
	q <- string(line)
	return len(line), nil
}

func TestBothEndsNameAProtocolMismatch(t *testing.T) {
	t.Parallel()
	lines := make(lineQueue, 100)
	peer := newTestPeer(t, startServer(t, transportserver.ListenerOptions{Logger: slog.New(slog.NewTextHandler(lines, nil))}).address, nil)
	peer.host.getTLSConfig(serverID).NextProtos = []string{"maskstore/1"}
	if _, err := exchange(t, peer, newRead(0)); !errors.Is(err, tlsconn.ErrProtocolMismatch) {
		t.Errorf("error is %v, expected tlsconn.ErrProtocolMismatch", err)
	}
	if line := <-lines; !strings.Contains(line, tlsconn.ErrProtocolMismatch.Error()) || !strings.Contains(line, "maskstore/1") {
		t.Errorf("the server logged %q, expected both versions", line)
	}
}

func TestIdleFrameThatSpansRecordsIsNoEvidence(t *testing.T) {
	t.Parallel()
	overheadBytes := len(wire.AppendReply(nil, setReply(new(wire.Reply), newRead(1)))) - 1
	server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		respond(client, request)
		client.WriteRaw(control.AppendFrame(nil, control.KindIdle, nil))
	}})
	for firstPartBytes := 1; firstPartBytes < wire.HeaderBytes+1; firstPartBytes++ {
		peer := newTestPeer(t, server.address, newPacedDialer(16, 0))
		mustExchange(t, peer, newRead(tlsconn.MaxRecordBytes-overheadBytes-firstPartBytes))
		waitUntil(t, "the connection has ended", func() bool { return !peer.Health().Connected })
		if peer.Close(t.Context()); peer.MalformedCount() != 0 {
			t.Errorf("an idle frame split after %d bytes counts as malformed", firstPartBytes)
		}
	}
}

func TestOversizedReplyBecomesARefusal(t *testing.T) {
	t.Parallel()
	server := startServer(t, transportserver.ListenerOptions{Handler: func(client transportserver.Responder, request *wire.Request) {
		client.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID, Control: &wire.ControlReply{SignedMap: patternValue, SignedRevocations: patternValue}})
	}})
	if reply, err := exchange(t, newTestPeer(t, server.address, nil), &wire.Request{Kind: wire.KindExchange}); err != nil || reply.Status != wire.StatusOverloaded {
		t.Errorf("reply is %v and error is %v, expected StatusOverloaded", reply, err)
	}
}

// The poller reports a frame and the reset behind it as one event.
func TestResetBehindDataIsNoticed(t *testing.T) {
	t.Parallel()
	testEndBehindData(t, func(conn *net.TCPConn) error { return errors.Join(conn.SetLinger(0), conn.Close()) })
}
