package pki

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestFailedReloadKeepsThePreviousCertificate(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	f.writeKeyPair(directory, serverIdentity, time.Now())
	credentials, err := loadDirectory(directory)
	f.check(err)
	original := credentials.Identity()
	for expectedText, replaceFiles := range map[string]func(){
		"does not match the private key": func() {
			f.writeKeyPair(directory, serverIdentity, time.Now())
			f.check(os.WriteFile(filepath.Join(directory, "key"), EncodeKey(GenerateKey()), 0o600))
		},
		`expected server "north-1"`: func() { f.writeKeyPair(directory, clientIdentity, time.Now()) },
		"is valid from":             func() { f.writeKeyPair(directory, serverIdentity, time.Now().Add(-2*time.Hour)) },
		"unknown authority":         func() { newFixture(t).writeKeyPair(directory, serverIdentity, time.Now()) },
		"found no PEM block":        func() { f.check(os.Truncate(filepath.Join(directory, "certificate"), 100)) },
	} {
		replaceFiles()
		_, err := credentials.Reload()
		f.expectError(err, expectedText)
		if credentials.Identity() != original {
			t.Fatalf("identity is %+v, expected %+v", credentials.Identity(), original)
		}
	}
}

func TestWatchFilesWarnsBeforeExpiry(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	f.writeKeyPair(directory, serverIdentity, time.Now())
	expiring, err := loadDirectory(directory)
	f.check(err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for credentials, expectedWarning := range map[*Credentials]bool{expiring: true, f.newCredentials(serverIdentity): false} {
		var output bytes.Buffer
		credentials.WatchFiles(ctx, slog.New(slog.NewTextHandler(&output, nil)))
		if strings.Contains(output.String(), "expires soon") != expectedWarning {
			t.Errorf("log is %q, expected warning=%t", &output, expectedWarning)
		}
	}
}

func TestRequestSurvivesWindowsEditors(t *testing.T) {
	f, key := newFixture(t), GenerateKey()
	requestPEM, err := CreateRequest(clientIdentity, key)
	f.check(err)
	identity, publicKey, err := ParseRequest([]byte("\ufeff" + strings.ReplaceAll(string(requestPEM), "\n", "\r\n")))
	if err != nil || identity != clientIdentity || !publicKey.Equal(key.Public()) {
		t.Errorf("ParseRequest returned %+v and %v, expected %+v", identity, err, clientIdentity)
	}
	der, err := decodeBlock(requestBlockType, requestPEM)
	f.check(err)
	_, _, err = ParseRequest(encodeBlock(requestBlockType, bytes.Replace(der, []byte("client"), []byte("repair"), 1)))
	f.expectError(err, "verification failure")
}

// Every connection retains its peer's certificate, and every session ticket contains one.
func TestCertificateIsSmall(t *testing.T) {
	size := len(newFixture(t).newCredentials(clientIdentity).current.Load().certificate.Leaf.Raw)
	t.Logf("certificate has %d bytes", size)
	if size > 350 {
		t.Error("expected at most 350")
	}
}

func TestIssueRejectsInvalidIdentities(t *testing.T) {
	f := newFixture(t)
	for expectedText, identity := range map[string]Identity{
		`id is "-a"`:           {ID: "-a", Role: RoleClient},
		`id is "a/b"`:          {ID: "a/b", Role: RoleClient},
		`site is ""`:           {ID: "a", Role: RoleServer},
		`site is "a\nb"`:       {ID: "a", Site: "a\nb", Role: RoleClient},
		`role is "unknown(0)"`: {ID: "a"},
	} {
		_, err := f.authority.Issue(identity, GenerateKey().Public().(ed25519.PublicKey), time.Now(), time.Hour)
		f.expectError(err, expectedText)
	}
}

func TestReloadReportsAnInvalidKeyFile(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	f.writeKeyPair(directory, serverIdentity, time.Now())
	credentials, err := loadDirectory(directory)
	f.check(err)
	for expectedText, content := range map[string][]byte{"found no PEM block": []byte("damaged"), "does not match the private key": EncodeKey(GenerateKey())} {
		f.check(os.WriteFile(filepath.Join(directory, "key"), content, 0o600))
		_, err = credentials.Reload()
		f.expectError(err, expectedText)
	}
}
