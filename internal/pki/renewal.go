package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/util/atomicfile"
)

// PrivateKey returns the key of the current certificate.
func (c *Credentials) PrivateKey() ed25519.PrivateKey {
	return c.current.Load().certificate.PrivateKey.(ed25519.PrivateKey)
}

// SaveRenewal replaces the certificate file if certificatePEM expires later than the certificate in it.
// It refuses a certificate that is not valid for the same ID, role, site and key. The next Reload puts it into use.
func (c *Credentials) SaveRenewal(certificatePEM []byte) error {
	renewal, err := parseCertificate(certificatePEM)
	if err != nil {
		return err
	}
	// The operator may have replaced the file since the last Reload.
	saved, err := loadFile(c.certificateFile.Path, parseCertificate)
	if err != nil || !renewal.NotAfter.After(saved.NotAfter) {
		return err
	}
	actual, actualErr := getIdentity(renewal)
	expected, expectedErr := getIdentity(saved)
	if err := cmp.Or(actualErr, expectedErr, actual.CheckValidity(time.Now()), c.verifyChain(renewal, x509.ExtKeyUsageAny)); err != nil {
		return err
	}
	hasSameNames := actual.ID == expected.ID && actual.Role == expected.Role && actual.Site == expected.Site
	if !hasSameNames || actual.KeyHash != expected.KeyHash {
		return fmt.Errorf("certificate %s has another ID, role, site or key than %s", actual.Serial, c.certificateFile.Path)
	}
	return atomicfile.Replace(c.certificateFile.Path, certificatePEM)
}
