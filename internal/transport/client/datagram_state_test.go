package client

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/transport/udp"
)

// The saved offset is too high after the client's clock steps forward, or the server's steps back.
func TestStoreIsNeverDatedByAnUnconfirmedOffset(t *testing.T) {
	f := newDatagramFixture(t, respond)
	f.editRoute(func(r *route) { r.clockOffset += time.Hour })
	f.restartClient("127.0.0.1")
	ciphers, maxLead := datagram.NewCiphers(f.getGrant().Keys), time.Duration(0)
	f.socket.setFilter(func(data []byte) []byte {
		packet, _ := datagram.ParsePacket(data)
		if fragment, isValid := packet.Open(ciphers, new([datagram.MaxBytes]byte)); isValid {
			maxLead = max(maxLead, fragment.Time-getWallTime())
		}
		return data
	})
	mustExchange(t, f.peer, newStore(10))
	if f.socket.setFilter(nil); maxLead > datagram.MaxMessageLead {
		t.Errorf("a Store can be replayed after %v, expected at most %v", maxLead, datagram.MaxMessageLead)
	}
}

func TestStateFileRevealsNoKey(t *testing.T) {
	f := newDatagramFixture(t, respond)
	keys := f.getGrant().Keys
	f.closeClient()
	// gob writes a byte above 127 with the prefix 0xff.
	removePrefixes := func(data []byte) []byte { return bytes.ReplaceAll(data, []byte{0xff}, nil) }
	if bytes.Contains(removePrefixes(must(os.ReadFile(f.client.options.StateFile))), removePrefixes(keys[:])) {
		t.Error("the state file holds the keys in plaintext")
	}
}

func TestStateFileOfAnotherPrivateKeyIsIgnored(t *testing.T) {
	f := newDatagramFixture(t, respond)
	f.closeClient()
	path, other := f.client.options.StateFile, must(authority.NewCredentials(clientCredentials.Identity()))
	plaintext := must(clientCredentials.NewFileCipher(stateFilePurpose).Open(nil, nil, must(os.ReadFile(path)), nil))
	for credentials, expectedCount := range map[*pki.Credentials]int{clientCredentials: 1, other: 0} {
		if err := os.WriteFile(path, credentials.NewFileCipher(stateFilePurpose).Seal(nil, nil, plaintext, nil), 0o600); err != nil {
			t.Fatal(err)
		}
		if count := len(f.client.readStateFile()); count != expectedCount {
			t.Errorf("the file gave %d routes, expected %d", count, expectedCount)
		}
	}
}

// Anyone who sees a request can send a copy from an address of the other family, and forward the server's retry frame to the client.
func TestRetryForAnotherAddressFamilyIsNoEvidence(t *testing.T) {
	f := newDatagramFixture(t, respond)
	current, hasForwarded := f.getGrant(), false
	session, key := f.server.keyring.OpenCookie(time.Now(), current.Cookie)
	session.Address = netip.IPv6Loopback()
	f.socket.setFilter(func(data []byte) []byte {
		if packet, _ := datagram.ParsePacket(data); isReply(data) && !hasForwarded {
			new(datagram.Sealer).SealMessage(datagram.NewCiphers(current.Keys), packet.Envelope, datagram.Header{Time: getWallTime()},
				control.AppendFrame(nil, control.KindRetry, key.SealCookie(session)), func(retry []byte) { data, hasForwarded = retry, true })
		}
		return data
	})
	if _, err := exchange(t, f.peer, newRead(10)); err != nil || f.peer.MalformedCount() != 0 {
		t.Errorf("error is %v and MalformedCount %d, expected nil and 0", err, f.peer.MalformedCount())
	}
}

func TestReplyAfterRevocationIsNoVote(t *testing.T) {
	f := newDatagramFixture(t, respond)
	var heldReply atomic.Pointer[[]byte]
	f.socket.setFilter(func(data []byte) []byte {
		if isReply(data) {
			heldReply.CompareAndSwap(nil, &data)
			return nil
		}
		return data
	})
	results := make(resultQueue, 1)
	mustSend(t, f.peer, newRead(10), results, 0)
	f.peer.Flush()
	waitUntil(t, "the server has replied", func() bool { return heldReply.Load() != nil })
	f.isServerRevoked.Store(true)
	f.client.HandleDatagram(*heldReply.Load(), udp.Path{})
	if received := results.receive(t); received.err == nil {
		t.Error("the reply of a revoked server was accepted")
	}
}

func TestGrantExpiresAfterTheClockStepsBack(t *testing.T) {
	f := newDatagramFixture(t, respond)
	stepped := f.getGrant()
	stepped.ExpiresAt += 30 * 24 * time.Hour
	if f.client.isGrantValid(&stepped) {
		t.Errorf("a grant is valid for %v, expected at most %v", stepped.ExpiresAt-getWallTime(), datagram.MaxCookieLifetime)
	}
}

// A revoked server that withholds its replies must not keep receiving values on an open connection.
func TestRevokedServerGetsNoRequestOnAnOpenConnection(t *testing.T) {
	t.Parallel()
	var isRevoked atomic.Bool
	var storeCount atomic.Int64
	handler := func(client transportserver.Responder, request *wire.Request) {
		if request.Kind == wire.KindStore {
			storeCount.Add(1)
			return
		}
		respond(client, request)
	}
	server := startServer(t, transportserver.ListenerOptions{Handler: handler})
	options := HostOptions{IsRevoked: func(pki.Identity) bool { return isRevoked.Load() }}
	peer := openPeer(t, cluster.Server{ID: serverID, Address: server.address}, options)
	mustExchange(t, peer, newRead(0))
	isRevoked.Store(true)
	if _, err := exchange(t, peer, newStore(10)); !errors.Is(err, pki.ErrRevoked) {
		t.Errorf("error is %v, expected ErrRevoked", err)
	}
	waitUntil(t, "the connection is closed", func() bool { return server.CountConnections() == 0 })
	if count := storeCount.Load(); count != 0 {
		t.Errorf("the revoked server received %d Stores, expected 0", count)
	}
}

func TestReplyOnAConnectionAfterRevocationIsNoVote(t *testing.T) {
	t.Parallel()
	var isRevoked atomic.Bool
	handler := func(client transportserver.Responder, request *wire.Request) {
		isRevoked.Store(true)
		respond(client, request)
	}
	server := startServer(t, transportserver.ListenerOptions{Handler: handler})
	options := HostOptions{IsRevoked: func(pki.Identity) bool { return isRevoked.Load() }}
	peer := openPeer(t, cluster.Server{ID: serverID, Address: server.address}, options)
	if _, err := exchange(t, peer, newRead(0)); !errors.Is(err, pki.ErrRevoked) {
		t.Errorf("error is %v, expected ErrRevoked", err)
	}
}
