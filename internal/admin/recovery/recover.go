package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// recoveryBatchSize partitions are recovered concurrently and share one Activate for each server,
// which costs an fsync.
const recoveryBatchSize = 64

// maxBatchUndecidedCount records fit in one Activate. The partitions of a batch have equal shares of them.
const maxBatchUndecidedCount = 1 << 18

// errOversized means that a partition has more undecided records than its share.
var errOversized = errors.New("too many records are undecided")

// evidenceExpiryDelay outlasts every reply that a client may still use. The margin covers clock rate error.
const evidenceExpiryDelay = quorum.EvidenceWindow + quorum.EvidenceWindow/10

// ErrTooFewSurvivors means that at most b members claim to have a partition's data. They may all be
// Byzantine, so a record that none of them lists may well have existed.
var ErrTooFewSurvivors = errors.New("too few members still have their data")

// ErrUncheckedSurvivors means that a partition has enough sources only if restarted members count.
var ErrUncheckedSurvivors = errors.New("its members have restarted, and only a repair agent can tell whether their disks are old copies")

// ErrRecoveryMapChanged means that a newer map, under which correct servers refuse its requests, ended a recovery.
var ErrRecoveryMapChanged = errors.New("the cluster map changed during the recovery")

// Verdict says what the surviving copies show about the highest version of a record that b+1 servers hold.
type Verdict string

// The verdicts.
const (
	VerdictCurrent    Verdict = "current"      // enough sources exclude every higher version
	VerdictMayBeStale Verdict = "may be stale" // no server has a higher version, but too few have kept their data to prove it
	VerdictUndecided  Verdict = "undecided"    // a higher version may have been acknowledged, so the record is left for SettleIDs
)

// RecoverOptions are the arguments of Recover.
type RecoverOptions struct {
	Publish  Publisher // unused in a dry run
	IsDryRun bool
	// IgnoredIDs are servers whose copies the administrator gives up. Every other server of a group must answer.
	IgnoredIDs []string
	// AllowsMissingRecords recovers the partitions that would otherwise fail with ErrTooFewSurvivors or ErrUncheckedSurvivors.
	AllowsMissingRecords bool
	// DiscardsUnreadable recovers the partitions that would otherwise fail with ErrReadErrors.
	DiscardsUnreadable bool
	// AcceptsDataLoss ends the suspension of the partitions that may have lost writes, without a restore.
	AcceptsDataLoss bool
	// ReportRecord receives each record that is not proven current. Its error fails the record's
	// partition, so that no record that may be stale enters service unreported.
	ReportRecord func(RecoveredRecord) error
	// SaveBallot, if set, precedes the adoption of a version that may be stale. Its error leaves the record undecided.
	SaveBallot func(wire.RecordID, wire.Version) error
	// PageSize is the number of records in one List reply. Zero selects the default.
	PageSize int
}

func (o *RecoverOptions) isRequired(serverID string) bool {
	return !slices.Contains(o.IgnoredIDs, serverID)
}

// RecoveredRecord is a record that may be stale or is undecided.
type RecoveredRecord struct {
	Record  wire.RecordID
	Verdict Verdict
	Version wire.Version // the highest that b+1 servers hold, or zero
	Value   []byte       // its stored bytes, if any server supplied them
	// HolderIDs have that version, and DisputerIDs a higher one.
	HolderIDs, DisputerIDs []string
	// WitnessIDs know of a later write that no server holds.
	WitnessIDs []string
}

// Summary counts what Recover did or, in a dry run, would do.
type Summary struct {
	RecoveredPartitionCount int `json:"recovered_partitions"`
	// UnprovenPartitionCount of them have too few sources, so they may also lack records that no survivor has.
	UnprovenPartitionCount int `json:"unproven_partitions"`
	FailedPartitionCount   int `json:"failed_partitions"`
	// SuspendedPartitionCount includes those of earlier runs.
	SuspendedPartitionCount int `json:"suspended_partitions"`

	CurrentCount    int `json:"current_records"`
	MayBeStaleCount int `json:"may_be_stale_records"`
	UndecidedCount  int `json:"undecided_records"`

	// FailedIDs are the servers that did not answer, refused a request or restarted.
	FailedIDs []string `json:"failed_servers"`
	// BlockingIDs are those of them that supplied no usable listing of a partition, or not their revocation list.
	// Ignoring any other server would give up its copies and recover nothing more.
	BlockingIDs []string `json:"blocking_servers,omitempty"`
}

