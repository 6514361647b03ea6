package replica

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// This file deletes the auxiliary registers that conditional writes used before ballots.
// The map that ends them is the durable record of that deletion, so the log needs no entry for it.

// isDeletedRegister reports whether version belongs to an auxiliary register that the map has deleted.
func (r *Replica) isDeletedRegister(version *wire.Version) bool {
	return version.Ballot != (wire.Ballot{}) && r.Map().HasDeletedRegisters()
}

// deleteRegisters locks one partition at a time, so that clients do not wait for all of them.
// The caller holds controlMutex, so no agent lists a partition before it has finished.
func (r *Replica) deleteRegisters() {
	for index := range r.partitions {
		for _, location := range r.deleteRegistersOf(&r.partitions[index]) {
			r.log.Release(location)
		}
	}
}

// deleteRegistersOf returns the locations of the deleted durable versions. Sync releases the others.
func (r *Replica) deleteRegistersOf(p *partition) (unused []storage.Location) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var kept recordTable // A new table also frees the registers' memory.
	for _, stored := range p.listVersions() {
		committed := p.committed.getVersion(stored.record)
		if r.isDeletedRegister(&stored.version) {
			p.removeFromSummary(stored.record, stored.storedVersion, stored.version == committed.version)
			unused = append(unused, stored.location)
		} else {
			kept.setVersion(stored.record, committed)
		}
	}
	p.committed = kept
	for record, pending := range p.pending.All {
		p.setPending(record, slices.DeleteFunc(pending, func(v pendingVersion) bool { return r.isDeletedRegister(&v.version) }))
	}
	return unused
}
