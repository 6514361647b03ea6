// Package mapvote decides the successor of a cluster map by single-decree Paxos among the sites (docs/map-vote.md).
//
// The vote only prevents forks, which stop the service. No promise about records depends on it.
package mapvote

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

const (
	// maxRoundStep bounds how far the rounds that up to B voters report can raise the next ballot.
	maxRoundStep = 1 << 16
	// The random delay before a further ballot doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 2 * time.Second
)

// ErrStalled means that too few voters have taken part before the timeout.
var ErrStalled = errors.New("the vote on the next map is stalled")

// Vote is one host's part in the vote on the successor of Parent.
type Vote struct {
	Parent     *cluster.Map
	Voters     []cluster.Server // the caller may change their addresses
	Thresholds quorum.VoteThresholds
	// CountsIncompleteVoters is for the administrator, who has heard a write quorum of every group.
	// Waiting could recover no lost vote then, and a recovery must work after the loss of any disks.
	CountsIncompleteVoters bool
	// IsStopped, if set, reports that a voter never answers again. It then supports every ballot.
	IsStopped func(cluster.Server) bool
	// Endorsements are those of the amendment that Decide has returned.
	Endorsements []signing.Signature

	env    remote.Environment
	caller *remote.Caller
	round  uint64 // that of the next ballot, minus one
}

// New returns the vote on the successor of parent, which is the map in env's store.
// It has its own Caller, so that its requests to a slow server do not keep the decided map from that server.
func New(env remote.Environment, parent *cluster.Map) *Vote {
	voters := parent.ListVoters()
	thresholds := parent.Thresholds().GetVoteThresholds(len(voters))
	return &Vote{Parent: parent, Voters: voters, Thresholds: thresholds, env: env, caller: remote.NewCaller(env)}
}

// Signer returns the signed document of a proposal, or an error if this host could not publish its draft.
type Signer func(cluster.Proposal) ([]byte, error)

// Decide returns the decided draft. That is ownDraft, unless an earlier proposal may have been decided.
// If ownDraft is nil, it only finishes an open vote, and returns nil if there is none.
//
// It fails with cluster.ErrConflict once the store has a later map than Parent.
func (v *Vote) Decide(ownDraft []byte, sign Signer, timeout time.Duration) (draft []byte, err error) {
	deadline := v.env.Now() + timeout
	for maxDelay := minRetryDelay; ; maxDelay = min(2*maxDelay, maxRetryDelay) {
		if draft, err = v.runBallot(ownDraft, sign); !errors.Is(err, ErrStalled) {
			return draft, err
		}
		task.Sleep(v.env, time.Duration(v.env.Random()%uint64(maxDelay)))
		v.caller.ExchangeMaps(v.Voters)
		switch epoch := v.env.Store().Map().Epoch; {
		case v.env.Err() != nil:
			return nil, v.env.Err()
		case epoch != v.Parent.Epoch:
			return nil, fmt.Errorf("%w: the cluster has epoch %d, expected %d", cluster.ErrConflict, epoch, v.Parent.Epoch)
		case v.env.Now() >= deadline:
			return nil, err
		}
	}
}

// runBallot runs both phases once.
func (v *Vote) runBallot(ownDraft []byte, sign Signer) (draft []byte, err error) {
	ballot := wire.VoteBallot{Round: v.round + 1, Nonce: v.env.Random()}
	promises := v.collectReports(ballot)
	if err := promises.requireReports(); err != nil {
		v.raiseRound(ballot, promises)
		return nil, err
	}
	if draft = promises.findOpenProposal().Draft; draft == nil {
		draft = ownDraft
	}
	if draft == nil {
		return nil, nil
	}
	signed, err := sign(v.Parent.NewProposal(ballot, draft))
	if err != nil {
		return nil, err
	}
	request := wire.VoteRequest{Ballot: ballot, Proposal: signed}
	var isAmendment bool
	request.AmendmentDigest, isAmendment = cluster.HashAmendmentDraft(draft)
	// The liars among the first D voters may send invalid endorsements.
	acceptances := v.collectReplies(request, func(*tally) bool { return !isAmendment }, remote.SilenceTimeout)
	v.Endorsements = acceptances.listEndorsements()
	v.raiseRound(ballot, acceptances)
	if err := acceptances.requireDecision(); err != nil {
		return nil, err
	}
	return draft, nil
}

