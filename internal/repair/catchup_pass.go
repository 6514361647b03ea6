package repair

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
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

var (
	errUndecided      = errors.New("the record is undecided")
	errDroppedVersion = errors.New("the member holds a version that a recovery has dropped")
)

// catchUpPass is one attempt of a catchUp.
type catchUpPass struct {
	*copier
	catchUp *catchUp
	// After readTimeout at the latest, a record is left undecided. See getReadTimeout.
	readTimeout time.Duration
	err         error // the first failure that did not end the pass
	// needsRecoveringSources is set once they have decided a record that the active sources did not.
	needsRecoveringSources bool
	undecidable            []undecidableRecord

	waitingScans    map[uint32]*scan // by partition, until they start
	joinedCount     int              // running scans that other passes have started
	joinedScanEnded task.Signal

	queued       wire.ControlRequest // the partitions and records that are current and wait for an Activate
	isActivating bool
}

func newCatchUpPass(catchUp *catchUp, attempt int) *catchUpPass {
	return &catchUpPass{
		copier: catchUp.agent.newSharedCopier(catchUp.clusterMap, catchUp.target), catchUp: catchUp,
		waitingScans: map[uint32]*scan{}, joinedScanEnded: catchUp.agent.env.NewSignal(),
		readTimeout: min(decisionTimeout<<min(attempt, maxDecisionDoublingCount), remote.ValueTimeout),
	}
}

// compareSummaries activates partition if its summary equals that of enough sources, and otherwise schedules a scan.
func (p *catchUpPass) compareSummaries(partition uint32, row summaryRow, isFallbackDue bool) {
	own := row[p.catchUp.findTargetMember(partition)]
	equal, replied := row.compareWith(own)
	rule := sourceRule{Thresholds: p.clusterMap.Thresholds()}
	fallbackRule := sourceRule{Thresholds: rule.Thresholds, allowsRecovering: !p.catchUp.agent.usesOnlyActiveSources}
	// If every member has answered, waiting for the active sources would add no reply.
	if isFallbackDue || !slices.Contains(row, nil) && (replied.recoveringCount > 1 || replied.activeCount < rule.Exclusion) {
		rule = fallbackRule
	}
	switch {
	case isFullyActive(own):
	case own.State != wire.StateActive && rule.isEnough(equal):
		p.queueActivation(partition)
	case own.State != wire.StateActive && fallbackRule.isEnough(equal):
		// Waiting for the fallback is cheaper than a scan, in which active liars would cause a read of every record.
	case rule.isEnough(replied):
		scan := p.newScan(p.clusterMap, partition, &p.target)
		rule.isCatchUp = true
		rule.followsRecovery = p.clusterMap.Recovery.RecoveredEpoch != 0
		// A target with few records has a short listing, or lacks a part of most buckets.
		scan.rule, scan.comparesBuckets = rule, int(own.RecordCount) >= p.pageSize/8
		if rule.allowsRecovering || p.catchUp.isSinglePass { // No later pass has more sources.
			scan.gracePeriod = activeSourceTimeout
		}
		p.waitingScans[partition] = scan
		p.catchUp.getRefillBudget().setRecordCount(partition, row, p.clusterMap.Faults)
	default:
		p.recordFailure(errTooFewSources)
	}
}

func (p *catchUpPass) recordFailure(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *catchUpPass) runScans() error {
	p.catchUp.agent.getWatch(p.target.ID).pass = p
	partitions := slices.Sorted(maps.Keys(p.waitingScans))
	err := task.RunEach(p.scanSlots, task.RotateRandomly(p.env, partitions), func(partition uint32) error {
		if scan := p.waitingScans[partition]; scan != nil {
			p.shareScan(scan)
			p.runScan(scan)
		}
		return nil
	})
	task.WaitUntil(p.env, p.joinedScanEnded, task.NoDeadline, func() bool { return p.joinedCount == 0 })
	if p.err == nil { // Otherwise the next pass has more urgent work.
		p.recordFailure(p.probeUndecidableRecords())
	}
	if len(p.undecidable) > 0 {
		err = errors.Join(err, fmt.Errorf("record %s: %w", p.undecidable[0].found.record, errUndecided))
	}
	return errors.Join(err, p.err)
}

// runScan also ends the pass if no further scan can succeed.
func (p *catchUpPass) runScan(scan *scan) {
	err := p.catchUpPartition(scan)
	// A returned disk refuses copies only in the suspended partitions.
	if errors.Is(err, errTargetFailed) && !p.clusterMap.Recovery.IsPartitionSuspended(scan.partition) || errors.Is(err, errCanceled) {
		clear(p.waitingScans)
	}
	p.recordFailure(err)
}

