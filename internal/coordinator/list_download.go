package coordinator

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
)

// askServer starts the exchange whose answer counts for server.
func (c *Coordinator) askServer(clusterMap *cluster.Map, server cluster.Server, downloadTimeout time.Duration, isNeeded func() bool) {
	c.startGatedExchange(server, downloadTimeout, isNeeded, c.newExchangeCallback(clusterMap, server))
}

// startGatedExchange starts an exchange with server. A newer revocation list may be large, so it takes a second
// exchange, which waits while another server's download progresses. Further downloads join that one after each downloadTimeout.
// recordAnswer is not called if isNeeded turns false during that wait.
func (c *Coordinator) startGatedExchange(
	server cluster.Server, downloadTimeout time.Duration, isNeeded func() bool, recordAnswer func(*wire.Reply, error),
) {
	ownVersion := c.options.Store.Revocations().GetVersion()
	c.RunExchangeWithoutDownload(server, c.confirmation.hasRecentAnswer(), isNeeded, func(reply *wire.Reply, err error) {
		if err != nil || reply.Control.RevocationVersion <= ownVersion {
			recordAnswer(reply, err)
			return
		}
		serverVersion := reply.Control.RevocationVersion
		c.StartTask(func(ctx context.Context) {
			sleep := func(duration time.Duration) bool { return clock.Sleep(ctx, duration) && isNeeded() }
			release := c.confirmation.downloads.WaitForAdmission(c.describeDownload(server, serverVersion, downloadTimeout), clock.GetUptime, sleep)
			if release == nil {
				return
			}
			c.RunExchange(server, rpc.StallTime, c.confirmation.hasRecentAnswer(), isNeeded, func(reply *wire.Reply, err error) {
				release()
				recordAnswer(reply, err)
			})
		})
	})
}

func (c *Coordinator) describeDownload(server cluster.Server, serverVersion uint64, timeout time.Duration) distribution.Download {
	const (
		minStallTimeout = time.Second
		// The first byte may follow an oversize datagram and the handshakes of TCP and TLS.
		setupRoundTripCount = 4
	)
	peer := c.GetPeer(server)
	return distribution.Download{
		Site:          server.Site,
		IsNeeded:      func() bool { return c.options.Store.Revocations().GetVersion() < serverVersion },
		InitialLimit:  1,
		Faults:        c.Map().Faults,
		Timeout:       timeout,
		IsProgressing: peer.IsReceivingLargeReply,
		StallTimeout:  minStallTimeout + rpc.StallTime + setupRoundTripCount*peer.Health().RoundTrip,
	}
}

// getDownloadTimeout leaves the other servers half the time of ctx, because the first server may send its list slowly.
func getDownloadTimeout(ctx context.Context) time.Duration {
	const maxDownloadTimeout = 5 * time.Second
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(maxDownloadTimeout, time.Until(deadline)/2)
	}
	return maxDownloadTimeout
}
