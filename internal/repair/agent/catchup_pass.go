package agent

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

const (
	// decisionTimeout is the first pass's readTimeout. It doubles with each pass, for the sake of slow links.
	decisionTimeout          = 1500 * time.Millisecond
	maxDecisionDoublingCount = 4
	// activationInterval is the least time between two Activate requests, each of which may cost an fsync.
	activationInterval = 50 * time.Millisecond
	// maxUndecidedCount bounds the undecided records of a partition. With more, its sources have failed.
	maxUndecidedCount = wire.MaxListEntryCount
)

var errDroppedVersion = errors.New("the member holds a version that a recovery has dropped")

// catchUpPass is one attempt of a catchUp.
type catchUpPass struct {
	*scan.Copier
	env     remote.Environment
	catchUp *catchUp
	// After readTimeout at the latest, a record is left undecided. See getReadTimeout.
	readTimeout time.Duration
	err         error // the first failure that did not end the pass
	// needsRecoveringSources is set once they have decided a record that the active sources did not.
	needsRecoveringSources bool
	undecidable            []undecidableRecord

	waitingScans    map[uint32]*scan.Pager // by partition, until they start
	joinedCount     int                    // running scans that other passes have started
	joinedScanEnded task.Signal

	queued       wire.ControlRequest // the partitions and records that are current and wait for an Activate
	isActivating bool
}

func newCatchUpPass(catchUp *catchUp, attempt int) *catchUpPass {
	return &catchUpPass{
		Copier: catchUp.agent.newSharedCopier(catchUp.clusterMap, catchUp.target), catchUp: catchUp,
		env:          catchUp.agent.env,
		waitingScans: map[uint32]*scan.Pager{}, joinedScanEnded: catchUp.agent.env.NewSignal(),
		readTimeout: min(decisionTimeout<<min(attempt, maxDecisionDoublingCount), remote.ValueTimeout),
	}
}

// compareSummaries activates partition if its summary equals that of enough sources, and otherwise schedules a scan.
func (p *catchUpPass) compareSummaries(partition uint32, row verdict.SummaryRow, isFallbackDue bool) {
	own := row[p.catchUp.findTargetMember(partition)]
	equal, replied := row.CompareWith(own)
	rule := verdict.SourceRule{Thresholds: p.ClusterMap.Thresholds()}
	fallbackRule := verdict.SourceRule{Thresholds: rule.Thresholds, AllowsRecovering: !p.catchUp.agent.usesOnlyActiveSources}
	// If every member has answered, waiting for the active sources would add no reply.
	if isFallbackDue || !slices.Contains(row, nil) && (replied.RecoveringCount > 1 || replied.ActiveCount < rule.Exclusion) {
		rule = fallbackRule
	}
	switch {
	case verdict.IsFullyActive(own):
	case own.State != wire.StateActive && rule.IsEnough(equal):
		p.queueActivation(partition)
	case own.State != wire.StateActive && fallbackRule.IsEnough(equal):
		// Waiting for the fallback is cheaper than a scan, in which active liars would cause a read of every record.
	case rule.IsEnough(replied):
		pager := p.NewTargetPager(partition)
		rule.IsCatchUp = true
		rule.FollowsRecovery = p.ClusterMap.Recovery.RecoveredEpoch != 0
		pager.Rule = rule
		// A target with few records has a short listing, or lacks most records.
		pager.ComparesSketches = int(own.RecordCount) >= p.PageSize/16
		if rule.AllowsRecovering || p.catchUp.isSinglePass { // No later pass has more sources.
			pager.GracePeriod = activeSourceTimeout
		}
		p.waitingScans[partition] = pager
		p.catchUp.getRefillBudget().setRecordCount(partition, row, p.ClusterMap.Faults)
	default:
		p.recordFailure(scan.ErrTooFewSources)
	}
}

func (p *catchUpPass) recordFailure(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *catchUpPass) runScans() error {
	p.catchUp.agent.getWatch(p.Target.ID).pass = p
	partitions := slices.Sorted(maps.Keys(p.waitingScans))
	err := task.RunEach(p.ScanSlots, task.RotateRandomly(p.env, partitions), func(partition uint32) error {
		if pager := p.waitingScans[partition]; pager != nil {
			p.shareScan(pager)
			p.runScan(pager)
		}
		return nil
	})
	task.WaitUntil(p.env, p.joinedScanEnded, task.NoDeadline, func() bool { return p.joinedCount == 0 })
	if p.err == nil { // Otherwise the next pass has more urgent work.
		p.recordFailure(p.probeUndecidableRecords())
	}
	if len(p.undecidable) > 0 {
		err = errors.Join(err, fmt.Errorf("record %s: %w", p.undecidable[0].found.Record, scan.ErrUndecided))
	}
	return errors.Join(err, p.err)
}

