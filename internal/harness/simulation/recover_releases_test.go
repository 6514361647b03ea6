package simulation

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair"
)

// requireUpgradeError makes the Exchange replies of legacy look like those of release 0.3.0, and runs a recovery.
func (s *script) requireUpgradeError(legacy *server, isDryRun bool) {
	s.interceptMessage = func(m message) {
		if m.server == legacy && m.reply != nil && m.reply.Kind == wire.KindExchange {
			m.reply.State = wire.StateActive
		}
	}
	_, err := s.runRecover(repair.RecoverOptions{AllowsMissingRecords: true, IsDryRun: isDryRun})
	expected := legacy.ID + " did not confirm the suspension"
	s.require(err != nil && strings.Contains(err.Error(), expected), "recover returned %v, expected %q", err, expected)
}

func TestDryRunRefusesAMemberOfThePreviousRelease(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	s.requireUpgradeError(s.servers[0], true)
}

func TestLossyRecoveryRefusesAFormerMemberOfThePreviousRelease(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	s.publishMap(s.getReplacedMembership())
	s.requireUpgradeError(s.departing, false)
}
