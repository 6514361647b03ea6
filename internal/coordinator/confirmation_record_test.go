package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
)

// The caller's variable belongs to a pooled operation, which the next call overwrites.
func TestRepeatedPollsDoNotReadTheCallersRecordAfterTheCall(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		spec := *f.Map()
		spec.PartitionCount = 16
		f.options.Store = cluster.NewMemoryStore(f.signMap(spec))
		isReachable := make([]bool, len(spec.Servers))
		for _, index := range f.Map().GetGroup(0) {
			isReachable[index] = true
		}
		unreachable := uint32(1)
		for f.Map().CountMembers(unreachable, isReachable) >= f.Map().Thresholds().WriteQuorum {
			unreachable++
		}
		var repeatCount atomic.Int32
		f.handleRepeat = func(rpc.Repetition) time.Duration {
			repeatCount.Add(1)
			return clock.Now() + 30*time.Millisecond
		}
		f.startAfterReboot(func(index int) bool { return isReachable[index] })
		ctx, cancel := context.WithTimeout(f.t.Context(), 500*time.Millisecond)
		defer cancel()
		record := f.Map().GetFirstRecordID(unreachable)
		if f.ensureMapConfirmed(ctx, &record) == nil {
			f.t.Error("the map is confirmed for a group without a write quorum")
		}
		record = f.Map().GetFirstRecordID(0)
		time.Sleep(100 * time.Millisecond)
		repeatCount.Store(0)
		time.Sleep(100 * time.Millisecond)
		if repeatCount.Load() == 0 {
			f.t.Error("the polls have stopped, as if they were for the caller's next record")
		}
		f.stopBackground()
		f.tasks.Wait()
	})
}
