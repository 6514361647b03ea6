package gateway

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
)

// installCertificate writes a certificate that is valid for an hour from notBefore to the files of c.
func installCertificate(t *testing.T, c *httpsCertificate, notBefore time.Time) {
	key := pki.GenerateKey()
	template := &x509.Certificate{NotBefore: notBefore, NotAfter: notBefore.Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public().(ed25519.PublicKey), key)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(c.certificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	requireNoError(t, os.WriteFile(c.keyFile, pki.EncodeKey(key), 0o600))
}

func TestOnlyAValidCertificateReplacesAValidOne(t *testing.T) {
	directory := t.TempDir()
	c := &httpsCertificate{certificateFile: filepath.Join(directory, "https.crt"), keyFile: filepath.Join(directory, "https.key")}
	getTime := func(minute int) time.Time { return time.Date(2027, 1, 1, 0, minute, 0, 0, time.UTC) }
	for _, step := range []struct {
		name                                       string
		nowMinute, installedMinute, expectedMinute int
		isValid                                    bool
	}{
		{"expired at the start", 100, 0, 0, false},
		{"valid replaces expired", 100, 90, 90, true},
		{"expired is refused", 101, 0, 90, true},
		{"postdated is refused", 102, 120, 90, true},
		{"postdated has become valid", 121, 120, 120, true},
		{"expires in use", 181, 120, 120, false},
	} {
		now := getTime(step.nowMinute)
		installCertificate(t, c, getTime(step.installedMinute))
		if _, err := c.reload(now); (err == nil) != (step.installedMinute == step.expectedMinute) {
			t.Errorf("%s: reload returned %v", step.name, err)
		}
		if actual, expected := c.current.Load().Leaf.NotBefore, getTime(step.expectedMinute); !actual.Equal(expected) {
			t.Errorf("%s: the certificate in use is valid from %v, expected %v", step.name, actual, expected)
		}
		if err := c.checkValidity(now); (err == nil) != step.isValid {
			t.Errorf("%s: checkValidity returned %v, expected validity %t", step.name, err, step.isValid)
		}
	}
}
