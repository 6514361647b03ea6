// Package proposer writes a record by Paxos on the record itself (docs/conditional-writes.md).
//
// The logic is sequential code on the caller's goroutine. It reaches the outside world only through an
// Environment, so the deterministic simulator runs the same code as the client.
package proposer

import (
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Environment supplies the register operations, time and randomness for one call, and enforces its deadline.
type Environment interface {
	Read(record wire.RecordID, options register.ReadOptions) (register.ReadResult, error)
	Prepare(record wire.RecordID, options register.PrepareOptions) (register.PrepareResult, error)
	// Store returns an error that wraps register.ErrUnavailable only if nothing was sent.
	Store(record wire.RecordID, options register.StoreOptions) (register.StoreResult, error)
	// Sleep returns an error if the call is canceled, or reaches its deadline, within duration.
	Sleep(duration time.Duration) error
	// Now returns the wall-clock time. It orders concurrent plain writes, and decides when request IDs are evicted.
	Now() time.Time
	// Random returns a uniformly distributed number.
	Random() uint64
}
