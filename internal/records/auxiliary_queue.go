package records

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// GetThresholds implements conditional.QueueEnvironment.
func (e *environment) GetThresholds() quorum.Thresholds {
	return e.store.coordinator.Map().Thresholds()
}

// Broadcast implements conditional.QueueEnvironment.
func (e *environment) Broadcast(request *wire.Request) conditional.Broadcast {
	clusterMap := e.store.coordinator.Map()
	group := clusterMap.GetGroup(clusterMap.GetPartition(request.Record))
	b := &broadcast{ctx: e.ctx, outcomes: make(chan *wire.Reply, len(group)), openCount: len(group)}
	request.Map = clusterMap.ID()
	// Lost requests are repeated until the call's next broadcast, except for a probe or a release, which few calls need.
	number := e.broadcastCount.Add(1)
	isNeeded := func() bool { return e.broadcastCount.Load() == number && e.ctx.Err() == nil }
	if request.Kind == wire.KindAnnounce && request.Queue.Lease == 0 {
		isNeeded = nil
	}
	handleReply := func(reply *wire.Reply, _ error) { b.outcomes <- reply }
	for _, index := range group {
		e.store.coordinator.Engine.Call(clusterMap.Servers[index], request, isNeeded, handleReply)
	}
	return b
}

// RepeatBroadcast implements conditional.QueueEnvironment. It ends at the call's deadline.
func (e *environment) RepeatBroadcast(request *wire.Request, interval time.Duration, count int) (stop func()) {
	return e.repeatInBackground(func() { e.Broadcast(request) }, interval, count)
}

type broadcast struct {
	ctx       context.Context
	outcomes  chan *wire.Reply // nil for a member that has failed
	openCount int
	replies   []*wire.Reply
}

func (b *broadcast) Wait(replyCount int) ([]*wire.Reply, error) {
	timeout := time.After(conditional.BroadcastTimeout)
	for len(b.outcomes) > 0 || len(b.replies) < replyCount && b.openCount > 0 {
		select {
		case reply := <-b.outcomes:
			b.openCount--
			if reply != nil && reply.Status == wire.StatusOK {
				b.replies = append(b.replies, reply)
			}
		case <-timeout:
			return b.replies, nil
		case <-b.ctx.Done():
			return b.replies, b.ctx.Err()
		}
	}
	return b.replies, nil
}
