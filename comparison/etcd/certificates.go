package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
)

// writeCertificate creates one self-signed certificate that members and clients present and trust.
// etcd verifies addresses, which maskstore's certificates do not carry. The key type is the same.
func writeCertificate(directory string) (transport.TLSInfo, error) {
	files := transport.TLSInfo{CertFile: filepath.Join(directory, "certificate.pem"), KeyFile: filepath.Join(directory, "key.pem")}
	files.TrustedCAFile = files.CertFile
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return files, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "etcd comparison"},
		NotBefore:   time.Now().Add(-time.Hour),
		NotAfter:    time.Now().Add(24 * time.Hour),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return files, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return files, err
	}
	return files, errors.Join(
		os.WriteFile(files.CertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600),
	)
}
