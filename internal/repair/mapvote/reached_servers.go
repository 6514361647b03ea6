package mapvote

import (
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// ShareReachedServers tells the voters which of Parent.Servers have just answered this agent, and returns those that
// any agent has reached within window. That takes B+1 voters, so liars keep no dead server in its groups.
// It returns nil unless D voters answer.
func (v *Vote) ShareReachedServers(hasAnswered []bool, window time.Duration) (isReached []bool) {
	request := wire.VoteRequest{ReachedServers: hasAnswered, ReachedWindow: window}
	replies := v.collectReplies(request, func(*tally) bool { return false }, remote.SilenceTimeout)
	if replies.requireDecision() != nil {
		return nil
	}
	for index := range hasAnswered {
		reportCount := replies.countSupporters(func(reply *wire.VoteReply) bool {
			return index < len(reply.ReachedServers) && reply.ReachedServers[index]
		})
		isReached = append(isReached, reportCount > v.Thresholds.Faults)
	}
	return isReached
}
