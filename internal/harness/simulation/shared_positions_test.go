package simulation

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// In these scripts, the agent that runs when old disks return has not itself seen the later positions.

var diskScheduleCount = flag.Int("disk-schedules", 12, "the number of random schedules of old disks and agents")

// publicationTime covers a poll, the exchange of tables and the servers' saves.
const publicationTime = 4 * time.Second

func newAgentOptions() agent.Options { return agent.Options{Positions: positionTable{}} }

// 0.6 repair-1, and KB9 after the loss of the agent's file.
func TestAgentWithoutTheLatestPositionsServesNoOldValue(t *testing.T) {
	for _, keepsFile := range []bool{true, false} {
		t.Run(fmt.Sprint("keeps its file: ", keepsFile), func(t *testing.T) {
			s, options := newDefaultSizeScript(t), newAgentOptions()
			absent := s.startAgent(options)
			s.writeToAll()
			absent.stop()
			s.restoreAfterAWrite(newAgentOptions(), s.servers[2:10]...)
			if !keepsFile {
				options = newAgentOptions()
			}
			s.startAgent(options)
			s.requireNever("a server answers clients", s.isServing(s.servers...))
		})
	}
}

// 0.6 refused-2
func TestVolumesThatWereReplacedWhileAnAgentWasDownAreOld(t *testing.T) {
	s, options := newDefaultSizeScript(t), newAgentOptions()
	absent, present := s.startAgent(options), s.startAgent(newAgentOptions())
	first, replaced := s.writeToAll(), s.servers[2:10]
	absent.stop()
	takeSnapshots(replaced...)
	for _, server := range replaced {
		wipeDisks(server)
		s.requireRecovery(first)
	}
	s.writeAndStopAgent(present)
	s.removeAllRules()
	restoreSnapshots(replaced...)
	s.startAgent(options)
	s.requireNever("a returned volume answers clients", s.isServing(replaced...))
}

// 0.6 repair-2: no agent with positions has seen the volumes.
func TestVolumesThatNoAgentHasSeenAreOld(t *testing.T) {
	s := newDefaultSizeScript(t)
	earlier, first, replaced := s.startDefaultAgent(), s.writeToAll(), s.servers[2:10]
	takeSnapshots(replaced...)
	for _, server := range replaced {
		wipeDisks(server)
		s.requireRecovery(first)
	}
	earlier.stop()
	s.startAgent(newAgentOptions())
	s.writeToExactQuorum()
	s.runFor(publicationTime)
	restoreSnapshots(replaced...)
	s.requireNever("a returned volume answers clients", s.isServing(replaced...))
}

// 0.6 repair-3
func TestChangingDirectoryIDsAddNoEntries(t *testing.T) {
	s, entries := newDefaultSizeScript(t), positionTable{}
	s.startAgent(agent.Options{Positions: entries})
	liar := s.liars[0]
	for range 20 {
		s.runFor(time.Second)
		position := liar.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.Position
		liar.callDirectly(pki.RoleRepair, *wire.NewCommandRequest(wire.MapID{}, &wire.ChangeDirectoryID{DirectoryID: position.Current.DirectoryID}))
	}
	s.require(len(entries) == 10, "the agent has %d entries, expected one for each of 10 servers", len(entries))
}

// newInterruptedWriteScript stops all servers after a write has reached two, and gives the first liar and one holder an old disk.
func newInterruptedWriteScript(t *testing.T) (s *script, acknowledged wire.Version) {
	s = newDefaultSizeScript(t)
	s.startAgent(newAgentOptions())
	s.writeToAll()
	old := []*server{s.liars[0], s.holders[0]}
	takeSnapshots(old...)
	acknowledged = s.writeToAll()
	s.writePartially(s.lagging...)
	s.removeAllRules()
	for _, server := range s.servers[:10] {
		server.crash(true)
	}
	for _, server := range old {
		server.replaceDisk(server.snapshots[len(server.snapshots)-1])
	}
	s.liars[0].start()
	s.runFor(3 * time.Second)
	return s, acknowledged
}

func (s *script) startCorrectServersAndRead(expected wire.Version) {
	for _, server := range slices.Concat(s.lagging, s.holders) {
		server.start()
	}
	s.runFor(observationTime)
	s.require(s.isServing(s.holders[0])(), "the record is undecided")
	s.requireRead(expected)
}

// 0.6 core-11
func TestOldDiskOfASilentServerLeavesAnotherOneASource(t *testing.T) {
	s, acknowledged := newInterruptedWriteScript(t)
	s.liars[0].crash(false)
	s.startCorrectServersAndRead(acknowledged)
}

// What remains of 0.6 core-11: the faulty server answers only the polls.
func TestOldDiskOfAServerThatAnswersOnlyPollsLeavesAnotherOneASource(t *testing.T) {
	knownbug.ExpectFailure(t, "core-11", "the record is undecided", func(t *testing.T) {
		s, acknowledged := newInterruptedWriteScript(t)
		s.addRule(dropMessage, func(m message) bool { return m.server == s.liars[0] && m.request.Kind != wire.KindStatus })
		s.startCorrectServersAndRead(acknowledged)
	})
}

