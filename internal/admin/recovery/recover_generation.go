package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/cluster"
)

// errNeedsGeneration ends the first pass over a partition whose recovery may lose writes.
var errNeedsGeneration = errors.New("the partition needs a new generation")

// requireGeneration precedes any step that may lose a write of the partition.
func (p *partitionRecovery) requireGeneration() error {
	restartedIDs := p.selectIDs(func(index int) bool { return !p.isParticipant(index) })
	switch {
	case p.recovery.options.IsDryRun:
		return nil
	case len(restartedIDs) > 0:
		// It may have changed its disk, and the former one would return with this run's epoch.
		p.recovery.addFailedServers(restartedIDs)
		return fmt.Errorf("%s started or restarted during the run", strings.Join(restartedIDs, ", "))
	}
	if err := p.checkSuspension(); err != nil || p.recovery.hasGeneration {
		return err
	}
	return errNeedsGeneration
}

// recoverInNewGeneration suspends and recovers the groups that the first pass has deferred.
//
// The generation ends the calls of clients that may have read a lost version. The minimum epochs shut out the
// data directories that may still hold one: each server that takes part has listed its copies under the first
// pass's map, which this run has signed, so a directory with an older map is a snapshot or has been absent.
func (r *recovery) recoverInNewGeneration(groups []*groupSurvey) error {
	var partitions []uint32
	serverIDs := map[string]bool{}
	for _, group := range groups {
		partitions = append(partitions, group.partition)
		for _, server := range group.servers {
			serverIDs[server.ID] = true
		}
	}
	slices.Sort(partitions)
	err := r.startEpoch(partitions, func(next *cluster.Map) {
		next.Recovery.MinGeneration = next.Epoch
		next.Recovery.RecoveredEpoch = next.Epoch
		next.Recovery.AddRecoveryIDs(r.env.Random())
		next.Recovery.SuspendPartitions(partitions)
		minEpochs := map[string]uint64{}
		for id := range serverIDs {
			minEpochs[id] = r.clusterMap.Epoch
			if slices.Contains(r.options.IgnoredIDs, id) {
				minEpochs[id] = next.Epoch
			}
		}
		next.Recovery.RaiseMinEpochs(minEpochs)
	})
	if err != nil {
		return err
	}
	r.hasGeneration = true
	r.recoverPartitions(partitions)
	return nil
}
