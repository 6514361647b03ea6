package simulation

import (
	"errors"
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

func (s *script) activateBallots() {
	s.t.Helper()
	err := s.waitForCommand(s.startCommand(func(admin *host) error {
		_, err := admin.publishBallotActivation()
		return err
	}))
	s.require(err == nil, "the activation failed: %v", err)
	s.startDefaultAgent()
}

// newUpgradeScript has a record that release 0.4.0 has written, and a later write of that release on holderCount members.
func newUpgradeScript(t *testing.T, holderCount int) (s *script, stable, interrupted wire.Version) {
	s = newWriteScript(t, BallotsDuringFaults)
	stable = s.storeVersion(s.record, s.prepareWrites(1, 1)[0])
	s.runFor(2 * maintenancePeriod)
	return s, stable, s.storeDirectly(s.record, 2, 0, s.servers[:holderCount]...)
}

func TestClusterServesOnlyReadsUntilTheActivation(t *testing.T) {
	for _, holderCount := range []int{0, 2, 6, 10} {
		t.Run(fmt.Sprint(holderCount, " holders"), func(t *testing.T) {
			s, expected, interrupted := newUpgradeScript(t, holderCount)
			if holderCount > s.thresholds.GroupSize-s.thresholds.Exclusion {
				expected = interrupted
			}
			wipeDisks(s.servers[9])
			s.restartAllServers()
			s.startDefaultAgent()
			s.requireRecovery(expected)
			write, update := s.startWrite(s.addClient()), s.startUpdate(s.addClient())
			s.requireNever("a write ended", func() bool { return write.isDone || update.isDone })
			s.activateBallots()
			s.waitForResult(write)
			s.waitForResult(update)
		})
	}
}

func TestRecordThatIsUndecidedBeforeTheActivationIsSettledAfterIt(t *testing.T) {
	s, stable, _ := newUpgradeScript(t, 0)
	s.storeDirectly(s.record, 2, 0, s.holders[:2]...)
	wipeDisks(s.servers[9])
	s.restartWithoutTwoServers(s.record)
	for name, command := range map[string]func(*host) error{
		"settle": func(admin *host) error {
			return recovery.SettleIDs(admin, []wire.RecordID{s.record.id}, recovery.SettleOptions{})
		},
		"recover": func(admin *host) error {
			_, err := recovery.Recover(admin, newRecoverOptions(0))
			return err
		},
	} {
		err := s.waitForCommand(s.startCommand(command))
		s.require(errors.Is(err, cluster.ErrUpgradeUnfinished), "%s returned %v, expected %v", name, err, cluster.ErrUpgradeUnfinished)
	}
	s.activateBallots()
	s.requireSuccess(s.startSettle(chooseLowest, s.record.id))
	s.requireValue(stable)
}
