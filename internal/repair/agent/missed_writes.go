package agent

import (
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

// This file ends the traces of writes that never took effect (docs/recovery.md, "Missed writes").

const (
	missedWriteCheckInterval = 5 * time.Second
	// A check starts reads for missedWriteReadTimeout, and each may take as long. Both together are below wire.MinRefutedWriteAge,
	// so a refutation ends no trace that is newer than its read.
	missedWriteReadTimeout = time.Second
	// maxMissedWriteReadCount bounds the concurrent reads that all servers' traces cause.
	maxMissedWriteReadCount = 8
)

// runMissedWriteChecks has a task for each server, so that a silent one delays no other.
func (a *Agent) runMissedWriteChecks() {
	slots := task.NewSemaphore(a.env, maxMissedWriteReadCount)
	for task.Sleep(a.env, missedWriteCheckInterval); a.env.Err() == nil; task.Sleep(a.env, missedWriteCheckInterval) {
		clusterMap := a.env.Store().Map()
		for _, server := range clusterMap.Servers {
			if watch := a.getWatch(server.ID); watch.status != nil && !watch.isCheckingMissedWrites {
				watch.isCheckingMissedWrites = true
				a.env.Go(func() {
					a.refuteMissedWrites(clusterMap, server, slots)
					watch.isCheckingMissedWrites = false
				})
			}
		}
	}
}

// refuteMissedWrites reads the records of some of the server's traces. A read returns every acknowledged write, so a trace above its result shows none.
func (a *Agent) refuteMissedWrites(clusterMap *cluster.Map, server cluster.Server, slots *task.Semaphore) {
	reply, err := a.routine.Call(server, &wire.Request{Kind: wire.KindRefuteMissedWrites, Map: clusterMap.ID()})
	if err != nil {
		return
	}
	listed, deadline := reply.Control.MissedWrites, a.env.Now()+missedWriteReadTimeout
	var refuted []wire.MissedWrite
	// RunEach fails only when the environment stops.
	_ = task.RunEach(slots, listed[:min(len(listed), wire.MaxRefutedWriteCount)], func(write wire.MissedWrite) error {
		// During a recovery, a read may return a version that its last run has yet to dispute.
		if a.env.Now() > deadline || clusterMap.Recovery.IsPartitionSuspended(clusterMap.GetPartition(write.Record)) {
			return nil
		}
		result, err := a.env.Read(write.Record, register.ReadOptions{OmitsValue: true, IsRoutine: true}, missedWriteReadTimeout)
		if err == nil && write.IsAbove(result.Version) {
			refuted = append(refuted, write)
		}
		return nil
	})
	if len(refuted) > 0 && a.env.Now() <= deadline+missedWriteReadTimeout {
		request := &wire.Request{Kind: wire.KindRefuteMissedWrites, Map: clusterMap.ID(), Control: &wire.ControlRequest{RefutedWrites: refuted}}
		_, _ = a.routine.Call(server, request) // The next check repeats it.
	}
}
