package rpc

import (
	"context"
	"errors"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

var (
	// ErrMalformedReply is wrapped when an authenticated server sent bytes that no correct server sends.
	ErrMalformedReply = errors.New("malformed reply")
	// ErrQueueFull is wrapped when there are too many unsent bytes or unanswered requests.
	ErrQueueFull = errors.New("queue full")
	// ErrTimeout is wrapped when a request got no reply in time, or its connection made no progress.
	ErrTimeout = errors.New("timeout")
	// ErrClosed is wrapped when this end closed the connection.
	ErrClosed = errors.New("connection closed")
)

// LinkState says what a Link must do before it can transmit a request.
type LinkState uint8

// The values of LinkState.
const (
	LinkDisconnected LinkState = iota // a request needs a handshake
	LinkUntried                       // likewise, but no connection has failed or been evicted
	LinkConnected
	LinkLossy // connected, but a request may be lost and need Repeat
)

// Attempt describes one transmission of a request. Its times are values of the Peer's clock.
type Attempt struct {
	// ID replaces Request.ID. It is positive and increases with each Send. It is unique only within
	// one Peer, so a Link whose keys outlive the Peer must reject the replies to other Peers itself.
	ID       uint64
	QueuedAt time.Duration
	// Deadline is the time after which the Link and the server should drop the request.
	Deadline time.Duration
	// QueueingDelay replaces Request.QueueingDelay.
	QueueingDelay time.Duration
	// IsBehindUpload marks a lookup that a connection would deliver only after over wire.MaxSmallValueBytes of unanswered values.
	// The Link may send it in a datagram, even in LinkConnected.
	IsBehindUpload bool
}

// Link carries requests to one server, and that server's authenticated replies to a Receiver.
// It may lose, duplicate and reorder both. Only Close may block or call the Receiver before it returns.
type Link interface {
	// Flush transmits the queued requests, at once or when the Link has connected.
	Flush()
	// Connect prepares the Link in the background, so that a later request needs no handshake.
	Connect()
	// Abort ends the connections as if the network had failed with err. Only the next Send or Connect opens another.
	Abort(err error)
	// Identity returns the identity in the server's certificate, which is zero if it is unknown, and whether the Link has a connection.
	Identity() (pki.Identity, bool)
	// Send queues request, and connects if necessary. It neither modifies nor retains request.
	Send(request *wire.Request, attempt Attempt) error
	// Repeat implements Peer.Repeat for one request, whose reply normally takes at most timeout.
	Repeat(id uint64, timeout time.Duration, repetition Repetition) (nextAt time.Duration)
	// IsRejected reports whether the server's latest answer is the rejection of a datagram. Anyone can forge that, so it only explains errors.
	IsRejected() bool
	// State takes no lock.
	State() LinkState
	// Close transmits what is queued until ctx ends, and returns after its last call of the Receiver.
	Close(ctx context.Context)
}

// Receiver is the Peer as its Link sees it. The Link holds none of its locks during a call.
type Receiver interface {
	// HandleConnect precedes the change to a connected state, with an estimate of the round trip.
	HandleConnect(now, roundTrip time.Duration)
	// HandleDelayedSend says that the round trip of a request starts at sentAt, and not at its Send.
	HandleDelayedSend(id uint64, sentAt time.Duration)
	// HandleDatagramExpiry says that the Link no longer repeats a request in datagrams. A late reply would be small, so it waits behind no large download.
	HandleDatagramExpiry(id uint64)
	// PrefetchCalls may precede the replies with these IDs. It only loads memory into the cache.
	PrefetchCalls(ids []uint64)
	// HandleReply does not retain reply. It returns false if reply is a duplicate or answers no recent request.
	HandleReply(now time.Duration, reply *wire.Reply) (isExpected bool)
	// HoldReply may precede the decoding of a reply's frame. If it has copied body for a Round, the Link omits HandleReply.
	HoldReply(now time.Duration, body []byte) (isHeld bool)
	// IsAwaited reports whether a handler would still use the reply with id.
	IsAwaited(id uint64) bool
	// HandleProgress reports input that completed no reply, and so shows only that the connection works.
	// partialBytes is how much of a large reply has arrived so far, or 0 if none is arriving.
	HandleProgress(now time.Duration, partialBytes int)
	// HandleUploadProgress reports that the server has received more of the requests that wait for a slow link.
	HandleUploadProgress(now time.Duration)
	// HandleDownloadProgress reports input that belongs to a reply of replyBytes which is slow to arrive. It takes no lock, so the Link may hold its own.
	HandleDownloadProgress(now time.Duration, byteCount, replyBytes int)
	// HandleFailure reports that the requests with IDs from firstID to lastID will get no reply.
	// If err wraps ErrMalformedReply, it counts as evidence against the server.
	HandleFailure(firstID, lastID uint64, err error)
	// HandleCutoff reports the lowest priority that the server sheds, or 0 for none. It takes no lock, so the Link may hold its own.
	HandleCutoff(now time.Duration, cutoff wire.Priority)
	// HandleBatchEnd follows each read, and so each run of calls of HandleReply.
	HandleBatchEnd()
	// Health takes no lock, so the Link may hold its own.
	Health() Health
}
