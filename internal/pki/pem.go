package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
)

const (
	certificateBlockType = "CERTIFICATE"
	privateKeyBlockType  = "PRIVATE KEY"
	requestBlockType     = "CERTIFICATE REQUEST"
)

// GenerateKey returns a new private key.
func GenerateKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

// EncodeKey returns key as PKCS #8 PEM.
func EncodeKey(key ed25519.PrivateKey) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err) // Only an unsupported key type fails.
	}
	return encodeBlock(privateKeyBlockType, der)
}

// LoadKey reads a private key that EncodeKey wrote.
func LoadKey(path string) (ed25519.PrivateKey, error) { return loadFile(path, parseKey) }

// ParseCertificate returns the identity and public key in a PEM certificate. It does not verify the signature.
func ParseCertificate(certificatePEM []byte) (Identity, ed25519.PublicKey, error) {
	certificate, err := parseCertificate(certificatePEM)
	if err != nil {
		return Identity{}, nil, err
	}
	identity, err := getIdentity(certificate)
	return identity, certificate.PublicKey.(ed25519.PublicKey), err
}

// CreateRequest returns a PEM signing request for the ID, site and role of identity.
func CreateRequest(identity Identity, key ed25519.PrivateKey) ([]byte, error) {
	if err := identity.Validate(); err != nil {
		return nil, err
	}
	der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: identity.getSubject()}, key)
	if err != nil {
		return nil, err
	}
	return encodeBlock(requestBlockType, der), nil
}

// ParseRequest verifies the self-signature of a PEM signing request and returns the requested identity and public key.
func ParseRequest(requestPEM []byte) (Identity, ed25519.PublicKey, error) {
	der, err := decodeBlock(requestBlockType, requestPEM)
	if err != nil {
		return Identity{}, nil, err
	}
	request, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return Identity{}, nil, err
	}
	publicKey, ok := request.PublicKey.(ed25519.PublicKey)
	if !ok {
		return Identity{}, nil, fmt.Errorf("key algorithm is %s, expected Ed25519", request.PublicKeyAlgorithm)
	}
	if err := request.CheckSignature(); err != nil {
		return Identity{}, nil, err
	}
	identity, err := parseSubject(request.Subject)
	return identity, publicKey, err
}

func parseKey(keyPEM []byte) (ed25519.PrivateKey, error) {
	der, err := decodeBlock(privateKeyBlockType, keyPEM)
	if err != nil {
		return nil, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	if err != nil {
		return nil, err
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("key type is %T, expected Ed25519", parsed)
	}
	return key, nil
}

// parseCertificate returns a certificate whose PublicKey is an ed25519.PublicKey.
func parseCertificate(certificatePEM []byte) (*x509.Certificate, error) {
	der, err := decodeBlock(certificateBlockType, certificatePEM)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	if certificate.PublicKeyAlgorithm != x509.Ed25519 {
		return nil, fmt.Errorf("key algorithm is %s, expected Ed25519", certificate.PublicKeyAlgorithm)
	}
	return certificate, nil
}

func encodeBlock(blockType string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}

func decodeBlock(blockType string, text []byte) ([]byte, error) {
	block, _ := pem.Decode(bytes.TrimPrefix(text, []byte("\ufeff")))
	if block == nil {
		return nil, fmt.Errorf("found no PEM block, expected %q", blockType)
	}
	if block.Type != blockType {
		return nil, fmt.Errorf("PEM block is %q, expected %q", block.Type, blockType)
	}
	return block.Bytes, nil
}

func loadFile[T any](path string, parse func([]byte) (T, error)) (result T, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return result, err
	}
	if result, err = parse(text); err != nil {
		return result, fmt.Errorf("%s: %w", path, err)
	}
	return result, nil
}
