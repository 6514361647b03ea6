package client

import (
	"cmp"
	"slices"
	"time"
)

// This file selects the dials of checks while no server answers.
//
// Until a handshake succeeds, a firewall that drops every datagram looks like an outage. Up to n-q members may
// have stopped, so only n-q+1 dials to different members tell the two apart. The client spreads them over the minute,
// because a burst at the start of an outage would leave none for the time at which the outage ends.

// secondCheckDelay lets an operation meet the default deadline behind a new firewall if the first dialed member has stopped.
const secondCheckDelay = 5 * time.Second

// hasRecentContactLocked reports whether a server has answered since the probes that are now overdue were sent.
func (c *Client) hasRecentContactLocked(now time.Duration) bool {
	return now-c.contactAt < minProbeTimeout
}

// dialInOutageLocked follows a check that the budget has not admitted.
func (c *Client) dialInOutageLocked(now time.Duration) {
	if now < c.getNextOutageDialTimeLocked() {
		return
	}
	if candidates := c.listStalledRoutesLocked(now); len(candidates) > 0 {
		candidates[0].dialLocked(now, dialCheck)
	}
}

// getNextOutageDialTimeLocked allows n-q+2 checks in any minute. The second check of a series is early, and the
// rest of the first minute is divided evenly.
func (c *Client) getNextOutageDialTimeLocked() time.Duration {
	dialCount := c.Thresholds.GroupSize - c.Thresholds.WriteQuorum + 2
	switch startedAt, checkedAt := c.dialer.seriesStartedAt, c.getLastCheckTimeLocked(); {
	case checkedAt == 0:
		return 0
	case checkedAt == startedAt:
		return checkedAt + secondCheckDelay
	case startedAt != 0 && checkedAt < startedAt+time.Minute:
		return checkedAt + (time.Minute-secondCheckDelay)/time.Duration(dialCount-1)
	default:
		return checkedAt + time.Minute/time.Duration(dialCount)
	}
}

// getLastCheckTimeLocked returns the time of the latest dial of a check, or 0.
func (c *Client) getLastCheckTimeLocked() time.Duration {
	if c.dialer.renewalDialedAt > c.contactAt { // A renewal that has reached no server was a check too.
		return max(c.dialer.checkDialedAt, c.dialer.renewalDialedAt)
	}
	return c.dialer.checkDialedAt
}

// recordCheckLocked follows the dial of a check. One that follows a minute without any starts a series.
func (c *Client) recordCheckLocked(now time.Duration) {
	if checkedAt := c.getLastCheckTimeLocked(); checkedAt == 0 || now-checkedAt >= time.Minute {
		c.dialer.seriesStartedAt = now
	}
	c.dialer.checkDialedAt = now
}

// cancelChecksLocked follows the first datagram after an outage. The probes of the checks in progress were lost in that
// outage, so they show no firewall. Without it, every client would dial b+1 servers while those catch up.
// A lying server can cause it only once in recheckInterval, which leaves the next checks time to finish.
func (c *Client) cancelChecksLocked() {
	for _, r := range c.watched {
		if r.cancelCheckLocked() {
			r.nextCheckAt = 0
		}
	}
}

// cancelCheckLocked ends a check that has not dialed, and reports whether there was one.
func (r *route) cancelCheckLocked() (isCanceled bool) {
	if r.wantedDial == dialCheck {
		r.dequeueLocked()
		isCanceled = true
	}
	if r.probeDueAt != 0 && r.checkedConnection == nil && r.isUsable.Load() {
		r.probeDueAt, isCanceled = 0, true
	}
	return isCanceled
}

// listStalledRoutesLocked returns the routes without a connection for which an operation has just waited in vain.
// Those that have failed least recently come first, so each has its turn.
func (c *Client) listStalledRoutesLocked(now time.Duration) []*route {
	routes := slices.DeleteFunc(slices.Clone(c.routes), func(r *route) bool {
		return r.stalledAt == 0 || now-r.stalledAt > recheckInterval || !r.isUsable.Load() || r.current != nil || now < r.redialAt || r.isClosed
	})
	slices.SortStableFunc(routes, func(a, b *route) int { return cmp.Compare(a.getFailureTime(), b.getFailureTime()) })
	return routes
}

// getFailureTime returns the time of the latest sign that the server has stopped, or 0.
func (r *route) getFailureTime() time.Duration { return max(r.uselessDialAt, r.silentAloneSince) }
