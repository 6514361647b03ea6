package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// In these scripts, a second recovery makes the members without data abstain on a record that only returned disks have.

func (s *script) requireDisputeAfterTheSuspension(detached wire.Version) {
	s.t.Helper()
	s.resumePartitions()
	s.startDefaultAgent()
	s.requireNever("a member without data answers clients", s.isServing(s.servers[4:10]...))
	s.settleWithVersion(detached)
}

// The agent has decided the record among members that did not have the dispute yet.
func TestLateActivationOfAnAgentEndsNoDispute(t *testing.T) {
	for name, hasRestarted := range map[string]bool{"of the partition": true, "of the record": false} {
		t.Run(name, func(t *testing.T) {
			s, _, detached := newUnreadCopiesScript(t)
			activation := wire.ControlRequest{Decided: []wire.RecordID{s.record.id}}
			if hasRestarted {
				s.restartAllServers()
				activation = wire.ControlRequest{Partitions: []uint32{0}}
			}
			s.interceptMessage = func(m message) {
				if m.reply != nil && isDispute(m.request) {
					s.schedule(0, func() {
						activation.BootID = m.server.replica.BootID()
						m.server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindActivate, Control: &activation})
					})
				}
			}
			s.recoverWithoutResuming()
			s.interceptMessage = nil
			s.requireDisputeAfterTheSuspension(detached)
		})
	}
}

func TestMembersThatRefuseADisputeDecideNothing(t *testing.T) {
	s, _, detached := newUnreadCopiesScript(t)
	refusing := s.servers[2:4]
	refusal := s.interruptLink(refuseMessage, link{to: refusing, kinds: []wire.Kind{wire.KindActivate}})
	agent := s.startDefaultAgent()
	_, err := s.runRecover(recovery.RecoverOptions{})
	s.require(err != nil && s.adminStore.Map().Recovery.IsPartitionSuspended(0), "recover returned %v, expected an error and a suspended partition", err)
	s.runFor(observationTime)
	_, err = s.runRecover(recovery.RecoverOptions{IgnoredIDs: []string{refusing[0].ID, refusing[1].ID}})
	s.require(err == nil, "recover failed: %v", err)
	agent.stop()
	s.removeRule(refusal)
	s.requireDisputeAfterTheSuspension(detached)
}

func isDispute(request *wire.Request) bool {
	return request.Kind == wire.KindMarkIncomplete || (request.Kind == wire.KindActivate && len(request.Control.Partitions) == 0)
}
