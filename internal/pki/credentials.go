package pki

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/util/reload"
)

const expiryWarningInterval = 24 * time.Hour

// Credentials are a host's certificate, private key and trust anchor. They are safe for concurrent use.
type Credentials struct {
	authority *x509.Certificate
	roots     *x509.CertPool

	reloadMutex     sync.Mutex
	certificateFile reload.File // its Path is empty for credentials in memory
	keyFile         reload.File
	heldAuthority   *Authority // see UseAuthorityKey
	current         atomic.Pointer[keyPair]
}

// keyPair is immutable. TLS sessions belong to one keyPair, so none outlives a reload.
type keyPair struct {
	certificate       tls.Certificate
	clientCertificate tls.Certificate // what this host presents when it dials
	identity          Identity
	ticketKeys        *tls.Config // used only for its rotating session ticket keys
}

func newCredentials(authority *x509.Certificate) *Credentials {
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	return &Credentials{authority: authority, roots: roots}
}

// LoadCredentials reads three PEM files and checks that the certificate is valid, is signed by the authority and matches the key.
func LoadCredentials(caFile, certificateFile, keyFile string) (*Credentials, error) {
	authority, err := loadFile(caFile, parseCertificate)
	if err != nil {
		return nil, err
	}
	credentials := newCredentials(authority)
	credentials.certificateFile.Path, credentials.keyFile.Path = certificateFile, keyFile
	if _, err := credentials.Reload(); err != nil {
		return nil, err
	}
	return credentials, nil
}

// Identity returns the identity in the current certificate.
func (c *Credentials) Identity() Identity { return c.current.Load().identity }

// GetIdentityAndKey returns the identity and the public key of one certificate, even during a Reload.
func (c *Credentials) GetIdentityAndKey() (Identity, ed25519.PublicKey) {
	current := c.current.Load()
	return current.identity, current.certificate.Leaf.PublicKey.(ed25519.PublicKey)
}

// CheckUsable returns an error if other hosts refuse the current certificate at now.
func (c *Credentials) CheckUsable(now time.Time, isRevoked func(Identity) bool) error {
	identity := c.Identity()
	switch {
	case now.After(c.authority.NotAfter):
		return fmt.Errorf("certificate of the authority expired at %s", c.authority.NotAfter.Format(time.RFC3339))
	case isRevoked(identity):
		return fmt.Errorf("%s %q: %w", identity.Role, identity.ID, ErrRevoked)
	}
	return identity.CheckValidity(now)
}

// ClusterID returns the cluster ID in the authority's certificate.
func (c *Credentials) ClusterID() string { return c.authority.Subject.CommonName }

// AuthorityKey returns the key that verifies the cluster's maps and revocation lists.
func (c *Credentials) AuthorityKey() ed25519.PublicKey {
	return c.authority.PublicKey.(ed25519.PublicKey)
}

// Reload reads the certificate and key files again and reports whether the certificate changed.
// Later handshakes use the new certificate. After an error the previous one stays in use.
func (c *Credentials) Reload() (bool, error) {
	if c.certificateFile.Path == "" {
		return false, nil
	}
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	changed, err := c.certificateFile.LoadIfChanged(c.loadKeyPair)
	if err == nil {
		_, err = c.keyFile.LoadIfChanged(c.checkKey)
	}
	return changed, err
}

// checkKey returns an error if the next start would fail with keyPEM and the current certificate.
func (c *Credentials) checkKey(keyPEM []byte) (changed bool, err error) {
	key, err := parseKey(keyPEM)
	if err != nil {
		return false, fmt.Errorf("%s: %w", c.keyFile.Path, err)
	}
	return false, c.checkKeyMatch(c.current.Load().certificate.Leaf, key)
}

func (c *Credentials) checkKeyMatch(certificate *x509.Certificate, key ed25519.PrivateKey) error {
	if !key.Public().(ed25519.PublicKey).Equal(certificate.PublicKey) {
		return errors.New("certificate does not match the private key " + c.keyFile.Path)
	}
	return nil
}

func (c *Credentials) loadKeyPair(certificatePEM []byte) (changed bool, err error) {
	certificate, err := parseCertificate(certificatePEM)
	if err != nil {
		return false, fmt.Errorf("%s: %w", c.certificateFile.Path, err)
	}
	if previous := c.current.Load(); previous != nil && previous.certificate.Leaf.Equal(certificate) {
		return false, nil
	}
	key, err := LoadKey(c.keyFile.Path)
	if err != nil {
		return false, err
	}
	if err := c.installKeyPair(certificate, key); err != nil {
		return false, fmt.Errorf("%s: %w", c.certificateFile.Path, err)
	}
	return true, nil
}

func (c *Credentials) installKeyPair(certificate *x509.Certificate, key ed25519.PrivateKey) error {
	identity, err := getIdentity(certificate)
	if err != nil {
		return err
	}
	if err := identity.CheckValidity(time.Now()); err != nil {
		return err
	}
	if err := c.verifyChain(certificate, x509.ExtKeyUsageAny); err != nil {
		return err
	}
	if err := c.checkKeyMatch(certificate, key); err != nil {
		return err
	}
	if previous := c.current.Load(); previous != nil && (previous.identity.ID != identity.ID || previous.identity.Role != identity.Role) {
		return fmt.Errorf("certificate is for %s %q, expected %s %q", identity.Role, identity.ID, previous.identity.Role, previous.identity.ID)
	}
	return c.publishKeyPair(keyPair{
		certificate: tls.Certificate{Certificate: [][]byte{certificate.Raw}, PrivateKey: key, Leaf: certificate},
		identity:    identity,
		ticketKeys:  &tls.Config{},
	})
}

func (c *Credentials) verifyChain(certificate *x509.Certificate, usage x509.ExtKeyUsage) error {
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: c.roots, KeyUsages: []x509.ExtKeyUsage{usage}}); err != nil {
		return fmt.Errorf("certificate is not valid in cluster %q: %w", c.ClusterID(), err)
	}
	return nil
}

// WatchFiles calls Reload periodically until ctx ends. It logs a daily warning from
// ExpiryWarningPeriod before the expiry. logger may be nil.
func (c *Credentials) WatchFiles(ctx context.Context, logger *slog.Logger) {
	var warnedAt time.Time
	reload.Poll(ctx, logger, "certificate", func(now time.Time) (bool, error) {
		changed, err := c.Reload()
		if identity := c.Identity(); logger != nil && identity.ExpiresSoon(now) && now.Sub(warnedAt) >= expiryWarningInterval {
			warnedAt = now
			logger.Warn("certificate expires soon; run maskstore cert renew", "id", identity.ID, "not_after", identity.NotAfter)
		}
		return changed, err
	})
}
