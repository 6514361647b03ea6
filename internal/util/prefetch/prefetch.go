// Package prefetch starts loading memory into the processor's cache, without waiting for it.
//
// A request of a loaded process finds most of its state in memory or in another core's cache, and each such miss
// takes about 300 ns on a virtual machine. The misses of a batch overlap if they are started together; see journal/peak-throughput.md.
// A prefetch is only a hint. It is no data race, and it never faults.
package prefetch

import "unsafe"

const cacheLineBytes = 64

// LoadValue prefetches *value, which may be nil.
func LoadValue[T any](value *T) {
	if value != nil {
		loadRange(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value))
	}
}

// LoadSlice prefetches the first maxCount elements of elements.
func LoadSlice[T any](elements []T, maxCount int) {
	if count := min(len(elements), maxCount); count > 0 {
		loadRange(uintptr(unsafe.Pointer(&elements[0])), uintptr(count)*unsafe.Sizeof(elements[0]))
	}
}

// LoadCapacity prefetches the memory that appending maxCount elements would write.
func LoadCapacity[T any](elements []T, maxCount int) {
	LoadSlice(elements[len(elements):cap(elements)], maxCount)
}

func loadRange(start, byteCount uintptr) { loadLines(start&^(cacheLineBytes-1), start+byteCount) }
