package simulation

import (
	"fmt"
	"testing"
	"time"

	"pickett.example/maskstore/internal/repair/agent"
)

// newReplacedSnapshotScript replaces the last replacedCount disks, and stops all servers. The returned file has the replacements,
// and the snapshots of the replaced disks have equal terms.
func newReplacedSnapshotScript(t *testing.T, replacedCount int) (s *script, replaced []*server, options agent.Options) {
	s = newDefaultSizeScript(t)
	first, replaced := s.writeToAll(), s.servers[10-replacedCount:10]
	takeSnapshots(replaced...)
	s.refillWithoutPositions(first, replaced)
	file := s.pollAsReleasedAgent(nil)
	for _, server := range s.servers[:10] {
		server.crash(true)
	}
	return s, replaced, agent.Options{Positions: file}
}

func TestReleasedFileShowsSnapshotsOfReplacedDisksBesideSilentMembers(t *testing.T) {
	for _, replacedCount := range []int{8, 10} {
		t.Run(fmt.Sprint(replacedCount, " snapshots"), func(t *testing.T) {
			s, returned, options := newReplacedSnapshotScript(t, replacedCount)
			restoreSnapshots(returned...)
			s.startAgent(options)
			s.requireNever("a snapshot answers clients", s.isServing(returned...))
			for _, server := range s.servers[:10-replacedCount] {
				server.start()
			}
			s.requireNever("a snapshot answers clients after the other members' return", s.isServing(returned...))
		})
	}
}

// newFalseSupporterScript starts an agent beside eight snapshots, a member whose term agrees with them because it has missed
// their replacement, and a witness with a higher term.
func newFalseSupporterScript(t *testing.T) (s *script, witness *server, returned []*server) {
	s = newDefaultSizeScript(t)
	first, lagging, witness, returned := s.writeToAll(), s.servers[0], s.servers[1], s.servers[2:10]
	takeSnapshots(s.servers[:10]...)
	laggingEntry := s.pollAsReleasedAgent(nil).positionTable[lagging.ID]
	s.refillWithoutPositions(first, returned)
	file := s.pollAsReleasedAgent(nil)
	file.positionTable[lagging.ID] = laggingEntry
	restoreSnapshots(lagging)
	mountVolumes(returned...)
	s.startAgent(agent.Options{Positions: file})
	return s, witness, returned
}

func TestHigherTermCountsAfterItsMemberHasBecomeSilent(t *testing.T) {
	s, witness, returned := newFalseSupporterScript(t)
	s.runFor(3 * time.Second)
	witness.crash(false)
	s.requireNever("a snapshot answers clients", s.isServing(returned...))
}

func TestReleasedFileShowsSnapshotsOfReplacedDisksBesideAFalseSupporter(t *testing.T) {
	s, witness, returned := newFalseSupporterScript(t)
	witness.crash(false)
	s.requireNever("a snapshot answers clients", s.isServing(returned...))
}
