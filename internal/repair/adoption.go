package repair

import (
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// This file adopts unstable versions (docs/recovery.md, "Unstable versions").
//
// A writer in a higher ballot may have excluded such a version, so a copy that bypassed promises could make both
// writes succeed. A copy that obeyed them would be refused by every floor. So repair never copies the version itself.
// It stores the same value and request table in a ballot of its own.

// maxPrepareCount allows for one attempt that learns the members' promises, and for two that meet other writers.
const maxPrepareCount = 4

var errHigherVersion = errors.New("a higher version may have been chosen")

// adoption is one attempt to adopt a version for which a correct server has vouched.
type adoption struct {
	*Replicator
	clusterMap *cluster.Map
	record     wire.RecordID
	members    []cluster.Server // those that may count toward the write quorum
	rule       adoptionRule
	// minTerm may be that of the map only once a write quorum has that map.
	minTerm    uint64
	isRecovery bool // see wire.Request.IsRecovery
}

// storeInNewBallot returns unstable with a new ballot, once a write quorum has acknowledged that version.
// The caller must still show that it is stable, because those acknowledgements were not checked against inspections.
func (a *adoption) storeInNewBallot(unstable remote.Copy) (remote.Copy, error) {
	ballot, err := a.prepareBallot(unstable.Version)
	if err != nil {
		return remote.Copy{}, err
	}
	adopted := unstable
	adopted.Version.RecordBallot = ballot
	request := remote.NewStoreRequest(a.clusterMap, a.record, adopted)
	request.IsRecovery = a.isRecovery
	writeQuorum := a.clusterMap.Thresholds().WriteQuorum
	isStored := func(replies []*wire.Reply) bool { return countReplies(replies) >= writeQuorum }
	if !isStored(a.callMembers(request, isStored, 0)) {
		return remote.Copy{}, fmt.Errorf("%w: fewer than %d members stored version %s in ballot %s",
			errNoWriteQuorum, writeQuorum, adopted.Version, ballot)
	}
	return adopted, nil
}

// prepareBallot returns a ballot above that of version, which a write quorum has promised and in which a.rule holds.
func (a *adoption) prepareBallot(version wire.Version) (wire.RecordBallot, error) {
	thresholds := a.clusterMap.Thresholds()
	ballot := wire.SelectHigherBallot(version.RecordBallot, wire.RecordBallot{Term: max(a.minTerm, wire.FirstTerm)})
	checkReplies := func(replies []*wire.Reply) error {
		pages, count := selectPromisedPages(replies, ballot)
		switch {
		case count < thresholds.WriteQuorum:
			return fmt.Errorf("%w: %d members promised ballot %s, expected at least %d", errNoWriteQuorum, count, ballot, thresholds.WriteQuorum)
		case !a.rule(pages, version):
			return errHigherVersion
		}
		return nil
	}
	isPrepared := func(replies []*wire.Reply) bool { return checkReplies(replies) == nil }
	for attempt := 1; ; attempt++ {
		ballot = wire.RecordBallot{Term: ballot.Term, Round: ballot.Round + 1, Nonce: max(a.env.Random(), 1)}
		request := &wire.Request{Kind: wire.KindPrepare, Map: a.clusterMap.ID(), Record: a.record, Minimum: ballot}
		replies := a.callMembers(request, isPrepared, time.Duration(attempt-1)*remote.SilenceTimeout)
		err := checkReplies(replies)
		if err == nil || attempt == maxPrepareCount || countReplies(replies) < thresholds.WriteQuorum {
			return ballot, err
		}
		ballot = register.ComputeContention(listPromises(replies), ballot, thresholds).Highest
	}
}

// callMembers returns each member's reply or nil. Once a write quorum has answered, it waits at most gracePeriod.
func (a *adoption) callMembers(request *wire.Request, isComplete func([]*wire.Reply) bool, gracePeriod time.Duration) []*wire.Reply {
	replies := make([]*wire.Reply, len(a.members))
	a.RunFanOut(remote.FanOut{
		Servers:      a.members,
		GetRequest:   func(int) *wire.Request { return new(*request) },
		HandleReply:  func(index int, reply *wire.Reply) { replies[index] = reply },
		IsComplete:   func() bool { return isComplete(replies) },
		IsSufficient: func() bool { return countReplies(replies) >= a.clusterMap.Thresholds().WriteQuorum },
		GracePeriod:  gracePeriod,
	})
	return replies
}

func countReplies(replies []*wire.Reply) int { return len(listPromises(replies)) }

func listPromises(replies []*wire.Reply) (promises []wire.RecordBallot) {
	for _, reply := range replies {
		if reply != nil {
			promises = append(promises, reply.Promise)
		}
	}
	return promises
}
