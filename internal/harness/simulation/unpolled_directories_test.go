package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// In these scripts an agent without positions stands for one of release 0.6.0, which shares none.

// releasedPositions are the entries of a file of release 0.6.0.
type releasedPositions struct {
	positionTable
	earlier positionTable // the directories that the file lists as replaced
}

func (p releasedPositions) ListsAsReplaced(serverID string, directoryID uint64) bool {
	return !p.earlier[serverID].IsZero() && p.earlier[serverID].Current.DirectoryID == directoryID
}

// pollAsReleasedAgent returns the file that an agent of release 0.6.0 has now, if it had earlier before.
func (s *script) pollAsReleasedAgent(earlier positionTable) releasedPositions {
	file := releasedPositions{positionTable{}, positionTable{}}
	for _, server := range s.servers[:10] {
		entry := file.positionTable[server.ID]
		entry.DiskPosition = server.fetchPosition()
		file.positionTable[server.ID] = entry
		if earlier[server.ID].IsOtherDirectory(entry.DiskPosition) {
			file.earlier[server.ID] = earlier[server.ID]
		}
	}
	return file
}

// refillWithoutPositions replaces the disks of servers two at a time, and returns a later write.
func (s *script) refillWithoutPositions(latest wire.Version, servers []*server) wire.Version {
	refiller := s.startDefaultAgent()
	defer refiller.stop()
	for pair := range slices.Chunk(servers, 2) {
		wipeDisks(pair...)
		s.requireRecovery(latest)
	}
	return s.writeToAll()
}

// confirmUnorderedDisks requires that the agent reports the disk of unordered and marks none, and restarts it with the confirmation.
func (s *script) confirmUnorderedDisks(waiting *host, options agent.Options, unordered ...*server) *host {
	s.t.Helper()
	s.requireNever("a current disk is incomplete", hasIncompleteDisk(unordered))
	reported := waiting.agent.GetReport().UnorderedDisks
	for _, server := range unordered {
		s.require(slices.Contains(reported, server.ID), "the agent has reported %v, expected %s too", reported, server.ID)
	}
	waiting.stop()
	options.AcceptsUnorderedDisks = true
	return s.startAgent(options)
}

func TestStaleReleasedFileLeavesCurrentDisksInService(t *testing.T) {
	for _, hasCurrentAgent := range []bool{false, true} {
		t.Run(fmt.Sprint("an agent with a current file runs too: ", hasCurrentAgent), func(t *testing.T) {
			s := newDefaultSizeScript(t)
			first := s.writeToAll()
			stale := s.pollAsReleasedAgent(nil)
			latest := s.refillWithoutPositions(first, s.servers[:8])
			if hasCurrentAgent {
				current := agent.Options{Positions: s.pollAsReleasedAgent(stale.positionTable)}
				watcher := s.startAgent(current)
				s.runFor(publicationTime)
				watcher.stop()
				s.restartAllServers()
				s.startAgent(current)
			} else {
				s.restartAllServers()
			}
			options := agent.Options{Positions: stale}
			if waiting := s.startAgent(options); !hasCurrentAgent {
				s.confirmUnorderedDisks(waiting, options, s.servers[:8]...)
			}
			s.requireRecovery(latest)
		})
	}
}

// The terms that would prove the disks current have been raised since the restart.
func TestStaleReleasedFileLeavesDisksInServiceThatAnotherAgentIsCatchingUp(t *testing.T) {
	s := newDefaultSizeScript(t)
	first := s.writeToAll()
	stale := s.pollAsReleasedAgent(nil)
	latest := s.refillWithoutPositions(first, s.servers[:8])
	s.restartAllServers()
	s.startDefaultAgent()
	s.waitUntil("a server has a floor", func() bool { return s.servers[0].hasFloor(0) })
	s.startAgent(agent.Options{Positions: stale})
	s.requireRecovery(latest)
}

// A negative delay starts the other agent first.
func TestStaleReleasedFileLeavesDisksInServiceWheneverAnotherAgentStarts(t *testing.T) {
	for delay := -100 * time.Millisecond; delay < 2600*time.Millisecond; delay += 73 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			s := newDefaultSizeScript(t)
			first := s.writeToAll()
			stale := s.pollAsReleasedAgent(nil)
			latest := s.refillWithoutPositions(first, s.servers[:8])
			s.restartAllServers()
			options := []agent.Options{{Positions: stale}, {}}
			if delay < 0 {
				slices.Reverse(options)
			}
			s.startAgent(options[0])
			s.runFor(delay.Abs())
			s.startAgent(options[1])
			s.requireRecovery(latest)
		})
	}
}

