package limits

import (
	"container/list"
	"context"
)

// Request groups the reservations of one HTTP request.
type Request struct {
	memory        *Memory
	client        *client
	reservedBytes [ClassCount]int
	isCutOff      bool // WatchTransfer has interrupted it
}

// NewRequest returns a request without reservations. clientName is that of its token.
func (m *Memory) NewRequest(clientName string) *Request {
	owner, isKnown := m.clients.Load(clientName)
	if !isKnown {
		owner, _ = m.clients.LoadOrStore(clientName, new(client))
	}
	return &Request{memory: m, client: owner.(*client)}
}

// client totals the reservations of the requests that have one token.
type client struct{ reservedBytes [ClassCount]int }

// isLightUserLocked reports whether c would hold no more than the class's guaranteed part. Such a client may take the
// shared memory that borrowingRatio keeps free, and pass the waiters of others. So one client cannot starve another.
func (c *client) isLightUserLocked(added Amount) bool {
	return c.reservedBytes[added.Class]+added.Bytes <= added.Class.GuaranteedBytes()
}

// mayPassWaitersLocked reports whether r need not queue for amount behind the waiters of its class.
func (r *Request) mayPassWaitersLocked(amount Amount) bool {
	for element := r.memory.pools[amount.Class].waiters.Front(); element != nil; element = element.Next() {
		w := element.Value.(*waiter)
		other := w.reservation.request.client
		if other == r.client || other.isLightUserLocked(w.amount) || !r.client.isLightUserLocked(amount) {
			return false
		}
	}
	return true
}

// Reservation is the memory for one value or one operation. One goroutine uses it at a time.
type Reservation struct {
	request *Request
	amount  Amount
}

// NewReservation returns an empty reservation.
func (r *Request) NewReservation() *Reservation { return &Reservation{request: r} }

// Amount returns what r holds.
func (r *Reservation) Amount() Amount { return r.amount }

// TryReserve replaces what r holds by amount, if that needs no wait. Otherwise r is unchanged.
// A reservation that grows within its class may always pass the waiters of that class.
func (r *Reservation) TryReserve(amount Amount) bool {
	if amount.Class == r.amount.Class && amount.Bytes <= r.amount.Bytes {
		r.Shrink(amount.Bytes)
		return true
	}
	m := r.request.memory
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := r.amount
	r.setAmountLocked(Amount{})
	isAdmitted := previous.Bytes > 0 && previous.Class == amount.Class
	mustQueue := !isAdmitted && !r.request.mayPassWaitersLocked(amount)
	if mustQueue || !m.fitsLocked(r.request.client, amount) {
		r.setAmountLocked(previous)
		return false
	}
	r.setAmountLocked(amount)
	m.grantOldestLocked() // The previous class may have room now.
	return true
}

// Reserve releases what r holds, and then waits for amount behind the earlier waiters of its class, until ctx ends.
func (r *Reservation) Reserve(ctx context.Context, amount Amount) error {
	m := r.request.memory
	w := &waiter{reservation: r, amount: amount, granted: make(chan struct{})}
	m.mutex.Lock()
	r.setAmountLocked(Amount{})
	element := m.pools[amount.Class].waiters.PushBack(w)
	m.grantOldestLocked()
	m.mutex.Unlock()

	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if r.amount == amount {
		return nil
	}
	m.pools[amount.Class].waiters.Remove(element)
	m.grantOldestLocked()
	return ctx.Err()
}

// Shrink releases all but maxBytes.
func (r *Reservation) Shrink(maxBytes int) {
	if r.amount.Bytes <= maxBytes {
		return
	}
	m := r.request.memory
	m.mutex.Lock()
	defer m.mutex.Unlock()
	r.setAmountLocked(Amount{Class: r.amount.Class, Bytes: maxBytes})
	if r.request.isCutOff {
		// The oldest waiters arrived with this caller and may well stall too. Behind
		// hundreds of them, a new caller would wait for one TransferTimeout after another.
		for class := range ClassCount {
			m.grantLocked(class, (*list.List).Back)
		}
	}
	m.grantOldestLocked()
}

// Release empties r.
func (r *Reservation) Release() { r.Shrink(0) }

func (r *Reservation) setAmountLocked(amount Amount) {
	r.request.addBytesLocked(r.amount.Class, -r.amount.Bytes)
	r.request.addBytesLocked(amount.Class, amount.Bytes)
	r.amount = amount
}

func (r *Request) addBytesLocked(class Class, byteCount int) {
	r.reservedBytes[class] += byteCount
	r.client.reservedBytes[class] += byteCount
	r.memory.pools[class].reservedBytes += byteCount
}
