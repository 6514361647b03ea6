package client

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

// dialReason selects the budget that pays for a dial. A dial that proves worthwhile gets its
// token back, so a budget bounds both the concurrent dials and the rate of the useless ones.
type dialReason uint8

// A route that has several reasons uses the last of them.
const (
	dialNone       dialReason = iota
	dialBackground            // a cookie is missing or due
	dialCheck                 // an operation has stalled, and the server answers no probe
	dialRejected              // an operation has stalled, and the server rejects its cookie
	dialRequired              // a request cannot use datagrams, or the client is busy
	dialReasonCount
)

const (
	// requiredDialInterval frees a token of a stalled handshake, so that silent servers cannot hold them all.
	requiredDialInterval = time.Second
	// checkDialInterval refills the budgets of checks and rejected cookies. See also checkReachabilityLocked and outage.go.
	checkDialInterval = time.Minute
	// A dial that takes slowDialMargin longer than the fastest, or half its timeout, shows that either end or the network is overloaded.
	slowDialMargin = 500 * time.Millisecond
	// unlimitedDialCount applies to agents and administrators, which are few and must see a server return at once.
	unlimitedDialCount = 1 << 20

	// After a failure, a server is not dialed for a jittered time that doubles from minBackoff to maxBackoff.
	minBackoff = 20 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
	// misbehaviorBackoff follows a flood or a malformed frame, so that a liar cannot keep a client computing handshakes.
	misbehaviorBackoff = 2 * time.Second
)

var errNoDialToken = errors.New("the client's dials to other servers have not finished")

// dialer opens every connection of a Client.
type dialer struct {
	budgets         [dialReasonCount]*rpc.Budget
	queues          [dialReasonCount][]*route // by wantedDial, each in the order of uselessDialAt
	slowDialTime    time.Duration             // see slowDialMargin
	nextDepositAt   time.Duration             // see checkReachabilityLocked
	checkDialedAt   time.Duration             // see dialInOutageLocked
	seriesStartedAt time.Duration             // see recordCheckLocked
	renewalDialedAt time.Duration             // of the last background dial
	// isReplacementInterrupted means that the last dial for a rejected cookie ended before the server had seen the client's certificate.
	isReplacementInterrupted bool
}

// dialState is the dialer's part of a route.
type dialState struct {
	current        *connection   // dialing or established; nil if there is none
	connections    []*connection // including retired ones
	wantedDial     dialReason
	wantedUntil    time.Duration
	redialAt       time.Duration
	dialErr        error // of the last connection
	failureCount   int
	uselessDialAt  time.Duration // the time of the last dial, or 0 if that has proved worthwhile
	hasFailedAlone bool          // the last dial failed while other servers answered
}

func newDialer(options Options) (d dialer) {
	requiredCount := options.Thresholds.GroupSize
	if options.GetIdentity().Role != pki.RoleClient {
		requiredCount = unlimitedDialCount
	}
	d.slowDialTime = tlsconn.HandshakeTimeout / 2
	d.budgets[dialBackground] = rpc.NewBudget(1, tlsconn.HandshakeTimeout)
	d.budgets[dialCheck] = rpc.NewBudget(options.Thresholds.Vouch, checkDialInterval)
	d.budgets[dialRejected] = rpc.NewBudget(options.Thresholds.Vouch, checkDialInterval)
	d.budgets[dialRequired] = rpc.NewBudget(requiredCount, requiredDialInterval)
	return d
}

// Connect implements rpc.Link.
func (r *route) Connect() {
	now := r.client.lock()
	defer r.client.unlock()
	r.checkGrantLocked()
	if !r.isUsable.Load() {
		r.requestDialLocked(now, dialBackground)
	}
}

// requestDialLocked sees to a connection, unless it returns false because the server's backoff has not ended.
func (r *route) requestDialLocked(now time.Duration, reason dialReason) bool {
	if r.current != nil {
		return true
	}
	if now < r.redialAt {
		return false
	}
	r.wantedUntil = now + tlsconn.HandshakeTimeout
	if d := &r.client.dialer; reason > r.wantedDial {
		r.dequeueLocked()
		// Faulty servers take turns behind the others, so they cannot starve a correct one. Among
		// the others the latest comes first, so that an overloaded client completes one operation's group.
		queue := d.queues[reason]
		index := sort.Search(len(queue), func(index int) bool { return queue[index].uselessDialAt >= r.uselessDialAt })
		r.wantedDial, d.queues[reason] = reason, slices.Insert(queue, index, r)
		r.client.startDialsLocked(now)
	}
	return true
}

func (r *route) dequeueLocked() {
	queue := &r.client.dialer.queues[r.wantedDial]
	*queue, r.wantedDial = slices.DeleteFunc(*queue, func(other *route) bool { return other == r }), dialNone
}

