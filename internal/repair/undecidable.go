package repair

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

// This file keeps the records that no read can decide from delaying the others, because each such read takes its whole timeout.

// maxProbeCount is the number of undecidable records that one pass reads, all at once.
const maxProbeCount = 6

// undecidableRecord is a record of an active partition for which isUndecidable holds.
type undecidableRecord struct {
	scan  *scan
	found difference
}

// isUndecidable reports whether a read would find no result in the replies of the members that sent listings:
// they include too few sources, or too few exclude a version that is above every vouched one.
func isUndecidable(record wire.RecordID, listings []*wire.Reply, entries []*wire.ListEntry, rule sourceRule) bool {
	isBlocking := func(holds func(*wire.ListEntry) bool) bool {
		var excluding tally
		holderCount := 0
		for member, listing := range listings {
			switch entry := entries[member]; {
			case entry != nil && holds(entry):
				holderCount++
			case entry != nil:
				excluding.add(max(listing.State, entry.State), true)
			case listing != nil && getListingEnd(listing).Compare(record) >= 0:
				excluding.add(listing.State, true)
			}
		}
		return holderCount < rule.Vouch && !rule.isEnough(excluding)
	}
	highestVouched := slices.MaxFunc(append(findVouchedVersions(entries, rule.Vouch), wire.Version{}), wire.Version.Compare)
	isBlockingVersion := func(version wire.Version) bool {
		return highestVouched.Less(version) && isBlocking(func(entry *wire.ListEntry) bool { return holdsVersion(entry.Committed, entry.Pending, version) })
	}
	return isBlocking(func(*wire.ListEntry) bool { return false }) || slices.ContainsFunc(entries, func(entry *wire.ListEntry) bool {
		return entry != nil && (isBlockingVersion(entry.Committed) || slices.ContainsFunc(entry.Pending, isBlockingVersion))
	})
}

// probeUndecidableRecords reads a sample of them, because a member whose listings fail may still answer a read.
func (p *catchUpPass) probeUndecidableRecords() error {
	sample := task.RotateRandomly(p.env, p.undecidable)[:min(len(p.undecidable), maxProbeCount)]
	return task.RunEach(task.NewSemaphore(p.env, maxProbeCount), sample, func(probed undecidableRecord) error {
		err := p.catchUpRecord(probed.scan, false, probed.found, p.readTimeout)
		if err == nil {
			p.queueRecordActivation(probed.found.record)
		}
		return err
	})
}
