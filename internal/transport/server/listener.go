// Package server is the server's end of the transport. It accepts requests on TLS connections and in authenticated
// datagrams (docs/transport.md), passes them through one pipeline, and never blocks a Handler on the network.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/spool"
	"pickett.example/maskstore/internal/transport/tlsconn"
	"pickett.example/maskstore/internal/transport/udp"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	maxListenAttemptCount = 16
	socketBufferBytes     = 4 << 20
	// acceptRetryDelay follows a failed accept.
	acceptRetryDelay = 20 * time.Millisecond
	// idleTimeMargin lets a request that was sent just within tlsconn.MaxIdleTime arrive.
	idleTimeMargin = 10 * time.Second
	// partialFrameTimeout closes a connection that stops in the middle of a frame.
	partialFrameTimeout = 30 * time.Second
)

// ListenerOptions configures a Listener. TLSConfig and Handler are required.
type ListenerOptions struct {
	TLSConfig *tls.Config
	Handler   Handler
	// PacketConn and Keyring, if both are set, let the Listener serve datagrams. It owns PacketConn.
	PacketConn net.PacketConn
	Keyring    *datagram.Keyring
	// MaxReceiverCount bounds the goroutines that read PacketConn at once. The default is 1.
	MaxReceiverCount int
	// OnGrant, if set, is called before each grant, so that it can replace a cookie key that must not be used any more.
	OnGrant func()
	// PrefetchRecords, if set, may load the state of the records that the next Handler calls will name.
	PrefetchRecords func([]wire.RecordID)
	// OnBatchEnd, if set, is called after the Handler calls of one read.
	OnBatchEnd func()
	// IsRejected, if set, reports whether a certificate has been revoked or has expired since its handshake.
	IsRejected func(pki.Identity) bool
	// MaxConnectionCount is the number of established connections above which idle ones
	// are closed. If it is 0, it is derived from the process's file descriptor limit.
	MaxConnectionCount int
	// Spool, if set, takes the large frames of clients for which the memory budgets have no room.
	Spool *spool.Spool
	// IsStoreBudgetLow, if set, reports whether Stores that await fsync fill most of their budget.
	IsStoreBudgetLow func() bool
	Logger           *slog.Logger
}

// Listener is the server end of the transport.
type Listener struct {
	*pipeline
	netListener    net.Listener
	socket         udp.ServerSocket // nil without a PacketConn
	datagrams      *DatagramServer  // likewise
	handshakes     *handshakeLimiter
	acceptedCount  uint32       // owned by Serve
	operatorHosts  sync.Map     // the hosts from which agents and administrators have connected
	nextInputAgeAt atomic.Int64 // see measureInputAge

	mutex       sync.Mutex
	connections map[*acceptedConnection]struct{} // established ones
	isClosed    bool

	unflushed unflushedList[*acceptedConnection]
	replyBudget
	inputBudget tlsconn.InputBudget
}

// Listen opens a TCP listener, whose connections send no keepalive probes, and a UDP socket with the same address.
func Listen(ctx context.Context, address string) (net.Listener, net.PacketConn, error) {
	config := net.ListenConfig{KeepAlive: -1}
	// Go listens with Multipath TCP by default, which adds work to every accept.
	config.SetMultipathTCP(false)
	for attempt := 1; ; attempt++ {
		netListener, err := config.Listen(ctx, "tcp", address)
		if err != nil {
			return nil, nil, err
		}
		packetConn, err := config.ListenPacket(ctx, "udp", netListener.Addr().String())
		if err == nil {
			return netListener, packetConn, nil
		}
		_ = netListener.Close()
		// The port that the kernel chose for TCP may be in use for UDP.
		if _, port, _ := net.SplitHostPort(address); port != "0" || attempt == maxListenAttemptCount {
			return nil, nil, err
		}
	}
}

// NewListener returns a Listener that owns netListener and options.TLSConfig.
func NewListener(netListener net.Listener, options ListenerOptions) *Listener {
	tlsconn.ConfigureTLS(options.TLSConfig)
	if options.MaxConnectionCount == 0 {
		// The reserve is for handshakes, the spool and storage files.
		limit := GetDescriptorLimit()
		options.MaxConnectionCount = limit - min(limit-limit/4, 2*maxHandshakeCount+spool.MaxFileCount)
	}
	l := &Listener{
		pipeline:    newPipeline(options, clock.System{}, rand.Uint64),
		netListener: netListener,
		handshakes:  newHandshakeLimiter(),
		connections: make(map[*acceptedConnection]struct{}),
	}
	l.inputBudget.Spool = options.Spool
	l.flushReplies = l.FlushReplies
	l.startGoroutine = l.goroutines.Go
	if options.PacketConn != nil {
		l.socket = udp.NewServerSocket(options.PacketConn, socketBufferBytes)
		l.datagrams = newDatagramServer(l.pipeline, Environment{
			GetWallTime: time.Now, Random: rand.Uint64, Sender: l.socket,
			SessionCacheSize: 1 << 10, ReplayCacheSize: 1 << 15,
		})
	}
	return l
}

