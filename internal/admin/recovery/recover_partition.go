package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// restartTimeout is how long a server may be silent before a recovery names it.
const restartTimeout = 5 * time.Second

// partitionRecovery is the recovery of one partition.
type partitionRecovery struct {
	*groupSurvey
	recovery *recovery
	outcomes []*recordOutcome // ascending by record

	inactive           quorum.Set // members on which the partition is not active
	failed             quorum.Set // members that did not store a record
	isUnproven         bool
	unvouchedPageCount int
}

type recordOutcome struct {
	record   wire.RecordID
	version  wire.Version
	verdict  Verdict
	inactive quorum.Set // members on which the record is not active
	ahead    quorum.Set // those of them that may have a dropped version
	// outranksOthers means that servers list older values in higher ballots, so version needs a new ballot.
	outranksOthers bool
	// witnessIDs have a trace of a later write that no server holds.
	witnessIDs []string
}

// needsVerdict reports whether this run judges a record or partition that is not active on the members in inactive.
func (p *partitionRecovery) needsVerdict(inactive quorum.Set) bool {
	return inactive != 0 || p.hasUnreadCopies(p.partition)
}

func (p *partitionRecovery) mayBeStale(outcome *recordOutcome) bool {
	return p.needsVerdict(outcome.inactive) && outcome.verdict == VerdictMayBeStale
}

// recoverPage recovers the records from the cursor of pager to end, which is as far as every server's page reaches.
func (p *partitionRecovery) recoverPage(pager *scan.Pager) (end wire.RecordID, err error) {
	pager.AsksMissedWrites = true
	pages := p.listAllPages(pager)
	if err := p.checkPages(pages); err != nil {
		return end, err
	}
	end = verdict.LastRecordID
	for _, page := range pages {
		if page != nil && verdict.GetListingEnd(page).Compare(end) < 0 {
			end = verdict.GetListingEnd(page)
		}
	}
	reread, err := p.rereadTruncatedRecords(pages, end)
	if err != nil {
		return end, err
	}
	var outcomes []*recordOutcome
	makesProgress := end == verdict.LastRecordID
	for record := range verdict.IterateRecords(pages, end) {
		outcome := p.judgeRecord(record, getCopies(pages, record), reread[record])
		if p.isDecidableByAgent(outcome, getCopies(pages, record)) {
			return end, ErrUncheckedSurvivors
		}
		p.disputeMissedWrite(outcome, pages)
		outcomes, makesProgress = append(outcomes, outcome), makesProgress || !outcome.version.IsZero()
	}
	if !makesProgress {
		if p.unvouchedPageCount++; p.unvouchedPageCount*scan.DefaultPageSize > p.recovery.maxUndecidedCount {
			ids := p.selectIDs(func(index int) bool { return pages[index] != nil && verdict.GetListingEnd(pages[index]) == end })
			return end, fmt.Errorf("%w: %d pages from %s had no record that %d servers hold; "+
				"these are the last copies unless they are forged, so keep them, and restore a backup into a new cluster",
				errOversized, p.unvouchedPageCount, strings.Join(ids, ", "), p.Vouch)
		}
	}
	if p.isUnproven || slices.ContainsFunc(outcomes, p.mayBeStale) {
		if err := p.checkDataLoss(pages); err != nil {
			return end, err
		}
	}
	p.outcomes = append(p.outcomes, outcomes...)
	p.recovery.waitForFloors()
	return end, p.copyRecords(outcomes, pages)
}

// checkFirstPage returns the errors of recoverPage that depend on no record, and so on no earlier write.
func (p *partitionRecovery) checkFirstPage() error {
	pager := p.newPager()
	pager.PageSize = 1
	pages := p.listAllPages(pager)
	if err := p.checkPages(pages); err != nil || !p.isUnproven {
		return err
	}
	return p.checkDataLoss(pages)
}

// checkDataLoss precedes any step that may lose a write.
func (p *partitionRecovery) checkDataLoss(pages []*wire.Reply) error {
	if err := p.checkReadErrors(pages); err != nil {
		return err
	}
	return p.requireGeneration()
}

// listAllPages asks the silent servers again, unless they have already failed a partition.
// One that is merely restarting must not be named, because an administrator may then give up its copies.
func (p *partitionRecovery) listAllPages(pager *scan.Pager) []*wire.Reply {
	isUnnamed := func(id string) bool { return !slices.Contains(p.recovery.summary.BlockingIDs, id) }
	for deadline := p.env.Now() + restartTimeout; ; p.admitLateServers() {
		nextAttemptAt := p.env.Now() + remote.SilenceTimeout
		pages := p.collectPages(pager, nil)
		if !slices.ContainsFunc(p.findSilentIDs(pages), isUnnamed) || p.env.Now() >= deadline || p.env.Err() != nil || p.env.Store().Map() != p.clusterMap {
			return pages
		}
		task.Sleep(p.env, nextAttemptAt-p.env.Now())
	}
}

