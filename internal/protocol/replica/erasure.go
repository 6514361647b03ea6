package replica

import "pickett.example/maskstore/internal/protocol/wire"

// This file has the server's rules for erasures (docs/protocol.md, "Erasures").

// holdsErasure includes an erasure that awaits fsync. The caller holds p.mutex.
func (p *partition) holdsErasure(record wire.RecordID) bool {
	committed := p.committed.getVersion(record)
	return getHighestVersion(&committed.version, p.pending.Get(record)).IsErasure()
}

// isForgedErasure reports whether request uploads an erasure that the administrator has not signed.
func (r *Replica) isForgedErasure(request *wire.Request) bool {
	return request.Version.IsErasure() && !r.Map().ProvesErasure(request.Record, request.Version)
}

// purgeAfterLateErasure takes an upload. Only repair installs an erasure, perhaps days after the other members have
// stored it, so the next periodic compaction could miss the erasure's deadline. The caller holds p.mutex.
func (r *Replica) purgeAfterLateErasure(p *partition, request *wire.Request) {
	if request.Kind != wire.KindInstall || !request.Version.IsErasure() {
		return
	}
	if replaced := p.committed.getVersion(request.Record).version; !replaced.IsZero() && !replaced.IsErasure() {
		r.log.RequestPurge()
	}
}
