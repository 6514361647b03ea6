package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"slices"
)

// statementPrefix separates statements from TLS 1.3 handshakes, whose signed messages start with 64 spaces.
const statementPrefix = "maskstore-statement/1\n"

// SignStatement signs statement with this host's key. It also returns the key's certificate in DER.
func (c *Credentials) SignStatement(statement []byte) (certificate, signature []byte) {
	current := c.current.Load().certificate
	message := slices.Concat([]byte(statementPrefix), statement)
	return current.Leaf.Raw, ed25519.Sign(current.PrivateKey.(ed25519.PrivateKey), message)
}

// VerifyStatement returns the signer of statement, given the results of its SignStatement.
// The certificate must be valid in this cluster now. The caller checks its role and the revocation list.
func (c *Credentials) VerifyStatement(statement, certificate, signature []byte) (Identity, error) {
	parsed, err := x509.ParseCertificate(certificate)
	if err != nil {
		return Identity{}, err
	}
	if err := c.verifyChain(parsed, x509.ExtKeyUsageAny); err != nil {
		return Identity{}, err
	}
	return verifySignature(parsed, statement, signature)
}

// VerifyStoredStatement is VerifyStatement for a host that has only the authority's key. It ignores the certificate's validity period.
func VerifyStoredStatement(authorityKey ed25519.PublicKey, statement, certificate, signature []byte) (Identity, error) {
	parsed, err := x509.ParseCertificate(certificate)
	if err != nil {
		return Identity{}, err
	}
	if !ed25519.Verify(authorityKey, parsed.RawTBSCertificate, parsed.Signature) {
		return Identity{}, errors.New("the certificate is not from this cluster's authority")
	}
	return verifySignature(parsed, statement, signature)
}

func verifySignature(parsed *x509.Certificate, statement, signature []byte) (Identity, error) {
	publicKey, isEd25519 := parsed.PublicKey.(ed25519.PublicKey)
	if !isEd25519 || !ed25519.Verify(publicKey, slices.Concat([]byte(statementPrefix), statement), signature) {
		return Identity{}, errors.New("the signature does not match the statement")
	}
	return getIdentity(parsed)
}