// newStaleFileScript stops all servers after eight refills that the returned file lacks.
func newStaleFileScript(t *testing.T) (*script, agent.Options) {
	s := newDefaultSizeScript(t)
	first := s.writeToAll()
	stale := s.pollAsReleasedAgent(nil)
	takeSnapshots(s.servers[9])
	s.refillWithoutPositions(first, s.servers[:8])
	for _, server := range s.servers[:10] {
		server.crash(true)
	}
	return s, agent.Options{Positions: stale}
}

func TestStaleReleasedFileLeavesCurrentDisksInServiceBesideAMissingMember(t *testing.T) {
	for name, startLastMember := range map[string]func(*server){
		"silent":     func(*server) {},
		"lost disk":  func(last *server) { wipeDisks(last) },
		"lower term": func(last *server) { last.restoreLastSnapshot() },
	} {
		for _, startInterval := range []time.Duration{0, 4 * time.Second} {
			t.Run(fmt.Sprintf("%s, starts %v apart", name, startInterval), func(t *testing.T) {
				s, options := newStaleFileScript(t)
				waiting := s.startAgent(options)
				startLastMember(s.servers[9])
				for _, server := range s.servers[:9] {
					server.start()
					s.runFor(startInterval)
				}
				s.confirmUnorderedDisks(waiting, options, s.servers[:8]...)
				s.runFor(observationTime)
				s.require(s.isServing(s.servers[0])() && s.isServing(s.servers[7])(), "the current disks do not serve")
			})
		}
	}
}

// The file has the position that shows the last member's disk to be old.
func TestStaleReleasedFileLeavesCurrentDisksInServiceBesideAnOldDisk(t *testing.T) {
	s := newDefaultSizeScript(t)
	old := s.servers[9]
	takeSnapshots(old)
	first := s.writeToAll()
	stale := s.pollAsReleasedAgent(nil)
	latest := s.refillWithoutPositions(first, s.servers[:8])
	s.restartAllServers()
	restoreSnapshots(old)
	options := agent.Options{Positions: stale}
	s.confirmUnorderedDisks(s.startAgent(options), options, s.servers[:8]...)
	s.requireRecovery(latest)
}

func TestHigherTermOfALiarMarksNoUnorderedDisk(t *testing.T) {
	for name, liarIndexes := range map[string][]int{"a known directory": {9}, "two unknown directories": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			s := newDefaultSizeScript(t)
			first := s.writeToAll()
			stale := s.pollAsReleasedAgent(nil)
			latest := s.refillWithoutPositions(first, s.servers[:6])
			s.restartAllServers()
			for _, index := range liarIndexes {
				s.servers[index].raiseTerm(1000 + uint64(index))
			}
			options := agent.Options{Positions: stale}
			s.confirmUnorderedDisks(s.startAgent(options), options, s.servers[4:6]...)
			s.waitUntil("the disks serve", s.isServing(s.servers[4:9]...))
			s.requireRead(latest)
		})
	}
}

func TestConfirmationActivatesDisputedDirectories(t *testing.T) {
	s, options := newStaleFileScript(t)
	for _, server := range s.servers[:10] {
		server.start()
	}
	s.liars[0].raiseTerm(1000)
	confirmed := s.confirmUnorderedDisks(s.startAgent(options), options, s.servers[7])
	s.waitUntil("all servers are active", s.areAllServersActive)
	s.waitForResult(s.startRead(s.addClient()))
	reported := confirmed.agent.GetReport().UnorderedDisks
	s.require(len(reported) == 0, "the agent still reports %v", reported)
}

func TestReleasedFileShowsOldVolumes(t *testing.T) {
	for _, listsVolumes := range []bool{false, true} {
		t.Run(fmt.Sprint("the file lists them as replaced: ", listsVolumes), func(t *testing.T) {
			s := newDefaultSizeScript(t)
			first, returned := s.writeToAll(), s.servers[2:10]
			var earlier positionTable
			if listsVolumes { // Then even equal terms prove nothing.
				earlier = s.pollAsReleasedAgent(nil).positionTable
				returned = s.servers[:10]
			}
			takeSnapshots(returned...)
			s.refillWithoutPositions(first, returned)
			file := s.pollAsReleasedAgent(earlier)
			mountVolumes(returned...)
			s.startAgent(agent.Options{Positions: file})
			s.requireNever("a returned volume answers clients", s.isServing(returned...))
		})
	}
}

