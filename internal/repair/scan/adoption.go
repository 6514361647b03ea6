package scan

import (
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/verdict"
)

// This file adopts unstable versions (docs/recovery.md, "Unstable versions").
//
// A writer in a higher ballot may have excluded such a version, so a copy that bypassed promises could make both
// writes succeed. A copy that obeyed them would be refused by every floor. So repair never copies the version itself.
// It stores the same value and request table in a ballot of its own.

// maxPrepareCount allows for one attempt that learns the members' promises, and for two that meet other writers.
const maxPrepareCount = 4

var errHigherVersion = errors.New("a higher version may have been chosen")

// Adoption is one attempt to adopt a version for which a correct server has vouched.
type Adoption struct {
	*Replicator
	ClusterMap *cluster.Map
	Record     wire.RecordID
	Members    []cluster.Server // those that may count toward the write quorum
	Rule       verdict.AdoptionRule
	// MinTerm may be that of the map only once a write quorum has that map.
	MinTerm    uint64
	IsRecovery bool // see wire.Request.IsRecovery
}

// StoreInNewBallot sends unstable to the members in a new ballot, and returns that version.
// The caller must still show that it is stable.
func (a *Adoption) StoreInNewBallot(unstable remote.Copy) (remote.Copy, error) {
	ballot, err := a.prepareBallot(unstable.Version)
	if err != nil {
		return remote.Copy{}, err
	}
	adopted := unstable
	adopted.Version.RecordBallot = ballot
	request := remote.NewStoreRequest(a.ClusterMap, a.Record, adopted)
	request.IsRecovery = a.IsRecovery
	a.callMembers(request)
	return adopted, nil
}

// prepareBallot returns a ballot above that of version, which a write quorum has promised and in which a.rule holds.
// While attempts remain, it requires the promise of every member that answers, because liars may refuse the Store.
func (a *Adoption) prepareBallot(version wire.Version) (wire.RecordBallot, error) {
	thresholds := a.ClusterMap.Thresholds()
	ballot := wire.SelectHigherBallot(version.RecordBallot, wire.RecordBallot{Term: max(a.MinTerm, wire.FirstTerm)})
	for attempt := 1; ; attempt++ {
		ballot = wire.RecordBallot{Term: ballot.Term, Round: ballot.Round + 1, Nonce: max(a.env.Random(), 1)}
		replies := a.callMembers(&wire.Request{Kind: wire.KindPrepare, Map: a.ClusterMap.ID(), Record: a.Record, Minimum: ballot})
		var pages verdict.PromisedPages
		var promises []wire.RecordBallot
		for _, reply := range replies {
			promises = append(promises, reply.Promise)
			if reply.Promise == ballot {
				pages = append(pages, reply)
			}
		}
		switch {
		case len(pages) < len(replies) && attempt < maxPrepareCount:
			ballot = register.ComputeContention(promises, ballot, thresholds).Highest
		case len(pages) < thresholds.WriteQuorum:
			return ballot, fmt.Errorf("%w: %d members promised ballot %s, expected at least %d",
				ErrNoWriteQuorum, len(pages), ballot, thresholds.WriteQuorum)
		case !a.Rule(pages, version):
			return ballot, errHigherVersion
		default:
			return ballot, nil
		}
	}
}

// callMembers returns the replies of the members that have executed request.
func (a *Adoption) callMembers(request *wire.Request) (replies []*wire.Reply) {
	a.RunFanOut(remote.FanOut{
		Servers:    a.Members,
		GetRequest: func(int) *wire.Request { return new(*request) },
		HandleReply: func(_ int, reply *wire.Reply) {
			if reply != nil {
				replies = append(replies, reply)
			}
		},
		IsSufficient: func() bool { return len(replies) >= a.ClusterMap.Thresholds().WriteQuorum },
		GracePeriod:  remote.CallTimeout,
	})
	return replies
}
