package client

import (
	"bytes"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

// filteredSocket passes each datagram, in both directions, to a filter that may replace it, or drop it by returning nil.
type filteredSocket struct {
	net.PacketConn
	mutex  sync.Mutex
	filter func(data []byte) []byte
}

func (s *filteredSocket) setFilter(filter func([]byte) []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.filter = filter
}

func (s *filteredSocket) applyFilter(data []byte) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.filter == nil {
		return data
	}
	return s.filter(bytes.Clone(data))
}

func (s *filteredSocket) WriteTo(data []byte, address net.Addr) (int, error) {
	if filtered := s.applyFilter(data); filtered != nil {
		return s.PacketConn.WriteTo(filtered, address)
	}
	return len(data), nil
}

func (s *filteredSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		byteCount, address, err := s.PacketConn.ReadFrom(buffer)
		if err != nil {
			return 0, nil, err
		}
		if filtered := s.applyFilter(buffer[:byteCount]); filtered != nil {
			return copy(buffer, filtered), address, nil
		}
	}
}

func isReply(data []byte) bool { return datagram.Type(data[0]) == datagram.TypeReply }

// datagramFixture is a server and a client whose files outlive their restarts.
type datagramFixture struct {
	t         *testing.T
	directory string
	handler   transportserver.Handler
	server    testServer

	client      *Host
	socket      *filteredSocket
	route       *route
	peer        *testPeer
	closeClient func()

	executedCount                    atomic.Int32
	isClientRevoked, isServerRevoked atomic.Bool
}

// newDatagramFixture returns once the client uses datagrams and has closed its connection.
func newDatagramFixture(t *testing.T, handler transportserver.Handler) *datagramFixture {
	t.Parallel()
	f := &datagramFixture{t: t, directory: t.TempDir(), handler: handler, closeClient: func() {}}
	f.server = testServer{address: "127.0.0.1:0", stop: func() {}}
	f.restartServer("1")
	f.restartClient("127.0.0.1")
	f.peer.Connect()
	f.waitUntilIdle()
	return f
}

func (f *datagramFixture) restartServer(publicKey string) {
	f.server.stop()
	keyring := datagram.LoadKeyring(filepath.Join(f.directory, "keys"), serverCredentials)
	if err := rotateKeyring(keyring, publicKey); err != nil {
		f.t.Fatal(err)
	}
	f.server = startServerAt(f.t, f.server.address, transportserver.ListenerOptions{
		Keyring: keyring, IsRejected: func(pki.Identity) bool { return f.isClientRevoked.Load() },
		Handler: func(client transportserver.Responder, request *wire.Request) {
			f.executedCount.Add(1)
			f.handler(client, request)
		},
	})
}

// rotateKeyring discards the keys that belong to another publicKey.
func rotateKeyring(keyring *datagram.Keyring, publicKey string) error {
	return keyring.Rotate(time.Now(), serverCredentials.Identity(), []byte(publicKey), nil)
}

func (f *datagramFixture) restartClient(host string) {
	f.closeClient()
	f.socket = &filteredSocket{PacketConn: must(net.ListenPacket("udp", host+":0"))}
	f.peer = openPeer(f.t, cluster.Server{ID: serverID, Address: f.server.address}, HostOptions{
		PacketConn: f.socket, StateFile: filepath.Join(f.directory, "cookies"),
		IsRevoked: func(pki.Identity) bool { return f.isServerRevoked.Load() },
	})
	f.client, f.route, f.closeClient = f.peer.host, f.peer.route, f.peer.close
}

func (f *datagramFixture) waitUntilIdle() {
	f.t.Helper()
	waitUntil(f.t, "the client uses only datagrams", func() bool {
		return f.route.State() == rpc.LinkLossy && f.server.CountConnections() == 0
	})
}

func (f *datagramFixture) editRoute(edit func(*route)) {
	f.client.mutex.Lock()
	defer f.client.mutex.Unlock()
	edit(f.route)
	f.client.isDirty = true
}

func (f *datagramFixture) getGrant() (current Grant) {
	f.editRoute(func(r *route) { current = *r.grant })
	return current
}

func (f *datagramFixture) countHandshakes() uint64 {
	stats := &f.server.Counters
	return stats.FullHandshakeCount.Load() + stats.ResumedHandshakeCount.Load()
}

// requireValue writes and reads a value of valueBytes.
func (f *datagramFixture) requireValue(valueBytes int) {
	f.t.Helper()
	mustExchange(f.t, f.peer, newStore(valueBytes))
	if reply, err := exchange(f.t, f.peer, newRead(valueBytes)); err != nil || !bytes.Equal(reply.Value, patternValue[:valueBytes]) {
		f.t.Fatalf("reading %d bytes returned a wrong value or the error %v", valueBytes, err)
	}
}

// sealRequest returns a datagram with the client's keys, as if it had been sent age ago.
func (f *datagramFixture) sealRequest(request *wire.Request, age time.Duration) (sealed []byte) {
	current := f.getGrant()
	request.Deadline = time.Hour
	envelope := datagram.Envelope{Type: datagram.TypeRequest, ID: datagram.NewMessageID(), Cookie: current.Cookie}
	new(datagram.Sealer).SealMessage(datagram.NewCiphers(current.Keys), envelope, datagram.Header{Time: getWallTime() - age},
		wire.AppendRequest(nil, request), func(data []byte) { sealed = bytes.Clone(data) })
	return sealed
}

// sendDatagram sends data to a test's server from a new socket on host, and returns a function that reads one answer.
func sendDatagram(t *testing.T, host string, server testServer, data []byte) (readAnswer func() []byte) {
	conn := must(net.DialUDP("udp", &net.UDPAddr{IP: net.ParseIP(host)}, must(net.ResolveUDPAddr("udp", server.address))))
	t.Cleanup(func() { conn.Close() })
	must(conn.Write(data))
	return func() []byte {
		buffer := make([]byte, datagram.MaxBytes)
		_ = conn.SetReadDeadline(time.Now().Add(testTimeout))
		return buffer[:must(conn.Read(buffer))]
	}
}

func getWallTime() time.Duration { return time.Duration(time.Now().UnixNano()) }
