package remote

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/testutil/knownbug"
	"pickett.example/maskstore/internal/transport/rpc"
)

// countingNetwork counts the transfers of the servers' list. Each takes downloadTime, but the first stalledCount ones never end.
type countingNetwork struct {
	Network
	server       *mockEnvironment
	downloadTime time.Duration
	stalledCount int

	mutex         sync.Mutex
	downloadCount int
}

func (n *countingNetwork) Enqueue(server cluster.Server, request *wire.Request, callback func(*wire.Reply, error)) (*rpc.Peer, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.server.Send(server, request, time.Hour, func(reply *wire.Reply, err error) {
		if len(reply.Control.SignedRevocations) == 0 {
			callback(reply, err)
		} else if n.downloadCount++; n.downloadCount > n.stalledCount {
			time.AfterFunc(n.downloadTime, func() { callback(reply, err) })
		}
	})
	return &rpc.Peer{Link: idleLink{}}, nil
}

// pollAllServers polls each of six servers once, all at the same time, with b=1. It returns when the agent first has their list.
func pollAllServers(t *testing.T, agentList *revocation.List, stalledCount int) (downloadCount int, elapsed time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		server := newMockEnvironment(t, agentList, signList(t, 2, 12000, 1, 2))
		network := &countingNetwork{server: server, downloadTime: 10 * time.Second, stalledCount: stalledCount}
		ctx, cancel := context.WithCancel(t.Context())
		env := NewLiveEnvironment(ctx, network, server.store)
		defer env.Close()
		defer cancel()
		caller, servers, startedAt := NewCaller(env), server.store.Map().Servers, time.Now()
		env.Go(func() {
			_ = task.RunEach(task.NewSemaphore(env, len(servers)), servers, func(server cluster.Server) error {
				_, _ = caller.PollServer(server)
				return nil
			})
		})
		for ; server.store.Revocations().GetVersion() != 2 && elapsed < time.Minute; elapsed = time.Since(startedAt) {
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		network.mutex.Lock()
		defer network.mutex.Unlock()
		downloadCount = network.downloadCount
	})
	return downloadCount, elapsed
}

// s3erase-5
func TestPollsDownloadAListFromFewServers(t *testing.T) {
	for stalledCount := range 2 {
		if count, elapsed := pollAllServers(t, signList(t, 1, 12000, 1), stalledCount); count != 2 || elapsed > 11*time.Second {
			t.Errorf("beside %d stalled servers, the polls took %d downloads and %v, expected 2 and at most 11s", stalledCount, count, elapsed)
		}
	}
}

// What remains of s3erase-5: the timeout of a download allows only for the size of the agent's own list.
func TestPollsDownloadAMuchLargerListFromFewServers(t *testing.T) {
	knownbug.ExpectFailure(t, "s3erase-5", "downloads share the link", func(t *testing.T) {
		if count, _ := pollAllServers(t, signList(t, 1, 0, 1), 0); count > 2 {
			t.Errorf("%d downloads share the link, expected at most 2", count)
		}
	})
}
