package rpc

import (
	"sync"
	"time"
)

// Budget is a token bucket that its owner also refills by deposits. It is safe for concurrent use.
type Budget struct {
	capacity       int
	refillInterval time.Duration

	mutex         sync.Mutex
	balance       int
	extraCapacity int // for deposits; see Earn
	refilledAt    time.Duration
}

// NewBudget returns a full Budget, to which time adds one token in each refillInterval.
func NewBudget(capacity int, refillInterval time.Duration) *Budget {
	return &Budget{capacity: capacity, refillInterval: refillInterval, balance: capacity}
}

// GetBalance returns the number of tokens, which is negative after an overdraft.
func (b *Budget) GetBalance(now time.Duration) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillLocked(now)
	return b.balance
}

func (b *Budget) refillLocked(now time.Duration) {
	count := max(now-b.refilledAt, 0) / b.refillInterval
	b.refilledAt += count * b.refillInterval
	b.balance = max(b.balance, min(b.balance+int(count), b.capacity))
	if b.balance >= b.capacity {
		b.refilledAt = max(b.refilledAt, now)
	}
}

// TryWithdraw takes one token if there is one.
func (b *Budget) TryWithdraw(now time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillLocked(now)
	if b.balance <= 0 {
		return false
	}
	b.balance--
	return true
}

// Overdraw takes count tokens, and forgives an earlier debt. Many callers can see a positive balance
// before the first of them withdraws, and repaying their total would stop all withdrawals for long.
func (b *Budget) Overdraw(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.balance = max(b.balance, 0) - count
}

// Deposit adds count tokens, as far as the capacity allows.
func (b *Budget) Deposit(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.balance = max(b.balance, min(b.balance+count, b.capacity+b.extraCapacity))
}

// Earn adds one token, after which time adds none for pause. Until its next call, deposits may exceed the capacity by extraCapacity.
func (b *Budget) Earn(now, pause time.Duration, extraCapacity int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillLocked(now)
	b.balance, b.refilledAt, b.extraCapacity = min(b.balance+1, b.capacity+extraCapacity), now+pause, extraCapacity
}
