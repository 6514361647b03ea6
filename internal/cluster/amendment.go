package cluster

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/pki"
)

var amendmentFormat = signing.Format{Header: "maskstore-amendment/1\n", MaxBytes: MaxMapBytes}

// amendment is a map that a repair agent may sign. It takes all but these fields from the authority's last map.
type amendment struct {
	Base       string     `json:"base"` // the signed document
	Epoch      uint64     `json:"epoch"`
	ParentHash uint64     `json:"parent_hash,string"`
	Transition Transition `json:"transition,omitzero"`
	// PreviousTransition is nil outside a change.
	PreviousTransition *Transition `json:"previous_transition,omitempty"`
	ChangeEpoch        uint64      `json:"change_epoch,omitempty"`
	History            []Change    `json:"history"`
}

// IsAmendment reports whether m amends an earlier map of the authority.
func (m *Map) IsAmendment() bool { return m.base != nil }

// CheckAmendable returns nil if an agent may sign m's successor. It leaves the administrator's unfinished work alone.
func (m *Map) CheckAmendable() error {
	isChanging := len(m.PreviousServers) > 0 || !m.Transition.IsZero()
	switch {
	case !m.AllowsAmendments || !m.RequiresRelease8() || !m.IsActivated():
		return errors.New("the map allows no amendments")
	case m.IsSuspended():
		return ErrFork
	case m.Recovery.CountSuspendedPartitions() > 0:
		return ErrAwaitsRestore
	case isChanging && !m.Transition.IsReplacement:
		return errors.New("a membership change is unfinished")
	}
	return nil
}

// DraftAmendment returns m's unsigned successor, which has the transition of next. If keepsCopies is set, m's groups
// become its previous ones. Otherwise the change ends, and former members delete their copies.
func (m *Map) DraftAmendment(next Membership, keepsCopies bool) (*Map, error) {
	if err := m.CheckAmendable(); err != nil {
		return nil, err
	}
	base := cmp.Or(m.base, m)
	contents := amendment{Base: string(base.signed), Transition: next.Transition}
	var previous Membership
	if keepsCopies {
		previous, contents.PreviousTransition = m.Membership(), &m.Transition
	}
	spec := m.NewSuccessorWith(next, previous)
	contents.Epoch, contents.ParentHash = spec.Epoch, spec.ParentHash
	contents.ChangeEpoch, contents.History = spec.Recovery.ChangeEpoch, spec.History
	message, err := amendmentFormat.Encode(contents)
	if err != nil {
		return nil, fmt.Errorf("amendment: %w", err)
	}
	const emptySignatureLine = "{}\n"
	return base.applyAmendment(&contents, append(message, emptySignatureLine...))
}

// HashAmendmentDraft returns the digest that voters endorse, or false if draft, a result of GetDraft, is no amendment.
func HashAmendmentDraft(draft []byte) (digest [sha256.Size]byte, isAmendment bool) {
	message, err := decompressMap(draft)
	if err != nil || !bytes.HasPrefix(message, []byte(amendmentFormat.Header)) {
		return digest, false
	}
	return sha256.Sum256(message), true
}

// FormatEndorsement returns the statement by which a voter with the map of parentEpoch confirms that
// a host with a valid certificate has proposed the amendment with digest.
func FormatEndorsement(parentEpoch uint64, digest [sha256.Size]byte) []byte {
	return fmt.Appendf(nil, "amendment %x follows epoch %d", digest, parentEpoch)
}

// SignAmendmentDraft returns m's decided successor. Only an agent's signature needs endorsements, of which some may be invalid.
func (m *Map) SignAmendmentDraft(draft []byte, sign signing.Signer, endorsements ...signing.Signature) (*Map, error) {
	message, err := decompressMap(draft)
	if err != nil {
		return nil, fmt.Errorf("proposed amendment: %w", err)
	}
	endorsements = m.selectEndorsements(FormatEndorsement(m.Epoch, sha256.Sum256(message)), endorsements)
	return ParseMap(signing.AppendDelegatedSignature(message, sign, endorsements...), m.publicKey)
}

// getEndorsementCount exceeds the lying voters plus those that a confirmed revocation may have missed.
//
// Hosts cannot check an amendment's signer for revocation or expiry, because the map stays in use after both.
// The voters have checked that instead. They also bind the amendment to the next epoch.
func (m *Map) getEndorsementCount() int {
	voteFaults := m.thresholds.GetVoteThresholds(len(m.GetSites())).Faults
	return max(voteFaults, m.thresholds.Vouch) + m.GroupSize - m.thresholds.WriteQuorum
}

// selectEndorsements returns up to getEndorsementCount valid signatures of statement, by m's servers at distinct sites.
func (m *Map) selectEndorsements(statement []byte, endorsements []signing.Signature) (selected []signing.Signature) {
	hasEndorsed := map[string]bool{}
	for _, endorsement := range endorsements {
		if len(selected) == m.getEndorsementCount() {
			break
		}
		signer, err := pki.VerifyStoredStatement(m.publicKey, statement, endorsement.Certificate, endorsement.Signature)
		index, isListed := m.FindServer(signer.ID)
		if err == nil && signer.Role == pki.RoleServer && isListed && !hasEndorsed[m.Servers[index].Site] {
			hasEndorsed[m.Servers[index].Site] = true
			selected = append(selected, endorsement)
		}
	}
	return selected
}

func parseAmendedMap(signed []byte, key ed25519.PublicKey) (*Map, error) {
	var contents amendment
	delegation, err := amendmentFormat.ParseDelegated(signed, key, &contents)
	if err != nil {
		return nil, err
	}
	base, err := parseAuthorityMap([]byte(contents.Base), key)
	if err != nil {
		return nil, fmt.Errorf("base of the amendment: %w", err)
	}
	statement := FormatEndorsement(contents.Epoch-1, sha256.Sum256(signing.RemoveSignature(signed)))
	count, expected := len(base.selectEndorsements(statement, delegation.Endorsements)), base.getEndorsementCount()
	if delegation.Agent != nil && count < expected {
		return nil, fmt.Errorf("%d sites have endorsed the amendment of agent %s, expected %d", count, delegation.Agent.ID, expected)
	}
	return base.applyAmendment(&contents, slices.Clone(signed))
}

// applyAmendment requires that m is the authority's map in contents.
func (m *Map) applyAmendment(contents *amendment, signed []byte) (*Map, error) {
	if contents.Epoch <= m.Epoch {
		return nil, fmt.Errorf("amendment has epoch %d, expected more than %d", contents.Epoch, m.Epoch)
	}
	previous := *cmp.Or(contents.PreviousTransition, &Transition{})
	if err := cmp.Or(m.CheckAmendable(), m.checkReplacement(contents.Transition), m.checkReplacement(previous)); err != nil {
		return nil, fmt.Errorf("amendment of epoch %d: %w", contents.Epoch, err)
	}
	amended := *m
	amended.base, amended.Epoch, amended.ParentHash = m, contents.Epoch, contents.ParentHash
	amended.History, amended.Recovery.ChangeEpoch = contents.History, contents.ChangeEpoch
	amended.Transition, amended.PreviousTransition, amended.PreviousServers = contents.Transition, previous, nil
	if contents.PreviousTransition != nil {
		amended.PreviousServers = m.Servers
	}
	amended.encodeValueKeyIDs() // initialize decodes them.
	if err := amended.initialize(signed, m.publicKey); err != nil {
		return nil, err
	}
	return &amended, nil
}
