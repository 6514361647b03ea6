package gateway

import "syscall"

// checkConnection refuses a write whose caller has closed the connection, because a proxy may have repeated it on
// another gateway. TCP does not distinguish that from a closed sending half. The request's context alone would
// not do: after a pause of the process, net/http may notice the EOF only when the write has been sent.
func (c *call) checkConnection() error {
	isClosed := c.request.Context().Err() != nil
	if connection := c.getConnection(); connection != nil && !isClosed {
		socket, isSocket := connection.getSocket().(syscall.Conn)
		isClosed = isSocket && hasPeerClosed(socket)
	}
	if isClosed {
		return problemConnectionClosed.withDetail("the connection reached EOF before the write started; keep both halves open until the response")
	}
	return nil
}
