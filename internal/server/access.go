package server

import (
	"fmt"
	"sync"
	"weak"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/protocol/wire"
)

// accessGate protects a replica that may have missed a revocation, from its opening until its first activation.
// Clients get no records in that time. Other roles count as clients until they prove that they are not revoked:
// an administrator with the authority's key, and a repair agent with the endorsements of other servers.
type accessGate struct {
	credentials *pki.Credentials
	// admittedBy maps the serial of an agent's certificate to a weak.Pointer to the replica that has admitted it.
	admittedBy sync.Map
	// marksAcceptedBy is admittedBy for the replica that accepts only the agent's MarkStaleDisk.
	marksAcceptedBy sync.Map
}

// getEffectiveRole returns the role with which peer may send request. Exchange needs no privilege.
func (g *accessGate) getEffectiveRole(current *replica.Replica, peer pki.Identity, request *wire.Request) pki.Role {
	kind := request.Kind
	if current.HasBeenActivated() || kind == wire.KindExchange || peer.HoldsAuthorityKey {
		return peer.Role
	}
	// The mark keeps the data, and only withdraws it from votes. A group that has lost most disks can admit
	// no agent, so the mark would otherwise arrive after the first activation by recover, and undo it.
	if peer.Role == pki.RoleRepair && kind == wire.KindMarkStaleDisk {
		if acceptor, _ := g.marksAcceptedBy.Load(peer.Serial); acceptor == weak.Make(current) {
			return peer.Role
		}
	}
	// Every client can ask for the positions, and sees terms in ballots. The agent needs both to decide whether to mark.
	readsTable := request.Positions != nil && request.Positions.Table.Stamp.Sequence == 0
	if peer.Role == pki.RoleRepair && (readsTable || kind == wire.KindReportOpeningTerms) {
		return peer.Role
	}
	isUnprovenAgent := peer.Role == pki.RoleRepair && !g.hasAdmitted(current, peer)
	if peer.Role == pki.RoleAdmin || isUnprovenAgent {
		return pki.RoleClient
	}
	return peer.Role
}

func (g *accessGate) hasAdmitted(current *replica.Replica, agent pki.Identity) bool {
	admitter, _ := g.admittedBy.Load(agent.Serial)
	return admitter == weak.Make(current)
}

// handleRequest executes an Endorse or an Admit.
func (g *accessGate) handleRequest(current *replica.Replica, peer pki.Identity, request *wire.Request) *wire.Reply {
	reply := &wire.Reply{Kind: request.Kind, ID: request.ID}
	switch {
	case peer.Role != pki.RoleRepair || current.Revocations().IsRevoked(peer):
		reply.Status = wire.StatusForbidden
	case request.Kind == wire.KindEndorse:
		reply.Endorsement, reply.Status = g.signEndorsement(current, peer, request.Endorse)
	case g.hasEnoughEndorsements(current, peer, request.Admit.Endorsements, false):
		g.admittedBy.Store(peer.Serial, weak.Make(current))
	case g.hasEnoughEndorsements(current, peer, request.Admit.Endorsements, true):
		g.marksAcceptedBy.Store(peer.Serial, weak.Make(current))
		reply.Status = wire.StatusForbidden
	default:
		reply.Status = wire.StatusForbidden
	}
	return reply
}

func formatEndorsement(agent pki.Identity, bootID uint64, isCurrent, isForMark bool) []byte {
	statement := fmt.Appendf(nil, "endorsement of %s for boot %d, current %t", agent.Serial, bootID, isCurrent)
	if isForMark {
		return append(statement, ", only for a mark"...)
	}
	return statement
}

// signEndorsement refuses if this server has left the map, and gets no revocation list.
// If it may have lost its list with its disk, it signs only for a mark.
func (g *accessGate) signEndorsement(current *replica.Replica, agent pki.Identity, request *wire.EndorseRequest) (*wire.Endorsement, wire.Status) {
	if _, isMember := current.Map().FindServer(g.credentials.Identity().ID); !isMember {
		return nil, wire.StatusNotMember
	}
	isCurrent := current.HasBeenActivated() || g.hasAdmitted(current, agent)
	if !isCurrent && !request.IsForMark {
		if status := current.Status(); status.ActiveCount+status.RecoveringCount == 0 {
			return nil, wire.StatusRecovering
		}
	}
	certificate, signature := g.credentials.SignStatement(formatEndorsement(agent, request.BootID, isCurrent, request.IsForMark))
	return &wire.Endorsement{IsCurrent: isCurrent, Certificate: certificate, Signature: signature}, wire.StatusOK
}

// hasEnoughEndorsements reports whether the signers include a correct member of every write quorum of some group.
// A confirmed revocation is on a write quorum of every group, so that member would not have signed.
func (g *accessGate) hasEnoughEndorsements(current *replica.Replica, agent pki.Identity, endorsements []wire.Endorsement, isForMark bool) bool {
	clusterMap := current.Map()
	isCurrent := make([]bool, len(clusterMap.Servers))
	isRestarted := make([]bool, len(clusterMap.Servers))
	for _, endorsement := range endorsements {
		statement := formatEndorsement(agent, current.BootID(), endorsement.IsCurrent, isForMark)
		signer, err := g.credentials.VerifyStatement(statement, endorsement.Certificate, endorsement.Signature)
		if err != nil || signer.Role != pki.RoleServer || current.Revocations().IsRevoked(signer) {
			continue
		}
		if index, isMember := clusterMap.FindServer(signer.ID); isMember {
			isCurrent[index] = endorsement.IsCurrent
			isRestarted[index] = !endorsement.IsCurrent
		}
	}
	for partition := range uint32(clusterMap.PartitionCount) {
		currentCount := clusterMap.CountMembers(partition, isCurrent)
		if clusterMap.Thresholds().HasEnoughSources(currentCount, clusterMap.CountMembers(partition, isRestarted)) {
			return true
		}
	}
	return false
}

// admissionNotifier sets NeedsAdmission in the reply to a Status.
type admissionNotifier struct{ replica.Responder }

func (n admissionNotifier) Respond(reply *wire.Reply) {
	notice := *reply
	notice.NeedsAdmission = true
	n.Responder.Respond(&notice)
}