// failPartitionsSince counts the partitions that were added after previous as failed.
func (s *Summary) failPartitionsSince(previous Summary) {
	previous.FailedPartitionCount = s.FailedPartitionCount + s.RecoveredPartitionCount - previous.RecoveredPartitionCount
	previous.FailedIDs, previous.BlockingIDs = s.FailedIDs, s.BlockingIDs
	*s = previous
}

// recovery is one call of Recover.
type recovery struct {
	*survey
	options     RecoverOptions
	summary     Summary
	values      scan.ValueBudget
	copySlots   *task.Semaphore
	batches     *scan.BatchCopier      // of the current pass
	activations []*wire.ControlRequest // of the current batch, by index into the map's servers
	disputes    [][]wire.RecordID      // likewise; see addDisputes
	firstMap    *cluster.Map           // from before this run has suspended any partition
	err         error                  // of the first partition that failed

	// A pass lists while these are pending, so that a slow server delays all three at once.
	waitForFloors      func()        // returns once the floors of the current epoch are set
	earlierWritesEndAt time.Duration // see fenceEarlierWrites

	revocationsErr error // of synchronizeRevocations; it ends the run

	confirmations map[string][]uint32 // of the current batch, by server ID; see addConfirmations

	maxUndecidedCount     int  // of each partition of the current batch
	hasOversizedPartition bool // one has failed with errOversized

	// deferred are the groups in which too few sources prove the partition or a record current. They get a second pass.
	deferred          []*groupSurvey
	hasGeneration     bool          // the second pass has begun
	evidenceExpiresAt time.Duration // from then on no client uses a reply from before the servers' boot IDs
}

// Recover activates every partition and record that is out of service on some member, even if too few
// sources remain for a catch-up. It can be repeated after a failure.
//
// It stores only versions that b+1 servers hold, so b Byzantine servers cannot introduce a value. It leaves a record
// undecided if any server lists a higher version that the sources do not exclude. So it loses an acknowledged
// write only if no correct server that takes part holds it.
func Recover(env remote.Environment, options RecoverOptions) (Summary, error) {
	r := &recovery{survey: startSurvey(env, options.isRequired), options: options, summary: Summary{FailedIDs: []string{}}}
	if !r.clusterMap.UsesBallots() {
		return r.summary, cluster.ErrUpgradeUnfinished
	}
	r.firstMap = r.clusterMap
	r.waitForFloors = func() {}
	r.copySlots = task.NewVariableSemaphore(env, func() int { return min(scan.MaxCopyCountPerTarget, r.values.GetCopyLimit()) })
	for _, id := range options.IgnoredIDs {
		if _, isKnown := r.findServer(id); !isKnown {
			return r.summary, fmt.Errorf("ignored server %q is not in the cluster map", id)
		}
	}
	initialVersion := env.Store().Revocations().GetVersion()
	if err := r.synchronizeRevocations(); err != nil {
		if errors.Is(err, pki.ErrRevoked) && env.Store().Revocations().GetVersion() != initialVersion {
			return Recover(env, options) // A merged list revokes a server of the survey. No server has been changed yet.
		}
		return r.summary, err
	}
	partitions := r.findAffectedPartitions()
	if len(partitions) > 0 && !options.IsDryRun {
		// From now on, the epoch of a data directory shows whether it takes part.
		if err := r.startEpoch(partitions, func(*cluster.Map) {}); err != nil {
			return r.summary, err
		}
	}
	if r.recoverPartitions(partitions); len(r.deferred) > 0 && r.revocationsErr == nil {
		if err := r.recoverInNewGeneration(r.deferred); err != nil {
			return r.summary, err
		}
	}
	if r.waitForFloors(); r.err != nil {
		r.err = fmt.Errorf("%d of %d partitions cannot be recovered: %w", r.summary.FailedPartitionCount, len(partitions), r.err)
	} else if len(r.summary.FailedIDs) > 0 {
		r.err = fmt.Errorf("these servers failed or restarted, and were not activated: %s", strings.Join(r.summary.FailedIDs, ", "))
	}
	r.err = cmp.Or(r.revocationsErr, r.err)
	if err := r.checkInterruption(); err != nil {
		// Correct servers fail too then, and an administrator who ignored one could lose the last copy of a write.
		r.summary.FailedIDs, r.summary.BlockingIDs, r.err = []string{}, nil, err
	} else if options.AcceptsDataLoss && !options.IsDryRun && r.err == nil { // A server that has failed may have the last copy of a write.
		r.err = ResumePartitions(r.clusterMap, options.Publish)
	}
	r.summary.SuspendedPartitionCount = env.Store().Map().Recovery.CountSuspendedPartitions()
	return r.summary, r.err
}

