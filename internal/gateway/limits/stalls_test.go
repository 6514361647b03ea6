package limits

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledOperationsAreInterruptedOnlyForAWaiterAndBeyondTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMemory(0, func() int { return 0 })
		amount := Amount{Class: SmallOperation, Bytes: 1 << 20}
		operationCount := SmallOperation.GuaranteedBytes() / amount.Bytes
		var interruptedCount atomic.Int64
		for range operationCount {
			reservation := m.NewRequest("").NewReservation()
			reservation.TryReserve(amount)
			defer reservation.WatchOperation(func() { interruptedCount.Add(1) })(false)
		}
		time.Sleep(time.Minute)
		if interruptedCount.Load() > 0 {
			t.Errorf("%d operations were interrupted without a waiter", interruptedCount.Load())
		}
		go func() { _ = m.NewRequest("").NewReservation().Reserve(t.Context(), amount) }()
		time.Sleep(time.Minute)
		if int(interruptedCount.Load()) != operationCount/2 {
			t.Errorf("%d of %d operations were interrupted for a waiter, expected half", interruptedCount.Load(), operationCount)
		}
	})
}