// catchUpPartition brings each record of one partition up to date, or names it as undecided, and activates the partition.
func (p *catchUpPass) catchUpPartition(scan *scan) error {
	if p.isLeftToOthers(scan.partition) {
		return nil
	}
	var unresolved unresolvedRecords
	wasActive := false
	if scan.comparesBuckets {
		p.skipCurrentBuckets(scan)
	}
	for !scan.isFinished {
		if p.catchUp.isCanceled {
			return errCanceled
		}
		page, err := scan.readPage()
		if err != nil {
			return err
		}
		// In an active partition, which another agent may just have activated, only undecided records remain.
		wasActive = wasActive || page.targetState == wire.StateActive
		if err := p.catchUpPage(scan, page, &unresolved); err != nil {
			return err
		}
	}
	switch {
	case unresolved.dropped != nil && len(unresolved.undecided) == 0: // Otherwise Settle may need the member's copies first.
		return p.discardCopyAhead(*unresolved.dropped)
	case unresolved.dropped != nil || wasActive || unresolved.needsMoreListings:
		return nil
	case len(unresolved.undecided) == 0:
		p.queueActivation(scan.partition)
		return nil
	}
	return p.activate(wire.ControlRequest{Partitions: []uint32{scan.partition}, Undecided: unresolved.undecided})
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
	reply, err := p.Call(p.target, newSummarizeRequest(p.clusterMap, []uint32{partition}))
	return err == nil && isFullyActive(&reply.Control.Summaries[0])
}

// unresolvedRecords are those of one partition that a pass could not bring up to date.
type unresolvedRecords struct {
	undecided []wire.RecordID
	dropped   *difference // any one that failed with errDroppedVersion
	// needsMoreListings means that a record seemed undecidable to a scan that had only a short grace period.
	needsMoreListings bool
}

// catchUpPage adds to unresolved. In an active partition, it activates each other record at once.
func (p *catchUpPass) catchUpPage(scan *scan, page *comparison, unresolved *unresolvedRecords) error {
	for _, record := range page.decided {
		p.queueRecordActivation(record)
	}
	var decidable []difference
	for _, found := range page.differences {
		switch {
		case found.targetState == wire.StateActive:
		case !found.isUndecidable || len(unresolved.undecided) >= maxUndecidedCount:
			decidable = append(decidable, found)
		case page.targetState == wire.StateActive:
			unresolved.undecided = append(unresolved.undecided, found.record)
			p.undecidable = append(p.undecidable, undecidableRecord{scan, found})
		default:
			unresolved.undecided, unresolved.needsMoreListings = append(unresolved.undecided, found.record), !scan.rule.allowsRecovering
			p.recordFailure(fmt.Errorf("record %s: %w", found.record, errUndecided))
		}
	}
	return task.RunEach(p.copySlots, decidable, func(found difference) error {
		if p.catchUp.getRefillBudget().waitForCopy(p.env, scan.partition); p.catchUp.isCanceled {
			return errCanceled
		}
		// An attempt with only the active sources would abandon a slow transfer.
		timeout := p.getReadTimeout(page.targetState, found.record, len(unresolved.undecided))
		err := p.catchUpRecord(scan, page.mayActiveSourcesDecide(found, scan.rule) && timeout <= remote.ValueTimeout, found, timeout)
		switch {
		case errors.Is(err, errUndecided) && len(unresolved.undecided) < maxUndecidedCount:
			unresolved.undecided = append(unresolved.undecided, found.record)
			p.recordFailure(fmt.Errorf("record %s: %w", found.record, err))
			return nil
		case errors.Is(err, errDroppedVersion):
			unresolved.dropped = &found
			return nil
		case err == nil && page.targetState == wire.StateActive:
			p.queueRecordActivation(found.record)
		}
		return err
	})
}

// getReadTimeout is short while the whole partition waits for the read, because each record that cannot be decided
// uses all of it. It is readTimeout once the partition is active, or if it nears maxUndecidedCount.
func (p *catchUpPass) getReadTimeout(targetState wire.State, record wire.RecordID, undecidedCount int) time.Duration {
	timeout, mayWait := decisionTimeout, targetState == wire.StateActive || undecidedCount >= maxUndecidedCount/2 || p.catchUp.isSinglePass
	if mayWait {
		timeout = p.readTimeout
	}
	if p.expectsLargeValues() {
		return p.extendTimeout(p.clusterMap, record, timeout, mayWait)
	}
	return timeout
}

