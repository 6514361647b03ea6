package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
)

// UseAuthorityKey makes an administrator's later handshakes prove that it holds the key of authority.
// A server trusts such a peer even if it may have missed a revocation, because no revocation can stop the holder of that key.
func (c *Credentials) UseAuthorityKey(authority *Authority) error {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	if c.Identity().Role != RoleAdmin {
		return nil
	}
	c.heldAuthority = authority
	return c.publishKeyPair(*c.current.Load())
}

func (c *Credentials) publishKeyPair(pair keyPair) (err error) {
	pair.clientCertificate = pair.certificate
	if c.heldAuthority != nil {
		if pair.clientCertificate, err = c.heldAuthority.certifyOwnKey(pair); err != nil {
			return err
		}
	}
	c.current.Store(&pair)
	return nil
}

// certifyOwnKey returns a copy of pair's certificate for the authority's key. Its subject key ID is
// the hash of the original key, so every revocation of the original covers it. No other certificate of a host has that extension.
//
// TLS 1.3 signs only messages that start with 64 spaces, so no handshake yields the signature of a certificate or a document.
func (a *Authority) certifyOwnKey(pair keyPair) (tls.Certificate, error) {
	original := pair.certificate.Leaf
	template := &x509.Certificate{
		SerialNumber: original.SerialNumber, RawSubject: original.RawSubject, NotBefore: original.NotBefore, NotAfter: original.NotAfter,
		ExtKeyUsage: original.ExtKeyUsage, SubjectKeyId: pair.identity.KeyHash[:],
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.certificate, a.PublicKey(), a.key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: a.key}, err
}
