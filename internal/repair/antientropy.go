package repair

import (
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/ownership"
	"pickett.example/maskstore/internal/repair/task"
)

const (
	// antiEntropyRate bounds the partitions listed plus the records copied, per second and agent.
	antiEntropyRate = 1000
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
		if clusterMap := a.env.Store().Map(); !clusterMap.UsesBallots() {
			a.sweepOpenProposals(clusterMap)
		}
		sweepNumber++
		a.sweepPartitions(a.env.Store().Map(), ownership.GetSweepRankLimit(sweepNumber))
		task.Sleep(a.env, clock.AddJitter(a.options.AntiEntropyInterval, a.env.Random()))
	}
}

// sweepPartitions starts a repair of each active server whose summaries differ from their groups', and samples reads.
func (a *Agent) sweepPartitions(clusterMap *cluster.Map, rankLimit int) {
	owned, takenOver := a.roster.SelectPartitions(listAllPartitions(clusterMap), rankLimit)
	differing := make([][]uint32, len(clusterMap.Servers)) // partitions, by server
	var populated []uint32
	for partition, row := range a.summarizeInBatches(clusterMap, append(owned, takenOver...), nil) {
		for member, server := range clusterMap.GetGroup(partition) {
			if row.isOutvoted(member, clusterMap.Thresholds()) {
				differing[server] = append(differing[server], partition)
			}
		}
		if row.countPopulated() > clusterMap.Faults {
			populated = append(populated, partition)
		}
	}
	for index, server := range clusterMap.Servers {
		if watch := a.getWatch(server.ID); len(differing[index]) > 0 && !watch.isRepairing {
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

// repairServer copies the records that an active server missed. It stops at the
// first sign that copying has no effect, so a lying server costs little.
func (a *Agent) repairServer(clusterMap *cluster.Map, server cluster.Server, partitions []uint32) error {
	copier := a.newSharedCopier(clusterMap, server)
	defer copier.close()
	copier.isAntiEntropy = true
	copyCount, idleScanCount := 0, 0
	copier.reportExcluded = func(excluded []excludedVersions) {
		for _, found := range excluded {
			if a.trackExcludedVersions(server, found) {
				idleScanCount-- // Each record pays for one scan, and the removal queue limits their number.
			}
		}
	}
	copyRecord := func(found difference) error {
		a.pace.Wait(a.env)
		version, err := copier.copyRecord(found.record)
		if err == nil && !clusterMap.UsesBallots() {
			version, err = copier.spreadPartialWrites(found, version)
		}
		if err != nil {
			return err
		}
		idleScanCount = 0
		if copyCount++; copyCount&(copyCount-1) != 0 {
			return nil
		}
		if err := a.detector.VerifyStore(clusterMap, server, found.record, version); err != nil {
			return fmt.Errorf("%w: %w", errTargetFailed, err)
		}
		return nil
	}
	slots := task.NewVariableSemaphore(a.env, func() int { return min(maxRepairScanCount, copier.scanSlots.GetLimit()) })
	// The other agents' partitions come last, so that working owners have repaired them by then.
	owned, takenOver := a.roster.SelectPartitions(task.RotateRandomly(a.env, partitions), a.roster.CountAgents())
	return task.RunEach(slots, append(owned, takenOver...), func(partition uint32) error {
		a.pace.Wait(a.env)
		if err := copier.copyMissedRecords(partition, copyRecord); errors.Is(err, errTargetFailed) {
			return err
		}
		if idleScanCount++; idleScanCount > maxIdleScanCount {
			return errNoProgress
		}
		return nil
	})
}
