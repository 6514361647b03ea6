package mapvote

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/protocol/wire"
)

// tally has the replies to one request of a Vote.
type tally struct {
	*Vote
	ballot  wire.VoteBallot   // zero if the request only asks for reports
	byVoter []*wire.VoteReply // nil without a reply
	// proposals has each distinct reported document. An invalid one maps to the zero Proposal.
	proposals map[string]cluster.Proposal
}

// getProposal verifies each document only once.
func (t *tally) getProposal(reply *wire.VoteReply) cluster.Proposal {
	proposal, isParsed := t.proposals[string(reply.Proposal)]
	if !isParsed {
		proposal, _ = t.Parent.ParseProposal(reply.Proposal)
		// A liar could otherwise have the proposal of a stolen certificate decided.
		if agent := proposal.Agent; agent != nil && (t.env.Store().IsRevoked(*agent) || agent.CheckValidity(time.Now()) != nil) {
			proposal = cluster.Proposal{}
		}
		t.proposals[string(reply.Proposal)] = proposal
	}
	return proposal
}

// isSupporter reports whether the voter has promised the ballot, and accepted its proposal if the request had one.
func (t *tally) isSupporter(index int) bool {
	reply := t.byVoter[index]
	return t.isStopped(index) || reply != nil && (reply.Promise == t.ballot || t.ballot == wire.VoteBallot{})
}

// countSupporters counts only those whose reply isCounted accepts, unless that is nil.
func (t *tally) countSupporters(isCounted func(*wire.VoteReply) bool) (count int) {
	for index, reply := range t.byVoter {
		if t.isSupporter(index) && (isCounted == nil || reply != nil && isCounted(reply)) {
			count++
		}
	}
	return count
}

func (t *tally) requireDecision() error {
	count := t.countSupporters(nil)
	if count >= t.Thresholds.Decision {
		return nil
	}
	var missingIDs []string
	for index, voter := range t.Voters {
		if !t.isSupporter(index) {
			missingIDs = append(missingIDs, voter.ID)
		}
	}
	return fmt.Errorf("%w: %d of %d sites have voted in epoch %d, expected at least %d; no vote from %s",
		ErrStalled, count, len(t.Voters), t.Parent.Epoch, t.Thresholds.Decision, strings.Join(missingIDs, ", "))
}

func (t *tally) countCompleteVoters() int {
	return t.countSupporters(func(reply *wire.VoteReply) bool { return reply.IsComplete })
}

func (t *tally) hasEnoughCompleteVoters() bool {
	return t.CountsIncompleteVoters || t.countCompleteVoters() >= t.Thresholds.Complete
}

// requireReports returns nil if the replies show every proposal that a lower ballot may decide.
func (t *tally) requireReports() error {
	if err := t.requireDecision(); err != nil || t.hasEnoughCompleteVoters() {
		return err
	}
	return fmt.Errorf("%w: fewer than %d sites have kept their votes of epoch %d",
		ErrStalled, t.Thresholds.Complete, t.Parent.Epoch)
}

// findHighestProposal returns the validly signed proposal with the highest ballot, or the zero Proposal.
func (t *tally) findHighestProposal() (highest cluster.Proposal, signed []byte) {
	for _, reply := range t.byVoter {
		if reply != nil && t.getProposal(reply).Ballot.Compare(highest.Ballot) > 0 {
			highest, signed = t.getProposal(reply), reply.Proposal
		}
	}
	return highest, signed
}

// findOpenProposal is findHighestProposal, unless too many voters lack that draft for it to be decided.
// A liar therefore cannot revive the proposal of a command that was interrupted long ago.
func (t *tally) findOpenProposal() cluster.Proposal {
	highest, _ := t.findHighestProposal()
	lacksDraft := func(reply *wire.VoteReply) bool {
		return reply.IsComplete && !bytes.Equal(t.getProposal(reply).Draft, highest.Draft)
	}
	if t.countSupporters(lacksDraft) >= t.Thresholds.Refutation {
		return cluster.Proposal{}
	}
	return highest
}

func (t *tally) listEndorsements() (endorsements []signing.Signature) {
	for _, reply := range t.byVoter {
		if reply != nil && len(reply.Endorsement.Certificate) > 0 {
			endorsement := reply.Endorsement
			endorsements = append(endorsements, signing.Signature{Certificate: endorsement.Certificate, Signature: endorsement.Signature})
		}
	}
	return endorsements
}