// runScan also ends the pass if no further scan can succeed.
func (p *catchUpPass) runScan(pager *scan.Pager) {
	err := p.catchUpPartition(pager)
	// A returned disk refuses copies only in the suspended partitions.
	if errors.Is(err, scan.ErrTargetFailed) && !p.ClusterMap.Recovery.IsPartitionSuspended(pager.Partition) || errors.Is(err, errCanceled) {
		clear(p.waitingScans)
	}
	p.recordFailure(err)
}

// catchUpPartition brings each record of one partition up to date, or names it as undecided, and activates the partition.
func (p *catchUpPass) catchUpPartition(pager *scan.Pager) error {
	if p.isLeftToOthers(pager.Partition) {
		return nil
	}
	var unresolved unresolvedRecords
	wasActive := false
	if pager.ComparesSketches {
		pager.Shared.SelectUnprovenRecords(pager)
	}
	for !pager.IsFinished {
		if p.catchUp.isCanceled {
			return errCanceled
		}
		page, err := pager.ReadPage()
		if err != nil {
			return err
		}
		// In an active partition, which another agent may just have activated, only undecided records remain.
		wasActive = wasActive || page.TargetState == wire.StateActive
		if err := p.catchUpPage(pager, page, &unresolved); err != nil {
			return err
		}
	}
	switch {
	case unresolved.dropped != nil && len(unresolved.undecided) == 0: // Otherwise SettleIDs may need the member's copies first.
		return p.discardCopyAhead(*unresolved.dropped)
	case unresolved.dropped != nil || wasActive || unresolved.needsMoreListings:
		return nil
	case len(unresolved.undecided) == 0:
		p.queueActivation(pager.Partition)
		return nil
	}
	return p.activate(wire.ControlRequest{Partitions: []uint32{pager.Partition}, Undecided: unresolved.undecided})
}

// isLeftToOthers reports whether, since the pass began, partition has gone to a new agent or its owner has finished it.
func (p *catchUpPass) isLeftToOthers(partition uint32) bool {
	roster := p.catchUp.agent.roster
	if !roster.IsAmongFirst(p.catchUp.takeover.GetRankLimit(), partition) {
		return true
	}
	hasOtherOwner := p.catchUp.isSinglePass || !roster.IsOwner(partition)
	return hasOtherOwner && p.isActiveByNow(partition)
}

func (p *catchUpPass) isActiveByNow(partition uint32) bool {
	reply, err := p.Call(p.Target, scan.NewSummarizeRequest(p.ClusterMap, []uint32{partition}))
	return err == nil && verdict.IsFullyActive(&reply.Control.Summaries[0])
}

// unresolvedRecords are those of one partition that a pass could not bring up to date.
type unresolvedRecords struct {
	undecided []wire.RecordID
	dropped   *verdict.Difference // any one that failed with errDroppedVersion
	// needsMoreListings means that a record seemed undecidable to a scan that had only a short grace period.
	needsMoreListings bool
}