// No member has a higher term than the volumes of the second half.
func TestReleasedFileShowsVolumesThatWereReplacedInHalves(t *testing.T) {
	s := newDefaultSizeScript(t)
	latest := s.writeToAll()
	for half := range slices.Chunk(s.servers[:10], 5) {
		takeSnapshots(half...)
		latest = s.refillWithoutPositions(latest, half)
	}
	file := s.pollAsReleasedAgent(nil)
	mountVolumes(s.servers[:10]...)
	s.startAgent(agent.Options{Positions: file})
	s.requireNever("a returned volume answers clients", s.isServing(s.servers[:10]...))
}

// The members with the higher terms return as snapshots, which the file exposes.
func TestSnapshotsDoNotProveUnknownVolumesCurrent(t *testing.T) {
	s := newDefaultSizeScript(t)
	first, returned := s.writeToAll(), s.servers[2:10]
	takeSnapshots(s.servers[:10]...)
	s.refillWithoutPositions(first, returned)
	file := s.pollAsReleasedAgent(nil)
	restoreSnapshots(s.servers[:2]...)
	mountVolumes(returned...)
	s.startAgent(agent.Options{Positions: file})
	s.requireNever("a returned volume answers clients", s.isServing(returned...))
}

// The first agent has been upgraded, and the second goes on with release 0.6.0 for a while.
func TestReleasedFileOutranksATableWithADirectoryThatItListsAsReplaced(t *testing.T) {
	s, upgraded := newDefaultSizeScript(t), positionTable{}
	watcher, first, returned := s.startAgent(agent.Options{Positions: upgraded}), s.writeToAll(), s.servers[2:10]
	s.runFor(publicationTime)
	watcher.stop()
	takeSnapshots(returned...)
	s.refillWithoutPositions(first, returned)
	file := s.pollAsReleasedAgent(upgraded)
	mountVolumes(returned...)
	s.startAgent(agent.Options{Positions: file})
	s.requireNever("a returned volume answers clients", s.isServing(returned...))
}

// unpolled-refill
func TestRefilledDisksThatNoAgentWithPositionsHasPolledAreCurrent(t *testing.T) {
	for _, restartsRefiller := range []bool{false, true} {
		t.Run(fmt.Sprint("the other agent raises the terms first: ", restartsRefiller), func(t *testing.T) {
			s, options := newDefaultSizeScript(t), newAgentOptions()
			absent, first := s.startAgent(options), s.writeToAll()
			s.runFor(publicationTime)
			absent.stop()
			latest := s.refillWithoutPositions(first, s.servers[:8])
			s.restartAllServers()
			if restartsRefiller {
				refiller := s.startDefaultAgent()
				s.waitUntil("a server has a floor", func() bool { return s.servers[0].hasFloor(0) })
				refiller.stop()
			}
			s.startAgent(options)
			s.requireRecovery(latest)
		})
	}
}

// No entry names the volumes, and another agent raises their terms above those of their replacements.
func TestUnseenVolumesWithRaisedTermsAreOld(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("they restart again: ", restartsAgain), func(t *testing.T) {
			s, options := newDefaultSizeScript(t), newAgentOptions()
			first, returned := s.writeToAll(), s.servers[2:10]
			takeSnapshots(returned...)
			s.refillWithoutPositions(first, returned)
			watcher := s.startAgent(options)
			s.runFor(publicationTime)
			watcher.stop()
			mountVolumes(returned...)
			for _, server := range returned {
				server.raiseTerm(1000)
			}
			if restartsAgain {
				s.restartAllServers()
			}
			s.startAgent(options)
			s.requireNever("a returned volume answers clients", s.isServing(returned...))
		})
	}
}

func (s *server) fetchPosition() wire.DiskPosition {
	return s.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.Position
}

func (s *server) raiseTerm(term uint64) {
	s.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindAdvance, Advance: &wire.AdvanceRequest{Terms: []wire.PartitionTerm{{Term: term}}}})
}
