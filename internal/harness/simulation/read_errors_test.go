package simulation

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// newUnreadableRecordScript leaves an acknowledged write unreadable, and its record undecided, on every server.
func newUnreadableRecordScript(t *testing.T) (*script, wire.Version) {
	s := newDefaultSizeScript(t)
	latest := s.writeToAll()
	restartWithReadErrors(s.servers[:10], syscall.EIO)
	for _, server := range s.servers[:10] {
		control := &wire.ControlRequest{Partitions: s.initialMap.GetPartitionsOf(server.ID), Undecided: []wire.RecordID{s.record.id}}
		control.BootID = server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.BootID
		server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindActivate, Control: control})
	}
	return s, latest
}

// runSettleCommand returns the command's output for s.record.
func (s *script) runSettleCommand(choice recovery.Choice) (output string, err error) {
	keyring, err := envelope.NewKeyring(envelope.GenerateSecrets())
	s.require(err == nil, "create the keyring: %v", err)
	var settlements []*recovery.Settlement
	err = s.waitForCommand(s.startCommand(func(admin *host) (err error) {
		settlements, err = recovery.Settle(admin, membership.NewPublisher(admin, signingKey), keyring, []wire.RecordID{s.record.id}, nil, choice)
		return err
	}))
	s.require(len(settlements) == 1, "settle reported %d records with error %v, expected 1", len(settlements), err)
	return settlements[0].String(), err
}

func TestSettleKeepsUnreadableVersions(t *testing.T) {
	s, latest := newUnreadableRecordScript(t)
	output, err := s.runSettleCommand(recovery.Choice{IsDeletion: true})
	s.require(errors.Is(err, recovery.ErrReadErrors), "settle returned %v, expected ErrReadErrors", err)
	s.require(strings.Contains(output, "Read errors") && !strings.Contains(output, "--delete"), "settle printed %q", output)
	restartWithReadErrors(s.servers[:10], nil)
	s.startDefaultAgent()
	s.requireRecovery(latest)
}

func TestRecoverKeepsUnreadableVersions(t *testing.T) {
	s, latest := newUnreadableRecordScript(t)
	_, err := s.runRecover(recovery.RecoverOptions{AllowsMissingRecords: true})
	s.require(errors.Is(err, recovery.ErrReadErrors), "recover returned %v, expected ErrReadErrors", err)
	restartWithReadErrors(s.servers[:10], nil)
	s.startDefaultAgent()
	s.requireRecovery(latest)
}

func TestAdministratorCanDiscardUnreadableVersions(t *testing.T) {
	s, _ := newUnreadableRecordScript(t)
	s.forgetLostWrites()
	output, err := s.runSettleCommand(recovery.Choice{IsDeletion: true, DiscardsUnreadable: true})
	s.require(err == nil && strings.Contains(output, "does not exist"), "settle printed %q with error %v", output, err)

	s, _ = newUnreadableRecordScript(t)
	s.forgetLostWrites()
	s.requireVerdict(recovery.RecoverOptions{DiscardsUnreadable: true}, recovery.VerdictMayBeStale, wire.Version{})
}
