package recovery

import (
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
)

// This file is how SettleIDs and Recover store versions under a map without ballots.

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
		return 0, fmt.Errorf("%w: fewer than %d members confirmed version %s", scan.ErrNoWriteQuorum, g.WriteQuorum, version)
	}
	return g.commitOnGroup(c, record, version, holders)
}

// commitOnGroup commits a stable version, and returns those of holders that have confirmed that.
func (g *groupSurvey) commitOnGroup(c copies, record wire.RecordID, version wire.Version, holders quorum.Set) (quorum.Set, error) {
	uncommitted := slices.DeleteFunc(slices.Collect(holders.All), func(member int) bool { return !c[member].Committed.Less(version) })
	err := task.RunEach(task.NewSemaphore(g.env, g.GroupSize), uncommitted, func(member int) error {
		g.SendCommit(g.clusterMap, g.servers[member], record, version)
		// An active member is not activated, and so needs no confirmation.
		if c[member].State != wire.StateActive && g.ConfirmCommit(g.clusterMap, g.servers[member], record, version) != nil {
			holders.Remove(member)
		}
		return nil
	})
	return holders, err
}
