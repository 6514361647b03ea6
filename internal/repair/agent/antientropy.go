package agent

import (
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/ownership"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// antiEntropyRate bounds the partitions listed plus the records copied, per second and server. The agents share it.
	antiEntropyRate = 4000
	// maxRepairScanCount bounds the concurrent scans for one active server.
	maxRepairScanCount = 8
	// maxIdleScanCount consecutive scans without a missed record end a repair: the server's summaries are wrong.
	maxIdleScanCount = 32
)

var errNoProgress = errors.New("the summaries differ but the listings do not")

// runAntiEntropy compares the agent's own partitions once per interval, and those of other agents less often.
func (a *Agent) runAntiEntropy() {
	var sweepNumber uint64
	for task.Sleep(a.env, clock.AddJitter(a.options.AntiEntropyInterval, a.env.Random())); a.env.Err() == nil; {
		sweepNumber++
		a.sweepPartitions(a.env.Store().Map(), ownership.GetSweepRankLimit(sweepNumber))
		task.Sleep(a.env, clock.AddJitter(a.options.AntiEntropyInterval, a.env.Random()))
	}
}

// sweepPartitions starts a repair of each active server whose summaries differ from their groups', and samples reads.
func (a *Agent) sweepPartitions(clusterMap *cluster.Map, rankLimit int) {
	owned, takenOver := a.roster.SelectPartitions(scan.ListAllPartitions(clusterMap), rankLimit)
	differing := make([][]uint32, len(clusterMap.Servers)) // partitions, by server
	var populated []uint32
	for partition, row := range a.routine.SummarizeInBatches(clusterMap, append(owned, takenOver...), nil) {
		for member, server := range clusterMap.GetGroup(partition) {
			if row.IsOutvoted(member, clusterMap.Thresholds()) {
				differing[server] = append(differing[server], partition)
			}
		}
		if row.CountPopulated() > clusterMap.Faults {
			populated = append(populated, partition)
		}
	}
	for index, server := range clusterMap.Servers {
		watch := a.getWatch(server.ID)
		if watch.isRepairing {
			continue
		}
		watch.backlog = backlogEstimate{}
		if len(differing[index]) > 0 {
			watch.isRepairing = true
			a.env.Go(func() {
				if err := a.repairServer(clusterMap, server, differing[index]); err != nil {
					a.logger.Debug("anti-entropy ended early", "server", server.ID, "error", err)
				}
				watch.isRepairing = false
			})
		}
	}
	a.sampleServers(clusterMap, populated)
}

// serverRepair copies the records that one active server has missed. It stops at the
// first sign that copying has no effect, so a lying server costs little.
type serverRepair struct {
	*scan.Copier
	agent         *Agent
	watch         *watch
	copyCount     int
	idleScanCount int
}

func (a *Agent) repairServer(clusterMap *cluster.Map, server cluster.Server, partitions []uint32) error {
	r := &serverRepair{Copier: a.newSharedCopier(clusterMap, server), agent: a, watch: a.getWatch(server.ID)}
	defer r.Close()
	r.Replicator = a.routine
	r.IsAntiEntropy = true
	r.ReportExcluded = r.trackExcluded
	r.watch.pace.Interval = time.Duration(float64(time.Second/antiEntropyRate) / r.AgentShare)

	owned, takenOver := a.roster.SelectPartitions(task.RotateRandomly(a.env, partitions), a.roster.CountAgents())
	r.watch.backlog = backlogEstimate{partitionCount: len(owned)}
	if err := r.repairPartitions(owned, &r.watch.backlog); err != nil && !errors.Is(err, errNoProgress) {
		return err
	}
	// Working owners have repaired their partitions by now. They also report those backlogs.
	return r.repairPartitions(takenOver, &backlogEstimate{})
}

func (r *serverRepair) repairPartitions(partitions []uint32, backlog *backlogEstimate) error {
	r.idleScanCount = 0
	slots := task.NewVariableSemaphore(r.agent.env, func() int { return min(maxRepairScanCount, r.ScanSlots.GetLimit()) })
	err := task.RunEach(slots, partitions, func(partition uint32) error { return r.repairPartition(partition, backlog) })
	if errors.Is(err, errNoProgress) {
		*backlog = backlogEstimate{}
	}
	return err
}

func (r *serverRepair) repairPartition(partition uint32, backlog *backlogEstimate) error {
	r.watch.pace.Wait(r.agent.env)
	copiedCount := 0
	finishCopy := func(record wire.RecordID, version wire.Version) error {
		if err := r.verifyCopy(record, version); err != nil {
			return err
		}
		backlog.copiedRecordCount++
		copiedCount++
		return nil
	}
	err := r.CopyMissedRecords(partition, scan.CopySteps{
		BeforeCopy: func() error {
			backlog.foundRecordCount++
			r.watch.pace.Wait(r.agent.env)
			return nil
		},
		CopyByVote: func(found verdict.Difference) error {
			version, err := r.CopyRecord(found.Record)
			if err != nil {
				return err
			}
			return finishCopy(found.Record, version)
		},
		AfterBatch: finishCopy,
	})
	if errors.Is(err, scan.ErrTargetFailed) {
		return err
	}
	backlog.finishedPartitionCount++
	backlog.finishedRecordCount += copiedCount
	r.idleScanCount++
	if r.idleScanCount > maxIdleScanCount {
		return errNoProgress
	}
	return nil
}

// verifyCopy checks that the target reports the first, second, fourth copy and so on.
func (r *serverRepair) verifyCopy(record wire.RecordID, version wire.Version) error {
	r.idleScanCount = 0
	r.copyCount++
	if r.copyCount&(r.copyCount-1) != 0 {
		return nil
	}
	if err := r.agent.detector.VerifyStore(r.ClusterMap, r.Target, record, version); err != nil {
		return fmt.Errorf("%w: %w", scan.ErrTargetFailed, err)
	}
	return nil
}

func (r *serverRepair) trackExcluded(excluded []verdict.ExcludedVersions) {
	for _, found := range excluded {
		if r.agent.trackExcludedVersions(r.Target, found) {
			r.idleScanCount-- // Each record pays for one scan, and the removal queue limits their number.
		}
	}
}
