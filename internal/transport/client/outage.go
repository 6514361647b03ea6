package client

import (
	"cmp"
	"slices"
	"time"
)

// This file selects the dials of checks while no server answers.
//
// Until a handshake succeeds, a firewall that drops every datagram looks like an outage. Up to n-q members may
// have stopped, so only n-q+1 dials to different members tell the two apart. The client spaces them evenly, because
// a burst at the start of an outage would leave none for the minute in which the outage ends.

// hasRecentContactLocked reports whether a server has answered since the probes that are now overdue were sent.
func (c *Client) hasRecentContactLocked(now time.Duration) bool {
	return now-c.contactAt < minProbeTimeout
}

// dialInOutageLocked follows a check that the budget has not admitted. It dials at most n-q+2 times a minute.
func (c *Client) dialInOutageLocked(now time.Duration) {
	interval := time.Minute / time.Duration(c.Thresholds.GroupSize-c.Thresholds.WriteQuorum+2)
	checkedAt := c.dialer.checkDialedAt
	if c.dialer.renewalDialedAt > c.contactAt { // A renewal that has reached no server was a check too.
		checkedAt = max(checkedAt, c.dialer.renewalDialedAt)
	}
	if checkedAt != 0 && now-checkedAt < interval {
		return
	}
	if candidates := c.listStalledRoutesLocked(now); len(candidates) > 0 {
		candidates[0].dialLocked(now, dialCheck)
	}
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
