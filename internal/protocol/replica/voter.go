package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file is a server's part in the vote on the next map (docs/map-vote.md). Its file is
//
//	checksum(8) format version(1) storedVoteHeader(56) proposal

const (
	voteFileName      = "VOTE"
	voteFormatVersion = 1
)

// storedVoteHeader is encoded in big-endian order.
type storedVoteHeader struct {
	DirectoryID                  uint64
	Epoch, Hash                  uint64
	PromiseRound, PromiseNonce   uint64
	AcceptedRound, AcceptedNonce uint64
}

// voterState is that of the vote on the successor of parent. Its proposal is never modified.
type voterState struct {
	// completeDirectoryID is the directory ID under which the server has last rejoined the voters.
	// A new directory has no file, and an old disk gets a new ID, so both are incomplete.
	completeDirectoryID uint64
	parent              wire.MapID
	promise             wire.VoteBallot
	acceptedBallot      wire.VoteBallot
	proposal            []byte
}

func (r *Replica) handleVote(now time.Duration, request *wire.Request, reply *wire.Reply) wire.Status {
	vote := request.Vote
	if vote == nil {
		return wire.StatusInvalid
	}
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	if status := r.checkMap(request.Map); status != wire.StatusOK {
		return status
	}
	if count := len(vote.ReachedServers); count != 0 && count != len(r.Map().Servers) {
		return wire.StatusInvalid
	}
	if vote.RejoiningBootID != 0 && vote.RejoiningBootID != r.bootID.Load() {
		return wire.StatusStaleBootID
	}
	if r.voter == nil {
		data, _ := r.log.ReadSideFile(voteFileName) // An unreadable file leaves the voter incomplete.
		r.voter = decodeVoterState(data)
	}
	state, directoryID := r.voter, r.log.GetPosition().DirectoryID
	if state.parent != request.Map {
		*state = voterState{completeDirectoryID: state.completeDirectoryID, parent: request.Map}
	}
	if state.applyRequest(vote, directoryID) {
		// Full disks must not block the map that adds servers. A voter that then restarts counts as a faulty one.
		_ = r.log.SaveSideFile(voteFileName, state.encode())
	}
	reply.Vote = &wire.VoteReply{
		BootID:         r.bootID.Load(),
		Promise:        state.promise,
		IsComplete:     state.completeDirectoryID == directoryID,
		ReachedServers: r.mergeReachedServers(now, vote),
	}
	if len(vote.Proposal) == 0 {
		reply.Vote.Proposal = state.proposal
	}
	isEndorsable := vote.AmendmentDigest != [32]byte{} && r.Map().AllowsAmendments && r.options.SignStatement != nil
	if endorsement := &reply.Vote.Endorsement; isEndorsable && state.acceptedBallot == vote.Ballot {
		statement := cluster.FormatEndorsement(request.Map.Epoch, vote.AmendmentDigest)
		endorsement.Certificate, endorsement.Signature = r.options.SignStatement(statement)
	}
	return wire.StatusOK
}

// mergeReachedServers records, by server ID, when some agent last reported an answer. The caller holds controlMutex.
func (r *Replica) mergeReachedServers(now time.Duration, vote *wire.VoteRequest) (isReached []bool) {
	if r.reachedAt == nil {
		r.reachedAt = map[string]time.Duration{}
	}
	for index, hasAnswered := range vote.ReachedServers {
		id := r.Map().Servers[index].ID
		if hasAnswered {
			r.reachedAt[id] = now
		}
		reachedAt, isKnown := r.reachedAt[id]
		isReached = append(isReached, isKnown && now-reachedAt <= vote.ReachedWindow)
	}
	return isReached
}

func (s *voterState) applyRequest(vote *wire.VoteRequest, directoryID uint64) (hasChanged bool) {
	isRejoining := vote.RejoiningBootID != 0
	if vote.Ballot.Compare(s.promise) > 0 {
		s.promise = vote.Ballot
		hasChanged = true
	}
	mayAccept := vote.Ballot == s.promise || isRejoining
	if mayAccept && len(vote.Proposal) > 0 && vote.Ballot.Compare(s.acceptedBallot) > 0 {
		s.acceptedBallot = vote.Ballot
		s.proposal = slices.Clone(vote.Proposal)
		hasChanged = true
	}
	if isRejoining {
		s.completeDirectoryID = directoryID
	}
	return hasChanged || isRejoining
}

func (s *voterState) encode() []byte {
	content, err := binary.Append([]byte{voteFormatVersion}, binary.BigEndian, storedVoteHeader{
		DirectoryID: s.completeDirectoryID,
		Epoch:       s.parent.Epoch, Hash: s.parent.Hash,
		PromiseRound: s.promise.Round, PromiseNonce: s.promise.Nonce,
		AcceptedRound: s.acceptedBallot.Round, AcceptedNonce: s.acceptedBallot.Nonce,
	})
	if err != nil {
		panic(err) // The header has a fixed size.
	}
	content = append(content, s.proposal...)
	return append(binary.BigEndian.AppendUint64(nil, xxh3.Hash(content)), content...)
}

// decodeVoterState returns the state of an incomplete voter if data is empty or damaged.
func decodeVoterState(data []byte) *voterState {
	const checksumBytes = 8
	if len(data) <= checksumBytes {
		return &voterState{}
	}
	content := data[checksumBytes:]
	var header storedVoteHeader
	headerBytes, err := binary.Decode(content[1:], binary.BigEndian, &header)
	if err != nil || content[0] != voteFormatVersion || binary.BigEndian.Uint64(data) != xxh3.Hash(content) {
		return &voterState{}
	}
	return &voterState{
		completeDirectoryID: header.DirectoryID,
		parent:              wire.MapID{Epoch: header.Epoch, Hash: header.Hash},
		promise:             wire.VoteBallot{Round: header.PromiseRound, Nonce: header.PromiseNonce},
		acceptedBallot:      wire.VoteBallot{Round: header.AcceptedRound, Nonce: header.AcceptedNonce},
		proposal:            content[1+headerBytes:],
	}
}
