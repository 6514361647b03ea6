// Package history records client operations and checks them for linearizability.
package history

import "time"

// ValueID identifies a value or a tombstone. No two writes to a key share a ValueID.
type ValueID uint64

// Absent is the ValueID of a record that was never written.
const Absent ValueID = 0

// Kind is the type of an operation.
type Kind uint8

// The kinds of operation.
const (
	Read Kind = iota
	Write
)

func (k Kind) String() string {
	if k == Read {
		return "read"
	}
	return "write"
}

// Outcome is how an operation ended.
type Outcome uint8

// The outcomes. Every one but Succeeded is a failure.
const (
	Succeeded   Outcome = iota
	Unavailable         // the store reported that the operation had no effect
	Unknown             // any other error; a write may take effect at any later time
	Dropped             // never called: the generator was at its limit of outstanding operations
	Corrupt             // a read returned bytes that no client wrote
	outcomeCount
)

func (o Outcome) String() string {
	return [outcomeCount]string{"succeeded", "unavailable", "unknown", "dropped", "corrupt"}[o]
}

// Operation is one call and its result. Times are relative to the start of the run.
// It holds no pointer, so the garbage collector does not scan a history.
type Operation struct {
	Scheduled time.Duration // the arrival; latency is measured from here
	Call      time.Duration
	Return    time.Duration
	Value     ValueID // written or returned
	// Expected is the condition of a conditional write, in which Absent also matches a tombstone.
	// Found is the value that met it, or that caused the conflict.
	Expected, Found ValueID
	Key             uint32
	Client          uint32
	// ClockErrorMicroseconds bounds the error of Call and Return against the reference clock.
	ClockErrorMicroseconds uint32
	Kind                   Kind
	Outcome                Outcome
	Workload               uint8
	Rounds                 uint8
	WaitedForHandshake     bool
	IsTombstone            bool // the write is a delete, or the read found one
	IsConditional          bool
	IsConflict             bool // the conditional write succeeded in finding that it must have no effect
}

// History is a set of operations, in chunks of any size and in any order.
type History [][]Operation

// All iterates over the operations.
func (h History) All(yield func(*Operation) bool) {
	for _, chunk := range h {
		for index := range chunk {
			if !yield(&chunk[index]) {
				return
			}
		}
	}
}

// CountOperationsByKey returns the number of operations on each key, indexed by key.
func (h History) CountOperationsByKey() []int {
	var counts []int
	for operation := range h.All {
		if missing := int(operation.Key) + 1 - len(counts); missing > 0 {
			counts = append(counts, make([]int, missing)...)
		}
		counts[operation.Key]++
	}
	return counts
}

const chunkLength = 128

// Append adds an operation without moving the earlier ones. It is not safe for concurrent use.
func (h *History) Append(operation Operation) {
	if len(*h) == 0 || len((*h)[len(*h)-1]) >= chunkLength {
		*h = append(*h, make([]Operation, 0, chunkLength))
	}
	last := &(*h)[len(*h)-1]
	*last = append(*last, operation)
}
