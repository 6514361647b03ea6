package coordinator

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
)

// maxSmallListBytes bounds a revocation list whose successor every site may send at once.
const maxSmallListBytes = 64 << 10

// askServer starts the exchange whose answer counts for server.
func (c *Coordinator) askServer(clusterMap *cluster.Map, server cluster.Server, downloadTimeout time.Duration, isNeeded func() bool) {
	c.startGatedExchange(server, downloadTimeout, isNeeded, c.newExchangeCallback(clusterMap, server))
}

// startGatedExchange starts an exchange with server. With a large list it first asks for the server's
// version. An exchange that would download the list then waits for the first such one, for at most downloadTimeout.
func (c *Coordinator) startGatedExchange(
	server cluster.Server, downloadTimeout time.Duration, isNeeded func() bool, recordAnswer func(*wire.Reply, error),
) {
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
				release = c.confirmation.downloads.WaitForFirstDownload(ctx, list.GetVersion(), downloadTimeout)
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

// getDownloadTimeout leaves the other servers half the time of ctx, because the first download may stall.
func getDownloadTimeout(ctx context.Context) time.Duration {
	const maxDownloadTimeout = 5 * time.Second
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(maxDownloadTimeout, time.Until(deadline)/2)
	}
	return maxDownloadTimeout
}
