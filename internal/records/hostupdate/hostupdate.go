// Package hostupdate defines the record in which the administrator publishes a client's
// certificate and the value keys, and installs it on that client (docs/fleet-updates.md).
package hostupdate

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"golang.org/x/crypto/ssh"

	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/records/envelope"
)

var format = signing.Format{Header: "maskstore-host-update/1\n", MaxBytes: 1 << 20}

// update is the JSON line of a signed document.
type update struct {
	CertificatePEM string `json:"certificate"`
	// ValueKeyIDs names the keys in EncryptedSecrets, which the administrator cannot decrypt.
	ValueKeyIDs []envelope.KeyID `json:"value_key_ids"`
	// EncryptedSecrets is the secrets file, encrypted with age to the certificate's key.
	EncryptedSecrets []byte `json:"encrypted_secrets"`
}

// FormatKey returns the key of the record for the holder of a certificate.
func FormatKey(identity pki.Identity) string {
	return fmt.Sprintf("%s%s/%x", envelope.HostKeyPrefix, identity.ID, identity.KeyHash[:])
}

// Sign returns the document that delivers certificatePEM and secrets to the holder of that certificate's key.
func Sign(certificatePEM []byte, secrets *envelope.Secrets, authorityKey ed25519.PrivateKey) ([]byte, error) {
	_, publicKey, err := pki.ParseCertificate(certificatePEM)
	if err != nil {
		return nil, err
	}
	secretsText, err := secrets.Encode()
	if err != nil {
		return nil, err
	}
	encrypted, err := encryptText(secretsText, publicKey)
	if err != nil {
		return nil, err
	}
	return format.Sign(update{string(certificatePEM), secrets.ListValueKeyIDs(), encrypted}, authorityKey)
}

// Describe verifies a result of Sign, and returns what it delivers.
func Describe(document []byte, authorityKey ed25519.PublicKey) (certificatePEM []byte, keyIDs []envelope.KeyID, err error) {
	var parsed update
	if err := format.Parse(document, authorityKey, &parsed); err != nil {
		return nil, nil, err
	}
	return []byte(parsed.CertificatePEM), parsed.ValueKeyIDs, nil
}

// Install verifies document, adds its value keys to keyring, and saves its certificate if that expires later.
// An old document therefore changes nothing, and another host's does not decrypt.
func Install(document []byte, credentials *pki.Credentials, keyring *envelope.Keyring) error {
	var parsed update
	if err := format.Parse(document, credentials.AuthorityKey(), &parsed); err != nil {
		return err
	}
	secretsText, err := decryptText(parsed.EncryptedSecrets, credentials.PrivateKey())
	if err != nil {
		return fmt.Errorf("the secrets are not encrypted to this host's key: %w", err)
	}
	return errors.Join(keyring.AddValueKeys(secretsText), credentials.SaveRenewal([]byte(parsed.CertificatePEM)))
}

func encryptText(text []byte, publicKey ed25519.PublicKey) ([]byte, error) {
	sshKey, err := ssh.NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	recipient, err := agessh.NewEd25519Recipient(sshKey)
	if err != nil {
		return nil, err
	}
	reader, err := age.EncryptReader(bytes.NewReader(text), recipient)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

func decryptText(encrypted []byte, key ed25519.PrivateKey) ([]byte, error) {
	identity, err := agessh.NewEd25519Identity(key)
	if err != nil {
		return nil, err
	}
	reader, err := age.Decrypt(bytes.NewReader(encrypted), identity)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
