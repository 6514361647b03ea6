package client

import (
	"net/netip"
	"time"

	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
)

// This file limits the dials of a client that has no cookie, and has not reached any server.
//
// Once its dials time out, it dials as rarely as a client with cookies does in an outage. A running server rejects a
// datagram without a cookie, so such datagrams show when the outage ends. A forged rejection only restores the usual budget.

const contactProbeInterval = 250 * time.Millisecond

// firstContactState is the part of a Client that this file uses.
type firstContactState struct {
	timedOutDialCount int // of the dials since rejectedAt
	rejectedAt        time.Duration
	nextProbeAt       time.Duration
	probeID           datagram.MessageID
}

// isAwaitingFirstContactLocked reports whether more dials have timed out than stopped members of one group explain.
func (c *Client) isAwaitingFirstContactLocked() bool {
	return c.HasSocket && c.contactAt == 0 && c.firstContact.timedOutDialCount > c.Thresholds.GroupSize-c.Thresholds.WriteQuorum
}

// seekFirstContactLocked takes the place of the budgets. It does nothing unless a request waits for a dial.
func (c *Client) seekFirstContactLocked(now time.Duration) {
	queue, state := c.dialer.queues[dialRequired], &c.firstContact
	if len(queue) == 0 || now < state.nextProbeAt {
		return
	}
	state.nextProbeAt = now + contactProbeInterval
	queue[c.environment.Random()%uint64(len(queue))].sendContactProbeLocked()
	if now-c.dialer.dialedAt >= c.getOutageDialInterval() {
		queue[0].dialLocked(now, dialRequired)
	}
}

func (r *route) sendContactProbeLocked() {
	c := r.client
	if address, err := netip.ParseAddrPort(r.server.Address); err == nil {
		c.transmitContactProbeLocked(udp.NormalizeAddress(address))
		return
	}
	c.environment.LookUp(r.server.Address, func(addresses []netip.AddrPort) {
		c.lock()
		defer c.unlock()
		if len(addresses) > 0 && !r.isClosed {
			c.transmitContactProbeLocked(addresses[c.environment.Random()%uint64(len(addresses))])
		}
	})
}

func (c *Client) transmitContactProbeLocked(address netip.AddrPort) {
	if c.output == nil {
		c.output = datagram.GetOutput()
	}
	envelope := datagram.Envelope{Type: datagram.TypeRequest, ID: c.firstContact.probeID}
	c.output.AddMessage(udp.Path{Remote: address}, datagram.NewCiphers(datagram.Keys{}), envelope, datagram.Header{}, nil)
}

// handleContactRejectionLocked lets the waiting dials start.
func (c *Client) handleContactRejectionLocked(now time.Duration) {
	c.firstContact.timedOutDialCount, c.firstContact.rejectedAt = 0, now
	c.startDialsLocked(now)
}