// Serve accepts connections and datagrams until ctx ends. It then closes them all and returns after the last Handler call.
func (l *Listener) Serve(ctx context.Context) error {
	defer l.shutDown()
	if l.datagrams != nil {
		l.goroutines.Go(func() { l.socket.Serve(l.datagrams.batch, l.datagrams.newBatch, max(l.options.MaxReceiverCount, 1)) })
		defer l.socket.Close()
	}
	defer context.AfterFunc(ctx, func() { _ = l.netListener.Close() })()
	for {
		conn, err := l.netListener.Accept()
		switch {
		case err == nil:
			l.startHandshake(ctx, conn)
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %v: %w", l.netListener.Addr(), err)
		default:
			l.warn("accept failed", "error", err)
			if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
				l.evictAbove(0)
			}
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (l *Listener) newConnection() *acceptedConnection {
	l.acceptedCount++
	a := &acceptedConnection{listener: l, number: l.acceptedCount}
	a.Initialize(a)
	a.ExpiredCount = &l.Counters.ExpiredReplyCount
	a.TotalQueuedBytes = &l.queuedReplyBytes
	return a
}

func (l *Listener) startHandshake(ctx context.Context, conn net.Conn) {
	if !l.admitHandshake(conn) {
		l.Counters.FailedHandshakeCount.Add(1)
		_ = conn.Close()
		return
	}
	a := l.newConnection()
	a.SetConn(conn)
	slot, err := l.handshakes.acquireSlot(ctx, &a.Conn)
	if err != nil {
		l.Counters.FailedHandshakeCount.Add(1)
		l.warn("refused a connection", "error", err)
		a.Close()
		return
	}
	l.goroutines.Go(func() {
		err := l.establishSession(a, slot)
		slot.release()
		if err != nil {
			return
		}
		if a.Session.Identity.Role == pki.RoleClient { // See reserveReply for the other roles.
			a.InputBudget = &l.inputBudget
		} else {
			l.operatorHosts.Store(getRemoteHost(conn), struct{}{})
		}
		l.addConnection(a)
		a.Start()
		l.goroutines.Go(func() { l.removeConnection(a, a.ReadFrames()) })
	})
}

// establishSession performs the TLS handshake. After an error, the connection has failed.
func (l *Listener) establishSession(a *acceptedConnection, slot *handshake) error {
	err := a.Handshake(slot, tls.Server, l.options.TLSConfig)
	switch {
	case err != nil:
		err = a.Fail(err)
		l.Counters.FailedHandshakeCount.Add(1)
		l.warn("TLS handshake failed", "address", a.NetConn.RemoteAddr(), "error", err)
	case a.Session.GetState().DidResume:
		l.Counters.ResumedHandshakeCount.Add(1)
	default:
		l.Counters.FullHandshakeCount.Add(1)
	}
	return err
}

func (l *Listener) addConnection(a *acceptedConnection) {
	a.lastReadAt.Store(int64(clock.Now()))
	l.evictAbove(l.options.MaxConnectionCount - 1)
	l.mutex.Lock()
	l.connections[a] = struct{}{}
	if l.isClosed || l.options.IsRejected(a.Session.Identity) {
		a.Close()
	}
	l.mutex.Unlock()
}

func (l *Listener) removeConnection(a *acceptedConnection, err error) {
	if errors.Is(err, wire.ErrMalformed) {
		l.Counters.MalformedCount.Add(1)
		l.warn("closed a connection that sent a malformed frame", "client", a.Session.Identity.ID, "error", err)
	} else if errors.Is(err, tlsconn.ErrInputBudget) {
		l.Counters.OverloadedCount.Add(1)
		l.warn("closed a connection", "client", a.Session.Identity.ID, "error", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connections, a)
}

// CheckConnections closes the connections whose identity IsRejected, those that stopped in the middle
// of a frame, those whose TLS session is overdue, and those idle beyond tlsconn.MaxIdleTime.
// It returns the number rejected. Call it every few seconds.
func (l *Listener) CheckConnections() (rejectedCount int) {
	now := clock.Now()
	for _, a := range l.listConnections() {
		switch {
		case a.HasFailed():
		case l.options.IsRejected(a.Session.Identity):
			a.Close()
			rejectedCount++
		case a.HasPartialFrame() && a.getIdleTime(now) > partialFrameTimeout, a.Session.IsOverdue(now):
			a.Close()
		case a.getIdleTime(now) > tlsconn.MaxIdleTime+idleTimeMargin:
			a.closeAsIdle()
		}
	}
	return rejectedCount
}

func (l *Listener) listConnections() []*acceptedConnection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.AppendSeq(make([]*acceptedConnection, 0, len(l.connections)), maps.Keys(l.connections))
}

// FlushReplies writes the replies that were queued outside a read batch, with one system call for each connection.
func (l *Listener) FlushReplies() {
	if l.datagrams != nil {
		l.datagrams.FlushReplies()
	}
	for _, a := range l.unflushed.take() {
		a.isUnflushed.Store(false)
		a.Flush()
	}
}

// IsBusy reports whether so many clients send datagrams that work should be collected in batches.
func (l *Listener) IsBusy() bool {
	return l.datagrams != nil && l.datagrams.batch.load.isBusy(clock.Now())
}

// CountConnections returns the number of established connections.
func (l *Listener) CountConnections() int { return len(l.listConnections()) }

// shutDown closes connections without an idle frame, so that their clients back off.
func (l *Listener) shutDown() {
	_ = l.netListener.Close()
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	l.handshakes.closeHandshakes(0, rpc.ErrClosed)
	for _, a := range l.listConnections() {
		a.Close()
	}
	l.goroutines.Wait()
}
