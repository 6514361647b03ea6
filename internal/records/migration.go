package records

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/protocol/auxiliary"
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

// findFrozenCopy looks for a copy of the request that took effect before the activation of ballots,
// and so has no entry in the request table.
func (w *write) findFrozenCopy() (version wire.Version, isFound bool, err error) {
	client := w.env.store.coordinator
	if w.RequestID == "" || !client.Map().HasFrozenLogs() {
		return version, false, nil
	}
	request := auxiliary.Request{Record: w.id, Expected: w.Condition.OnlyVersion}
	logIDs := request.ListLogIDs()
	logs := make([]register.ReadResult, len(logIDs))
	reads, ctx := errgroup.WithContext(coordinator.WithTrace(w.env.ctx, nil))
	for index, id := range logIDs {
		reads.Go(func() (err error) {
			logs[index], err = client.Read(ctx, id, register.ReadOptions{IsRegular: true})
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return version, false, err
	}
	for _, identity := range w.listIdentities() {
		request.ID = w.computeLogTag(identity)
		for _, log := range logs {
			version, isFound, logErr := request.FindInLog(log)
			if isFound {
				return version, true, nil
			}
			err = cmp.Or(err, logErr)
		}
	}
	if err != nil {
		err = register.SetOutcome(register.ErrOutcomeUnknown, err)
	}
	return version, false, err
}

// computeLogTag returns the ID of a request in the logs of the auxiliary registers.
func (w *write) computeLogTag(identity string) uint64 {
	digest := w.env.store.keyring.GetRecordID(identity)
	return binary.BigEndian.Uint64(digest[:])
}

// getStartOfTables returns the argument for proposer.Request.TablesBeginAt. Until their deletion, the logs
// of the auxiliary registers have the requests from before that time.
func (w *write) getStartOfTables() time.Time {
	const clockMargin = 24 * time.Hour // A version has its writer's time, and the map the administrator's.
	if clusterMap := w.env.store.coordinator.Map(); clusterMap.HasDeletedRegisters() {
		return clusterMap.BallotTime.Add(clockMargin)
	}
	return time.Time{}
}
