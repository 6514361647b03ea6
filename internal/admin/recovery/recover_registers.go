package recovery

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file is the part of Recover that applies only under a map without ballots.

// inspectRegisters leaves the records and auxiliary registers undecided whose conditional writes a loss has disturbed.
func (p *partitionRecovery) inspectRegisters() error {
	if err := p.markLostConditionalWrites(); err != nil {
		return err
	}
	return p.markAmbiguousProposals()
}

// markLostConditionalWrites leaves each record undecided whose auxiliary registers show that it had a higher
// version. It is stale, and its next conditional write would meet a slot that is already closed.
//
// Unless enough sources prove the record current, the claim of one server suffices, as it does on the record itself.
func (p *partitionRecovery) markLostConditionalWrites() error {
	for _, auxiliary := range slices.Clone(p.outcomes) {
		for _, version := range append([]wire.Version{auxiliary.version}, auxiliary.claims...) {
			if err := p.markOwner(auxiliary.record, version); err != nil {
				return err
			}
		}
	}
	return nil
}

// markOwner leaves the record undecided to which version of the register id belongs, if version is ahead of it.
func (p *partitionRecovery) markOwner(id wire.RecordID, version wire.Version) error {
	owner, index, isListed := p.findOwnerOutcome(id, version)
	if owner == nil || owner.verdict != VerdictMayBeStale || !conditional.IsAheadOf(version, owner.version) {
		return nil
	}
	owner.verdict = VerdictUndecided
	if !isListed {
		p.outcomes = slices.Insert(p.outcomes, index, owner)
	}
	return p.recovery.options.ReportRecord(RecoveredRecord{Record: owner.record, Verdict: VerdictUndecided, Version: owner.version})
}

// findOwnerOutcome returns the outcome of the record to which version of the register id belongs, or nil if version is
// no auxiliary register's. Unless isListed, no server has the record, and index is where p.outcomes would have it.
func (p *partitionRecovery) findOwnerOutcome(id wire.RecordID, version wire.Version) (owner *recordOutcome, index int, isListed bool) {
	record := conditional.GetRecordID(id, version)
	if related := conditional.ListRelatedIDs(record); !slices.Contains(related[:], id) {
		return nil, 0, false
	}
	index, isListed = slices.BinarySearchFunc(p.outcomes, record, func(o *recordOutcome, id wire.RecordID) int {
		return o.record.Compare(id)
	})
	owner = &recordOutcome{record: record, inactive: p.inactive, verdict: VerdictMayBeStale}
	if isListed {
		owner = p.outcomes[index]
	} else if !p.isUnproven {
		owner.verdict = VerdictCurrent
	}
	return owner, index, isListed
}

// markAmbiguousProposals leaves each accepted register undecided whose open proposal may have lost its slot to a lost
// write, or may expect a lost import. The next ballot would publish it. SettleIDs offers its value to the administrator instead.
func (p *partitionRecovery) markAmbiguousProposals() error {
	for _, accepted := range p.outcomes {
		owner, _, _ := p.findOwnerOutcome(accepted.record, accepted.version)
		if owner == nil || accepted.verdict == VerdictUndecided || !conditional.IsOpenProposal(accepted.version, owner.version) {
			continue
		}
		// A repeated run finds the record in service, and only the register without sources.
		if !p.mayBeStale(owner) && !p.mayBeStale(accepted) {
			continue
		}
		accepted.verdict = VerdictUndecided
		accepted.inactive |= owner.inactive // addDisputes skips a register that is active on every member.
		if err := p.recovery.options.ReportRecord(RecoveredRecord{Record: accepted.record, Verdict: VerdictUndecided, Version: accepted.version}); err != nil {
			return err
		}
	}
	return nil
}
