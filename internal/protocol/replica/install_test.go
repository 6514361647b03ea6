package replica

import (
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestInstallCommitsDespiteThePromiseAndKeepsIt(t *testing.T) {
	f := startBallotFixture(t)
	f.callAsClient(newPrepare(1))
	f.callAsClient(newPrepare(2))
	promise := f.callAsClient(newPrepare(3)).Promise
	install := toInstall(newEditStore(newBallot(1, 1), 1))
	f.requireStatus(pki.RoleClient, install, wire.StatusForbidden)
	f.requireStatus(pki.RoleRepair, install, wire.StatusOK)
	requireEqual(t, "committed version", f.sendRead(pki.RoleClient, testRecord).Committed, install.Version)
	requireEqual(t, "promise", f.requirePreempted(newEditStore(newBallot(2, 2), 2)).Promise, promise)
}

func TestInstallNeedsNoFloorAndCommitsAReplayedVersion(t *testing.T) {
	f := startBallotFixture(t)
	store := newEditStore(newBallot(2, 1), 2)
	f.callAsClient(store)
	f.reopen()
	f.requireStatus(pki.RoleRepair, toInstall(store), wire.StatusOK)
	f.requireStatus(pki.RoleRepair, toInstall(newEditStore(newBallot(1, 1), 1)), wire.StatusOK)
	requireEqual(t, "committed version", f.sendRead(pki.RoleRepair, testRecord).Committed, store.Version)
}

func TestOnlyAnAdministratorCanReplaceAValueWithAnEarlierOne(t *testing.T) {
	f := startBallotFixture(t)
	f.completeWrite(newEditStore(newBallot(1, 1), 5))
	replayed := newEditStore(newBallot(2, 2), 4)
	f.requireStatus(pki.RoleRepair, replayed, wire.StatusInvalid)
	f.requireStatus(pki.RoleRepair, toInstall(replayed), wire.StatusInvalid)
	f.requireStatus(pki.RoleAdmin, toInstall(replayed), wire.StatusOK)
}

// A server that lied during a recovery keeps the dropped version, and stays complete.
func TestCatchUpReplacesADroppedVersionWithAHigherETag(t *testing.T) {
	f := startBallotFixture(t)
	f.completeWrite(newEditStore(newBallot(1, 1), 5))
	f.reopen()
	later := newEditStore(newBallot(2, 2), 1)
	f.requireStatus(pki.RoleRepair, toInstall(later), wire.StatusOK)
	requireEqual(t, "committed version", f.sendRead(pki.RoleRepair, testRecord).Committed, later.Version)
}

func TestReplacedStoreIsVerifiedAndNotKept(t *testing.T) {
	f := startBallotFixture(t)
	store := newPlainStore(wire.RecordBallot{}, 1)
	store.IsReplaced = true
	f.callAsClient(store)
	requireEqual(t, "held version count", len(f.fetchStored(store).Versions), 0)
	store.Value = []byte("another value")
	f.requireStatus(pki.RoleClient, store, wire.StatusInvalid)
}
