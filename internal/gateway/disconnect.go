package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
)

type connectionKey struct{}

// attachConnection is an http.Server's ConnContext.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// checkConnection refuses a write whose caller has closed the connection, because a proxy may have repeated it on
// another gateway. TCP does not distinguish that from a closed sending half. The request's context alone would
// not do: after a pause of the process, net/http may notice the EOF only when the write has been sent.
func (c *call) checkConnection() error {
	ctx := c.request.Context()
	socket, isSocket := ctx.Value(connectionKey{}).(syscall.Conn)
	if ctx.Err() != nil || isSocket && hasPeerClosed(socket) {
		return problemConnectionClosed.withDetail("the connection reached EOF before the write started; keep both halves open until the response")
	}
	return nil
}