// admitLateServers sends the map to the group again, and lets the servers list their copies that missed the survey's start.
func (p *partitionRecovery) admitLateServers() {
	isLate := func(id string) bool {
		return p.recovery.options.isRequired(id) && !p.hasConfirmedMap(id) && !p.hasRestarted[id]
	}
	for index, reply := range p.SendMapWithRequired(p.servers, isLate) {
		id := p.servers[index].ID
		if _, takesPart := p.bootIDs[id]; reply != nil && !takesPart && !slices.Contains(p.recovery.options.IgnoredIDs, id) {
			p.hasRestarted[id] = true
			p.lists[id] = &serverList{version: reply.Control.RevocationVersion}
		}
	}
}

func (p *partitionRecovery) findSilentIDs(pages []*wire.Reply) []string {
	return p.selectIDs(func(index int) bool {
		return pages[index] == nil && !slices.Contains(p.recovery.options.IgnoredIDs, p.servers[index].ID)
	})
}

// checkPages returns an error unless the servers that answered allow a recovery.
func (p *partitionRecovery) checkPages(pages []*wire.Reply) error {
	options := p.recovery.options
	if silentIDs := p.findSilentIDs(pages); len(silentIDs) > 0 {
		p.recovery.addBlockingServers(silentIDs)
		return fmt.Errorf("no answer from %s, whose copies may be the newest", strings.Join(silentIDs, ", "))
	}
	var survivors verdict.Tally
	memberCount := 0
	for member, page := range pages[:p.GroupSize] {
		if page == nil {
			continue
		}
		memberCount++
		if survivors.Add(page.State, true); page.State != wire.StateActive {
			p.inactive.Add(member)
		}
		if !p.isParticipant(member) {
			p.failed.Add(member)
		}
	}
	if memberCount < p.WriteQuorum {
		return fmt.Errorf("%w: %d members are not ignored, expected at least %d", scan.ErrNoWriteQuorum, memberCount, p.WriteQuorum)
	}
	if survivorCount := survivors.ActiveCount + survivors.RecoveringCount; survivorCount < p.Vouch && !options.AllowsMissingRecords {
		return cmp.Or(p.checkReadErrors(pages), fmt.Errorf("%w: %d, expected at least %d", ErrTooFewSurvivors, survivorCount, p.Vouch))
	}
	isProven := p.getSourceRule().IsEnough(survivors)
	if !isProven && (verdict.SourceRule{Thresholds: p.Thresholds, AllowsRecovering: true}).IsEnough(survivors) && !options.AllowsMissingRecords {
		return ErrUncheckedSurvivors
	}
	p.isUnproven = p.isUnproven || !isProven || p.awaitsRestore() && p.needsVerdict(p.inactive)
	return nil
}

// checkReadErrors applies where too few sources exclude the versions that pages lack.
func (p *partitionRecovery) checkReadErrors(pages []*wire.Reply) error {
	if ids := p.findUnreadableIDs(pages); len(ids) > 0 && !p.recovery.options.DiscardsUnreadable {
		return fmt.Errorf("%w on %s", ErrReadErrors, strings.Join(ids, ", "))
	}
	return nil
}

// judgeRecord selects the version from c. The verdict needs only states and highest versions, which reread has unless it is nil.
func (p *partitionRecovery) judgeRecord(record wire.RecordID, c, reread copies) *recordOutcome {
	outcome := &recordOutcome{record: record, version: p.findHighestVouched(c)}
	if reread != nil {
		c = reread
	}
	for member, entry := range c[:p.GroupSize] {
		if entry == nil || entry.State == wire.StateActive {
			continue
		}
		if outcome.inactive.Add(member); c.mayHaveDroppedVersion(member, outcome.version) {
			outcome.ahead.Add(member)
		}
	}
	if erasure, isErased := p.findErasure(c); isErased {
		outcome.version, outcome.verdict, outcome.ahead = erasure, VerdictCurrent, 0
		return outcome
	}
	if p.awaitsRestore() && p.needsVerdict(outcome.inactive) {
		c, outcome.outranksOthers = p.omitOutrankedVersions(c.withoutSources(), outcome.version)
	}
	outcome.verdict = p.judgeVersion(c, outcome.version)
	return outcome
}

