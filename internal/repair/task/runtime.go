// Package task runs sequential code as cooperative tasks. The code reaches time, randomness and other tasks
// only through a Runtime, so the deterministic simulator runs the same code as a real process.
package task

import "time"

// Runtime supplies time, randomness and tasks.
//
// At most one task runs at a time. Control passes to another only while a task is blocked,
// as in Signal.Wait, so tasks share memory without locks.
type Runtime interface {
	// Now returns monotonic time.
	Now() time.Duration
	// Random returns a uniformly distributed number.
	Random() uint64
	// Err returns nil until the runtime stops. From then on no call blocks,
	// callbacks may be dropped, and every task returns.
	Err() error
	// Go schedules task, which does not start before Go returns.
	Go(task func())
	// NewSignal returns a Signal that is not set.
	NewSignal() Signal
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