// catchUpRecord runs an ordinary read, with all four conditions, and stores its result on the target.
func (p *catchUpPass) catchUpRecord(scan *scan, hasActiveSources bool, found difference, timeout time.Duration) error {
	allowsRecovering := !p.catchUp.agent.usesOnlyActiveSources
	triesActiveSources := allowsRecovering && hasActiveSources && !p.needsRecoveringSources
	rule := newCatchUpRule(p.clusterMap, scan.partition, scan.target)
	if triesActiveSources {
		if result, err := scan.shared.readRecord(p.copier, found.record, rule, activeSourceTimeout); err == nil {
			return p.commitResult(found, result)
		}
	}
	rule.RecoveringSources = allowsRecovering
	result, err := scan.shared.readRecord(p.copier, found.record, rule, timeout)
	if err != nil {
		return fmt.Errorf("%w: %w", errUndecided, err)
	}
	p.needsRecoveringSources = p.needsRecoveringSources || triesActiveSources
	// The read may have missed replies that the listings had. Recovering sources never exclude a vouched version.
	if !p.clusterMap.UsesBallots() {
		err = p.storeVouchedVersions(found, result.Version)
	} else if rule.RecoveringSources && slices.ContainsFunc(found.vouched, result.Version.Less) {
		result, err = p.adoptVouchedVersion(found, rule, timeout)
	}
	if err != nil {
		return err
	}
	return p.commitResult(found, result)
}

// adoptVouchedVersion returns a stable version that is not below the highest of found.vouched.
// If more sources have old disks than a read masks, that version may be an acknowledged write.
func (p *catchUpPass) adoptVouchedVersion(found difference, rule register.CatchUp, timeout time.Duration) (register.ReadResult, error) {
	vouched := slices.MaxFunc(found.vouched, wire.Version.Compare)
	unstable, adoptionErr := p.fetchFromGroup(found.record, vouched)
	if adoptionErr == nil {
		attempt := adoption{
			Replicator: p.Replicator, clusterMap: p.clusterMap, record: found.record,
			members: remote.GetMembers(p.clusterMap, p.clusterMap.GetPartition(found.record)),
			rule:    sourceRule{Thresholds: p.clusterMap.Thresholds(), allowsRecovering: true}.excludesHigherVersions,
		}
		_, adoptionErr = attempt.storeInNewBallot(unstable)
	}
	// The read also follows a failure, because another ballot may have adopted or replaced the version.
	result, err := p.readRecord(found.record, rule, timeout)
	if err != nil || result.Version.Less(vouched) {
		return result, errors.Join(errUndecided, adoptionErr, err)
	}
	return result, nil
}

// commitResult returns once the target has committed the result of a read.
func (p *catchUpPass) commitResult(found difference, result register.ReadResult) error {
	if result.Version.Less(found.unconfirmed) {
		if err := p.checkTargetComplete(found); err != nil {
			return err
		}
	}
	if err := p.storeResult(found.record, result); err != nil || result.Version.IsZero() || p.clusterMap.UsesBallots() {
		return err
	}
	return p.confirmCommit(p.clusterMap, p.target, found.record, result.Version)
}

// checkTargetComplete returns errDroppedVersion if the record is incomplete on the target. A complete
// target ignores discardCopyAhead, and its unconfirmed versions are abandoned writes, which anti-entropy removes.
func (p *catchUpPass) checkTargetComplete(found difference) error {
	if !found.mayBeTruncated {
		return errDroppedVersion
	}
	reply, err := p.Call(p.target, &wire.Request{Kind: wire.KindFetch, Map: p.clusterMap.ID(), Record: found.record, Versions: []wire.Version{found.unconfirmed}})
	if err != nil {
		return fmt.Errorf("%w: %w", errTargetFailed, err)
	}
	if reply.State == wire.StateIncomplete {
		return errDroppedVersion
	}
	return nil
}

// discardCopyAhead empties the partition of a new member whose committed version a later read did not return. The member
// would otherwise acknowledge lower versions without storing them, and look like a forger. It gets a new boot ID.
func (p *catchUpPass) discardCopyAhead(found difference) error {
	request := &wire.Request{
		Kind: wire.KindRemove, Map: p.clusterMap.ID(), Record: found.record, Versions: []wire.Version{found.unconfirmed}, Control: &wire.ControlRequest{},
	}
	if _, err := p.Call(p.target, request); err != nil {
		return fmt.Errorf("%w: %w", errTargetFailed, err)
	}
	return fmt.Errorf("record %s: %w, so the partition is copied again", found.record, errDroppedVersion)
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
	if p.catchUp.agent.forkFence.fencedMap == p.clusterMap.ID() {
		activation.Limit = uint32(len(p.clusterMap.ForkedMemberships))
	}
	if _, err := p.Call(p.target, &wire.Request{Kind: wire.KindActivate, Map: p.clusterMap.ID(), Control: &activation}); err != nil {
		return fmt.Errorf("%w: %w", errTargetFailed, err)
	}
	p.catchUp.agent.activatedPartitionCount += uint64(len(activation.Partitions))
	return nil
}
