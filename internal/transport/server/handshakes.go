package server

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/tlsconn"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// maxHandshakeCount bounds the handshakes in progress. Further connections wait in the kernel's backlog.
	maxHandshakeCount = 512
	// maxBacklogTime is the wait in that backlog after which a connection is refused. Its client would time out
	// during the handshake, and a server that computes such handshakes completes none and never catches up.
	maxBacklogTime = 2 * time.Second
	// An idle server finds a connection that has waited for pauseTime only after a pause. Thousands of clients
	// are then checking it, and need no handshake. So for maxBacklogTime it refuses all but idleHandshakeCount at once.
	pauseTime          = 500 * time.Millisecond
	idleHandshakeCount = 4
	// stalledHandshakeTime is how long a handshake may wait for its client, in total, while others wait for its slot.
	stalledHandshakeTime = time.Second
)

var errHandshakeStalled = fmt.Errorf("%w: the client stalled for %v while all %d handshake slots were in use", rpc.ErrTimeout, stalledHandshakeTime, maxHandshakeCount)

// handshakeLimiter bounds the memory and the CPU share of a Listener's handshakes.
type handshakeLimiter struct {
	slots        chan struct{} // one element for each handshake in progress
	cpuTokens    chan struct{} // one element for each handshake that is computing rather than waiting for its client
	limitedUntil time.Duration // see pauseTime

	mutex      sync.Mutex
	handshakes map[*handshake]struct{}
}

// handshake is the slot and the io.ReadWriter of one handshake.
type handshake struct {
	limiter      *handshakeLimiter
	connection   *tlsconn.Conn
	isComputing  bool          // it holds a CPU token, from its first input on, except while it reads
	waitTime     time.Duration // spent in finished reads
	waitingSince atomic.Int64  // the start of the current read minus waitTime, or 0
}

func newHandshakeLimiter() *handshakeLimiter {
	return &handshakeLimiter{
		slots:      make(chan struct{}, maxHandshakeCount),
		cpuTokens:  make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)),
		handshakes: make(map[*handshake]struct{}),
	}
}

// acquireSlot waits for a slot, and closes stalled handshakes to obtain one. One goroutine calls it.
func (l *handshakeLimiter) acquireSlot(ctx context.Context, c *tlsconn.Conn) (*handshake, error) {
	now, backlogTime, isIdle := clock.Now(), c.GetInputAge(), len(l.slots) < idleHandshakeCount
	if isIdle && backlogTime > pauseTime {
		l.limitedUntil = now + maxBacklogTime
	}
	if backlogTime > maxBacklogTime || (!isIdle && now < l.limitedUntil) {
		return nil, fmt.Errorf("the server is overloaded or was paused: backlog time %v, %d handshakes", backlogTime, len(l.slots))
	}
	for {
		if len(l.slots) == cap(l.slots) {
			l.closeHandshakes(stalledHandshakeTime, errHandshakeStalled)
		}
		select {
		case l.slots <- struct{}{}:
			h := &handshake{limiter: l, connection: c}
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.handshakes[h] = struct{}{}
			return h, nil
		case <-time.After(stalledHandshakeTime / 10):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// closeHandshakes closes the handshakes that have waited for their clients for at least minWaitTime.
func (l *handshakeLimiter) closeHandshakes(minWaitTime time.Duration, reason error) {
	now := clock.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for h := range l.handshakes {
		if since := time.Duration(h.waitingSince.Load()); minWaitTime == 0 || (since != 0 && now-since >= minWaitTime) {
			_ = h.connection.Fail(reason)
		}
	}
}

func (h *handshake) release() {
	l := h.limiter
	if h.isComputing {
		<-l.cpuTokens
	}
	l.mutex.Lock()
	delete(l.handshakes, h)
	l.mutex.Unlock()
	<-l.slots
}

func (h *handshake) Read(destination []byte) (int, error) {
	if h.isComputing {
		<-h.limiter.cpuTokens
	}
	h.waitingSince.Store(int64(clock.Now() - h.waitTime))
	byteCount, err := h.connection.NetConn.Read(destination)
	h.waitTime = clock.Now() - time.Duration(h.waitingSince.Swap(0))
	h.isComputing = byteCount > 0
	if h.isComputing {
		h.limiter.cpuTokens <- struct{}{}
	}
	return byteCount, err
}

func (h *handshake) Write(data []byte) (int, error) { return h.connection.NetConn.Write(data) }
