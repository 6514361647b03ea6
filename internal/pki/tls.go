package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// ErrRevoked is wrapped by a handshake error if the peer's certificate is revoked.
var ErrRevoked = errors.New("certificate is revoked")

// curvePreferences selects the cheapest key exchange. It omits the hybrid post-quantum one, because
// values are already encrypted under a symmetric key. See journal/tls-handshake.md.
var curvePreferences = []tls.CurveID{tls.CurveP256}

// NewServerTLSConfig returns a configuration that accepts the client, repair and admin roles.
// Every check also runs on a resumed session. isRevoked may be nil. The caller sets NextProtos
// on the result itself, before its first use: a clone's fields would be ignored.
func (c *Credentials) NewServerTLSConfig(isRevoked func(Identity) bool) *tls.Config {
	base := &tls.Config{
		MinVersion:       tls.VersionTLS13,
		CurvePreferences: curvePreferences,
		// VerifyConnection verifies the chain, so that no connection retains one.
		ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := c.verifyPeer(state, x509.ExtKeyUsageClientAuth, isRevoked)
			if err == nil && peer.Role == RoleServer {
				return fmt.Errorf("peer %q has role server, expected client, repair or admin", peer.ID)
			}
			return err
		},
	}
	// A handshake uses one key pair throughout. Otherwise a reload between its certificate
	// and its ticket would let a session of the previous certificate resume indefinitely.
	var mutex sync.Mutex
	var pair *keyPair
	var config *tls.Config
	base.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if current := c.current.Load(); current != pair {
			pair, config = current, base.Clone()
			config.Certificates = []tls.Certificate{pair.certificate}
			config.WrapSession, config.UnwrapSession = pair.ticketKeys.EncryptTicket, pair.ticketKeys.DecryptTicket
		}
		return config, nil
	}
	return base
}

// NewClientTLSConfig returns a configuration that accepts only the peer with peerID and peerRole,
// at any address. It holds that peer's session, so use one configuration for all connections to
// the peer. isRevoked may be nil. The caller sets NextProtos.
func (c *Credentials) NewClientTLSConfig(peerID string, peerRole Role, isRevoked func(Identity) bool) *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		CurvePreferences: curvePreferences,
		// This disables the host name check. VerifyConnection verifies the chain and the identity.
		InsecureSkipVerify: true,
		ClientSessionCache: &sessionCache{credentials: c},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.current.Load().clientCertificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := c.verifyPeer(state, x509.ExtKeyUsageServerAuth, isRevoked)
			// ErrRevoked must concern the expected peer, and not a host that presents another's certificate.
			if peer.ID != "" && (peer.ID != peerID || peer.Role != peerRole) {
				return fmt.Errorf("peer is %s %q, expected %s %q", peer.Role, peer.ID, peerRole, peerID)
			}
			return err
		},
	}
}

func (c *Credentials) verifyPeer(state tls.ConnectionState, usage x509.ExtKeyUsage, isRevoked func(Identity) bool) (Identity, error) {
	// A connection retains every certificate that it received.
	if count := len(state.PeerCertificates); count != 1 {
		return Identity{}, fmt.Errorf("peer presented %d certificates, expected 1", count)
	}
	// A resumed session's certificate comes from this process's own ticket or cache, and was verified before.
	if !state.DidResume {
		if err := c.verifyChain(state.PeerCertificates[0], usage); err != nil {
			return Identity{}, err
		}
	}
	peer, err := GetPeerIdentity(state)
	if err != nil {
		return Identity{}, err
	}
	if isRevoked != nil && isRevoked(peer) {
		return peer, fmt.Errorf("%w: %s %q, serial %s", ErrRevoked, peer.Role, peer.ID, peer.Serial)
	}
	return peer, peer.CheckValidity(time.Now())
}

// sessionCache holds the latest session with one peer. A resumed session presents the certificate
// of its first handshake, so a reload of the credentials discards it.
type sessionCache struct {
	credentials *Credentials
	dialedWith  atomic.Pointer[keyPair] // the key pair at the start of the latest handshake
	session     atomic.Pointer[tls.ClientSessionState]
}

func (s *sessionCache) Get(string) (*tls.ClientSessionState, bool) {
	if current := s.credentials.current.Load(); s.dialedWith.Swap(current) != current {
		s.session.Store(nil)
	}
	session := s.session.Load()
	return session, session != nil
}

func (s *sessionCache) Put(_ string, session *tls.ClientSessionState) { s.session.Store(session) }
