package limits

import (
	"context"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const testTotalBytes = 208 << 20

func tryReserve(m *Memory, class Class, byteCount int) bool {
	return m.NewRequest("").NewReservation().TryReserve(Amount{Class: class, Bytes: byteCount})
}

// countMebibytes reserves all that class can get without a wait.
func countMebibytes(m *Memory, class Class) (count int) {
	for tryReserve(m, class, 1<<20) {
		count++
	}
	return count
}

func TestEachClassKeepsItsGuaranteedPart(t *testing.T) {
	for greedy := range ClassCount {
		m := NewMemory(testTotalBytes, func() int { return 0 })
		totalCount := countMebibytes(m, greedy)
		for class := range ClassCount {
			count := countMebibytes(m, class)
			totalCount += count
			if class != greedy && count<<20 < class.GuaranteedBytes() {
				t.Errorf("%v gets %d MiB after %v, expected at least its guaranteed part", class, count, greedy)
			}
		}
		if totalCount<<20 > testTotalBytes {
			t.Errorf("all classes get %d MiB, expected at most %d", totalCount, testTotalBytes>>20)
		}
	}
}

func TestConnectionsTakeOnlySharedMemory(t *testing.T) {
	for connectionMebibytes, expected := range map[int]int{0: 79, 30: 51, 1000: 8} {
		m := NewMemory(testTotalBytes, func() int { return connectionMebibytes << 20 })
		if actual := countMebibytes(m, Upload); actual != expected {
			t.Errorf("uploads get %d MiB while connections hold %d, expected %d", actual, connectionMebibytes, expected)
		}
	}
}

func TestClassThatBorrowedLessCanBorrowMore(t *testing.T) {
	m := NewMemory(testTotalBytes, func() int { return 0 })
	tryReserve(m, Batch, Batch.GuaranteedBytes()+30<<20)
	countMebibytes(m, LargeRead)
	if !tryReserve(m, Batch, 1<<20) {
		t.Error("a batch gets no memory after the large reads have taken all that they can")
	}
}

func TestFailedTryKeepsTheReservation(t *testing.T) {
	m := NewMemory(testTotalBytes, func() int { return 0 })
	countMebibytes(m, LargeRead)
	small := Amount{Class: SmallOperation, Bytes: 1}
	r := m.NewRequest("").NewReservation()
	if !r.TryReserve(small) || r.TryReserve(Amount{Class: LargeRead, Bytes: 1 << 20}) || r.Amount() != small {
		t.Errorf("the reservation holds %v, expected %v", r.Amount(), small)
	}
}

// Requests reserve random amounts in the order of the classes, some of them larger than the whole memory.
func TestRandomRequestsFinishWithinTheTotal(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			m := NewMemory(testTotalBytes, func() int { return 0 })
			hasOversized := seed%2 == 0
			var requests sync.WaitGroup
			for index := range uint64(100) {
				requests.Go(func() { runRandomRequest(t, m, rand.New(rand.NewPCG(seed, index)), hasOversized) })
			}
			requests.Wait()
			if reservedBytes := sumReservedBytes(m); reservedBytes != 0 {
				t.Errorf("seed %d: %d bytes are reserved after the last request", seed, reservedBytes)
			}
		})
	}
}

func runRandomRequest(t *testing.T, m *Memory, random *rand.Rand, hasOversized bool) {
	request := m.NewRequest("")
	ctx := t.Context()
	if random.IntN(4) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(random.Int64N(int64(10*time.Second))))
		defer cancel()
	}
	for index := range ClassCount {
		class := ClassCount - 1 - index
		drawAmount := func() Amount { return Amount{Class: class, Bytes: 1 + random.IntN(class.GuaranteedBytes())} }
		amount := drawAmount()
		if hasOversized && random.IntN(20) == 0 {
			amount.Bytes = 2 * testTotalBytes
		}
		reservation := request.NewReservation()
		defer reservation.Release()
		if reservation.Reserve(ctx, amount) != nil {
			return
		}
		reservation.TryReserve(drawAmount())
		if reservedBytes := sumReservedBytes(m); !hasOversized && reservedBytes > testTotalBytes {
			t.Errorf("%d bytes are reserved, expected at most %d", reservedBytes, testTotalBytes)
		}
		time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
	}
}

func sumReservedBytes(m *Memory) (total int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for class := range ClassCount {
		total += m.pools[class].reservedBytes
	}
	return total
}

func TestHeapLimitLeavesRoomUnderADataLimit(t *testing.T) {
	for dataLimitBytes, expected := range map[uint64]int64{512 << 20: 256 << 20, 1 << 30: DefaultHeapBytes, math.MaxUint64: DefaultHeapBytes} {
		if actual := ComputeHeapLimit(dataLimitBytes); actual != expected {
			t.Errorf("ComputeHeapLimit(%d) is %d, expected %d", dataLimitBytes, actual, expected)
		}
	}
}

func TestClientThatFillsAClassDoesNotDelayAnother(t *testing.T) {
	for _, class := range []Class{Upload, LargeRead} {
		synctest.Test(t, func(t *testing.T) {
			totalBytes := ComputeTotalBytes(DefaultHeapBytes)
			m := NewMemory(totalBytes, func() int { return 3 << 20 })
			amount := Amount{Class: class, Bytes: 4 << 20}
			for range 60 {
				go func() { _ = m.NewRequest("slow").NewReservation().Reserve(t.Context(), amount) }()
			}
			synctest.Wait()
			if m.NewRequest("slow").NewReservation().TryReserve(amount) || !m.NewRequest("other").NewReservation().TryReserve(amount) {
				t.Errorf("expected only the other client to get %v without a wait", class)
			}
			for index := range 100 {
				m.NewRequest(strconv.Itoa(index)).NewReservation().TryReserve(amount)
			}
			if reservedBytes, _ := m.GetUsage(class); reservedBytes > class.GuaranteedBytes()+m.sharedBytes {
				t.Errorf("many clients hold %d bytes of %v, which exceeds its guaranteed part and the shared memory", reservedBytes, class)
			}
		})
	}
}
