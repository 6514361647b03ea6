package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// amendmentFixture has a map of 24 sites, each with one server.
type amendmentFixture struct {
	*testing.T
	authority *pki.Authority
	base      *Map
}

func newAmendmentFixture(t *testing.T, edit func(*Map)) amendmentFixture {
	f := amendmentFixture{T: t}
	var err error
	f.authority, err = pki.NewAuthority("amended")
	f.requireSuccess(err)
	spec := Map{ClusterID: "amended", Epoch: 1, Faults: 2, GroupSize: 10, PartitionCount: 256, BallotEpoch: 1, Release8Epoch: 1}
	spec.AllowsAmendments = true
	spec.SetValueKey([]byte("new!"), []byte("old!"))
	for index := range 24 {
		spec.Servers = append(spec.Servers, Server{ID: fmt.Sprint("s", index), Site: fmt.Sprint("site", index), Address: fmt.Sprint("host:", 1+index)})
	}
	edit(&spec)
	f.base, err = SignMap(spec, f.authority.Key())
	f.requireSuccess(err)
	return f
}

func (f amendmentFixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f amendmentFixture) newSigner(id string, role pki.Role) signing.Signer {
	credentials, err := f.authority.NewCredentials(pki.Identity{ID: id, Site: "site", Role: role})
	f.requireSuccess(err)
	return credentials.SignStatement
}

// draftReplacement replaces the first server.
func (f amendmentFixture) draftReplacement() []byte {
	draft, err := f.base.DraftAmendment(f.base.Membership().StepTowardReplacement(f.base.Servers[:1], nil), true)
	f.requireSuccess(err)
	return draft.GetDraft()
}

func (f amendmentFixture) endorseDraft(draft []byte, parentEpoch uint64, role pki.Role, ids string) (endorsements []signing.Signature) {
	digest, _ := HashAmendmentDraft(draft)
	for id := range strings.FieldsSeq(ids) {
		certificate, signature := f.newSigner(id, role)(FormatEndorsement(parentEpoch, digest))
		endorsements = append(endorsements, signing.Signature{Certificate: certificate, Signature: signature})
	}
	return endorsements
}

func TestEverySignerOfAnAmendmentGetsTheSameMap(t *testing.T) {
	f := newAmendmentFixture(t, func(*Map) {})
	draft := f.draftReplacement()
	byAgent, err := f.base.SignAmendmentDraft(draft, f.newSigner("agent", pki.RoleRepair), f.endorseDraft(draft, 1, pki.RoleServer, "s1 s2 s3 s4 s5")...)
	f.requireSuccess(err)
	byAuthority, err := f.base.SignDraft(draft, f.authority.Key())
	f.requireSuccess(err)
	f.requireSuccess(byAgent.CheckChange())
	if byAgent.ID() != byAuthority.ID() || !byAgent.IsDerivedFrom(f.base) || len(byAgent.GetPartitionsOf("s0")) > 0 {
		t.Errorf("the IDs are %v and %v, expected one successor of %v without s0 in a group", byAgent.ID(), byAuthority.ID(), f.base.ID())
	}
	if !byAgent.IsValueKeyReplaced([]byte("old!")) || string(byAgent.ValueKeyID) != "new!" {
		t.Errorf("the amendment has the keys %q, expected those of its base", byAgent.ListValueKeyIDs())
	}
}

func TestAmendmentNeedsAnAgentAndTheEndorsementsOfFiveSites(t *testing.T) {
	f, foreign := newAmendmentFixture(t, func(*Map) {}), newAmendmentFixture(t, func(*Map) {})
	draft, agent := f.draftReplacement(), f.newSigner("agent", pki.RoleRepair)
	four := f.endorseDraft(draft, 1, pki.RoleServer, "s1 s2 s3 s4")
	valid := slices.Concat(four, f.endorseDraft(draft, 1, pki.RoleServer, "s5"))
	for name, test := range map[string]struct {
		sign         signing.Signer
		endorsements []signing.Signature
	}{
		"four sites":               {agent, four},
		"a repeated site":          {agent, slices.Concat(four, four)},
		"a removed server":         {agent, slices.Concat(four, f.endorseDraft(draft, 1, pki.RoleServer, "s99"))},
		"a client's endorsement":   {agent, slices.Concat(four, f.endorseDraft(draft, 1, pki.RoleClient, "s5"))},
		"another epoch":            {agent, slices.Concat(four, f.endorseDraft(draft, 2, pki.RoleServer, "s5"))},
		"another cluster's server": {agent, slices.Concat(four, foreign.endorseDraft(draft, 1, pki.RoleServer, "s5"))},
		"another cluster's agent":  {foreign.newSigner("agent", pki.RoleRepair), valid},
		"another authority":        {signing.NewAuthoritySigner(foreign.authority.Key()), valid},
		"a server's signature":     {f.newSigner("s1", pki.RoleServer), valid},
	} {
		message, _ := decompressMap(draft)
		signed := signing.AppendDelegatedSignature(message, test.sign, test.endorsements...)
		if _, err := ParseMap(signed, f.authority.PublicKey()); err == nil {
			t.Errorf("an amendment with %s is valid", name)
		}
	}
}

func TestHostsRefuseAnAmendmentOutsideItsLimits(t *testing.T) {
	replaceServers := func(count int) func(*Map) Transition {
		return func(m *Map) Transition { return m.Membership().WithFinishedReplacement(m.Servers[:count]).Transition }
	}
	for expected, test := range map[string]struct {
		edit          func(*Map)
		getTransition func(*Map) Transition
	}{
		"allows no amendments":   {func(m *Map) { m.AllowsAmendments = false }, replaceServers(1)},
		"change is unfinished":   {func(m *Map) { m.PreviousServers = m.Servers[1:] }, replaceServers(1)},
		"maskstore restore":      {func(m *Map) { m.Recovery.SuspendPartitions([]uint32{0}) }, replaceServers(1)},
		"at 11 sites":            {func(*Map) {}, replaceServers(11)},
		"too few spares":         {func(m *Map) { m.Servers = m.Servers[:11] }, replaceServers(2)},
		"expected a replacement": {func(*Map) {}, func(m *Map) Transition { return m.Membership().StepToward(m.Servers[1:]).Transition }},
		"3 members of one owner": {func(m *Map) {
			for index := range m.Servers {
				m.Servers[index].Owner = fmt.Sprint("owner", index/5)
			}
		}, replaceServers(5)},
	} {
		f := newAmendmentFixture(t, test.edit)
		message, err := amendmentFormat.Encode(amendment{Base: string(f.base.signed), Epoch: 2, Transition: test.getTransition(f.base)})
		f.requireSuccess(err)
		if _, err := f.base.SignDraft(message, f.authority.Key()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestAgentCannotProposeAMapOfTheAuthority(t *testing.T) {
	f := newAmendmentFixture(t, func(*Map) {})
	message, err := agentProposalFormat.Encode(f.base.NewProposal(wire.VoteBallot{Round: 1}, f.base.GetDraft()))
	f.requireSuccess(err)
	if _, err := f.base.ParseProposal(signing.AppendDelegatedSignature(message, f.newSigner("agent", pki.RoleRepair))); err == nil {
		t.Error("the proposal is valid, so the administrator would sign the agent's map")
	}
}
