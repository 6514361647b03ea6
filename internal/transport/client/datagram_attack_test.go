package client

import (
	"bytes"
	"context"
	"errors"
	"net"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/slowtest"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/transport/udp"
	"pickett.example/maskstore/internal/util/clock"
)

func (f *datagramFixture) requireExecutedCount(expected int32) {
	f.t.Helper()
	if actual := f.executedCount.Load(); actual != expected {
		f.t.Errorf("%d requests were executed, expected %d", actual, expected)
	}
}

func TestReplayedRequestIsExecutedOnce(t *testing.T) {
	f := newDatagramFixture(t, respond)
	data := f.sealRequest(newRead(60_000), 0)
	for range 10 {
		sendDatagram(t, "127.0.0.1", f.server, data)
	}
	waitUntil(t, "the replays are counted", func() bool { return f.server.Counters.ReplayedCount.Load() == 9 })
	f.requireExecutedCount(1)
}

func TestStoreOutsideItsTimeIsRefused(t *testing.T) {
	f := newDatagramFixture(t, respond)
	for _, age := range []time.Duration{datagram.MaxMessageAge + time.Millisecond, 24 * time.Hour, -time.Minute} {
		sendDatagram(t, "127.0.0.1", f.server, f.sealRequest(newStore(10), age))()
	}
	f.requireExecutedCount(0)
}

func TestUnvalidatedAddressGetsFewerBytesThanItSent(t *testing.T) {
	f := newDatagramFixture(t, respond)
	data := f.sealRequest(newRead(60_000), 0)
	if answer := sendDatagram(t, "127.0.0.2", f.server, data)(); len(answer) > len(data) {
		t.Errorf("a request of %d bytes got %d", len(data), len(answer))
	}
	f.requireExecutedCount(0)
}

func TestClientKeepsItsKeysAtANewAddress(t *testing.T) {
	f := newDatagramFixture(t, respond)
	previous := f.getGrant()
	f.restartClient("127.0.0.2")
	f.requireValue(5000)
	if current := f.getGrant(); current.Keys != previous.Keys || bytes.Equal(current.Cookie, previous.Cookie) || f.countHandshakes() != 1 {
		t.Errorf("there were %d handshakes, expected the same keys in a new cookie", f.countHandshakes())
	}
}

func TestInvalidRequestsAreRejected(t *testing.T) {
	f := newDatagramFixture(t, respond)
	keyring := datagram.LoadKeyring(filepath.Join(t.TempDir(), "keys"), serverCredentials)
	if err := rotateKeyring(keyring, "1"); err != nil {
		t.Fatal(err)
	}
	data := f.sealRequest(newRead(10), 0)
	packet, _ := datagram.ParsePacket(data)
	requireRejection := func(name string, server testServer, data []byte) {
		if answer := sendDatagram(t, "127.0.0.1", server, data)(); !bytes.Equal(answer, datagram.NewRejection(packet.ID)) {
			t.Errorf("%s request got %x, expected a rejection", name, answer)
		}
	}
	reply, headerBytes := sendDatagram(t, "127.0.0.1", f.server, data)(), len(datagram.NewRejection(packet.ID))
	requireRejection("cross-server", startServer(t, transportserver.ListenerOptions{Keyring: keyring}), data)
	requireRejection("truncated", f.server, data[:len(data)-1])
	requireRejection("reflected", f.server, append(bytes.Clone(data[:headerBytes+len(packet.Cookie)]), reply[headerBytes:]...))
	f.requireExecutedCount(1)
}

func TestCookieGrantsNoAdministrativeRequest(t *testing.T) {
	f := newDatagramFixture(t, respond)
	for kind := wire.KindStatus; kind <= wire.KindActivate; kind++ {
		sendDatagram(t, "127.0.0.1", f.server, f.sealRequest(&wire.Request{Kind: kind}, 0))()
	}
	f.requireExecutedCount(0)
	mustExchange(t, f.peer, &wire.Request{Kind: wire.KindExchange})
}

