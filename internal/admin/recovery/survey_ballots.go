package recovery

import (
	"fmt"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/verdict"
)

// This file is how SettleIDs and Recover store versions.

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
func (g *groupSurvey) chooseInNewBallot(record wire.RecordID, proposal remote.Copy, rule verdict.AdoptionRule) (remote.Copy, error) {
	attempt := scan.Adoption{
		Replicator: g.Replicator, ClusterMap: g.clusterMap, Record: record, Rule: rule,
		MinTerm: g.clusterMap.Recovery.MinTerm(), IsRecovery: g.isRecovery,
	}
	for index, member := range g.servers[:g.GroupSize] {
		if g.hasConfirmedMap(member.ID) && g.isParticipant(index) {
			attempt.Members = append(attempt.Members, member)
		}
	}
	for range maxBallotCount {
		var err error
		proposal, err = attempt.StoreInNewBallot(proposal)
		if err != nil || g.confirmWriteQuorum(record, proposal.Version) {
			return proposal, err
		}
	}
	return proposal, fmt.Errorf("%w: fewer than %d members confirmed version %s", scan.ErrNoWriteQuorum, g.WriteQuorum, proposal.Version)
}

// exceedsChosenETags is the AdoptionRule of the administrator's choice for a suspended record.
//
// A choice replaces any version, but ETags must not fall. Only another choice of the same generation can have
// a higher one, after two runs have signed identical maps. If that is chosen, b+1 of the pages show it or a successor.
func (g *groupSurvey) exceedsChosenETags(pages verdict.PromisedPages, choice wire.Version) bool {
	isHigher := func(listed wire.Version) bool { return choice.ETag().Less(listed.ETag()) }
	return pages.CountListing(isHigher) < g.Vouch
}

// listsNoNewerVersion is the AdoptionRule of a recovery that has too few sources, and may therefore lose writes.
func (g *groupSurvey) listsNoNewerVersion(pages verdict.PromisedPages, adopted wire.Version) bool {
	isNewer := func(listed wire.Version) bool { return adopted.Less(listed) && !g.isOutranked(listed, adopted) }
	return pages.CountListing(isNewer) == 0
}
