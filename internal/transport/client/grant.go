package client

import (
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
)

// minCookieLifetime keeps a server from making its clients renew their cookies constantly.
const minCookieLifetime = time.Hour

// grant is what a client needs to exchange datagrams with one server. It is immutable.
type grant struct {
	Keys    datagram.Keys
	Cookie  []byte
	Server  pki.Identity
	Address netip.AddrPort
	// ClientSerial is that of the client's certificate. A new certificate discards the grant.
	ClientSerial string
	// These are values of getWallTime at the client.
	RenewAt, ExpiresAt time.Duration
}

// getWallTime returns the time since the Unix epoch. Unlike clock.Now, it continues across a reboot.
func getWallTime() time.Duration { return time.Duration(time.Now().UnixNano()) }

// requestGrant connects if necessary, and asks the server for a cookie unless an answer is already due.
func (l *Link) requestGrant() {
	l.mutex.Lock()
	l.needsGrant = true
	if d, err := l.getConnectionLocked(clock.Now()); err == nil {
		d.enqueueGrantRequest()
	}
	l.mutex.Unlock()
	l.Flush()
}

func (d *dialedConnection) enqueueGrantRequest() {
	if !d.awaitsGrant.Swap(true) {
		d.requestCount.Add(1)
		d.Enqueue(0, 0, func(queue []byte) []byte { return control.AppendFrame(queue, control.KindGrant, nil) })
	}
}

// handleGrantFrame passes the answer to requestGrant to the Link's onGrant.
func (d *dialedConnection) handleGrantFrame(fields []byte) error {
	l := d.link
	l.mutex.Lock()
	l.needsGrant = false
	l.mutex.Unlock()
	d.input.addFrame(len(fields), true, false, d.requestCount.Load())
	if len(fields) == 0 {
		l.onGrant(nil, 0)
		return nil
	}
	issued, err := control.ParseGrant(fields)
	if err != nil {
		return err
	}
	keys, err := datagram.ExportKeys(d.Session.GetState(), issued.Context[:])
	if err != nil {
		return err
	}
	now, lifetime := getWallTime(), min(max(issued.Lifetime, minCookieLifetime), datagram.MaxCookieLifetime)
	clockOffset := issued.ServerTime - clock.GetUptime()
	l.onGrant(&grant{
		Keys: keys, Cookie: issued.Cookie, Server: d.Session.Identity, Address: d.resolveAddress(),
		RenewAt: now + lifetime/2 + mathrand.N(lifetime/4), ExpiresAt: now + min(lifetime, time.Until(d.Session.Identity.NotAfter)),
	}, clockOffset)
	return nil
}

// resolveAddress returns the server's UDP address. If there is none, it returns the zero address, whose probes fail.
func (d *dialedConnection) resolveAddress() netip.AddrPort {
	address := d.link.options.Address
	if d.link.options.Dialer == nil { // The connection of a Dialer may end at a proxy.
		address = d.NetConn.RemoteAddr().String()
	}
	resolved, _ := net.ResolveUDPAddr("udp", address)
	return udp.NormalizeAddress(resolved.AddrPort())
}
