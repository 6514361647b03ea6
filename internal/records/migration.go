package records

import (
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file has the rules for a cluster that an earlier release than 0.5.0 has created.

// requireBallots refuses a write of record while the cluster's upgrade is unfinished.
func (e *environment) requireBallots(record wire.RecordID) error {
	client := e.store.coordinator
	if client.Map().UsesBallots() {
		return nil
	}
	// The servers make this read fetch a newer map, if they have one.
	if _, err := e.Read(record, register.ReadOptions{IsRegular: true, OmitsValue: true}); err != nil {
		return err
	}
	if !client.Map().UsesBallots() {
		return fmt.Errorf("%w: %w", register.ErrUnavailable, cluster.ErrUpgradeUnfinished)
	}
	return nil
}

// getStartOfTables returns the argument for proposer.Request.TablesBeginAt. Requests from before the
// activation of ballots have no entry in a request table.
func (w *write) getStartOfTables() time.Time {
	const clockMargin = 24 * time.Hour // A version has its writer's time, and the map the administrator's.
	if clusterMap := w.env.store.coordinator.Map(); clusterMap.BallotEpoch > 1 {
		return clusterMap.BallotTime.Add(clockMargin)
	}
	return time.Time{}
}
