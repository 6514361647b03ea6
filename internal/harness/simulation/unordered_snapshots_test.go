package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/repair/agent"
)

// The snapshots have equal terms, and the two members whose terms would refute them are silent.
func TestReleasedFileShowsSnapshotsOfReplacedDisksBesideSilentMembers(t *testing.T) {
	knownbug.ExpectFailure(t, "s2write-2", "got the floor|a snapshot answers clients", func(t *testing.T) {
		s := newDefaultSizeScript(t)
		first, returned := s.writeToAll(), s.servers[2:10]
		takeSnapshots(returned...)
		s.refillWithoutPositions(first, returned)
		file := s.pollAsReleasedAgent(nil)
		for _, server := range s.servers[:2] {
			server.crash(true)
		}
		mountVolumes(returned...)
		s.startAgent(agent.Options{Positions: file})
		s.requireNever("a snapshot answers clients", s.isServing(returned...))
	})
}
