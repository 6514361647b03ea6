package gateway

import (
	"container/list"
	"net/http"
	"sync"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// A request acquires the budgets in the order below. It waits for a budget of which it
// holds a part only if that part is released regardless, so waits form no cycle.
const (
	batchBudgetBytes  = 80 << 20  // the keys and small results of batches
	uploadBudgetBytes = 80 << 20  // the share of the next budget that uploads may hold, so that they block no read
	valueBudgetBytes  = 96 << 20  // large values, from or for callers
	writeBudgetBytes  = 160 << 20 // the client's copies of the large values that it is writing
	spareBudgetBytes  = 18 << 20  // four small writes that read a large current value; nothing waits for it

	// A body up to maxSmallBytes and a read up to maxSmallReadBytes need no reservation, and so never
	// wait for one. maxConnectionBytes and maxConcurrentOperations bound their total.
	maxSmallBytes     = 32 << 10
	maxSmallReadBytes = wire.MaxSmallValueBytes

	// maxUnauditedBytes bounds the small values that wait for their audit entry after their operation has ended.
	maxUnauditedBytes = 32 << 20

	// maxHeapBytes is the highest memory limit for the Go runtime. It leaves room for connections beside
	// the budgets, and keeps garbage from doubling the total.
	maxHeapBytes = 352 << 20

	maxQueueTime = 2 * time.Minute
	// maxQueueTimeAfterEOF applies once a caller has closed its connection, or only its sending half.
	maxQueueTimeAfterEOF = 10 * time.Second
)

// GetHeapLimit returns the memory limit for the Go runtime, in bytes.
func GetHeapLimit() int64 { return computeHeapLimit(getDataLimit()) }

// computeHeapLimit leaves half of dataLimitBytes for pages that the runtime has released but not unmapped, which
// RLIMIT_DATA counts too. Small objects fragment the heap, so that large values need new mappings.
func computeHeapLimit(dataLimitBytes uint64) int64 { return int64(min(maxHeapBytes, dataLimitBytes/2)) }

// memoryBudget is a semaphore of bytes that knows which callers hold them, so that it can tell who blocks its queue.
type memoryBudget struct {
	mutex     sync.Mutex
	freeBytes int
	heldBytes map[*call]int
	waiters   list.List // of *waiter, the oldest first
}

type waiter struct {
	reservation *reservation
	byteCount   int
	granted     chan struct{}
}

// reservation is the part of a budget that holds one value. One goroutine uses it at a time.
type reservation struct {
	budget    *memoryBudget
	call      *call
	byteCount int
}

func newMemoryBudget(byteCount int) *memoryBudget {
	return &memoryBudget{freeBytes: byteCount, heldBytes: map[*call]int{}}
}

// newReservation returns an empty reservation.
func (b *memoryBudget) newReservation(c *call) *reservation { return &reservation{budget: b, call: c} }

// isBlockedBy reports whether another caller waits while c holds memory.
func (b *memoryBudget) isBlockedBy(c *call) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for element := b.waiters.Front(); element != nil; element = element.Next() {
		if element.Value.(*waiter).reservation.call != c {
			return b.heldBytes[c] > 0
		}
	}
	return false
}

// tryAcquire fills an empty reservation if that needs no wait.
func (r *reservation) tryAcquire(byteCount int) bool {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	isFree := r.budget.waiters.Len() == 0 && byteCount <= r.budget.freeBytes
	if isFree {
		r.resizeLocked(byteCount)
	}
	return isFree
}

// overdrawBudget fills an empty reservation at once, so that the waiters may have to wait longer.
func (r *reservation) overdrawBudget(byteCount int) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.resizeLocked(byteCount)
}

// acquire fills an empty reservation, after the earlier waiters.
func (r *reservation) acquire(byteCount int) *problem {
	b, w := r.budget, &waiter{r, byteCount, make(chan struct{})}
	b.mutex.Lock()
	element := b.waiters.PushBack(w)
	b.grantLocked(b.waiters.Front)
	b.mutex.Unlock()

	startedAt := time.Now()
	select {
	case <-w.granted:
	case <-time.After(maxQueueTime - r.call.queueDuration):
	case <-r.call.request.Context().Done():
		select {
		case <-w.granted:
		case <-time.After(maxQueueTimeAfterEOF):
		case <-r.call.getConnectionContext().Done():
		}
	}
	if r.call.request.Method != http.MethodPost { // Each read of a batch has a limit of its own.
		r.call.queueDuration += time.Since(startedAt)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.byteCount == byteCount {
		return nil
	}
	b.waiters.Remove(element)
	b.grantLocked(b.waiters.Front)
	return problemOverloaded.withDetail("timed out waiting for %d bytes of the gateway's memory", byteCount)
}

// shrink returns all but maxBytes to the budget.
func (r *reservation) shrink(maxBytes int) {
	if r.byteCount <= maxBytes {
		return
	}
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	r.resizeLocked(maxBytes)
	if r.call.isStalled.Load() {
		// The oldest waiters arrived with this caller and may well stall too. Behind
		// hundreds of them, a new caller would wait for one stallTimeout after another.
		b.grantLocked(b.waiters.Back)
	}
	b.grantLocked(b.waiters.Front)
}

func (r *reservation) release() { r.shrink(0) }

func (r *reservation) resizeLocked(byteCount int) {
	b, addedBytes := r.budget, byteCount-r.byteCount
	r.byteCount, b.freeBytes = byteCount, b.freeBytes-addedBytes
	if b.heldBytes[r.call] += addedBytes; b.heldBytes[r.call] == 0 {
		delete(b.heldBytes, r.call)
	}
}

// grantLocked serves the waiters that getNext returns, until one does not fit.
func (b *memoryBudget) grantLocked(getNext func() *list.Element) {
	for element := getNext(); element != nil; element = getNext() {
		w := element.Value.(*waiter)
		if w.byteCount > b.freeBytes {
			return
		}
		b.waiters.Remove(element)
		w.reservation.resizeLocked(w.byteCount)
		close(w.granted)
	}
}
