package replica

import (
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// accusationLifetime is how long after the last accusation of a server this one relays them.
const accusationLifetime = 24 * time.Hour

// accusationTable sums what clients report about other servers. Clients accept no connections,
// so this is the only way for the administrator to learn of a server that lies to them alone.
// It is volatile, and has at most one entry for each server of a map.
type accusationTable struct {
	mutex   sync.Mutex
	entries []accusationEntry
}

type accusationEntry struct {
	wire.Accusation
	expiresAt time.Duration
	epoch     uint64 // of the last accusation
}

func (t *accusationTable) add(now time.Duration, clusterMap *cluster.Map, accusations []wire.Accusation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, accusation := range accusations {
		if _, isMember := clusterMap.FindServer(accusation.ServerID); !isMember {
			continue
		}
		index := slices.IndexFunc(t.entries, func(entry accusationEntry) bool { return entry.ServerID == accusation.ServerID })
		if index < 0 {
			index, t.entries = len(t.entries), append(t.entries, accusationEntry{Accusation: wire.Accusation{ServerID: accusation.ServerID}})
		}
		t.entries[index].expiresAt, t.entries[index].epoch = now+accusationLifetime, clusterMap.Epoch
		for kind, count := range accusation.Counts {
			t.entries[index].Counts[kind] += count
		}
	}
}

// list forgets a server that has been added again, because the administrator has then reinstalled it.
func (t *accusationTable) list(now time.Duration, clusterMap *cluster.Map) (accusations []wire.Accusation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries = slices.DeleteFunc(t.entries, func(entry accusationEntry) bool {
		return entry.expiresAt <= now || clusterMap.HasAddedServerSince(entry.ServerID, entry.epoch)
	})
	for _, entry := range t.entries {
		accusations = append(accusations, entry.Accusation)
	}
	return accusations
}
