// Package repair brings servers up to date with their groups: catch-up after a restart or a
// membership change, continuous anti-entropy, and detection of servers that lie.
//
// The logic is sequential code that reaches the outside world only through an Environment,
// so the deterministic simulator runs the same code as the daemon.
package repair

import (
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Environment supplies time, randomness, cooperative tasks and the network.
//
// At most one task or Send callback runs at a time. Control passes to another only inside
// Signal.Wait and Read, so tasks share memory without locks.
type Environment interface {
	// Now returns monotonic time.
	Now() time.Duration
	// Random returns a uniformly distributed number.
	Random() uint64
	// Store returns this host's cluster map and revocation list.
	Store() *cluster.Store
	// Err returns nil until the environment stops. From then on Wait and Read return at once,
	// callbacks may be dropped, and every task returns.
	Err() error
	// Go schedules task, which does not start before Go returns.
	Go(task func())
	// NewSignal returns a Signal that is not set.
	NewSignal() Signal
	// Send sends request to server without blocking. It calls done once, never from inside Send,
	// with the reply or, within timeout, an error. done owns the reply and does not block.
	// done is nil for a Commit. Neither side modifies request afterwards.
	Send(server cluster.Server, request *wire.Request, timeout time.Duration, done func(*wire.Reply, error))
	// Read runs a register read and blocks the calling task for at most timeout.
	Read(record wire.RecordID, options register.ReadOptions, timeout time.Duration) (register.ReadResult, error)
}

// Signal wakes one task. Only one task waits on a Signal at a time.
type Signal interface {
	// Notify sets the signal. It does not block or switch tasks.
	Notify()
	// Wait blocks until the signal is set or Now reaches deadline, and then clears the signal.
	// The deadline may be NoDeadline.
	Wait(deadline time.Duration)
}

// NoDeadline is the deadline of a Wait without a timeout.
const NoDeadline time.Duration = 1<<63 - 1
