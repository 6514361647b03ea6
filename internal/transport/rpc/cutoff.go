package rpc

import (
	"errors"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// localRefusalTime is how long a Peer refuses the requests that its server has just said it sheds.
	localRefusalTime = 200 * time.Millisecond
	// cutoffLifetime is how long a server counts as overloaded after it has reported a cutoff.
	cutoffLifetime = time.Second
)

// ErrBusy means that a server sheds a request. In a datagram, that refusal is not authenticated.
// It does not prove that the server has executed no earlier transmission of the request.
var ErrBusy = errors.New("the server is busy")

// cutoffReport holds the time of a server's latest report, with its cutoff in the lowest byte. It is 0 without a cutoff.
type cutoffReport struct {
	packed  atomic.Int64
	heardAt atomic.Int64 // of the latest report, also of none
}

func (c *cutoffReport) getCutoff(now, maxAge time.Duration) wire.Priority {
	if packed := c.packed.Load(); now-time.Duration(packed) < maxAge {
		return wire.Priority(packed)
	}
	return 0
}

func (r receiver) HandleCutoff(now time.Duration, cutoff wire.Priority) {
	r.cutoff.heardAt.Store(int64(now))
	if cutoff != 0 {
		r.cutoff.packed.Store(int64(now)&^0xff | int64(cutoff))
	} else if r.cutoff.packed.Load() != 0 { // An atomic store costs more than a load.
		r.cutoff.packed.Store(0)
	}
}

// HasSentFragmentSince reports whether any datagram has answered a request with a priority since at, if only in part.
func (p *Peer) HasSentFragmentSince(at time.Duration) bool {
	return p.cutoff.heardAt.Load() >= int64(at)
}

// GetCutoff returns the lowest priority that the server has recently said it sheds, or 0. It takes no lock.
func (p *Peer) GetCutoff(now time.Duration) wire.Priority {
	return p.cutoff.getCutoff(now, cutoffLifetime)
}