// synchronizeRevocations fails unless this host has every list that a server has announced. Any of them may be the last copy of a revocation.
func (r *recovery) synchronizeRevocations() error {
	failedIDs, err := r.mergeRevocations()
	if err != nil {
		r.addBlockingServers(failedIDs)
		return err
	}
	r.uploadRevocations()
	return nil
}

// startEpoch signs the next map as edit changes it. It then begins to give the participants floors in partitions,
// because a group that has too few sources for its records may also have too few for its terms.
func (r *recovery) startEpoch(partitions []uint32, edit func(next *cluster.Map)) error {
	r.waitForFloors()
	err := r.options.Publish(func(next *cluster.Map) error {
		edit(next)
		skipExistingTerms(next)
		return nil
	})
	if err != nil {
		return err
	}
	earlier := r.survey
	r.restartSurvey()
	current := r.survey
	r.waitForFloors = task.Start(r.env, func() { current.setFloorsOfNewTerm(partitions, earlier) })
	return nil
}

// restartSurvey follows a new epoch. A restart counts from the run's first survey.
func (r *recovery) restartSurvey() {
	previous := r.survey
	r.survey = startSurvey(r.env, r.options.isRequired)
	r.unreadCopies = previous.unreadCopies
	for _, server := range r.allServers {
		bootID, takesPart := r.bootIDs[server.ID]
		r.hasRestarted[server.ID] = previous.hasRestarted[server.ID] || takesPart && bootID != previous.bootIDs[server.ID]
	}
	r.evidenceExpiresAt = r.env.Now() + evidenceExpiryDelay
}

// recoverPartitions is one pass.
func (r *recovery) recoverPartitions(partitions []uint32) {
	r.PageSize = cmp.Or(r.options.PageSize, scan.DefaultPageSize)
	r.batches = r.NewBatchCopier(r.clusterMap)
	r.batches.IsRecovery = true
	if len(partitions) > 0 && !r.options.IsDryRun {
		r.earlierWritesEndAt = r.fenceEarlierWrites(partitions)
	}
	for batch := range slices.Chunk(partitions, recoveryBatchSize) {
		for _, partition := range r.recoverBatch(batch) {
			r.recoverBatch([]uint32{partition})
		}
		if r.revocationsErr != nil {
			return
		}
	}
}

// checkInterruption returns an error if requests may have failed through no fault of their servers.
// Only a signed map proves a map change, so a Byzantine server cannot forge one to stay out of FailedIDs.
func (r *recovery) checkInterruption() error {
	mayBeInterrupted := r.err != nil && (len(r.summary.FailedIDs) > 0 || !isRefusal(r.err))
	if mayBeInterrupted && r.env.Err() == nil && r.isOutdated() {
		return fmt.Errorf("%w, from epoch %d to %d; run the command again", ErrRecoveryMapChanged, r.clusterMap.Epoch, r.env.Store().Map().Epoch)
	}
	return r.env.Err()
}

// isRefusal reports whether err asks for a decision of the administrator, and so comes from complete listings.
func isRefusal(err error) bool {
	return errors.Is(err, ErrTooFewSurvivors) || errors.Is(err, ErrUncheckedSurvivors) || errors.Is(err, ErrReadErrors)
}

