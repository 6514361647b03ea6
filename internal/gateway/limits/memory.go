package limits

import (
	"container/list"
	"sync"
	"time"
)

// Class is the purpose of a reservation.
//
// A request that holds memory may wait only for an earlier class, unless what it holds
// is released regardless of that wait. So waits form no cycle.
type Class uint8

// The classes.
const (
	SmallOperation Class = iota // a read or write of small values
	LargeWrite                  // the client's copies of a large value that it writes or patches
	LargeRead                   // a large value that is read, until it has been sent to the caller
	Upload                      // a large request body
	Batch                       // the keys of a batch, and the small results of a few concurrent reads
	BatchWindow                 // the small results of further concurrent reads; nothing waits for it
	Watch                       // a read of a watch, unless it transfers a large value
	ClassCount
)

var classes = [ClassCount]struct {
	name            string
	guaranteedBytes int
}{
	SmallOperation: {"small_operation", 32 << 20}, // 256 reads
	LargeWrite:     {"large_write", 48 << 20},     // one PUT of 4 MiB
	LargeRead:      {"large_read", 20 << 20},      // four values of 4 MiB in their envelopes
	Upload:         {"upload", 8 << 20},
	Batch:          {"batch", 12 << 20},
	BatchWindow:    {"batch_window", 4 << 20},
	Watch:          {"watch", 8 << 20}, // 64 reads
}

func (c Class) String() string { return classes[c].name }

// GuaranteedBytes returns how much of c can be reserved whatever the other classes and the connections hold.
func (c Class) GuaranteedBytes() int { return classes[c].guaranteedBytes }

// borrowingRatio bounds the shared memory that a class holds, as a multiple of the shared memory that is still free. So
// a class that has borrowed less than another can always borrow more, and classes that compete end with equal shares.
const borrowingRatio = 16

// Amount is a number of bytes in a class.
type Amount struct {
	Class Class
	Bytes int
}

// Memory is the memory of all requests. It is safe for concurrent use.
type Memory struct {
	sharedBytes        int
	getConnectionBytes func() int
	clients            sync.Map // from a name to its *client

	mutex sync.Mutex // also guards each Request and Reservation
	pools [ClassCount]pool
}

// pool is the state of one class.
type pool struct {
	reservedBytes int
	waiters       list.List // of *waiter, the oldest first

	// These are for WatchOperation.
	protectedBytes  int
	typicalDuration time.Duration
}

type waiter struct {
	reservation *Reservation
	amount      Amount
	granted     chan struct{}
}

// NewMemory returns a Memory of totalBytes, or of the classes' guaranteed parts if those are more.
// getConnectionBytes returns what the open connections hold without a reservation. It must not use the Memory.
func NewMemory(totalBytes int, getConnectionBytes func() int) *Memory {
	sharedBytes := totalBytes
	for class := range ClassCount {
		sharedBytes -= class.GuaranteedBytes()
	}
	return &Memory{sharedBytes: max(sharedBytes, 0), getConnectionBytes: getConnectionBytes}
}

// MaxBytes returns how much of class can be reserved while nothing else uses shared memory.
func (m *Memory) MaxBytes(class Class) int {
	return class.GuaranteedBytes() + m.sharedBytes/(borrowingRatio+1)*borrowingRatio
}

// GetUsage returns the reserved bytes of class, and the number of reservations that wait for it.
func (m *Memory) GetUsage(class Class) (reservedBytes, waiterCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.pools[class].reservedBytes, m.pools[class].waiters.Len()
}

// fitsLocked reports whether amount can be added. The only reservation of a class always fits, so that no size waits for ever.
func (m *Memory) fitsLocked(owner *client, amount Amount) bool {
	reservedBytes := m.pools[amount.Class].reservedBytes
	if reservedBytes == 0 || reservedBytes+amount.Bytes <= amount.Class.GuaranteedBytes() {
		return true
	}
	borrowedBytes := reservedBytes + amount.Bytes - amount.Class.GuaranteedBytes()
	freeBytes := m.sharedBytes - m.getConnectionBytes() - borrowedBytes
	for class := range ClassCount {
		if class != amount.Class {
			freeBytes -= max(m.pools[class].reservedBytes-class.GuaranteedBytes(), 0)
		}
	}
	if owner.isLightUserLocked(amount) {
		return freeBytes >= 0
	}
	return freeBytes >= borrowedBytes/borrowingRatio
}

// grantOldestLocked serves the waiters of each class in the order of their arrival.
func (m *Memory) grantOldestLocked() {
	for class := range ClassCount {
		m.grantLocked(class, (*list.List).Front)
	}
}

// grantLocked serves the waiters that selectWaiter returns, until one does not fit.
func (m *Memory) grantLocked(class Class, selectWaiter func(*list.List) *list.Element) {
	for waiters := &m.pools[class].waiters; waiters.Len() > 0; {
		element := selectWaiter(waiters)
		w := element.Value.(*waiter)
		if !m.fitsLocked(w.reservation.request.client, w.amount) {
			return
		}
		waiters.Remove(element)
		w.reservation.setAmountLocked(w.amount)
		close(w.granted)
	}
}
