package provision_test

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestUnadmittedAgentReadsThePositionsButStoresNone(t *testing.T) {
	c := startClusterWithBallots(t)
	agent := c.createHostWithRole("agent", "repair")
	c.killProcesses(c.RepairAgents...)
	c.killProcesses(c.Servers[0])
	c.startProcesses(c.Servers[0])
	for sequence, expected := range map[uint64]wire.Status{0: wire.StatusOK, 1: wire.StatusForbidden} {
		request := &wire.PositionsRequest{Table: wire.PositionTable{Stamp: wire.TableStamp{Sequence: sequence}}}
		reply, err := c.sendRequest(agent, 0, wire.Request{Kind: wire.KindExchangePositions, Positions: request})
		c.check(err)
		if reply.Status != expected {
			t.Errorf("the status for a table with sequence %d is %q, expected %q", sequence, reply.Status, expected)
		}
	}
}
