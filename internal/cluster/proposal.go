package cluster

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

var (
	proposalFormat      = signing.Format{Header: "maskstore-proposal/1\n", MaxBytes: wire.MaxProposalBytes}
	agentProposalFormat = signing.Format{Header: "maskstore-agent-proposal/1\n", MaxBytes: wire.MaxProposalBytes}
)

// Proposal offers a successor of one map in one ballot of the vote (docs/map-vote.md). Its signature covers the ballot,
// so a voter cannot give a losing proposal a later one. It lacks the map's signature, so a voter cannot publish it.
type Proposal struct {
	ParentEpoch uint64          `json:"parent_epoch"`
	ParentHash  uint64          `json:"parent_hash,string"`
	Ballot      wire.VoteBallot `json:"ballot"`
	// Draft is the result of the successor's GetDraft.
	Draft []byte `json:"draft"`
	// Agent, in a result of ParseProposal, is the signer, or nil for the authority. It may be revoked or expired.
	Agent *pki.Identity `json:"-"`
}

// GetDraft returns m's document without its signature, compressed like WireForm.
func (m *Map) GetDraft() []byte {
	return compressMap(signing.RemoveSignature(m.signed))
}

func isAmendmentDraft(draft []byte) bool {
	_, isAmendment := HashAmendmentDraft(draft)
	return isAmendment
}

// SignDraft is the inverse of GetDraft, for m's successor. Every signer of a draft gets a map with the same ID.
func (m *Map) SignDraft(draft []byte, key ed25519.PrivateKey) (*Map, error) {
	if isAmendmentDraft(draft) {
		return m.SignAmendmentDraft(draft, signing.NewAuthoritySigner(key))
	}
	message, err := decompressMap(draft)
	if err != nil {
		return nil, fmt.Errorf("proposed map: %w", err)
	}
	signed, err := mapFormat.AppendSignature(slices.Clone(message), key)
	if err != nil {
		return nil, fmt.Errorf("proposed map: %w", err)
	}
	return ParseMap(signed, key.Public().(ed25519.PublicKey))
}

// NewProposal returns the proposal of draft as m's successor.
func (m *Map) NewProposal(ballot wire.VoteBallot, draft []byte) Proposal {
	return Proposal{ParentEpoch: m.Epoch, ParentHash: m.id.Hash, Ballot: ballot, Draft: draft}
}

// Sign returns the document that voters store.
func (p Proposal) Sign(key ed25519.PrivateKey) ([]byte, error) { return proposalFormat.Sign(p, key) }

// SignAsAgent is Sign for the proposal of an amendment. It refuses the draft of the authority's map, which no agent could publish.
func (p Proposal) SignAsAgent(sign signing.Signer) ([]byte, error) {
	if !isAmendmentDraft(p.Draft) {
		return nil, errors.New(`the vote on a map of the administrator is open; run that command again, or "maskstore cluster reconcile"`)
	}
	message, err := agentProposalFormat.Encode(p)
	return signing.AppendDelegatedSignature(message, sign), err
}

// ParseProposal verifies that signed proposes a successor of m.
func (m *Map) ParseProposal(signed []byte) (proposal Proposal, err error) {
	if m.AllowsAmendments && bytes.HasPrefix(signed, []byte(agentProposalFormat.Header)) {
		var delegation signing.Delegation
		delegation, err = agentProposalFormat.ParseDelegated(signed, m.publicKey, &proposal)
		proposal.Agent = delegation.Agent
		if err == nil && !isAmendmentDraft(proposal.Draft) { // The administrator would sign any decided draft.
			err = errors.New("an agent has proposed a map that is no amendment")
		}
	} else {
		err = proposalFormat.Parse(signed, m.publicKey, &proposal)
	}
	if err != nil {
		return Proposal{}, fmt.Errorf("proposal: %w", err)
	}
	if parent := (wire.MapID{Epoch: proposal.ParentEpoch, Hash: proposal.ParentHash}); parent != m.id {
		return Proposal{}, fmt.Errorf("proposal follows map %v, expected %v", parent, m.id)
	}
	return proposal, nil
}

// ListVoters returns the servers that decide m's successor: of each site, the first that is in a group.
// It computes every group.
func (m *Map) ListVoters() (voters []Server) {
	isMember := make([]bool, len(m.Servers))
	for partition := range uint32(m.PartitionCount) {
		for _, index := range m.GetGroup(partition) {
			isMember[index] = true
		}
	}
	hasVoter := map[string]bool{}
	for index, server := range m.Servers {
		if isMember[index] && !hasVoter[server.Site] {
			hasVoter[server.Site] = true
			voters = append(voters, server)
		}
	}
	return voters
}
