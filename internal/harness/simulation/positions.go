package simulation

import "pickett.example/maskstore/internal/repair"

// positionTable is a repair.PositionStore that outlives its agents.
type positionTable map[string]repair.SavedPosition

func (t positionTable) GetPosition(serverID string) repair.SavedPosition { return t[serverID] }

func (t positionTable) SetPosition(serverID string, position repair.SavedPosition) {
	t[serverID] = position
}