// catchUpPage adds to unresolved. In an active partition, it activates each other record at once.
func (p *catchUpPass) catchUpPage(pager *scan.Pager, page *verdict.Comparison, unresolved *unresolvedRecords) error {
	for _, record := range page.Decided {
		p.queueRecordActivation(record)
	}
	var decidable []verdict.Difference
	for _, found := range page.Differences {
		switch {
		case found.TargetState == wire.StateActive:
		case !found.IsUndecidable || len(unresolved.undecided) >= maxUndecidedCount:
			decidable = append(decidable, found)
		case page.TargetState == wire.StateActive:
			unresolved.undecided = append(unresolved.undecided, found.Record)
			p.undecidable = append(p.undecidable, undecidableRecord{pager, found})
		default:
			unresolved.undecided, unresolved.needsMoreListings = append(unresolved.undecided, found.Record), !pager.Rule.AllowsRecovering
			p.recordFailure(fmt.Errorf("record %s: %w", found.Record, scan.ErrUndecided))
		}
	}
	steps := scan.CopySteps{BeforeCopy: func() error {
		p.catchUp.getRefillBudget().waitForCopy(p.env, pager.Partition)
		if p.catchUp.isCanceled {
			return errCanceled
		}
		return nil
	}}
	steps.AfterBatch = func(record wire.RecordID, _ wire.Version) error {
		if page.TargetState == wire.StateActive {
			p.queueRecordActivation(record)
		}
		return nil
	}
	steps.CopyByVote = func(found verdict.Difference) error {
		// An attempt with only the active sources would abandon a slow transfer.
		timeout := p.getReadTimeout(page, found.Record, len(unresolved.undecided))
		err := p.catchUpRecord(pager, page.MayActiveSourcesDecide(found, pager.Rule) && timeout <= remote.ValueTimeout, found, timeout)
		switch {
		case (errors.Is(err, scan.ErrUndecided) || p.isRefusedByFullDisk(page, err)) && len(unresolved.undecided) < maxUndecidedCount:
			unresolved.undecided = append(unresolved.undecided, found.Record)
			p.recordFailure(fmt.Errorf("record %s: %w", found.Record, err))
			return nil
		case errors.Is(err, errDroppedVersion):
			unresolved.dropped = &found
			return nil
		case err == nil && page.TargetState == wire.StateActive:
			p.queueRecordActivation(found.Record)
		}
		return err
	}
	err := p.CopyDifferences(pager, decidable, steps)
	if p.isRefusedByFullDisk(page, err) { // A batch does not say which of its copies the target has taken.
		return task.RunEach(p.CopySlots, decidable, steps.CopyByVote)
	}
	return err
}

// isRefusedByFullDisk reports whether err may be a copy for which the target has no space. It can then still serve
// the partition's other records. That does not apply to an incomplete partition, whose activation needs space.
func (p *catchUpPass) isRefusedByFullDisk(page *verdict.Comparison, err error) bool {
	status := p.catchUp.agent.getWatch(p.Target.ID).status
	isFull := status != nil && status.DiskFull && !status.StorageFailed
	return isFull && page.TargetState != wire.StateIncomplete && errors.Is(err, scan.ErrTargetFailed)
}

// getReadTimeout is short while the whole partition waits for the read, because each record that cannot be decided
// uses all of it. It is readTimeout once the partition is active, or if it nears maxUndecidedCount.
func (p *catchUpPass) getReadTimeout(page *verdict.Comparison, record wire.RecordID, undecidedCount int) time.Duration {
	timeout, mayWait := decisionTimeout, page.TargetState == wire.StateActive || undecidedCount >= maxUndecidedCount/2 || p.catchUp.isSinglePass
	if mayWait {
		timeout = p.readTimeout
	}
	if p.ExpectsLargeValues() {
		return p.ExtendTimeout(p.ClusterMap, record, timeout, mayWait)
	}
	return timeout
}

// catchUpRecord runs an ordinary read, with all four conditions, and stores its result on the target.
func (p *catchUpPass) catchUpRecord(pager *scan.Pager, hasActiveSources bool, found verdict.Difference, timeout time.Duration) error {
	allowsRecovering := !p.catchUp.agent.usesOnlyActiveSources
	triesActiveSources := allowsRecovering && hasActiveSources && !p.needsRecoveringSources
	rule := scan.NewCatchUpRule(p.ClusterMap, pager.Partition, pager.Target)
	if triesActiveSources {
		if result, err := pager.Shared.ReadRecord(p.Copier, found.Record, rule, activeSourceTimeout); err == nil {
			return p.commitResult(found, result)
		}
	}
	rule.RecoveringSources = allowsRecovering
	result, err := pager.Shared.ReadRecord(p.Copier, found.Record, rule, timeout)
	if err != nil {
		return fmt.Errorf("%w: %w", scan.ErrUndecided, err)
	}
	p.needsRecoveringSources = p.needsRecoveringSources || triesActiveSources
	// The read may have missed replies that the listings had. Recovering sources never exclude a vouched version.
	if rule.RecoveringSources && slices.ContainsFunc(found.Vouched, result.Version.Less) {
		result, err = p.adoptVouchedVersion(found, rule, timeout)
	}
	if err != nil {
		return err
	}
	return p.commitResult(found, result)
}

