package client

import (
	"time"

	"pickett.example/maskstore/internal/transport/datagram"
)

// cipherCache keeps a route's ciphers while it exchanges datagrams. Their creation costs more than sealing a request.
type cipherCache struct {
	ciphers    datagram.Ciphers // zero in an idle route
	cipherKeys datagram.Keys
}

func (r *route) getCiphersLocked() datagram.Ciphers {
	if r.ciphers == (datagram.Ciphers{}) || r.cipherKeys != r.grant.Keys {
		r.cipherCache = cipherCache{ciphers: datagram.NewCiphers(r.grant.Keys), cipherKeys: r.grant.Keys}
	}
	return r.ciphers
}

// expireCiphersLocked reports whether the route keeps its ciphers until the next tick. A single operation causes no further tick.
func (r *route) expireCiphersLocked(now time.Duration) (hasCiphers bool) {
	if now-r.lastReplyAt >= tickInterval/2 {
		r.cipherCache = cipherCache{}
	}
	return r.ciphers != datagram.Ciphers{}
}
