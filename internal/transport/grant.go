package transport

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
)

const (
	exporterContextBytes = 16
	// A grant frame holds the exporter's context, the server's time, the cookie's lifetime, and then the cookie.
	grantFixedBytes = exporterContextBytes + 8 + 8
	// minCookieLifetime keeps a server from making its clients renew their cookies constantly.
	minCookieLifetime = time.Hour
)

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

// issueGrant answers a client's grant frame. An empty answer says that the client has to use TLS.
func (a *acceptedConnection) issueGrant() error {
	var fields []byte
	if keyring := a.listener.options.Keyring; keyring != nil && a.session.identity.Role == pki.RoleClient {
		fields = make([]byte, exporterContextBytes)
		rand.Read(fields)
		keys, err := datagram.ExportKeys(a.session.tlsConn.ConnectionState(), fields)
		if err != nil {
			return err
		}
		address, _ := a.conn.RemoteAddr().(*net.TCPAddr)
		if onGrant := a.listener.options.OnGrant; onGrant != nil {
			onGrant()
		}
		key := keyring.GetCurrentKey()
		fields = binary.BigEndian.AppendUint64(fields, uint64(getWallTime()))
		fields = binary.BigEndian.AppendUint64(fields, uint64(time.Until(key.GetExpiry())))
		fields = append(fields, key.SealCookie(datagram.Session{Keys: keys, Client: a.session.identity, Address: udp.NormalizeAddress(address.AddrPort()).Addr()})...)
	}
	a.WriteRaw(appendControlFrame(nil, grantKind, fields))
	return nil
}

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
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.requestCount.Add(1)
		d.enqueueLocked(0, 0, func(queue []byte) []byte { return appendControlFrame(queue, grantKind, nil) })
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
	if cookieBytes := len(fields) - grantFixedBytes; cookieBytes <= 0 || cookieBytes > datagram.MaxCookieBytes {
		return fmt.Errorf("%w: cookie has %d bytes, expected 1 to %d", wire.ErrMalformed, cookieBytes, datagram.MaxCookieBytes)
	}
	keys, err := datagram.ExportKeys(d.session.tlsConn.ConnectionState(), fields[:exporterContextBytes])
	if err != nil {
		return err
	}
	serverTime := time.Duration(binary.BigEndian.Uint64(fields[exporterContextBytes:]))
	lifetime := time.Duration(binary.BigEndian.Uint64(fields[exporterContextBytes+8:]))
	now, lifetime := getWallTime(), min(max(lifetime, minCookieLifetime), datagram.MaxCookieLifetime)
	clockOffset := serverTime - clock.GetUptime()
	l.onGrant(&grant{
		Keys: keys, Cookie: bytes.Clone(fields[grantFixedBytes:]), Server: d.session.identity, Address: d.resolveAddress(),
		RenewAt: now + lifetime/2 + mathrand.N(lifetime/4), ExpiresAt: now + min(lifetime, time.Until(d.session.identity.NotAfter)),
	}, clockOffset)
	return nil
}

// resolveAddress returns the server's UDP address. If there is none, it returns the zero address, whose probes fail.
func (d *dialedConnection) resolveAddress() netip.AddrPort {
	address := d.link.options.Address
	if d.link.options.Dialer == nil { // The connection of a Dialer may end at a proxy.
		address = d.conn.RemoteAddr().String()
	}
	resolved, _ := net.ResolveUDPAddr("udp", address)
	return udp.NormalizeAddress(resolved.AddrPort())
}
