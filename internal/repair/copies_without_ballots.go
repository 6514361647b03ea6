package repair

import (
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

// This file copies versions under a map without ballots. No server has promises then, so a Store copies any version.

func (r *Replicator) sendCommit(clusterMap *cluster.Map, server cluster.Server, record wire.RecordID, version wire.Version) {
	r.env.Send(server, &wire.Request{Kind: wire.KindCommit, Map: clusterMap.ID(), Record: record, Version: version}, remote.CallTimeout, nil)
}

// confirmCommit repeats a Commit that was already sent until server reports it. It must precede an activation.
//
// While version is only pending, the server excludes the lower versions that it has lost. A read that
// began before version was stable may already have excluded version itself, and would then miss them all.
func (r *Replicator) confirmCommit(clusterMap *cluster.Map, server cluster.Server, record wire.RecordID, version wire.Version) error {
	for _, delay := range []time.Duration{0, time.Millisecond, 20 * time.Millisecond, 200 * time.Millisecond} {
		if delay > 0 { // A Commit has no reply, and an immediate Fetch may overtake it again.
			task.Sleep(r.env, delay)
		}
		reply, err := r.Call(server, &wire.Request{Kind: wire.KindFetch, Map: clusterMap.ID(), Record: record, Versions: []wire.Version{version}})
		if err != nil {
			return fmt.Errorf("%w: %w", errTargetFailed, err)
		}
		if !reply.Committed.Less(version) {
			return nil
		}
		r.sendCommit(clusterMap, server, record, version)
	}
	return fmt.Errorf("%w: server %s does not commit version %s", errTargetFailed, server.ID, version)
}

// storeVouchedVersions stores the vouched versions above floor on the target. They stay
// pending, because no quorum is known to hold them. It returns errUndecided if it cannot get a value.
func (c *copier) storeVouchedVersions(found difference, floor wire.Version) error {
	for _, version := range found.vouched {
		if !floor.Less(version) {
			continue
		}
		fetched, err := c.fetchFromGroup(found.record, version)
		if err != nil {
			return err
		}
		if err := c.uploadCopy(remote.NewStoreRequest(c.clusterMap, found.record, fetched)); err != nil {
			return err
		}
	}
	return nil
}

// spreadPartialWrites copies a crashed writer's vouched version, which the read that returned current has excluded.
// Once too few members exclude it, another read completes and commits it.
func (c *copier) spreadPartialWrites(found difference, current wire.Version) (wire.Version, error) {
	if !slices.ContainsFunc(found.vouched, current.Less) {
		return current, nil
	}
	if err := c.storeVouchedVersions(found, current); err != nil {
		return current, err
	}
	return c.copyRecord(found.record)
}

// storeOnGroup stores a version on the members whose copies lack it, and commits it once it is stable.
// It returns the members that hold it. None may be activated after an error: it would exclude the lower
// versions that it has lost, while a read could still exclude this one.
func (g *groupSurvey) storeOnGroup(c copies, record wire.RecordID, stored remote.Copy) (holders quorum.Set, err error) {
	version := stored.Version
	members := g.servers[:g.GroupSize]
	g.RunFanOut(remote.FanOut{
		Servers: members,
		GetRequest: func(member int) *wire.Request {
			switch {
			case c[member] == nil || !g.isParticipant(member):
			case c.holdsUnmarked(member, version):
				holders.Add(member)
			default:
				request := remote.NewStoreRequest(g.clusterMap, record, stored)
				request.IsRecovery = g.isRecovery
				return request
			}
			return nil
		},
		HandleReply: func(member int, reply *wire.Reply) {
			if reply != nil {
				holders.Add(member)
			}
		},
	})
	if !g.isKnownStable(c, version) && !g.confirmWriteQuorum(record, version) {
		return 0, fmt.Errorf("%w: fewer than %d members confirmed version %s", errNoWriteQuorum, g.WriteQuorum, version)
	}
	return g.commitOnGroup(c, record, version, holders)
}

// commitOnGroup commits a stable version, and returns those of holders that have confirmed that.
func (g *groupSurvey) commitOnGroup(c copies, record wire.RecordID, version wire.Version, holders quorum.Set) (quorum.Set, error) {
	uncommitted := slices.DeleteFunc(slices.Collect(holders.All), func(member int) bool { return !c[member].Committed.Less(version) })
	err := task.RunEach(task.NewSemaphore(g.env, g.GroupSize), uncommitted, func(member int) error {
		g.sendCommit(g.clusterMap, g.servers[member], record, version)
		// An active member is not activated, and so needs no confirmation.
		if c[member].State != wire.StateActive && g.confirmCommit(g.clusterMap, g.servers[member], record, version) != nil {
			holders.Remove(member)
		}
		return nil
	})
	return holders, err
}