// s1ops-10
func TestDisksThatARecoveryHasActivatedAreNotOld(t *testing.T) {
	for _, startsAfterRecovery := range []bool{false, true} {
		t.Run(fmt.Sprint("the agent starts after the recovery: ", startsAfterRecovery), func(t *testing.T) {
			s, options := newDefaultSizeScript(t), newAgentOptions()
			watcher, returned := s.startAgent(options), s.servers[:7]
			s.writeToAll()
			s.writePartially(returned[0])
			s.removeAllRules()
			takeSnapshots(returned...)
			wipeDisks(s.servers[:10]...)
			s.forgetLostWrites()
			s.recoverWithoutResuming()
			s.runFor(publicationTime)
			if startsAfterRecovery {
				watcher.stop()
			}
			// A server refuses this command until it has been activated.
			unadmitted := s.addRule(refuseMessage, func(m message) bool { return m.request.Kind == wire.KindChangeDirectoryID })
			restoreSnapshots(returned...)
			s.runFor(publicationTime)
			s.recoverWithoutResuming()
			s.removeRule(unadmitted)
			s.require(returned[1].replica.Status().UndecidedCount > 0, "the recovery has left no record undecided")
			if startsAfterRecovery {
				s.startAgent(options)
			}
			s.requireNever("a returned disk is incomplete again", func() bool {
				return slices.ContainsFunc(returned, func(server *server) bool { return server.getPartitionState(0) != wire.StateActive })
			})
		})
	}
}

// diskSchedule draws writes, snapshots, refills and outages of three agents, and then restores random disks.
type diskSchedule struct {
	*script
	draws   *rand.Rand
	options [3]agent.Options
	running [3]*host
	latest  wire.Version
	tables  []wire.PositionTable // those that the liars have held
}

// switchAgents stops every agent, may delete a file, and starts one or two agents.
func (d *diskSchedule) switchAgents() {
	for index, running := range d.running {
		if running != nil {
			running.stop()
		}
		if d.running[index] = nil; d.options[index].Positions == nil || d.draws.IntN(4) == 0 {
			d.options[index] = newAgentOptions()
		}
	}
	for _, index := range d.draws.Perm(len(d.running))[:1+d.draws.IntN(2)] {
		d.running[index] = d.startAgent(d.options[index])
	}
}

// replayTables gives each liar an earlier table, or a forgery with a stamp above all of its writer's.
func (d *diskSchedule) replayTables() {
	for _, liar := range d.liars {
		request := wire.Request{Kind: wire.KindExchangePositions, Positions: &wire.PositionsRequest{}}
		held := *liar.callDirectly(pki.RoleRepair, request).Positions
		d.tables = append(d.tables, held)
		request.Positions = &wire.PositionsRequest{Known: []wire.TableStamp{held.Stamp}, Table: drawElement(d.draws, d.tables...)}
		if d.draws.IntN(3) == 0 {
			request.Positions.Table.Stamp = wire.TableStamp{WriterID: held.Stamp.WriterID, Sequence: math.MaxUint64}
		}
		liar.callDirectly(pki.RoleRepair, request)
	}
}

func (d *diskSchedule) runStep() {
	members := d.servers[:10]
	switch d.draws.IntN(5) {
	case 0:
		d.switchAgents()
	case 1:
		takeSnapshots(members...)
	case 2:
		wipeDisks(drawSample(d.draws, members, 2)...)
	case 3:
		drawElement(d.draws, members...).restoreLastSnapshot()
	case 4:
		d.restartAllServers()
	}
	d.requireRecovery(d.latest)
	d.runFor(publicationTime)
	d.latest = d.writeToExactQuorum()
	d.runFor(publicationTime)
	d.replayTables()
}

// One correct server keeps its disk, so no read may be stale. The checker reports a server that excludes the last write.
func TestOldDisksServeNoOldValueWhileACorrectServerHasALaterTable(t *testing.T) {
	const firstSeed = 710_000_000
	for seed := uint64(firstSeed); seed < firstSeed+uint64(*diskScheduleCount); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := &diskSchedule{script: newDefaultSizeScript(t), draws: rand.New(rand.NewPCG(seed, 0))}
			d.switchAgents()
			d.latest = d.writeToAll()
			takeSnapshots(d.servers[:10]...)
			for range 1 + d.draws.IntN(6) {
				d.runStep()
			}
			restored := drawSample(d.draws, slices.Clone(d.servers[1:10]), drawElement(d.draws, 1, 6, 7, 8, 9))
			for _, server := range restored {
				server.replaceDisk(drawElement(d.draws, server.snapshots[1:]...))
				server.start()
			}
			if d.draws.IntN(2) == 0 {
				d.restartAllServers()
			}
			d.removeAllRules()
			d.replayTables()
			d.switchAgents()
			d.runFor(observationTime)
			if len(restored) == 1 {
				d.requireRecovery(d.latest)
			}
			read := d.startRead(d.addClient())
			if d.runUntil(observationTime, read.hasSucceeded) {
				d.require(read.version.ETag() == d.latest.ETag(), "the read returned %v, expected %v", read.version, d.latest)
			}
		})
	}
}
