package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

// An ignored server without records refuses no map, so nobody empties it. It becomes incomplete instead.
func TestProgressCheckRepeatsARecoveryThatGaveUpAnEmptyServer(t *testing.T) {
	s := newScriptWithTopology(t, topology{faults: 1, groupSize: 5, serverCount: 5, partitionCount: 1})
	wiped, ignored := s.servers[0], s.servers[4]
	r := &run{simulation: s.simulation, lostDisks: getServerSet(wiped)}
	wipeDisks(wiped)
	s.restartAllServers()
	interrupted := s.startRecover(0, ignored.ID)
	s.waitUntil("the ignored server is incomplete", func() bool { return ignored.getPartitionState(0) == wire.StateIncomplete })
	interrupted.host.stop()
	s.startDefaultAgent()
	r.checkLiveness()
	s.require(s.counts[CountRecoveries] == 1 && s.counts[CountLiveWithAll] == 1, "counts are %v, expected progress after one recovery", s.counts)
}
