package coordinator

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/rpc"
)

// askServer starts the exchange whose answer counts for server.
func (c *Coordinator) askServer(clusterMap *cluster.Map, server cluster.Server, downloadTimeout time.Duration, isNeeded func() bool) {
	c.startGatedExchange(server, downloadTimeout, isNeeded, c.newExchangeCallback(clusterMap, server))
}

// startGatedExchange starts an exchange with server. A newer revocation list may be large, so it takes a second
// exchange, which waits for the first download of that list, for at most downloadTimeout.
func (c *Coordinator) startGatedExchange(
	server cluster.Server, downloadTimeout time.Duration, isNeeded func() bool, recordAnswer func(*wire.Reply, error),
) {
	ownVersion := c.options.Store.Revocations().GetVersion()
	c.RunExchangeWithoutDownload(server, c.confirmation.hasRecentAnswer(), isNeeded, func(reply *wire.Reply, err error) {
		if err != nil || reply.Control.RevocationVersion <= ownVersion {
			recordAnswer(reply, err)
			return
		}
		c.StartTask(func(ctx context.Context) {
			release := c.confirmation.downloads.WaitForFirstDownload(ctx, ownVersion, downloadTimeout)
			if ctx.Err() != nil {
				release()
				return
			}
			c.RunExchange(server, rpc.StallTime, c.confirmation.hasRecentAnswer(), isNeeded, func(reply *wire.Reply, err error) {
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
