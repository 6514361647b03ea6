package replica

import (
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/prefetch"
)

// PrefetchRecords starts loading the index entries that the next requests will need. It changes nothing.
// The first pass loads the partitions, which have the addresses for the second.
func (r *Replica) PrefetchRecords(records []wire.RecordID) {
	for _, record := range records {
		prefetch.LoadValue(r.getPartition(record))
	}
	for _, record := range records {
		if p := r.getPartition(record); p.mutex.TryLock() {
			p.committed.prefetchSlot(record)
			p.mutex.Unlock()
		}
	}
}
