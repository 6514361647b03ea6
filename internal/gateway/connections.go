package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pickett.example/maskstore/internal/util/connectionlimit"
)

const (
	// maxConnectionCount bounds the memory of goroutines and connection buffers.
	maxConnectionCount = 4096
	// connectionOverheadBytes is that memory for one connection.
	connectionOverheadBytes = 32 << 10
	// maxConnectionBytes bounds what connections hold without a reservation: headers and small values.
	maxConnectionBytes = 64 << 20
	// headerLineBytes is what a parsed header field takes beside its text.
	headerLineBytes = 128
	// stringHeaderBytes is what a parsed ETag takes beside its text.
	stringHeaderBytes = 16
)

// meteredListener accepts connections that charge their requests' memory to limit.
type meteredListener struct {
	net.Listener
	logger *slog.Logger
	limit  *connectionlimit.Limit
}

type meteredConnection struct {
	net.Conn
	runHandshake func() error // once; net/http cannot see that Conn is TLS
	limit        *connectionlimit.Limit
	isActive     atomic.Bool // net/http has read a request's headers
	isHandled    atomic.Bool // the handler has received the current request
	method       methodDetector
	// headerBytes is the charge for the headers that are being read.
	headerBytes atomic.Int64
	// untilClosed ends when the gateway closes the connection. A request's context also ends at the caller's EOF.
	untilClosed context.Context
	markClosed  context.CancelFunc
}

func newConnectionLimit() *connectionlimit.Limit {
	return &connectionlimit.Limit{MaxCount: maxConnectionCount, MaxBytes: maxConnectionBytes}
}

func registerEvictionCounters(registry prometheus.Registerer, limit *connectionlimit.Limit) {
	for _, state := range []string{"idle", "busy"} {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "maskstore_gateway_evicted_connections_total", ConstLabels: prometheus.Labels{"state": state},
			Help: "Connections closed at the limit of their count or memory, by their state.",
		}, func() float64 {
			idleCount, busyCount := limit.CountEvictions()
			if state == "idle" {
				return float64(idleCount)
			}
			return float64(busyCount)
		}))
	}
}

// getConnectionBytes returns what the open connections hold without a reservation.
func getConnectionBytes(limit *connectionlimit.Limit) int {
	connectionCount, chargedBytes := limit.GetUsage()
	return connectionCount*connectionOverheadBytes + chargedBytes
}

func (l meteredListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	runHandshake := sync.OnceValue(func() error {
		encrypted, isTLS := connection.(*tls.Conn)
		if !isTLS {
			return nil
		}
		err := encrypted.HandshakeContext(context.Background()) // The deadline for the headers applies.
		if err != nil {
			l.logger.Warn("TLS handshake failed", "address", connection.RemoteAddr(), "error", err)
		}
		return err
	})
	metered := &meteredConnection{Conn: connection, runHandshake: runHandshake, limit: l.limit}
	metered.untilClosed, metered.markClosed = context.WithCancel(context.Background())
	return metered, nil
}

// recordState is an http.Server's ConnState.
func (l meteredListener) recordState(connection net.Conn, state http.ConnState) {
	metered := connection.(*meteredConnection)
	metered.isActive.Store(state == http.StateActive)
	metered.isHandled.Store(false)
	l.limit.RecordState(connection, state)
	l.limit.ChargeBytes(connection, int(metered.headerBytes.Swap(0))) // An active request keeps its headers.
}

func (c *meteredConnection) Read(buffer []byte) (int, error) {
	if err := c.runHandshake(); err != nil {
		return 0, err
	}
	byteCount, err := c.Conn.Read(buffer)
	c.method.recordInput(buffer[:byteCount])
	if !c.isActive.Load() {
		headers, _, _ := bytes.Cut(buffer[:byteCount], []byte("\r\n\r\n"))
		chargedBytes := len(headers) + headerLineBytes*bytes.Count(headers, []byte("\n"))
		c.headerBytes.Add(int64(chargedBytes))
		if !c.limit.ChargeHeaderBytes(c, chargedBytes) {
			return 0, &net.OpError{Op: "read", Err: net.ErrClosed}
		}
	}
	return byteCount, err
}

// Close first interrupts the connection's reads and waits, because closing TLS can block.
func (c *meteredConnection) Close() error {
	c.markClosed()
	_ = c.SetReadDeadline(time.Now())
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a refusal to a caller that is still sending.
func (c *meteredConnection) CloseWrite() error {
	if connection, canHalfClose := c.Conn.(interface{ CloseWrite() error }); canHalfClose {
		return connection.CloseWrite()
	}
	return nil
}

// getSocket returns the connection below any TLS.
func (c *meteredConnection) getSocket() net.Conn {
	if encrypted, isTLS := c.Conn.(*tls.Conn); isTLS {
		return encrypted.NetConn()
	}
	return c.Conn
}

type connectionKey struct{}

// attachConnection is an http.Server's ConnContext.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// getConnection returns nil unless serveHTTP has received the request.
func (c *call) getConnection() *meteredConnection {
	connection, _ := c.request.Context().Value(connectionKey{}).(*meteredConnection)
	return connection
}

// usesTLS replaces the request's field TLS, which net/http does not set for a wrapped connection.
func (c *call) usesTLS() bool {
	connection := c.getConnection()
	if connection == nil {
		return false
	}
	_, isTLS := connection.Conn.(*tls.Conn)
	return isTLS
}

// getConnectionContext returns a context that ends once c can get no response. An evicted request counts toward no limit, so it must not wait.
func (c *call) getConnectionContext() context.Context {
	if connection := c.getConnection(); connection != nil {
		return connection.untilClosed
	}
	return context.Background()
}

// chargeBytes accounts for a small value, which c holds until its response is complete.
func (c *call) chargeBytes(byteCount int) {
	if connection := c.getConnection(); connection != nil {
		connection.limit.ChargeBytes(connection, byteCount)
	}
}
