package replica

import (
	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/protocol/wire"
)

// summarizeBuckets answers the agents of release 0.5.0, which request no sketches.
func (p *partition) summarizeBuckets() []wire.Summary {
	summaries := make([]wire.Summary, wire.BucketCount)
	var hashes [wire.BucketCount]xxh3.Uint128
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for record, committed := range p.committed.all {
		bucket := record.GetBucket()
		summaries[bucket].RecordCount++
		toggleHash(&hashes[bucket], record, &committed.version, true)
	}
	for record := range p.pending {
		for _, version := range p.appendPendingVersions(nil, record) {
			toggleHash(&hashes[record.GetBucket()], record, &version, false)
		}
	}
	for record := range p.undecided {
		summaries[record.GetBucket()].UndecidedCount++
	}
	for bucket := range summaries {
		summaries[bucket].State, summaries[bucket].Hash = p.getState(), hashes[bucket].Bytes()
	}
	return summaries
}
