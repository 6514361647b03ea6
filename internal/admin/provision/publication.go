package provision

import (
	"context"
	"time"

	"pickett.example/maskstore/internal/admin/issued"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/records/envelope"
)

// PreparePublication returns the secrets, and the latest certificate of each client that is neither revoked nor expired.
func (i *Issuer) PreparePublication(ctx context.Context) (*envelope.Secrets, []issued.Certificate, error) {
	// The revocations are confirmed after the secrets are read, so no host gets a key that was added after its revocation.
	secrets, err := i.loadSecrets()
	if err != nil {
		return nil, nil, err
	}
	if err := i.ConfirmState(ctx); err != nil {
		return nil, nil, err
	}
	if err := i.checkSecrets(secrets); err != nil {
		return nil, nil, err
	}
	recipients, err := i.ListRecipients()
	return secrets, recipients, err
}

// ListRecipients returns the certificate of each client that a publication must reach. It reads no file; see LoadCertificate.
func (i *Issuer) ListRecipients() ([]issued.Certificate, error) {
	var recipients []issued.Certificate
	certificates, err := i.listIdentities()
	for _, certificate := range selectCurrent(certificates) {
		if i.IsRecipient(certificate.Certificate) {
			recipients = append(recipients, certificate.Certificate)
		}
	}
	return recipients, err
}

// IsRecipient reports whether certificate is a client's, and is neither revoked nor expired.
func (i *Issuer) IsRecipient(certificate issued.Certificate) bool {
	described := Certificate{Certificate: certificate, IsRevoked: i.store.IsRevoked(certificate.Identity)}
	return certificate.Role == pki.RoleClient && described.isUsable(time.Now())
}
