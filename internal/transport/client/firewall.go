package client

import "time"

// This file decides whether a server that answers no probe is worth a dial.
//
// Only a handshake tells a firewall from a stopped server. But if a third of the sites stop, nearly every
// workstation meets silent servers, and must not dial them. A firewall usually hides all servers, and an outage only some.

const (
	// firewallMemory is how long all checks may dial after the handshake of one has succeeded.
	firewallMemory = time.Minute
	// longCallTime is the default deadline.
	longCallTime = 10 * time.Second
	// While over b servers answer, a client dials the silent ones in rounds of dialRoundTime. The first
	// needs minSilence, and the pause between two rounds doubles from that to maxRoundInterval.
	minSilence       = 30 * time.Second
	dialRoundTime    = 6 * time.Second
	maxRoundInterval = time.Hour
)

// firewallState is the part of a Client that this file uses.
type firewallState struct {
	createdAt, firewallSuspectedUntil time.Duration
	roundStartedAt, roundInterval     time.Duration
}

// recordDatagramLocked follows any sign that the server's datagrams reach the client.
func (r *route) recordDatagramLocked(now time.Duration) {
	r.client.contactAt, r.lastDatagramAt = now, now
	r.silentAloneSince, r.unreachableSince = 0, 0
}

// isFirewallLikelyLocked follows the failure of a check's first probe. If it returns true, the caller dials.
func (r *route) isFirewallLikelyLocked(now time.Duration) bool {
	c, answeringCount := r.client, 0
	for _, other := range c.routes {
		if other.lastDatagramAt >= r.checkedCallStart {
			answeringCount++
		}
	}
	switch {
	case answeringCount == 0, now < c.firewallSuspectedUntil:
		return true
	case r.hasLostProbe && r.lastDatagramAt >= r.checkedCallStart: // The server runs, so the path drops large datagrams.
		return true
	case r.checkedCallStart-c.createdAt < longCallTime: // The process may end with this call.
		return true
	case r.checkedAt-r.checkedCallStart > longCallTime: // Few callers wait this long.
		return true
	case answeringCount <= c.Thresholds.Faults:
		// The client's own site may be in front of the firewall. But just after an outage, the other servers are starting.
		followsOutage := c.dialer.seriesStartedAt < r.checkedCallStart && now-c.dialer.checkDialedAt < time.Minute
		return c.dialer.checkDialedAt == 0 || !followsOutage || now-r.unreachableSince >= longCallTime
	default:
		return now-r.unreachableSince >= minSilence && c.claimDialRoundLocked(now)
	}
}

// claimDialRoundLocked reports whether a round is in progress, and starts one that is due.
func (c *Client) claimDialRoundLocked(now time.Duration) bool {
	switch elapsed := now - c.roundStartedAt; {
	case c.roundInterval == 0 || elapsed > 4*c.roundInterval+maxRoundInterval: // The last outage has ended.
		c.roundStartedAt, c.roundInterval = now, minSilence
	case elapsed >= c.roundInterval:
		c.roundStartedAt, c.roundInterval = now, min(2*c.roundInterval, maxRoundInterval)
	}
	return now-c.roundStartedAt < dialRoundTime
}
