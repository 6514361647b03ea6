package repair

import (
	"fmt"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// This file is how Settle and Recover store versions.

// installOnGroup commits a stable version on each participant that lacks it. It returns the members that hold it.
func (g *groupSurvey) installOnGroup(c copies, record wire.RecordID, stable remote.Copy) (holders quorum.Set) {
	g.RunFanOut(remote.FanOut{
		Servers: g.servers[:g.GroupSize],
		GetRequest: func(member int) *wire.Request {
			switch {
			case c[member] == nil || !g.isParticipant(member):
			case !c[member].Committed.Less(stable.Version):
				holders.Add(member)
			default:
				request := remote.NewInstallRequest(g.clusterMap, record, stable)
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
	return holders
}

// maxBallotCount allows for ballots that a concurrent advance of the term has preempted on some members.
const maxBallotCount = 3

// chooseInNewBallot returns proposal with a new ballot, once that version is stable.
func (g *groupSurvey) chooseInNewBallot(record wire.RecordID, proposal remote.Copy, rule adoptionRule) (remote.Copy, error) {
	attempt := adoption{
		Replicator: g.Replicator, clusterMap: g.clusterMap, record: record, rule: rule,
		minTerm: g.clusterMap.Recovery.MinTerm(), isRecovery: g.isRecovery,
	}
	for index, member := range g.servers[:g.GroupSize] {
		if g.hasConfirmedMap(member.ID) && g.isParticipant(index) {
			attempt.members = append(attempt.members, member)
		}
	}
	for range maxBallotCount {
		var err error
		proposal, err = attempt.storeInNewBallot(proposal)
		if err != nil || g.confirmWriteQuorum(record, proposal.Version) {
			return proposal, err
		}
	}
	return proposal, fmt.Errorf("%w: fewer than %d members confirmed version %s", errNoWriteQuorum, g.WriteQuorum, proposal.Version)
}