// mayDialLocked reserves q tokens for the servers that have not failed alone, so that one that fails constantly delays no operation.
// The budget of checks applies only while some server answers, and to the first checks of a client that knows nothing of its servers.
func (r *route) mayDialLocked(now time.Duration) bool {
	switch c := r.client; r.wantedDial {
	case dialRequired:
		return !r.hasFailedAlone || c.dialer.budgets[dialRequired].GetBalance(now) > min(c.Thresholds.WriteQuorum, c.Thresholds.GroupSize-1)
	case dialCheck:
		c.contactAt = cmp.Or(c.contactAt, now)
		return c.hasRecentContactLocked(now)
	case dialBackground: // The checks of an outage leave no dial for the renewal of a cookie.
		return !r.isUsable.Load() || c.dialer.checkDialedAt <= c.contactAt
	}
	return true
}

// startDialsLocked spends the available tokens. A route stays queued while it holds requests, which need its dial.
// No background dial starts while a required one waits for a token.
func (c *Client) startDialsLocked(now time.Duration) {
	d := &c.dialer
	isWaiting := c.serveQueueLocked(now, dialRequired)
	c.serveQueueLocked(now, dialRejected)
	if c.serveQueueLocked(now, dialCheck); len(d.queues[dialCheck]) > 0 {
		c.dialInOutageLocked(now)
	}
	if !isWaiting {
		c.serveQueueLocked(now, dialBackground)
	}
}

// serveQueueLocked starts the dials of one reason, and reports whether a further one waits for a token.
func (c *Client) serveQueueLocked(now time.Duration, reason dialReason) (isWaiting bool) {
	d := &c.dialer
	for index := 0; index < len(d.queues[reason]); {
		switch r := d.queues[reason][index]; {
		case r.isClosed || (now >= r.wantedUntil && reason > dialBackground && len(r.held) == 0):
			r.dequeueLocked()
		case now >= r.wantedUntil+tlsconn.HandshakeTimeout && reason == dialRequired && r.holdsOnlyLookups():
			// Their operations have probably ended. One that has not asks again.
			for _, held := range r.takeHeldRequestsLocked() {
				r.failLocked(held.attempt.ID, held.attempt.ID, errNoDialToken)
			}
		case !r.mayDialLocked(now):
			r.watchLocked()
			index++
		case d.budgets[reason].TryWithdraw(now):
			r.dialLocked(now, reason)
		default:
			r.watchLocked()
			return true
		}
	}
	return false
}

func (r *route) holdsOnlyLookups() bool {
	return !slices.ContainsFunc(r.held, func(held heldRequest) bool { return !rpc.IsLookup(held.request.Kind) })
}

func (r *route) dialLocked(now time.Duration, reason dialReason) {
	switch reason {
	case dialCheck:
		r.client.recordCheckLocked(now)
	case dialBackground:
		r.client.dialer.renewalDialedAt = now
	}
	s := &connection{Receiver: r.receiver, route: r, reason: reason, dialedAt: now, closed: make(chan struct{})}
	s.Connection = r.client.environment.Dial(r.server, s)
	r.dequeueLocked()
	r.current, r.connections, r.uselessDialAt = s, append(r.connections, s), now
	r.client.stats.DialCount++
	if r.grant != nil && !r.isUsable.Load() { // If UDP works after all, the answer precedes the connection.
		r.sendProbeLocked(now, 0)
	}
}

// returnTokenLocked gives the token of s back, at most once.
func (s *connection) returnTokenLocked(now time.Duration) {
	if c := s.route.client; !s.hasReturnedToken {
		s.hasReturnedToken = true
		if s.isAccepted {
			s.route.uselessDialAt = 0
		}
		c.dialer.budgets[s.reason].Deposit(1)
		c.startDialsLocked(now)
	}
}

// releaseOvertakenDialsLocked follows a fast handshake. That shows that the slow ones in progress wait for
// their own servers, and not for this client or its network, so they must not keep the others from being dialed.
func (c *Client) releaseOvertakenDialsLocked(now time.Duration) {
	for _, r := range c.routes {
		if s := r.current; s != nil && s.reason == dialRequired && s.connectedAt == 0 && !r.hasFailedAlone && now-s.dialedAt > c.dialer.slowDialTime {
			s.returnTokenLocked(now)
		}
	}
}

// backOffLocked follows the end of the route's current connection.
func (r *route) backOffLocked(now time.Duration, err error) {
	r.dialErr = err
	r.hasLostConnection.Store(true)
	if errors.Is(err, tlsconn.ErrIdle) || errors.Is(err, rpc.ErrAbandoned) {
		r.failureCount, r.redialAt = 0, 0
		return
	}
	backoff := min(minBackoff<<min(r.failureCount, 10), maxBackoff)
	if errors.Is(err, ErrFlooded) || errors.Is(err, rpc.ErrMalformedReply) {
		backoff = misbehaviorBackoff
	}
	r.failureCount++
	r.redialAt = now + backoff - time.Duration(r.client.environment.Random()%uint64(backoff/2))
}