// A restarted client has the same keys and the same request IDs as before.
func TestForgedRepliesAreNeitherVotesNorEvidence(t *testing.T) {
	for name, forge := range map[string]func(oldReply, request, reply []byte) []byte{
		"replayed":   func(oldReply, _, _ []byte) []byte { return oldReply },
		"renumbered": func(oldReply, _, reply []byte) []byte { return append(reply[:17], oldReply[17:]...) },
		"reflected":  func(_, request, reply []byte) []byte { return append(reply[:1], request[1:]...) },
		"truncated":  func(_, _, reply []byte) []byte { return reply[:len(reply)-1] },
	} {
		t.Run(name, func(t *testing.T) {
			f := newDatagramFixture(t, respond)
			var oldReply, request []byte
			f.socket.setFilter(func(data []byte) []byte {
				if isReply(data) {
					oldReply = data
				}
				return data
			})
			mustExchange(t, f.peer, newRead(10))
			f.restartClient("127.0.0.1")
			hasForged := false
			f.socket.setFilter(func(data []byte) []byte {
				if !isReply(data) {
					request = data
				} else if !hasForged {
					hasForged = true
					return forge(oldReply, request, data)
				}
				return data
			})
			reply, err := exchange(t, f.peer, newRead(20))
			if err != nil || len(reply.Value) != 20 || f.client.Stats().RetransmissionCount == 0 || f.peer.MalformedCount() != 0 {
				t.Errorf("reply is %v and the error %v, expected the reply to a retransmission and no evidence", reply, err)
			}
		})
	}
}

func TestServerCannotAnswerForAnother(t *testing.T) {
	f := newDatagramFixture(t, respond)
	// The client holds the keys of both routes, so only the message's own route may select them.
	otherServer := cluster.Server{ID: serverID, Address: startServer(t, transportserver.ListenerOptions{Keyring: f.server.keyring}).address}
	other := rpc.NewPeer(rpc.PeerOptions{Clock: clock.System{}, NewLink: func(receiver rpc.Receiver) rpc.Link {
		return f.client.NewLink(otherServer, receiver)
	}})
	defer other.Close(t.Context())
	other.Connect()
	waitUntil(t, "the second route has its own keys", func() bool { return other.Health().IsLossy })
	var keys datagram.Keys
	f.editRoute(func(r *route) { keys = r.client.routesByKey[getKey(otherServer)].grant.Keys })
	ownKeys, hasForged := f.getGrant().Keys, false
	f.socket.setFilter(func(data []byte) []byte {
		packet, _ := datagram.ParsePacket(data)
		if fragment, isValid := packet.Open(datagram.NewCiphers(ownKeys), new([datagram.MaxBytes]byte)); isValid && isReply(data) && !hasForged {
			payload, _ := new(datagram.Reassembler).AddFragment(ownKeys, packet.ID, fragment)
			payload[len(payload)-1]++
			new(datagram.Sealer).SealMessage(datagram.NewCiphers(keys), packet.Envelope, fragment.Header, payload, func(forged []byte) { data, hasForged = forged, true })
		}
		return data
	})
	reply, err := exchange(t, f.peer, newRead(20))
	if f.socket.setFilter(nil); err != nil || !hasForged || !bytes.Equal(reply.Value, patternValue[:20]) {
		t.Errorf("reply is %v and the error %v, expected the server's own reply", reply, err)
	}
}

func TestForgedRejectionsCauseFewHandshakes(t *testing.T) {
	slowtest.SkipIfShort(t)
	f, startTime := newDatagramFixture(t, respond), time.Now()
	f.socket.setFilter(func(data []byte) []byte {
		if isReply(data) && len(data) < datagram.MaxBytes {
			return datagram.NewRejection(datagram.MessageID(data[1:]))
		}
		return data
	})
	for index := range 20 {
		if f.requireValue(10); index < 2 {
			f.waitUntilIdle() // A rejection causes a handshake only if no connection is open.
		}
	}
	if limit := 2 + uint64(time.Since(startTime)/time.Second); f.countHandshakes() > limit || f.peer.MalformedCount() != 0 {
		t.Errorf("there were %d handshakes and %d malformed replies, expected at most %d and 0", f.countHandshakes(), f.peer.MalformedCount(), limit)
	}
}

