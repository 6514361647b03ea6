package scan

import (
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// This file copies versions under a map without ballots. No server has promises then, so a Store copies any version.

// SendCommit sends a Commit, which has no reply.
func (r *Replicator) SendCommit(clusterMap *cluster.Map, server cluster.Server, record wire.RecordID, version wire.Version) {
	r.env.Send(server, &wire.Request{Kind: wire.KindCommit, Map: clusterMap.ID(), Record: record, Version: version}, remote.CallTimeout, nil)
}

// ConfirmCommit repeats a Commit that was already sent until server reports it. It must precede an activation.
//
// While version is only pending, the server excludes the lower versions that it has lost. A read that
// began before version was stable may already have excluded version itself, and would then miss them all.
func (r *Replicator) ConfirmCommit(clusterMap *cluster.Map, server cluster.Server, record wire.RecordID, version wire.Version) error {
	for _, delay := range []time.Duration{0, time.Millisecond, 20 * time.Millisecond, 200 * time.Millisecond} {
		if delay > 0 { // A Commit has no reply, and an immediate Fetch may overtake it again.
			task.Sleep(r.env, delay)
		}
		reply, err := r.Call(server, &wire.Request{Kind: wire.KindFetch, Map: clusterMap.ID(), Record: record, Versions: []wire.Version{version}})
		if err != nil {
			return fmt.Errorf("%w: %w", ErrTargetFailed, err)
		}
		if !reply.Committed.Less(version) {
			return nil
		}
		r.SendCommit(clusterMap, server, record, version)
	}
	return fmt.Errorf("%w: server %s does not commit version %s", ErrTargetFailed, server.ID, version)
}

// StoreVouchedVersions stores the vouched versions above floor on the target. They stay
// pending, because no quorum is known to hold them. It returns ErrUndecided if it cannot get a value.
func (c *Copier) StoreVouchedVersions(found verdict.Difference, floor wire.Version) error {
	for _, version := range found.Vouched {
		if !floor.Less(version) {
			continue
		}
		fetched, err := c.FetchFromGroup(found.Record, version)
		if err != nil {
			return err
		}
		if err := c.uploadCopy(remote.NewStoreRequest(c.ClusterMap, found.Record, fetched)); err != nil {
			return err
		}
	}
	return nil
}

// SpreadPartialWrites copies a crashed writer's vouched version, which the read that returned current has excluded.
// Once too few members exclude it, another read completes and commits it.
func (c *Copier) SpreadPartialWrites(found verdict.Difference, current wire.Version) (wire.Version, error) {
	if !slices.ContainsFunc(found.Vouched, current.Less) {
		return current, nil
	}
	if err := c.StoreVouchedVersions(found, current); err != nil {
		return current, err
	}
	return c.CopyRecord(found.Record)
}