// adoptVouchedVersion returns a stable version that is not below the highest of found.vouched.
// If more sources have old disks than a read masks, that version may be an acknowledged write.
func (p *catchUpPass) adoptVouchedVersion(found verdict.Difference, rule register.CatchUp, timeout time.Duration) (register.ReadResult, error) {
	vouched := slices.MaxFunc(found.Vouched, wire.Version.Compare)
	unstable, adoptionErr := p.FetchFromGroup(found.Record, vouched)
	if adoptionErr == nil {
		attempt := scan.Adoption{
			Replicator: p.Replicator, ClusterMap: p.ClusterMap, Record: found.Record,
			Members: remote.GetMembers(p.ClusterMap, p.ClusterMap.GetPartition(found.Record)),
			Rule:    verdict.SourceRule{Thresholds: p.ClusterMap.Thresholds(), AllowsRecovering: true}.ExcludesHigherVersions,
		}
		_, adoptionErr = attempt.StoreInNewBallot(unstable)
	}
	// The read also follows a failure, because another ballot may have adopted or replaced the version.
	result, err := p.ReadRecord(found.Record, rule, timeout)
	if err != nil || result.Version.Less(vouched) {
		return result, errors.Join(scan.ErrUndecided, adoptionErr, err)
	}
	return result, nil
}

// commitResult returns once the target has committed the result of a read.
func (p *catchUpPass) commitResult(found verdict.Difference, result register.ReadResult) error {
	if result.Version.Less(found.Unconfirmed) {
		if p.ClusterMap.ProvesErasure(found.Record, found.Unconfirmed) { // No recovery drops it, so a later pass completes it.
			return scan.ErrUndecided
		}
		if err := p.checkTargetComplete(found); err != nil {
			return err
		}
	}
	return p.StoreResult(found.Record, result)
}

// checkTargetComplete returns errDroppedVersion if the record is incomplete on the target. A complete
// target ignores discardCopyAhead, and its unconfirmed versions are abandoned writes, which anti-entropy removes.
func (p *catchUpPass) checkTargetComplete(found verdict.Difference) error {
	if !found.MayBeTruncated {
		return errDroppedVersion
	}
	reply, err := p.Call(p.Target, &wire.Request{Kind: wire.KindFetch, Map: p.ClusterMap.ID(), Record: found.Record, Versions: []wire.Version{found.Unconfirmed}})
	if err != nil {
		return fmt.Errorf("%w: %w", scan.ErrTargetFailed, err)
	}
	if reply.State == wire.StateIncomplete {
		return errDroppedVersion
	}
	return nil
}

// discardCopyAhead empties the partition of a new member whose committed version a later read did not return. The member
// would otherwise acknowledge lower versions without storing them, and look like a forger. It gets a new boot ID.
func (p *catchUpPass) discardCopyAhead(found verdict.Difference) error {
	request := wire.NewCommandRequest(p.ClusterMap.ID(), &wire.ResetPartition{Record: found.Record, Version: found.Unconfirmed})
	if _, err := p.Call(p.Target, request); err != nil {
		return fmt.Errorf("%w: %w", scan.ErrTargetFailed, err)
	}
	return fmt.Errorf("record %s: %w, so the partition is copied again", found.Record, errDroppedVersion)
}

// queueActivation activates partition in the background, together with others.
// If the request fails, the next pass finds the partition inactive.
func (p *catchUpPass) queueActivation(partition uint32) {
	p.queued.Partitions = append(p.queued.Partitions, partition)
	p.sendQueuedActivations()
}

// queueRecordActivation does the same for a decided record of an active partition.
// It leaves the record to the next pass if the request is full.
func (p *catchUpPass) queueRecordActivation(record wire.RecordID) {
	if len(p.queued.Decided) < maxUndecidedCount {
		p.queued.Decided = append(p.queued.Decided, record)
	}
	p.sendQueuedActivations()
}

func (p *catchUpPass) sendQueuedActivations() {
	if p.isActivating {
		return
	}
	p.isActivating = true
	p.env.Go(func() {
		for len(p.queued.Partitions)+len(p.queued.Decided) > 0 && p.env.Err() == nil {
			activation := p.queued
			p.queued = wire.ControlRequest{}
			p.recordFailure(p.activate(activation))
			task.Sleep(p.env, activationInterval)
		}
		p.isActivating = false
	})
}

func (p *catchUpPass) activate(activation wire.ControlRequest) error {
	activation.BootID = p.catchUp.bootID
	if p.catchUp.agent.forkFence.fencedMap == p.ClusterMap.ID() {
		activation.FencedForkCount = uint32(len(p.ClusterMap.ForkedMemberships))
	}
	if _, err := p.Call(p.Target, &wire.Request{Kind: wire.KindActivate, Map: p.ClusterMap.ID(), Control: &activation}); err != nil {
		return fmt.Errorf("%w: %w", scan.ErrTargetFailed, err)
	}
	p.catchUp.agent.activatedPartitionCount += uint64(len(activation.Partitions))
	return nil
}
