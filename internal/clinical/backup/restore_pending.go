package backup

import (
	"context"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// pendingCheckTimeout is how long a dry run waits for members that could hold an interrupted write.
const pendingCheckTimeout = 2 * time.Second

// hasInterruptedWrite reports whether b+1 members may hold a successor of current that no read shows. A later ballot could adopt it.
// It changes nothing. Members that do not answer count only beside one that shows such a version.
func (r *recordRestorer) hasInterruptedWrite(ctx context.Context, key string, current wire.Version) bool {
	if r.Coordinator == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, pendingCheckTimeout)
	defer cancel()
	clusterMap, record := r.Coordinator.Map(), r.Keyring.GetRecordID(key)
	group := clusterMap.GetGroup(clusterMap.GetPartition(record))
	replies := make(chan *wire.Reply, len(group))
	for _, index := range group {
		go func() {
			reply, _ := r.Coordinator.Call(ctx, clusterMap.Servers[index], &wire.Request{Kind: wire.KindRead, Map: clusterMap.ID(), Record: record})
			replies <- reply
		}()
	}
	holderCount, possibleCount := 0, len(group)
	for range group {
		switch reply := <-replies; {
		case reply == nil || reply.Status != wire.StatusOK:
		case hasOtherPendingVersion(reply, current):
			holderCount++
		default:
			possibleCount--
		}
		if holderCount > clusterMap.Faults || possibleCount <= clusterMap.Faults {
			break
		}
	}
	return holderCount > 0 && possibleCount > clusterMap.Faults
}

// hasOtherPendingVersion ignores a copy of current in another ballot, and the versions that current has replaced on a lagging member.
func hasOtherPendingVersion(reply *wire.Reply, current wire.Version) bool {
	return slices.ContainsFunc(reply.Versions, func(pending wire.Version) bool { return current.ETag().Less(pending.ETag()) })
}
