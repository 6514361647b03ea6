package replica

import (
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/prefetch"
)

// PrefetchRecords starts loading the index entries that the next requests will need. It changes nothing.
// Each pass loads the addresses for the next: the partitions, their slots, and the slots' extensions.
func (r *Replica) PrefetchRecords(records []wire.RecordID) {
	for _, record := range records {
		prefetch.LoadValue(r.getPartition(record))
	}
	hasExtensions := false
	for _, record := range records {
		if p := r.getPartition(record); p.mutex.TryLock() {
			p.committed.prefetchSlot(record)
			prefetch.LoadSlice(p.pending.Get(record), 1)
			hasExtensions = hasExtensions || len(p.committed.extensions) > 0
			p.mutex.Unlock()
		}
	}
	if !hasExtensions || len(records) == 1 {
		return
	}
	for _, record := range records {
		if p := r.getPartition(record); p.mutex.TryLock() {
			p.committed.prefetchExtension(record)
			p.mutex.Unlock()
		}
	}
}

// prefetchAhead is called before each of elements, and prefetches their records a batch at a time.
func prefetchAhead[E any](r *Replica, elements []E, index int, getRecord func(*E) wire.RecordID) {
	var records [16]wire.RecordID
	if index%len(records) != 0 {
		return
	}
	count := min(len(records), len(elements)-index)
	for offset := range count {
		records[offset] = getRecord(&elements[index+offset])
	}
	r.PrefetchRecords(records[:count])
}
