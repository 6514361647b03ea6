package client

import (
	"net/netip"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
)

const (
	// minCookieLifetime keeps a server from making its clients renew their cookies constantly.
	minCookieLifetime = time.Hour
	// renewalInterval bounds the age of a running client's cookies, and so the nonces under one key.
	renewalInterval = 24 * time.Hour
)

// Grant is what a client needs to exchange datagrams with one server. It is immutable.
type Grant struct {
	Keys     datagram.Keys
	Cookie   []byte
	Server   pki.Identity
	Revision wire.Revision  // of the connection on which the server issued the cookie
	Address  netip.AddrPort // only in a SavedRoute
	// ClientSerial is that of the client's certificate. A new certificate discards the grant.
	ClientSerial string
	// These are values of the client's wall clock.
	RenewAt, ExpiresAt time.Duration
}

func (r *route) installGrantLocked(s *connection, issued *control.Grant, keys datagram.Keys, address netip.AddrPort) {
	c := r.client
	now, lifetime := c.environment.GetWallTime(), min(max(issued.Lifetime, minCookieLifetime), datagram.MaxCookieLifetime)
	renewalDelay := min(lifetime*3/4, renewalInterval)
	r.grant = &Grant{
		Keys: keys, Cookie: issued.Cookie, Server: s.identity, Revision: s.revision, ClientSerial: c.GetIdentity().Serial,
		RenewAt:   now + renewalDelay - time.Duration(c.environment.Random()%uint64(renewalDelay/3)),
		ExpiresAt: min(now+lifetime, time.Duration(s.identity.NotAfter.UnixNano())),
	}
	r.address, r.clockOffset = address, issued.ServerTime-c.environment.GetUptime()
	r.isRejected, r.isOffsetLoaded, r.isAddressStale, r.repeatCount, c.isDirty = false, false, false, 0, true
	r.checkGrantLocked()
}

// checkGrantLocked stops the use of datagrams if the grant is no longer valid.
func (r *route) checkGrantLocked() {
	if r.grant != nil && !r.client.isGrantValid(r.grant) {
		r.grant = nil
		r.setUsableLocked(false)
	}
}

// isGrantValid also bounds the remaining lifetime, which a backward step of the wall clock would extend.
// A saved grant of a revision before wire.OldestRevision may belong to a server that a handshake would refuse.
func (c *Client) isGrantValid(g *Grant) bool {
	if g.Revision < wire.OldestRevision {
		return false
	}
	lifetime := g.ExpiresAt - c.environment.GetWallTime()
	return lifetime > 0 && lifetime <= datagram.MaxCookieLifetime+datagram.MaxClockStep &&
		g.ClientSerial == c.GetIdentity().Serial && !c.IsRevoked(g.Server)
}

// Maintain does a bounded amount of the work that no request waits for. Call it about once a minute.
// It renews one cookie, and for up to n servers it probes a bad path or looks up a silent one's address.
func (c *Client) Maintain(servers []cluster.Server) {
	now := c.lock()
	defer c.unlock()
	// While checks fail, the cluster or this client is in trouble, and a renewal would fail too.
	balance := min(c.dialer.budgets[dialCheck].GetBalance(now), c.dialer.budgets[dialRejected].GetBalance(now))
	mayRenew := c.HasSocket && balance >= c.Thresholds.Vouch && c.dialer.checkDialedAt <= c.contactAt
	remainingCount, start := c.Thresholds.GroupSize, c.environment.Random()%uint64(len(servers))
	for _, server := range slices.Concat(servers[start:], servers[:start]) {
		r := c.routesByKey[server]
		if r == nil || r.receiver == nil {
			continue
		}
		r.checkGrantLocked()
		isDue := r.grant == nil || r.isRejected || c.environment.GetWallTime() >= r.grant.RenewAt
		switch {
		case mayRenew && isDue && r.current == nil:
			mayRenew = !r.requestDialLocked(now, dialBackground)
		case remainingCount > 0 && r.needsProbeLocked():
			remainingCount--
			r.sendProbeLocked(now, 0)
		case remainingCount > 0 && r.lastExpiryAt > r.lastReplyAt:
			remainingCount--
			r.lookUpLocked()
		}
	}
}

// SavedRoute is what a Client keeps of a route between runs.
type SavedRoute struct {
	Server      cluster.Server
	Grant       *Grant
	ClockOffset time.Duration // the server's wall clock minus the client's
	RoundTrip   time.Duration
	IsUsable    bool
}

// LoadRoutes takes the result of an earlier Client's ExportRoutes. It precedes every call of NewLink.
func (c *Client) LoadRoutes(routes []SavedRoute) {
	c.lock()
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
	}
	c.isDirty = false
}

// ExportRoutes returns the routes that have a valid cookie.
func (c *Client) ExportRoutes() (routes []SavedRoute) {
	c.lock()
	defer c.unlock()
	wallTime, uptime := c.environment.GetWallTime(), c.environment.GetUptime()
	for _, r := range c.routes {
		if r.grant == nil || !c.isGrantValid(r.grant) {
			continue
		}
		grant, roundTrip := *r.grant, r.savedRoundTrip
		grant.Address = r.address
		if r.receiver != nil {
			roundTrip = r.receiver.Health().RoundTrip
		}
		// A process may end before its check does. The next one then starts with a probe and a dial together.
		isUsable := r.isUsable.Load() && (r.stalledAt == 0 || r.lastReplyAt != 0)
		routes = append(routes, SavedRoute{r.server, &grant, r.clockOffset - wallTime + uptime, roundTrip, isUsable})
	}
	return routes
}
