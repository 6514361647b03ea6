package simulation

import "pickett.example/maskstore/internal/protocol/wire"

// positionTable is a repair.PositionStore that outlives its agents.
type positionTable map[string]wire.DiskPosition

func (t positionTable) GetPosition(serverID string) wire.DiskPosition { return t[serverID] }

func (t positionTable) SetPosition(serverID string, position wire.DiskPosition) {
	t[serverID] = position
}
