package gateway

import (
	"syscall"
	"time"

	"pickett.example/maskstore/internal/util/clock"
	"pickett.example/maskstore/internal/util/hangup"
)

// checkConnection refuses a write whose caller has closed the connection, because a proxy may have repeated it on
// another gateway. TCP does not distinguish that from a closed sending half. The request's context alone would
// not do: after a pause of the process, net/http may notice the EOF only when the write has been sent.
func (c *call) checkConnection() error {
	isClosed := c.request.Context().Err() != nil
	if connection := c.getConnection(); connection != nil && !isClosed {
		socket, isSocket := connection.getSocket().(syscall.Conn)
		isClosed = isSocket && hangup.HasPeerClosed(socket)
	}
	if isClosed {
		return problemConnectionClosed.withDetail("the connection reached EOF before the write started; keep both halves open until the response")
	}
	return nil
}

// newWriteGuard returns the records.WriteRequest.Guard of w, which starts now.
func (h *handler) newWriteGuard(c *call, w write, timeout time.Duration) func() error {
	deadline := clock.Now() + timeout
	return func() error {
		// A suspended machine stops the timer of the context, and may have missed the end of the connection.
		if clock.Now() >= deadline {
			return problemUnavailable.withDetail("the timeout of %v expired before the write started", h.timeout)
		}
		if refusal := h.checkAccess(c, w.operation, w.key); refusal != nil { // The write may have waited for a quorum.
			return refusal
		}
		return c.checkConnection()
	}
}
