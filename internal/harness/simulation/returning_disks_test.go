package simulation

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair"
)

// In these scripts, data directories from before a recovery return after it.

// recoverWithoutResuming leaves the partition suspended, and returns the command's counts.
func (s *script) recoverWithoutResuming() (summary repair.RecoverySummary) {
	s.requireSuccess(s.startCommand(func(admin *host) (err error) {
		options := newRecoverOptions(0)
		options.AllowsMissingRecords, options.Publish = true, membership.NewPublisher(admin, signingKey)
		summary, err = repair.Recover(admin, options)
		return err
	}))
	return summary
}

// newDetachedDisksScript writes the record twice, and then has its latest version only in snapshots.
func newDetachedDisksScript(t *testing.T) (s *script, detached wire.Version) {
	s = newDefaultSizeScript(t)
	s.write()
	detached = s.writeToAll()
	s.runFor(2 * maintenancePeriod)
	takeSnapshots(s.servers[:10]...)
	wipeDisks(s.servers[:10]...)
	s.forgetLostWrites()
	return s, detached
}

func restoreSnapshots(servers ...*server) {
	for _, server := range servers {
		server.restoreLastSnapshot()
	}
}

func (s *script) removeManifests(servers ...*server) {
	for _, server := range servers {
		server.crash(false)
		names, err := server.disk.List()
		s.require(err == nil, "cannot list the files: %v", err)
		for _, name := range names {
			if strings.HasPrefix(name, "MANIFEST") {
				s.require(server.disk.Remove(name) == nil, "cannot remove %s", name)
			}
		}
		server.start()
	}
}

func TestLaterRecoveryReadmitsNoDirectoryThatMissedAnEarlierOne(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	s.resumePartitions()
	s.writeToAll()
	wipeDisks(s.servers[:6]...)
	s.recoverWithoutResuming()
	restoreSnapshots(s.servers[0])
	installMap(s.adminStore.Map(), s.servers[0])
	s.require(s.servers[0].hasMissedRecovery(), "the directory with the dropped version took the latest map")
}

func TestDirectoriesWithoutManifestsReviveNoDroppedVersion(t *testing.T) {
	s, _ := newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	s.resumePartitions()
	latest := s.writeToAll()
	restoreSnapshots(s.servers[:4]...)
	s.removeManifests(s.servers[:4]...)
	s.startDefaultAgent()
	s.runFor(2 * observationTime)
	s.requireRecovery(latest)
}

func TestReturnedDisksOutrankARestoredValue(t *testing.T) {
	s, detached := newDetachedDisksScript(t)
	s.recoverWithoutResuming()
	restored := s.prepareWrites(1, 1)[0]
	restored.Version.UnixNano, restored.Version.Sequence = 0, 1
	s.addGivenVersion(s.record, restored)
	for _, server := range s.servers[:10] {
		server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStore, Record: s.record.id, Version: restored.Version, Value: restored.Value})
		server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindCommit, Record: s.record.id, Version: restored.Version})
		s.require(server.replica.Sync(s.now) == nil, "%s cannot store the restored value", server.ID)
	}
	restoreSnapshots(s.servers[:3]...)
	s.recoverWithoutResuming()
	state, _ := s.servers[9].readState(s.record.id, pki.RoleRepair)
	s.require(state.committed == detached, "the recovery has kept %v, expected %v", state.committed, detached)
}

func TestTwoReturnedDisksDisputeARecoveredAbsence(t *testing.T) {
	knownbug.ExpectFailure(t, "core3-2", "0 records are undecided", func(t *testing.T) {
		s, _ := newDetachedDisksScript(t)
		s.recoverWithoutResuming()
		restoreSnapshots(s.servers[:2]...)
		summary := s.recoverWithoutResuming()
		s.require(summary.UndecidedCount == 1, "%d records are undecided, expected 1", summary.UndecidedCount)
	})
}

func TestRecoverWithoutAnAgentTakesNoOldDiskForCurrent(t *testing.T) {
	knownbug.ExpectFailure(t, "core3-5", "0 records may be stale", func(t *testing.T) {
		s := newDefaultSizeScript(t)
		s.writeToAll()
		takeSnapshots(s.servers[:8]...)
		s.writeToAll()
		restoreSnapshots(s.servers[:8]...)
		wipeDisks(s.servers[8:10]...)
		s.forgetLostWrites()
		summary := s.recoverWithoutResuming()
		s.require(summary.MayBeStaleCount == 1, "%d records may be stale, expected 1", summary.MayBeStaleCount)
	})
}