// raiseRound lets the next ballot exceed ballot and the reported promises. A round that B+1 voters have reached
// is genuine. A higher one may be a liar's, which could exhaust the rounds, so it counts only up to maxRoundStep more.
func (v *Vote) raiseRound(ballot wire.VoteBallot, replies *tally) {
	var rounds []uint64
	for _, reply := range replies.byVoter {
		if reply != nil {
			rounds = append(rounds, reply.Promise.Round)
		}
	}
	slices.Sort(rounds)
	genuine := ballot.Round
	if index := len(rounds) - 1 - v.Thresholds.Faults; index >= 0 {
		genuine = max(genuine, rounds[index])
	}
	genuine = min(genuine, math.MaxUint64-1-maxRoundStep) // More than B liars stall the vote, without an overflow.
	v.round = min(slices.Max(append(rounds, genuine)), genuine+maxRoundStep)
}

// HasOpenProposal reports whether the voters that answer show a proposal which may have been decided.
func (v *Vote) HasOpenProposal() bool {
	return v.collectReports(wire.VoteBallot{}).findOpenProposal().Draft != nil
}

// RejoinVoters makes the incomplete voters complete, if enough others report the state of the vote.
// It reads their boot IDs before those reports, which therefore include every vote from before the loss of their disks.
// It omits the voters that answer more than gracePeriod after the first D.
func (v *Vote) RejoinVoters(gracePeriod time.Duration) {
	earlier := v.collectReplies(wire.VoteRequest{}, func(*tally) bool { return false }, gracePeriod).byVoter
	isIncomplete := func(reply *wire.VoteReply) bool { return reply != nil && !reply.IsComplete }
	if !slices.ContainsFunc(earlier, isIncomplete) {
		return
	}
	reports := v.collectReplies(wire.VoteRequest{}, (*tally).hasEnoughCompleteVoters, gracePeriod)
	if !reports.hasEnoughCompleteVoters() {
		return
	}
	highest, signed := reports.findHighestProposal()
	v.caller.RunFanOut(remote.FanOut{
		Servers: v.Voters,
		GetRequest: func(index int) *wire.Request {
			if !isIncomplete(earlier[index]) {
				return nil
			}
			vote := &wire.VoteRequest{Ballot: highest.Ballot, Proposal: signed, RejoiningBootID: earlier[index].BootID}
			return &wire.Request{Kind: wire.KindVote, Map: v.Parent.ID(), Vote: vote}
		},
		HandleReply:  func(int, *wire.Reply) {},
		IsSufficient: func() bool { return true },
		GracePeriod:  gracePeriod,
	})
}

// collectReports waits for more than D voters only if their reports may show or refute an open proposal.
func (v *Vote) collectReports(ballot wire.VoteBallot) *tally {
	isVoteEmpty := func(t *tally) bool {
		return t.countCompleteVoters() >= v.Thresholds.Complete && t.findOpenProposal().Draft == nil
	}
	return v.collectReplies(wire.VoteRequest{Ballot: ballot}, isVoteEmpty, remote.SilenceTimeout)
}

// collectReplies sends vote to every voter, and returns once isComplete accepts the replies of D supporters.
// Otherwise it waits up to gracePeriod for the other voters that are not silent.
func (v *Vote) collectReplies(vote wire.VoteRequest, isComplete func(*tally) bool, gracePeriod time.Duration) *tally {
	replies := &tally{Vote: v, ballot: vote.Ballot, byVoter: make([]*wire.VoteReply, len(v.Voters))}
	replies.proposals = map[string]cluster.Proposal{}
	hasDecision := func() bool { return replies.countSupporters(nil) >= v.Thresholds.Decision }
	v.caller.RunFanOut(remote.FanOut{
		Servers: v.Voters,
		GetRequest: func(index int) *wire.Request {
			if v.isStopped(index) {
				return nil
			}
			return &wire.Request{Kind: wire.KindVote, Map: v.Parent.ID(), Vote: &vote}
		},
		HandleReply: func(index int, reply *wire.Reply) {
			if reply != nil {
				replies.byVoter[index] = reply.Vote
			}
		},
		IsComplete:    func() bool { return hasDecision() && isComplete(replies) },
		IsSufficient:  hasDecision,
		GracePeriod:   gracePeriod,
		EndsAtSilence: true,
	})
	return replies
}

func (v *Vote) isStopped(index int) bool { return v.IsStopped != nil && v.IsStopped(v.Voters[index]) }
