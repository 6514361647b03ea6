package simulation

import (
	"errors"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// 0.6 cluster-2. Servers delete the copies outside their groups only when they install a map.
func TestUndoFromTheSameDirectorySignsAMap(t *testing.T) {
	directory := t.TempDir()
	s := newScript(t)
	s.writeToAll()
	firstEpoch := s.adminStore.Map().Epoch
	s.joining.provision(false)
	options := membership.Options{Target: s.getReplacedMembership(), SigningKey: signingKey, StateDirectory: directory}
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

	err := s.runApply(membership.Options{Target: s.initialMap.Servers, StateDirectory: directory})
	s.require(err == nil, "the undo returned %v", err)
	s.require(s.adminStore.Map().Epoch > firstEpoch, "the undo has signed no map")
}

// 0.6 cluster-2. A removal gives copies to servers of the map, which a map can reach.
func TestUndoFromAnotherDirectoryDeletesTheCopies(t *testing.T) {
	s := newScriptWithTopology(t, topology{faults: 2, groupSize: 10, serverCount: 11, partitionCount: 1})
	version := s.writeToAll()
	members := s.getMembers(s.initialMap, s.record.id)
	receiver := s.servers[slices.IndexFunc(s.servers, func(other *server) bool { return !slices.Contains(members, other) })]
	hasCopy := func() bool {
		request := wire.Request{Kind: wire.KindFetch, Map: receiver.replica.Map().ID(), Record: s.record.id, Versions: []wire.Version{version}}
		reply := receiver.callDirectly(pki.RoleRepair, request)
		return reply.Committed == version || len(reply.Versions) > 0
	}
	target := slices.Delete(slices.Clone(s.initialMap.Servers), members[0].index, members[0].index+1)
	options := membership.Options{Target: target, SigningKey: signingKey, StateDirectory: t.TempDir()}
	change := s.startCommand(func(admin *host) error { return membership.Apply(admin, options) })
	s.addRule(dropMessage, func(m message) bool { return m.host == change.host && hasCopy() })
	s.waitUntil("the receiver has a copy", hasCopy)
	change.host.stop()
	s.require(s.adminStore.Map() == s.initialMap, "the change has signed a map before its interruption")

	undo := membership.Options{Target: s.initialMap.Servers, StateDirectory: t.TempDir()}
	err := s.runApply(undo)
	s.require(err == nil && !hasCopy(), "the undo returned %v; the receiver has its copy: %t", err, hasCopy())
	s.require(s.adminStore.Map().Epoch == s.initialMap.Epoch+1, "the undo has ended in epoch %d", s.adminStore.Map().Epoch)
	err = s.runApply(undo)
	s.require(err == nil && s.adminStore.Map().Epoch == s.initialMap.Epoch+1, "the repeated undo returned %v, or has signed a map", err)
}

// s3erase-2. Any directory finds a removed site in the map until its clients are revoked.
func TestChangeStaysUnfinishedUntilItsClosingIsPrepared(t *testing.T) {
	s := newScript(t)
	s.writeToAll()
	s.joining.provision(false)
	target, failure := s.getReplacedMembership(), errors.New("the disk is full")
	err := s.runApply(membership.Options{Target: target, PrepareClosing: func() error { return failure }})
	s.require(errors.Is(err, failure), "the change returned %v, expected %v", err, failure)
	s.require(len(s.adminStore.Map().PreviousServers) > 0, "the change has its closing epoch")
	err = s.runApply(membership.Options{Target: target, PrepareClosing: func() error { return nil }})
	s.require(err == nil && len(s.adminStore.Map().PreviousServers) == 0, "the repetition returned %v, or has no closing epoch", err)
}
