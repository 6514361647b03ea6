package simulation

import "pickett.example/maskstore/internal/protocol/wire"

// positionTable is a repair.PositionStore that outlives its agents.
type positionTable map[string]wire.DiskPosition

func (t positionTable) GetPosition(serverID string) wire.DiskPosition { return t[serverID] }

func (t positionTable) SetPosition(serverID string, position wire.DiskPosition) {
	t[serverID] = position
}

// findServersWithoutData adds to the lost disks the old ones that agents may make incomplete, because they are more than one.
func (r *run) findServersWithoutData() serverSet {
	if r.agentOptions.Positions != nil && r.oldDisks.Len() > 1 {
		return r.lostDisks | r.oldDisks
	}
	return r.lostDisks
}
