package repair

import (
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// replacementCheckInterval bounds the Summarize requests while a new directory is refilled.
const replacementCheckInterval = 5 * time.Second

// replacedDirectory is the data directory that a server had before its current one, such as a volume that was not
// mounted. If it returns, it has missed writes only in the partitions that another directory has served.
type replacedDirectory struct {
	position           wire.LogPosition
	unservedPartitions []uint32 // incomplete at every check of a later directory

	// The last check belongs to these fields of a Status reply.
	checkedBootID      uint64
	checkedActiveCount uint32
	needsCheck         bool
	nextCheckAt        time.Duration
}

// lastReplacedKeySuffix follows a server's ID in the PositionStore's key for its replacedDirectory.
const lastReplacedKeySuffix = "/last-replaced"

func (a *Agent) loadReplacedDirectory(server cluster.Server) replacedDirectory {
	saved := a.options.Positions.GetPosition(server.ID + lastReplacedKeySuffix)
	return replacedDirectory{position: saved.Current, unservedPartitions: saved.UnservedPartitions}
}

// saveReplacedDirectory saves no partition while a check is outstanding.
func (a *Agent) saveReplacedDirectory(server cluster.Server, directory *replacedDirectory) {
	saved := SavedPosition{wire.DiskPosition{Current: directory.position}, directory.getCurrentPartitions(directory.position)}
	a.options.Positions.SetPosition(server.ID+lastReplacedKeySuffix, saved)
}

// checkReplacement updates directory.unservedPartitions if status may show a further activation.
func (a *Agent) checkReplacement(server cluster.Server, directory *replacedDirectory, status *wire.ControlReply) {
	if status.Position.AtOpening.IsBehind(directory.position) {
		directory.unservedPartitions = nil // An old copy of the directory has returned.
	}
	if len(directory.unservedPartitions) == 0 || status.Position.Current.DirectoryID == directory.position.DirectoryID {
		return
	}
	directory.needsCheck = status.BootID != directory.checkedBootID || status.Server.ActiveCount != directory.checkedActiveCount
	if !directory.needsCheck || a.env.Now() < directory.nextCheckAt {
		return
	}
	directory.nextCheckAt = a.env.Now() + replacementCheckInterval
	a.saveReplacedDirectory(server, directory) // The agent may stop during the call.
	reply, err := a.Call(server, newSummarizeRequest(a.env.Store().Map(), directory.unservedPartitions))
	if err != nil || reply.Control.BootID != status.BootID {
		return
	}
	isIncomplete := func(summary *wire.Summary) bool { return summary.State == wire.StateIncomplete }
	directory.unservedPartitions = selectPartitions(directory.unservedPartitions, reply, isIncomplete)
	directory.checkedBootID, directory.checkedActiveCount, directory.needsCheck = status.BootID, status.Server.ActiveCount, false
}

// getCurrentPartitions returns the partitions in which a server that opened its storage at atOpening has missed no write of its own.
func (d *replacedDirectory) getCurrentPartitions(atOpening wire.LogPosition) []uint32 {
	if d.needsCheck || atOpening.DirectoryID != d.position.DirectoryID || atOpening.Length == wire.UnknownLength {
		return nil
	}
	return d.unservedPartitions
}