// findAffectedPartitions returns those that a member reports as not fully active, or that no write quorum reports
// at all or with floors. During a suspension, every member must report, and no former member may have unread copies.
func (r *recovery) findAffectedPartitions() (affected []uint32) {
	r.findUnreadCopies(r.options.IgnoredIDs)
	for partition, row := range r.summarizeMembers(r.options.IgnoredIDs) {
		activeCount, isAffected := 0, r.hasUnreadCopies(partition)
		for member, server := range remote.GetMembers(r.clusterMap, partition) {
			switch {
			case slices.Contains(r.options.IgnoredIDs, server.ID):
			case row[member] == nil:
				isAffected = isAffected || mayHaveReturnedDisk(r.clusterMap, partition, server.ID)
			case verdict.IsFullyActive(row[member]):
				activeCount++
			default:
				isAffected = true
			}
		}
		if isAffected || activeCount < r.clusterMap.Thresholds().WriteQuorum {
			affected = append(affected, partition)
		}
	}
	for partition, lacksFloors := range r.FindPartitionsWithoutFloors(r.clusterMap, affected...) {
		if lacksFloors {
			affected = append(affected, uint32(partition))
		}
	}
	slices.Sort(affected)
	return affected
}

// recoverBatch returns the partitions that need a batch of their own. Once one has failed even so,
// it returns no more, because a liar can list records without end in each partition.
func (r *recovery) recoverBatch(partitions []uint32) (oversized []uint32) {
	r.maxUndecidedCount = maxBatchUndecidedCount / len(partitions)
	r.activations = make([]*wire.ControlRequest, len(r.clusterMap.Servers))
	r.disputes = make([][]wire.RecordID, len(r.clusterMap.Servers))
	r.confirmations = map[string][]uint32{}
	previousSummary := r.summary
	_ = task.RunEach(task.NewSemaphore(r.env, recoveryBatchSize), partitions, func(partition uint32) error { // It fails only when env stops.
		group, err := r.getGroup(partition)
		if err == nil {
			err = r.recoverPartition(group)
		}
		switch {
		case errors.Is(err, errNeedsGeneration):
			r.deferred = append(r.deferred, group)
		case errors.Is(err, errOversized) && len(partitions) > 1 && !r.hasOversizedPartition:
			oversized = append(oversized, partition)
		case err != nil:
			r.hasOversizedPartition = r.hasOversizedPartition || errors.Is(err, errOversized)
			r.summary.FailedPartitionCount++
			r.err = cmp.Or(r.err, fmt.Errorf("partition %d: %w", partition, err))
		}
		return nil
	})
	if r.hasGeneration && r.summary.RecoveredPartitionCount > previousSummary.RecoveredPartitionCount {
		task.Sleep(r.env, r.evidenceExpiresAt-r.env.Now())
	}
	if r.revocationsErr == nil { // A server may have answered, or received a list, since the run began.
		r.revocationsErr = r.synchronizeRevocations()
	}
	if r.revocationsErr != nil {
		r.summary.failPartitionsSince(previousSummary)
	}
	if !r.options.IsDryRun && r.env.Err() == nil && r.revocationsErr == nil {
		// An activation ends the protection of a returned disk, so the other members must already abstain on its records.
		failedIDs := r.changeStates(r.clusterMap.Servers, r.newDisputeRequest)
		if len(failedIDs) == 0 {
			failedIDs = r.activate(r.clusterMap.Servers, func(index int) *wire.ControlRequest { return r.activations[index] })
			r.addFailedServers(r.changeStates(r.allServers, r.newConfirmationRequest))
		}
		r.addFailedServers(failedIDs)
	}
	return oversized
}

func (r *recovery) addFailedServers(ids []string) {
	r.summary.FailedIDs = mergeIDs(r.summary.FailedIDs, ids)
}

func (r *recovery) addBlockingServers(ids []string) {
	r.addFailedServers(ids)
	r.summary.BlockingIDs = mergeIDs(r.summary.BlockingIDs, ids)
}

// mergeIDs adds addedIDs to ids, and returns them sorted and without duplicates.
func mergeIDs(ids, addedIDs []string) []string {
	ids = append(ids, addedIDs...)
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (r *recovery) recoverPartition(group *groupSurvey) error {
	group.earlier, group.isRecovery = &r.firstMap.Recovery, true
	if !r.hasGeneration && r.env.Now() < r.earlierWritesEndAt {
		if err := (&partitionRecovery{groupSurvey: group, recovery: r}).checkFirstPage(); err != nil {
			return err
		}
	}
	task.Sleep(r.env, r.earlierWritesEndAt-r.env.Now())
	p := &partitionRecovery{groupSurvey: group, recovery: r}
	for pager := p.newPager(); !pager.IsFinished; {
		end, err := p.recoverPage(pager)
		if err != nil {
			return err
		}
		pager.Advance(end)
	}
	return p.addActivations()
}
