package wire

import "testing"

func TestVoteRoundTrip(t *testing.T) {
	ballot, proposal := VoteBallot{Round: 1, Nonce: 2}, []byte("proposal")
	request := &VoteRequest{Ballot: ballot, Proposal: proposal, RejoiningBootID: 3, ReachedServers: []bool{false, true}, ReachedWindow: 4}
	request.AmendmentDigest[0] = 5
	checkRoundTrip(t, []Request{{Kind: KindVote, Vote: request}}, AppendRequest, DecodeRequest)
	reply := &VoteReply{BootID: 3, Promise: ballot, Proposal: proposal, IsComplete: true, ReachedServers: []bool{true}}
	reply.Endorsement = Endorsement{Certificate: []byte{6}, Signature: []byte{7}}
	checkRoundTrip(t, []Reply{{Kind: KindVote, Vote: reply}}, AppendReply, DecodeReply)
}
