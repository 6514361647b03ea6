package wire

import "testing"

func TestVoteRoundTrip(t *testing.T) {
	ballot, proposal := VoteBallot{Round: 1, Nonce: 2}, []byte("proposal")
	request := &VoteRequest{Ballot: ballot, Proposal: proposal, RejoiningBootID: 3}
	checkRoundTrip(t, []Request{{Kind: KindVote, Vote: request}}, AppendRequest, DecodeRequest)
	reply := &VoteReply{BootID: 3, Promise: ballot, Proposal: proposal, IsComplete: true}
	checkRoundTrip(t, []Reply{{Kind: KindVote, Vote: reply}}, AppendReply, DecodeReply)
}
