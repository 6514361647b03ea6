package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/corelock"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/transport/tlsconn"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	serverID    = "server-1"
	testTimeout = 30 * time.Second
)

func TestMain(m *testing.M) {
	corelock.Reserve()
	goleak.VerifyTestMain(m)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var (
	authority         = must(pki.NewAuthority("test"))
	serverCredentials = must(authority.NewCredentials(pki.Identity{ID: serverID, Site: "site-1", Role: pki.RoleServer}))
	clientCredentials = must(authority.NewCredentials(pki.Identity{ID: "client-1", Role: pki.RoleClient}))

	storedVersion = wire.Version{Counter: 1}
	// patternValue is the source of every value, so that a misplaced byte is detected.
	patternValue = func() []byte {
		value := make([]byte, wire.MaxStoredBytes)
		for index := range value {
			value[index] = byte(index % 251)
		}
		return value
	}()
)

type dialFunction = func(ctx context.Context, network, address string) (net.Conn, error)

// dialWrapped returns a connection without a rawSocket.
func dialWrapped(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return struct{ net.Conn }{conn}, nil
}

// runWithEachDialer runs test on raw and on blocking connections.
func runWithEachDialer(t *testing.T, test func(t *testing.T, dialer dialFunction)) {
	t.Parallel()
	for name, dialer := range map[string]dialFunction{"raw": nil, "blocking": dialWrapped} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, dialer)
		})
	}
}

// newRead returns a request that respond answers with a value of valueBytes.
func newRead(valueBytes int) *wire.Request {
	return &wire.Request{Kind: wire.KindRead, ValueChoice: wire.ValueHighest, Map: wire.MapID{Epoch: uint64(valueBytes)}}
}

func newStore(valueBytes int) *wire.Request {
	return &wire.Request{Kind: wire.KindStore, Version: storedVersion, Value: patternValue[:valueBytes]}
}

func setReply(reply *wire.Reply, request *wire.Request) *wire.Reply {
	*reply = wire.Reply{Kind: request.Kind, ID: request.ID}
	if request.Kind == wire.KindRead && request.Map.Epoch > 0 {
		reply.Committed, reply.ValueVersion, reply.Value = storedVersion, storedVersion, patternValue[:request.Map.Epoch]
	}
	if string(request.Value) != string(patternValue[:len(request.Value)]) {
		reply.Status = wire.StatusInvalid
	}
	return reply
}

var replyPool = sync.Pool{New: func() any { return new(wire.Reply) }}

// respond is a correct Handler.
func respond(client transportserver.Responder, request *wire.Request) {
	if request.Kind != wire.KindCommit {
		reply := replyPool.Get().(*wire.Reply)
		client.Respond(setReply(reply, request))
		replyPool.Put(reply)
	}
}

type testServer struct {
	*transportserver.Listener
	address string
	stop    func()
	keyring *datagram.Keyring
}

func startServer(t testing.TB, options transportserver.ListenerOptions) testServer {
	t.Helper()
	return startServerAt(t, "127.0.0.1:0", options)
}

// startServerAt serves datagrams only if options has a Keyring.
func startServerAt(t testing.TB, address string, options transportserver.ListenerOptions) testServer {
	t.Helper()
	netListener, packetConn, err := transportserver.Listen(t.Context(), address)
	if err != nil {
		t.Fatal(err)
	}
	if options.Keyring != nil {
		options.PacketConn = packetConn
	} else {
		packetConn.Close()
	}
	if options.Handler == nil {
		options.Handler = respond
	}
	options.TLSConfig = serverCredentials.NewServerTLSConfig(options.IsRejected)
	listener := transportserver.NewListener(netListener, options)
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- listener.Serve(ctx) }()
	stop := sync.OnceFunc(func() {
		cancel()
		if err := <-served; err != nil {
			t.Errorf("Serve returned %v", err)
		}
	})
	t.Cleanup(stop)
	return testServer{listener, netListener.Addr().String(), stop, options.Keyring}
}

func newClientTLSConfig() *tls.Config {
	return clientCredentials.NewClientTLSConfig(serverID, pki.RoleServer, nil)
}

// testPeer is a Peer over the route of its own Host.
type testPeer struct {
	*rpc.Peer
	host           *Host
	route          *route
	retries        *rpc.Budget
	close          func()
	malformedCount atomic.Uint64
}

