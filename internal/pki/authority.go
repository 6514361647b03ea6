package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"time"
)

const (
	// DefaultValidity is the lifetime of a host's certificate.
	DefaultValidity = 2 * 365 * 24 * time.Hour
	// authorityValidityYears is long because the authority's key is the cluster's identity.
	authorityValidityYears = 50
	// SerialBytes is the length of a serial number.
	SerialBytes          = 12
	serialIncrementBytes = 8
)

// extendedKeyUsages keeps a server's certificate from authenticating a TLS client.
var extendedKeyUsages = map[Role][]x509.ExtKeyUsage{
	RoleServer: {x509.ExtKeyUsageServerAuth},
	RoleClient: {x509.ExtKeyUsageClientAuth},
	RoleRepair: {x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	RoleAdmin:  {x509.ExtKeyUsageClientAuth},
}

// Authority is a cluster's certificate authority. Its key also signs the cluster map and
// the revocation list, so a host's one trust anchor binds all three to the same cluster.
type Authority struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// NewAuthority creates the authority of the cluster with the given ID.
func NewAuthority(clusterID string) (*Authority, error) {
	key, now := GenerateKey(), time.Now()
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: clusterID},
		NotBefore:             now.Add(-ClockSkewAllowance),
		NotAfter:              now.AddDate(authorityValidityYears, 0, 0),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create the authority of cluster %q: %w", clusterID, err)
	}
	certificate, err := x509.ParseCertificate(der)
	return &Authority{certificate: certificate, key: key}, err
}

// LoadAuthority reads an authority's certificate and private key.
func LoadAuthority(caFile, keyFile string) (*Authority, error) {
	certificate, err := loadFile(caFile, parseCertificate)
	if err != nil {
		return nil, err
	}
	key, err := LoadKey(keyFile)
	if err != nil {
		return nil, err
	}
	if !key.Public().(ed25519.PublicKey).Equal(certificate.PublicKey) {
		return nil, fmt.Errorf("%s is not the private key of %s", keyFile, caFile)
	}
	return &Authority{certificate: certificate, key: key}, nil
}

// ClusterID returns the ID of the authority's cluster.
func (a *Authority) ClusterID() string { return a.certificate.Subject.CommonName }

// Key returns the key that signs certificates, maps and revocation lists.
func (a *Authority) Key() ed25519.PrivateKey { return a.key }

// PublicKey returns the public half of Key.
func (a *Authority) PublicKey() ed25519.PublicKey { return a.certificate.PublicKey.(ed25519.PublicKey) }

// CertificatePEM returns the trust anchor that every host needs.
func (a *Authority) CertificatePEM() []byte {
	return encodeBlock(certificateBlockType, a.certificate.Raw)
}

// Issue returns a PEM certificate for the ID, site and role of identity that expires validity after now.
func (a *Authority) Issue(identity Identity, publicKey ed25519.PublicKey, now time.Time, validity time.Duration) ([]byte, error) {
	serial := make([]byte, SerialBytes)
	rand.Read(serial)
	serial[0] = serial[0]&0x3f | 0x40 // A constant length in DER and in hexadecimal.
	return a.signCertificate(identity, publicKey, new(big.Int).SetBytes(serial), now, now, validity)
}

// Renew is like Issue, but keeps the time of issuance of previous, so that the revocation of an ID
// or a site covers both certificates or neither. The later one has the higher serial number.
func (a *Authority) Renew(previous Identity, publicKey ed25519.PublicKey, now time.Time, validity time.Duration) ([]byte, error) {
	serial, isHexadecimal := new(big.Int).SetString(previous.Serial, 16)
	if !isHexadecimal {
		return nil, fmt.Errorf("serial number is %q, expected hexadecimal digits", previous.Serial)
	}
	increment := make([]byte, serialIncrementBytes)
	rand.Read(increment)
	return a.signCertificate(previous, publicKey, serial.Add(serial, new(big.Int).SetBytes(increment)), previous.NotBefore.Add(ClockSkewAllowance), now, validity)
}

// CheckSignature returns an error unless this authority signed the PEM certificate, which may have expired.
func (a *Authority) CheckSignature(certificatePEM []byte) error {
	certificate, err := parseCertificate(certificatePEM)
	if err != nil {
		return err
	}
	if err := certificate.CheckSignatureFrom(a.certificate); err != nil {
		return fmt.Errorf("the authority of cluster %q did not issue this certificate: %w", a.ClusterID(), err)
	}
	return nil
}

func (a *Authority) signCertificate(identity Identity, publicKey ed25519.PublicKey, serial *big.Int, issuedAt, now time.Time, validity time.Duration) ([]byte, error) {
	if err := identity.Validate(); err != nil {
		return nil, err
	}
	if limit := a.certificate.NotAfter; validity <= 0 || now.Add(validity).After(limit) {
		return nil, fmt.Errorf("validity is %s, expected a positive duration that ends before %s", validity, limit.Format(time.DateOnly))
	}
	template := &x509.Certificate{
		SerialNumber: serial,
		Subject:      identity.getSubject(),
		NotBefore:    issuedAt.Add(-ClockSkewAllowance),
		NotAfter:     now.Add(validity),
		ExtKeyUsage:  extendedKeyUsages[identity.Role],
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.certificate, publicKey, a.key)
	if err != nil {
		return nil, fmt.Errorf("issue a certificate to %s %q: %w", identity.Role, identity.ID, err)
	}
	return encodeBlock(certificateBlockType, der), nil
}

// NewCredentials issues credentials that exist only in memory.
func (a *Authority) NewCredentials(identity Identity) (*Credentials, error) {
	key := GenerateKey()
	certificatePEM, err := a.Issue(identity, key.Public().(ed25519.PublicKey), time.Now(), DefaultValidity)
	if err != nil {
		return nil, err
	}
	certificate, err := parseCertificate(certificatePEM)
	if err != nil {
		return nil, err
	}
	credentials := newCredentials(a.certificate)
	return credentials, credentials.installKeyPair(certificate, key)
}
