package archive

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// concurrentGroup gives each fault of loadGroup to a part of the fetches. Its values never expire, so no result depends on the machine's speed.
type concurrentGroup struct {
	*testGroup
	refusesMap *atomic.Bool
	// refusalCount is the number of fetches that have been refused for their map.
	refusalCount *atomic.Int64
}

func (g concurrentGroup) Call(ctx context.Context, server cluster.Server, request *wire.Request) (*wire.Reply, error) {
	if request.Kind != wire.KindFetch {
		return g.testGroup.Call(ctx, server, request)
	}
	const liarCount = 2
	version := request.Versions[0]
	index, _ := g.clusterMap.FindServer(server.ID)
	switch {
	case index < liarCount && version.Counter%2 == 0:
		<-ctx.Done()
		return nil, ctx.Err()
	case index < liarCount:
		return &wire.Reply{}, nil
	case g.refusesMap.Load():
		g.refusalCount.Add(1)
		return &wire.Reply{Status: wire.StatusWrongMap}, nil
	}
	return &wire.Reply{Value: encodeLoadValue(version)}, nil
}

// This test gives the tasks of Run to the race detector, which cannot run TestRunningArchiveLosesNoValueUnderLoad.
func TestRunningArchiveStoresEveryValueInRealTime(t *testing.T) {
	const writeCountPerPhase = 2 * fetchConcurrency
	g := concurrentGroup{newTestGroup(t), &atomic.Bool{}, &atomic.Int64{}}
	a := g.openArchive()
	a.network = g
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { a.Run(ctx) })
	defer running.Wait()
	defer cancel()

	var missing []versionID
	writeVersions := func() {
		for range writeCountPerPhase {
			missing = append(missing, g.writeLoadVersion(uint64(len(missing))))
			time.Sleep(time.Second / loadWritesPerSecond)
		}
	}
	waitUntil := func(description string, condition func() bool) {
		t.Helper()
		const timeout = 5 * time.Minute
		for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
			if time.Now().After(deadline) {
				t.Fatalf("timeout after %v waiting for %s", timeout, description)
			}
		}
	}
	writeVersions()
	g.refusesMap.Store(true)
	writeVersions()
	waitUntil("a refused fetch", func() bool { return g.refusalCount.Load() > 0 })
	g.refusesMap.Store(false)
	writeVersions()
	writtenAt := time.Now()
	waitUntil("the value of every version", func() bool {
		missing = slices.DeleteFunc(missing, func(id versionID) bool {
			hasValue, err := a.database.hasValue(id)
			g.check(err)
			return hasValue
		})
		return len(missing) == 0
	})
	waitUntil("a periodic flush", func() bool {
		a.flushMutex.Lock()
		defer a.flushMutex.Unlock()
		return a.flushedAt.After(writtenAt)
	})
}
