package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

// checkUndoSignsAMap interrupts a change in its first copy, and undoes it.
// Servers delete the copies outside their groups only when they install a map.
func checkUndoSignsAMap(t *testing.T, changeDirectory, undoDirectory string) {
	s := newScript(t)
	s.writeToAll()
	firstEpoch := s.adminStore.Map().Epoch
	s.joining.provision(false)
	options := membership.Options{Target: s.getReplacedMembership(), SigningKey: signingKey, StateDirectory: changeDirectory}
	change := s.startCommand(func(admin *host) error { return membership.Apply(admin, options) })
	hasCopy := false
	s.interceptMessage = func(m message) {
		if m.server == s.joining && m.reply != nil && m.reply.Status == wire.StatusOK {
			m.forEachUpload(func(*call) { hasCopy = true })
		}
	}
	s.addRule(dropMessage, func(m message) bool { return m.host == change.host && hasCopy })
	s.waitUntil("the joining server has a copy", func() bool { return hasCopy })
	change.host.stop()
	s.require(s.adminStore.Map().Epoch == firstEpoch, "the change has signed a map before its interruption")

	err := s.runApply(membership.Options{Target: s.initialMap.Servers, StateDirectory: undoDirectory})
	s.require(err == nil, "the undo returned %v", err)
	s.require(s.adminStore.Map().Epoch > firstEpoch, "the undo has signed no map")
}

// 0.6 cluster-2
func TestUndoFromTheSameDirectorySignsAMap(t *testing.T) {
	directory := t.TempDir()
	checkUndoSignsAMap(t, directory, directory)
}

// What remains of 0.6 cluster-2.
func TestUndoFromAnotherDirectorySignsAMap(t *testing.T) {
	knownbug.ExpectFailure(t, "cluster-2", "the undo has signed no map", func(t *testing.T) {
		checkUndoSignsAMap(t, t.TempDir(), t.TempDir())
	})
}