func (p *testPeer) MalformedCount() uint64 { return p.malformedCount.Load() }

// openPeer fills in the options that are not set, for a group of one server.
func openPeer(t testing.TB, server cluster.Server, options HostOptions) *testPeer {
	options.Credentials, options.Thresholds = clientCredentials, quorum.Thresholds{GroupSize: 1, Faults: 1, Vouch: 1}
	if options.IsRevoked == nil {
		options.IsRevoked = func(pki.Identity) bool { return false }
	}
	peer := &testPeer{host: Open(options), retries: rpc.NewBudget(64, 100*time.Millisecond)}
	peer.Peer = rpc.NewPeer(rpc.PeerOptions{Clock: clock.System{}, OnMalformed: func() { peer.malformedCount.Add(1) }, NewLink: func(receiver rpc.Receiver) rpc.Link {
		peer.route = peer.host.NewLink(server, receiver).(*route)
		return fixedDelayLink{route: peer.route}
	}})
	peer.close = sync.OnceFunc(func() {
		peer.Close(t.Context())
		if err := peer.host.Close(); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(peer.close)
	return peer
}

// fixedDelayLink has a constant queueing delay, so that a slow machine makes neither the server nor the route's window
// refuse requests. The window's own tests use a scripted clock.
type fixedDelayLink struct {
	*route
	queueingDelay time.Duration
}

func (l fixedDelayLink) Send(request *wire.Request, attempt rpc.Attempt) error {
	attempt.QueueingDelay = l.queueingDelay
	now := l.client.lock()
	l.unloadedRoundTrip, l.sampledAt = time.Hour, now
	l.client.mutex.Unlock()
	return l.route.Send(request, attempt)
}

// newTestPeer returns a peer that uses only TLS.
func newTestPeer(t testing.TB, address string, dialer dialFunction) *testPeer {
	return openPeer(t, cluster.Server{ID: serverID, Address: address}, HostOptions{Dialer: dialer})
}

func (p *testPeer) getConnection() *tlsConnection {
	return p.route.established.Load().Connection.(*tlsConnection)
}

// flushAndRepeat does for the requests of handler what the engine does for those of an operation.
func (p *testPeer) flushAndRepeat(handler rpc.ReplyHandler) {
	p.Flush()
	p.RepeatWhile(handler, rpc.Repetition{Budget: p.retries, StallsAt: clock.Now() + rpc.StallTime}, func() bool { return true })
}

// dialTLS returns a connection on which a test writes its own bytes.
func dialTLS(t *testing.T, address string) *tls.Conn {
	t.Helper()
	conn, err := tls.Dial("tcp", address, tlsconn.ConfigureTLS(newClientTLSConfig()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.NetConn().Close() })
	return conn
}

type result struct {
	tag   uint64
	reply *wire.Reply
	err   error
}

// resultQueue is a ReplyHandler. Its capacity must cover all outstanding requests.
type resultQueue chan result

func (q resultQueue) HandleReply(tag uint64, reply *wire.Reply) {
	q <- result{tag: tag, reply: reply.Clone()}
}

func (q resultQueue) HandleFailure(tag uint64, err error) { q <- result{tag: tag, err: err} }

func (q resultQueue) receive(t testing.TB) result {
	t.Helper()
	select {
	case received := <-q:
		return received
	case <-time.After(testTimeout):
		t.Fatalf("no reply or failure within %v", testTimeout)
		return result{}
	}
}

func mustSend(t testing.TB, peer *testPeer, request *wire.Request, handler rpc.ReplyHandler, tag uint64) {
	t.Helper()
	if err := peer.Send(request, handler, tag, testTimeout); err != nil {
		t.Fatalf("Send: %v", err)
	}
}

func exchange(t testing.TB, peer *testPeer, request *wire.Request) (*wire.Reply, error) {
	t.Helper()
	results := make(resultQueue, 1)
	if err := peer.Send(request, results, 0, testTimeout); err != nil {
		return nil, err
	}
	peer.flushAndRepeat(results)
	received := results.receive(t)
	return received.reply, received.err
}

func mustExchange(t testing.TB, peer *testPeer, request *wire.Request) {
	t.Helper()
	if reply, err := exchange(t, peer, request); err != nil || reply.Status != wire.StatusOK {
		t.Fatalf("exchange returned reply %v and error %v", reply, err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("not true within %v: %s", testTimeout, description)
		}
	}
}
