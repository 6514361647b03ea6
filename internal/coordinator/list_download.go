package coordinator

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
)

// maxSmallListBytes bounds a revocation list whose successor every site may send at once.
const maxSmallListBytes = 64 << 10

// listDownload is the first exchange with a server whose list is newer than base. confirmation.mutex guards it.
type listDownload struct {
	base *revocation.List
	done <-chan struct{} // closed when the exchange ends or times out
}

// askServer starts the exchange whose answer counts for server. With a large list it first asks for the server's
// version. An exchange that would download the list then waits for the first such one, for at most downloadTimeout.
func (c *Coordinator) askServer(clusterMap *cluster.Map, server cluster.Server, downloadTimeout time.Duration, isNeeded func() bool) {
	recordAnswer := c.newExchangeCallback(clusterMap, server)
	runExchange := func(done func(*wire.Reply, error)) {
		c.RunExchange(server, rpc.StallTime, c.confirmation.hasRecentAnswer(), isNeeded, done)
	}
	list := c.options.Store.Revocations()
	if len(list.Signed()) <= maxSmallListBytes {
		runExchange(recordAnswer)
		return
	}
	c.FetchRevocationVersion(server, c.confirmation.hasRecentAnswer(), isNeeded, func(version uint64, err error) {
		if err != nil {
			recordAnswer(nil, err)
			return
		}
		c.StartTask(func(ctx context.Context) {
			release := func() {}
			if version > list.GetVersion() {
				release = c.waitForFirstDownload(ctx, list, downloadTimeout)
			}
			if ctx.Err() != nil {
				release()
				return
			}
			runExchange(func(reply *wire.Reply, err error) {
				release()
				recordAnswer(reply, err)
			})
		})
	})
}

// waitForFirstDownload returns at once for the first caller with base, and for the others after its release or its timeout.
func (c *Coordinator) waitForFirstDownload(ctx context.Context, base *revocation.List, timeout time.Duration) (release func()) {
	f := &c.confirmation
	f.mutex.Lock()
	first := f.download
	if first.base != base {
		download, release := context.WithTimeout(ctx, timeout)
		f.download = listDownload{base, download.Done()}
		f.mutex.Unlock()
		return release
	}
	f.mutex.Unlock()
	<-first.done
	return func() {}
}

// getDownloadTimeout leaves the other servers half the time of ctx, because the first download may stall.
func getDownloadTimeout(ctx context.Context) time.Duration {
	const maxDownloadTimeout = 5 * time.Second
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(maxDownloadTimeout, time.Until(deadline)/2)
	}
	return maxDownloadTimeout
}