// isDecidableByAgent reports whether an undecided record's higher versions are excluded once restarted members count.
// Liars could otherwise leave every record of the partition to settle, with their forgeries among the choices.
func (p *partitionRecovery) isDecidableByAgent(outcome *recordOutcome, c copies) bool {
	if outcome.verdict != VerdictUndecided || p.recovery.options.AllowsMissingRecords || p.isUnproven || p.inactive == 0 {
		return false
	}
	rule := verdict.SourceRule{Thresholds: p.Thresholds, AllowsRecovering: true}
	return rule.IsEnough(p.countSources(c, outcome.version))
}

// disputeMissedWrite leaves a record undecided if a server has a trace of a later write.
// It spares a record without a version, because settle would need a key that no copy can supply.
func (p *partitionRecovery) disputeMissedWrite(outcome *recordOutcome, pages []*wire.Reply) {
	if outcome.verdict != VerdictMayBeStale || outcome.version.IsZero() {
		return
	}
	isHigher := func(write wire.MissedWrite) bool {
		return write.Record == outcome.record && write.IsAbove(outcome.version)
	}
	isWitness := func(page *wire.Reply) bool {
		return page != nil && slices.ContainsFunc(page.Control.MissedWrites, isHigher)
	}
	if slices.ContainsFunc(pages, isWitness) {
		outcome.witnessIDs = p.selectIDs(func(index int) bool { return isWitness(pages[index]) })
		outcome.verdict = VerdictUndecided
	}
}

// addActivations counts the outcomes, and adds the partition to the activations of the members that have every record.
func (p *partitionRecovery) addActivations() error {
	counts, summary := map[Verdict]int{}, &p.recovery.summary
	for _, outcome := range p.outcomes {
		if p.needsVerdict(outcome.inactive) && (outcome.verdict == VerdictUndecided || outcome.mayHaveValue()) {
			counts[outcome.verdict]++
		}
	}
	if counts[VerdictUndecided] > p.recovery.maxUndecidedCount {
		return fmt.Errorf("%w: %d, expected at most %d", errOversized, counts[VerdictUndecided], p.recovery.maxUndecidedCount)
	}
	summary.CurrentCount += counts[VerdictCurrent]
	summary.MayBeStaleCount += counts[VerdictMayBeStale]
	summary.UndecidedCount += counts[VerdictUndecided]
	if summary.RecoveredPartitionCount++; p.isUnproven {
		summary.UnprovenPartitionCount++
	}
	p.recovery.addFailedServers(p.selectIDs(p.failed.Contains))
	p.addConfirmations()
	for member, server := range p.clusterMap.GetGroup(p.partition) {
		if p.addDisputes(member, server); p.failed.Contains(member) {
			continue
		}
		activation := cmp.Or(p.recovery.activations[server], &wire.ControlRequest{})
		p.extendActivation(activation, member)
		if len(activation.Partitions)+len(activation.Decided) > 0 {
			p.recovery.activations[server] = activation
		}
	}
	return nil
}

func (p *partitionRecovery) extendActivation(activation *wire.ControlRequest, member int) {
	isPartitionInactive := p.inactive.Contains(member)
	if isPartitionInactive {
		activation.Partitions = append(activation.Partitions, p.partition)
	}
	for _, outcome := range p.outcomes {
		switch isUndecided := outcome.verdict == VerdictUndecided || outcome.ahead.Contains(member); {
		case isPartitionInactive && isUndecided:
			activation.Undecided = append(activation.Undecided, outcome.record)
		case !isPartitionInactive && !isUndecided && outcome.inactive.Contains(member):
			activation.Decided = append(activation.Decided, outcome.record)
		}
	}
}

// addDisputes makes a member of a suspended partition no source for the undecided records. A vote would otherwise
// decide them, among members that an earlier recovery has activated without data, or that run on old disks.
func (p *partitionRecovery) addDisputes(member int, server uint16) {
	if !p.clusterMap.Recovery.IsPartitionSuspended(p.partition) || slices.Contains(p.recovery.options.IgnoredIDs, p.servers[member].ID) {
		return
	}
	for _, outcome := range p.outcomes {
		if outcome.verdict == VerdictUndecided && p.needsVerdict(outcome.inactive) {
			p.recovery.disputes[server] = append(p.recovery.disputes[server], outcome.record)
		}
	}
}

// newDisputeRequest returns nil if the map's server at index needs none.
func (r *recovery) newDisputeRequest(index int, bootID uint64) *wire.Request {
	if len(r.disputes[index]) == 0 {
		return nil
	}
	return wire.NewCommandRequest(r.clusterMap.ID(), &wire.MarkIncomplete{BootID: bootID, Records: r.disputes[index]})
}
