package wire

import (
	"cmp"
	"time"
)

// MaxProposalBytes bounds a signed proposal, which contains one map.
const MaxProposalBytes = 5 << 20

// VoteBallot orders the attempts to decide the successor of one map.
type VoteBallot struct {
	Round uint64 `json:"round,string"`
	Nonce uint64 `json:"nonce,string"` // drawn by the proposer
}

// Compare orders ballots by Round and Nonce.
func (b VoteBallot) Compare(other VoteBallot) int {
	return cmp.Or(cmp.Compare(b.Round, other.Round), cmp.Compare(b.Nonce, other.Nonce))
}

// VoteRequest is a step of the vote on the successor of Request.Map (docs/map-vote.md).
// The zero VoteRequest only asks for the server's state.
type VoteRequest struct {
	// Ballot becomes the server's promise, unless that is higher.
	Ballot VoteBallot
	// Proposal, unless it is empty, is signed for Ballot. The server accepts it if it promises Ballot.
	Proposal []byte
	// AmendmentDigest, unless it is zero, asks a server that accepts Proposal to endorse the amendment in it.
	AmendmentDigest [32]byte
	// RejoiningBootID, if it is the server's boot ID, makes the server a complete voter that has accepted Proposal.
	RejoiningBootID uint64
	// ReachedServers is empty, or parallel to the map's servers. It marks those that have just answered the sender.
	ReachedServers []bool
	// ReachedWindow, with ReachedServers, is how far back the same field of the reply reaches.
	ReachedWindow time.Duration
}

// VoteReply is a server's state after a VoteRequest.
type VoteReply struct {
	BootID  uint64
	Promise VoteBallot
	// Proposal is the last that the server has accepted. It is omitted if the request had one.
	Proposal []byte
	// Endorsement has a certificate and a signature if the server endorses VoteRequest.AmendmentDigest.
	Endorsement Endorsement
	// IsComplete is false if the server may have lost a vote with its disk.
	IsComplete bool
	// ReachedServers marks the servers that any agent has reported within VoteRequest.ReachedWindow.
	ReachedServers []bool
}

func (c *codec) codeVoteBallot(ballot *VoteBallot) {
	c.codeUint64(&ballot.Round)
	c.codeUint64(&ballot.Nonce)
}

func (c *codec) codeProposal(proposal *[]byte) {
	codeLength(c, proposal, 1, MaxProposalBytes)
	c.codeArray(*proposal)
}

func (c *codec) codeVoteRequest(r *VoteRequest) {
	c.codeVoteBallot(&r.Ballot)
	c.codeUint64(&r.RejoiningBootID)
	c.codeProposal(&r.Proposal)
	c.codeFlags(&r.ReachedServers)
	c.codeTime(&r.ReachedWindow)
	c.codeArray(r.AmendmentDigest[:])
}

func (c *codec) codeVoteReply(r *VoteReply) {
	c.codeVoteBallot(&r.Promise)
	c.codeUint64(&r.BootID)
	c.codeBool(&r.IsComplete)
	c.codeProposal(&r.Proposal)
	c.codeFlags(&r.ReachedServers)
	c.codeEndorsement(&r.Endorsement)
}

func (c *codec) codeFlags(flags *[]bool) {
	codeLength(c, flags, 1, MaxFrameBytes)
	for index := range *flags {
		c.codeBool(&(*flags)[index])
	}
}