func TestDiscardedCookieKeyFailsNoRequest(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newDatagramFixture(t, respond)
	previous := f.getGrant()
	if err := rotateKeyring(f.server.keyring, "2"); err != nil {
		t.Fatal(err)
	}
	f.requireValue(5000)
	if f.waitUntilIdle(); f.getGrant().Keys == previous.Keys {
		t.Error("the server's cache outlived the cookie key")
	}
}

func TestRevokedClientIsRefusedDespiteTheCache(t *testing.T) {
	f := newDatagramFixture(t, respond)
	f.isClientRevoked.Store(true)
	if _, err := exchange(t, f.peer, newRead(10)); err == nil || errors.Is(err, rpc.ErrTimeout) {
		t.Errorf("error is %v, expected that of the handshake", err)
	}
	f.requireExecutedCount(0)
}

func TestRevokedServerGetsNoRequest(t *testing.T) {
	f := newDatagramFixture(t, respond)
	f.restartClient("127.0.0.1")
	f.isServerRevoked.Store(true)
	for range 2 {
		if _, err := exchange(t, f.peer, newRead(10)); !errors.Is(err, pki.ErrRevoked) {
			t.Errorf("error is %v, expected ErrRevoked", err)
		}
		f.restartClient("127.0.0.1")
	}
	f.requireExecutedCount(0)
}

func TestAuthenticatedGarbageIsEvidence(t *testing.T) {
	f := newDatagramFixture(t, func(client transportserver.Responder, _ *wire.Request) { client.WriteRaw([]byte("garbage")) })
	if _, err := exchange(t, f.peer, newRead(10)); !errors.Is(err, rpc.ErrMalformedReply) || f.peer.MalformedCount() != 1 {
		t.Errorf("error is %v and MalformedCount %d", err, f.peer.MalformedCount())
	}
}

// A Byzantine server has the keys, so it controls every byte of a reply's plaintext.
func FuzzReplyPayload(f *testing.F) {
	const requestID = 1 << 15
	f.Add(int64(0), wire.AppendReply(nil, &wire.Reply{Kind: wire.KindRead, ID: requestID}))
	for kind := byte(control.KindOversize); kind <= control.KindClock; kind++ {
		f.Add(int64(-1<<63), bytes.Repeat(control.AppendNumberFrame(nil, kind, requestID), 20))
		f.Add(int64(1<<63-1), bytes.Repeat(control.AppendFrame(nil, kind, nil), 20))
	}
	f.Fuzz(func(t *testing.T, serverTime int64, payload []byte) {
		socket := &filteredSocket{PacketConn: must(net.ListenPacket("udp", "127.0.0.1:0")), filter: func([]byte) []byte { return nil }}
		peer := openPeer(t, cluster.Server{}, HostOptions{
			PacketConn: socket,
			Dialer:     func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported },
		})
		r, results := peer.route, make(resultQueue, 100)
		r.grant = &Grant{Revision: wire.OldestRevision, Cookie: make([]byte, 8), ClientSerial: clientCredentials.Identity().Serial, ExpiresAt: getWallTime() + time.Hour}
		r.setUsableLocked(true)
		mustSend(t, peer, newRead(1), results, 0)
		m := r.messages[0]
		peer.Flush()
		new(datagram.Sealer).SealMessage(m.ciphers, datagram.Envelope{Type: datagram.TypeReply, ID: m.id}, datagram.Header{Time: time.Duration(serverTime)},
			payload[:min(len(payload), datagram.MaxMessageBytes)], func(data []byte) { peer.host.HandleDatagram(data, udp.Path{}) })
		peer.close()
		if len(results) != 1 {
			t.Errorf("the request had %d outcomes, expected 1", len(results))
		}
	})
}
