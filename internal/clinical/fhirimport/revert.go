package fhirimport

import (
	"context"
	"sync"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records/provenance"
)

// RevertGuard is to a revert what bulk.LedgerGuard is to a restore. It is safe for concurrent use.
type RevertGuard struct {
	store *bulk.StateStore
	since time.Time

	mutex sync.Mutex
	// startTimes has the start of the last command of each source without a conflict of this revert. It is nil until first use.
	startTimes map[string]int64
}

// NewRevertGuard returns the guard of a revert of the versions from since on.
func (c *Cluster) NewRevertGuard(options bulk.Options, since time.Time) *RevertGuard {
	return &RevertGuard{store: &bulk.StateStore{Cluster: c.Cluster, Options: options}, since: since}
}

// IsReassigned reports whether the chart of the record with key has changed its person after the
// version to restore was written. writtenAt is zero if that time is unknown.
func (g *RevertGuard) IsReassigned(ctx context.Context, key string, writtenAt time.Time) (bool, error) {
	chartID := chart.ParsePatientID(key)
	if chartID == "" {
		return false, nil
	}
	record, _, err := readStateRecord(ctx, g.store, formatChartShardKey(plan.GetShard(chartID)))
	shard, _, _ := bulk.DecodeState[chartShard](record.Plaintext) // a damaged shard names nobody
	return shard.Charts[chartID].ReassignedAt > max(g.since.UnixMicro(), writtenAt.UnixMicro()), err
}

// PrepareWrite precedes the write of the record with key. It opens a conflict of each source whose import the write may take back.
func (g *RevertGuard) PrepareWrite(ctx context.Context, key string, replaced, restored provenance.Provenance) error {
	if chart.ParsePatientID(key) == "" || replaced.HasSameImports(restored) {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.readStartTimes(ctx); err != nil {
		return err
	}
	for source, startedAt := range g.startTimes {
		replacedMark := replaced.GetMark(source)
		isMerelyErased := replacedMark == 0 && startedAt < g.since.UnixMicro() // by a blind write
		if replacedMark == restored.GetMark(source) || isMerelyErased {
			continue
		}
		err := rewriteState(ctx, g.store, formatSourceKey(source), func(state *sourceState) error {
			state.addRestoreProblem(problemRestoredLists)
			return nil
		})
		if err != nil {
			return err
		}
		delete(g.startTimes, source)
	}
	return nil
}

// readStartTimes skips damaged records, which stop the imports until a restore repairs them and opens their conflicts.
func (g *RevertGuard) readStartTimes(ctx context.Context) error {
	if g.startTimes != nil {
		return nil
	}
	sources, err := (&ledgerGuard{store: g.store}).listSources(ctx)
	if err != nil {
		return err
	}
	startTimes := map[string]int64{}
	for _, source := range sources {
		record, isDamaged, err := readStateRecord(ctx, g.store, formatSourceKey(source))
		if err != nil {
			return err
		}
		if state, _, err := bulk.DecodeState[sourceState](record.Plaintext); err == nil && !isDamaged {
			startTimes[source] = state.StartedAt
		}
	}
	g.startTimes = startTimes
	return nil
}
