package client

import "time"

// SavedRoute is what a Client keeps of a route between runs.
type SavedRoute struct {
	Server      Server
	Grant       *Grant
	ClockOffset time.Duration // the server's wall clock minus the client's
	RoundTrip   time.Duration
	IsUsable    bool
	// LimitedUntil is the wall time until which large messages use TLS.
	LimitedUntil time.Duration
}

// LoadRoutes takes the result of an earlier Client's ExportRoutes. It precedes every call of NewLink.
func (c *Client) LoadRoutes(routes []SavedRoute) {
	now := c.lock()
	defer c.unlock()
	wallTime, uptime := c.environment.GetWallTime(), c.environment.GetUptime()
	for _, saved := range routes {
		if saved.Grant == nil || !c.isGrantValid(saved.Grant) {
			continue
		}
		r := c.getRouteLocked(saved.Server)
		r.grant, r.address, r.savedRoundTrip = saved.Grant, saved.Grant.Address, saved.RoundTrip
		r.clockOffset, r.isOffsetLoaded, r.isAddressStale = saved.ClockOffset+wallTime-uptime, true, true
		r.setUsableLocked(saved.IsUsable)
		if remaining := saved.LimitedUntil - wallTime; remaining > 0 && remaining <= limitTime {
			c.limitedUntil.Store(int64(now + remaining))
		}
	}
	c.isDirty = false
}

// ExportRoutes returns the routes that have a valid cookie.
func (c *Client) ExportRoutes() (routes []SavedRoute) {
	now := c.lock()
	defer c.unlock()
	wallTime, uptime := c.environment.GetWallTime(), c.environment.GetUptime()
	limitedUntil := wallTime + time.Duration(c.limitedUntil.Load()) - now
	for _, r := range c.routes {
		if r.grant == nil || !c.isGrantValid(r.grant) {
			continue
		}
		grant, roundTrip := *r.grant, r.savedRoundTrip
		grant.Address = r.address
		if r.receiver != nil {
			roundTrip = r.receiver.Health().RoundTrip
		}
		routes = append(routes, SavedRoute{r.server, &grant, r.clockOffset - wallTime + uptime, roundTrip, r.isUsable, limitedUntil})
	}
	return routes
}
