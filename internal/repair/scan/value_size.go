package scan

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// ExtendTimeout returns timeout, or the time that a slow link needs if record has a large value.
// The transfers of a read that times out go on, and would delay each later attempt as well.
// Without includesPending it ignores a value that may need a write-back, which can take any timeout.
func (r *Replicator) ExtendTimeout(clusterMap *cluster.Map, record wire.RecordID, timeout time.Duration, includesPending bool) time.Duration {
	if valueBytes := r.FetchValueSize(clusterMap, record, includesPending); valueBytes > wire.MaxSmallValueBytes {
		return remote.GetTransferTimeout(valueBytes)
	}
	return timeout
}

// FetchValueSize returns the (b+1)th highest size that the members state for record's value, which Byzantine ones cannot inflate.
func (r *Replicator) FetchValueSize(clusterMap *cluster.Map, record wire.RecordID, includesPending bool) int {
	thresholds, sizes := clusterMap.Thresholds(), []uint32{}
	r.RunFanOut(remote.FanOut{
		Servers: remote.GetMembers(clusterMap, clusterMap.GetPartition(record)),
		GetRequest: func(int) *wire.Request {
			return &wire.Request{Kind: wire.KindRead, Map: clusterMap.ID(), Record: record}
		},
		HandleReply: func(_ int, reply *wire.Reply) {
			switch {
			case reply == nil:
			case includesPending || len(reply.Versions) == 0:
				sizes = append(sizes, reply.ValueBytes)
			default:
				sizes = append(sizes, 0)
			}
		},
		IsComplete:   func() bool { return len(sizes) >= thresholds.WriteQuorum },
		IsSufficient: func() bool { return len(sizes) >= thresholds.Exclusion },
		GracePeriod:  listGracePeriod,
	})
	if slices.Sort(sizes); len(sizes) < thresholds.Vouch {
		return 0
	}
	return int(min(sizes[len(sizes)-thresholds.Vouch], wire.MaxStoredBytes))
}
