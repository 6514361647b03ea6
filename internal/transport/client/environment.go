package client

import (
	"errors"
	"net/netip"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/udp"
	"pickett.example/maskstore/internal/util/clock"
)

// Environment supplies a Client's time, randomness and network. No method blocks or calls the Client.
type Environment interface {
	clock.Clock
	// GetUptime ignores the wall clock. GetWallTime is the time since the Unix epoch, and continues across a reboot.
	GetUptime() time.Duration
	GetWallTime() time.Duration
	Random() uint64
	// Go runs task outside the caller's stack.
	Go(task func())
	udp.Sender
	// Dial starts a connection, which ends with one call of handler.HandleClose.
	Dial(server cluster.Server, handler ConnectionHandler) Connection
	// LookUp later passes the current addresses of a host name and port to done, unless that fails.
	LookUp(address string, done func([]netip.AddrPort))
}

// ErrRetired means that a Connection takes no further request.
var ErrRetired = errors.New("the connection is retired")

// Connection is an authenticated, ordered connection to one server. No method blocks or calls its handler.
// One that buffers messages also implements rpc.RequestQueue.
type Connection interface {
	// Send queues a request after HandleConnect. After an error, such as ErrRetired, it is not sent.
	Send(request *wire.Request, attempt rpc.Attempt) error
	Flush()
	// Retire closes the connection once its requests are answered, and Drain once they are written.
	Retire()
	Drain()
	Abort(err error)
}

// ConnectionHandler receives the events of a Connection, one at a time.
type ConnectionHandler interface {
	HandleConnect(server pki.Identity, revision wire.Revision, roundTrip time.Duration)
	// HandleGrant receives the answer to the request for a cookie with which every connection
	// begins. It shows that the server accepts the client. issued is nil if there is no cookie.
	HandleGrant(issued *control.Grant, keys datagram.Keys, address netip.AddrPort)
	// These seven are those of rpc.Receiver. HandleUploadProgress may overlap any other call.
	IsAwaited(id uint64) bool
	PrefetchCalls(ids []uint64)
	HoldReply(now time.Duration, body []byte) (isHeld bool)
	HandleReply(now time.Duration, reply *wire.Reply) (isExpected bool)
	HandleProgress(now time.Duration, partialBytes int)
	HandleUploadProgress(now time.Duration)
	HandleBatchEnd()
	// HandleRefusal receives a control.KindBusy frame.
	HandleRefusal(now time.Duration, id uint64, cutoff wire.Priority)
	// HandleInput follows the replies of one read, which had byteCount bytes. frameBytes is the whole size of the frame that it left incomplete, or 0.
	HandleInput(now time.Duration, byteCount, frameBytes int)
	// ProbeServer sends a probe if the server can be reached by datagrams. It may overlap any other call.
	ProbeServer()
	// WasServerReachable reports whether the server's latest series of answered datagrams, each sent
	// within maxProbeGap of the previous one, began before at and ended after it. It may overlap any other call.
	WasServerReachable(at time.Duration) bool
	// HandleClose takes the range of the IDs of the connection's requests.
	// isRefused means that the dial failed at once, and cost no handshake.
	HandleClose(err error, isRefused bool, firstID, lastID uint64)
}
