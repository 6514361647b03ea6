package recovery

import (
	"errors"
	"slices"

	"pickett.example/maskstore/internal/protocol/auxiliary"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// copyRecords copies the stable versions of one page in batches, and then recovers each remaining record by itself.
func (p *partitionRecovery) copyRecords(outcomes []*recordOutcome, pages []*wire.Reply) error {
	var transfers []*scan.Transfer
	remaining := map[wire.RecordID]*recordOutcome{} // never iterated
	for _, outcome := range outcomes {
		if p.needsVerdict(outcome.inactive) || outcome.version.IsErasure() {
			remaining[outcome.record] = outcome
			if transfer := p.planTransfer(outcome, getCopies(pages, outcome.record)); transfer != nil {
				transfers = append(transfers, transfer)
			}
		}
	}
	err := p.recovery.batches.Copy(p.servers[:p.GroupSize], transfers, scan.BatchSteps{
		AfterCopy: func(copied *scan.Transfer, value []byte) error {
			outcome := remaining[copied.Record]
			delete(remaining, copied.Record)
			return p.reportRecord(outcome, getCopies(pages, copied.Record), value)
		},
	})
	if err != nil && !errors.Is(err, scan.ErrTargetFailed) { // Single Installs show which records a member has refused.
		return err
	}
	outcomes = slices.DeleteFunc(slices.Clone(outcomes), func(outcome *recordOutcome) bool { return remaining[outcome.record] == nil })
	return task.RunEach(p.recovery.copySlots, outcomes, func(outcome *recordOutcome) error {
		return p.recoverRecord(outcome, getCopies(pages, outcome.record))
	})
}

// planTransfer returns nil if the record needs more than an Install on each participant that lacks its version.
func (p *partitionRecovery) planTransfer(outcome *recordOutcome, c copies) *scan.Transfer {
	isStable := !outcome.version.IsZero() && p.isKnownStable(c, outcome.version) && !outcome.outranksOthers
	if !isStable || outcome.verdict == VerdictUndecided || p.recovery.options.IsDryRun {
		return nil
	}
	transfer := &scan.Transfer{Record: outcome.record, Version: &outcome.version}
	for member, entry := range c[:p.GroupSize] {
		switch {
		case entry == nil || !p.isParticipant(member):
			if outcome.inactive.Contains(member) {
				return nil // recoverRecord counts the member as failed.
			}
		case entry.Committed == outcome.version:
			transfer.Holders.Add(member)
		case entry.Committed.Less(outcome.version):
			transfer.Targets.Add(member)
		}
	}
	if transfer.Holders == 0 {
		return nil
	}
	return transfer
}

// recoverRecord copies the record to the members that lack it, or leaves it undecided if that fails.
func (p *partitionRecovery) recoverRecord(outcome *recordOutcome, c copies) error {
	record, version := outcome.record, outcome.version
	selected, isFound := p.fetchCopy(c, record, version)
	if !isFound {
		outcome.verdict = VerdictUndecided
	}
	p.recovery.values.AddSample(selected.Value)
	if outcome.verdict != VerdictUndecided && !p.recovery.options.IsDryRun {
		if holders, err := p.copyToGroup(outcome, c, selected); err != nil {
			outcome.verdict = VerdictUndecided
		} else {
			p.failed |= outcome.inactive &^ holders
		}
	}
	if err := p.env.Err(); err != nil {
		return err // The requests above ended early, so the verdict means nothing.
	}
	return p.reportRecord(outcome, c, selected.Value)
}

// mayHaveValue is false for an auxiliary register, and for a chunk of request IDs, whose digest shows whether it is stale.
func (o *recordOutcome) mayHaveValue() bool {
	return !auxiliary.IsRegisterVersion(o.version) && !requesttable.IsChunk(o.record, &o.version)
}

// reportRecord reports a record that is not proven current.
func (p *partitionRecovery) reportRecord(outcome *recordOutcome, c copies, value []byte) error {
	version := outcome.version
	if outcome.verdict == VerdictUndecided || outcome.verdict == VerdictMayBeStale && outcome.mayHaveValue() {
		return p.recovery.options.ReportRecord(RecoveredRecord{
			Record: outcome.record, Verdict: outcome.verdict, Version: version, Value: value,
			WitnessIDs: outcome.witnessIDs,
			HolderIDs:  p.selectIDs(func(index int) bool { return !version.IsZero() && c.lists(index, version) }),
			DisputerIDs: p.selectIDs(func(index int) bool {
				return c[index] != nil && !verdict.Covers(&wire.ListEntry{Committed: version}, c[index])
			}),
		})
	}
	return nil
}

// copyToGroup commits selected, or a version that adopts it, and returns the members that hold the result.
func (p *partitionRecovery) copyToGroup(outcome *recordOutcome, c copies, selected remote.Copy) (holders quorum.Set, err error) {
	if selected.Version.IsErasure() {
		if err := p.stabilizeErasure(c, outcome.record, selected.Version); err != nil {
			return 0, err
		}
	} else if !p.isKnownStable(c, selected.Version) || outcome.outranksOthers {
		rule := p.getSourceRule().ExcludesHigherVersions
		if outcome.verdict == VerdictMayBeStale {
			rule = p.listsNoNewerVersion
			if save := p.recovery.options.SaveBallot; save != nil {
				if err := save(outcome.record, selected.Version); err != nil {
					return 0, err
				}
			}
		}
		if selected, err = p.chooseInNewBallot(outcome.record, selected, rule); err != nil {
			return 0, err
		}
	}
	return p.installOnGroup(c, outcome.record, selected), nil
}
