package provision

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/records/envelope"
)

type fixture struct {
	*testing.T
	*Issuer
	directory string
}

func newSpec() Spec {
	spec := Spec{Faults: 1, PartitionCount: 16, RepairAgents: []Daemon{{Server: cluster.Server{ID: "agent", Address: "127.0.0.1:7490"}}}}
	for index := range 6 {
		spec.Servers = append(spec.Servers, Daemon{Server: cluster.Server{
			ID: fmt.Sprint("server-", index), Site: fmt.Sprint("site-", index), Address: fmt.Sprintf("host-%d.example:7400", index),
		}})
	}
	return spec
}

func newFixture(t *testing.T) fixture {
	f := fixture{T: t, directory: filepath.Join(t.TempDir(), "cluster")}
	f.check(CreateCluster(f.directory, newSpec()))
	admin, err := config.LoadClient(filepath.Join(f.directory, AdminConfigFileName))
	f.check(err)
	f.Issuer, err = OpenIssuer(admin)
	f.check(err)
	return f
}

func (f fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) expectError(err error, expectedText string) {
	f.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		f.Errorf("error is %v, expected it to contain %q", err, expectedText)
	}
}

func (f fixture) readFile(path string) []byte {
	data, err := os.ReadFile(path)
	f.check(err)
	return data
}

func (f fixture) issueWithNewKey(identity pki.Identity) Certificate {
	f.Helper()
	certificate, err := f.Issue(identity, pki.GenerateKey().Public().(ed25519.PublicKey), time.Hour)
	f.check(err)
	return certificate
}

func TestServerBundleIsRelocatable(t *testing.T) {
	f, moved := newFixture(t), filepath.Join(t.TempDir(), "moved")
	f.check(errors.Join(os.Rename(GetServerDirectory(f.directory, "server-2"), moved), os.RemoveAll(f.directory)))
	server, err := config.LoadServer(filepath.Join(moved, "server.toml"))
	f.check(err)
	credentials, store, err := server.Open()
	f.check(err)
	f.check(CheckAbsent(server.DataDirectory))
	if identity := credentials.Identity(); identity.ID != "server-2" || identity.Site != "site-2" || identity.Role != pki.RoleServer ||
		store.Map().ID() != f.store.Map().ID() || server.Listen != ":7400" {
		t.Errorf("bundle has %+v and %+v", identity, server)
	}
}

func TestSecretsArePrivateAndStayOutOfHostBundles(t *testing.T) {
	f := newFixture(t)
	secrets, err := envelope.LoadSecrets(f.admin.SecretsFile)
	f.check(err)
	recordIDSecret, _ := secrets.RecordIDSecret.MarshalText()
	valueSecret, _ := secrets.ValueKeys[0].Secret.MarshalText()
	clusterSecrets := [][]byte{recordIDSecret, valueSecret, f.readFile(f.admin.Admin.AuthorityKeyFile), f.readFile(filepath.Join(f.directory, GatewayTokenFileName))}
	holderCount := 0
	f.check(filepath.Walk(f.directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		contents := f.readFile(path)
		isSecret := bytes.Contains(contents, []byte("PRIVATE KEY"))
		for _, secret := range clusterSecrets {
			if bytes.Contains(contents, secret) {
				isSecret = true
				holderCount++
			}
		}
		if isSecret && info.Mode() != secretFileMode && runtime.GOOS != "windows" {
			t.Errorf("%s has mode %v, expected 0600", path, info.Mode())
		}
		return nil
	}))
	if holderCount != len(clusterSecrets) {
		t.Errorf("%d secrets occur %d times, expected once each", len(clusterSecrets), holderCount)
	}
}

func TestCreateClusterNeverOverwrites(t *testing.T) {
	f := newFixture(t)
	expected := f.readFile(f.admin.SecretsFile)
	for _, path := range getTopLevelPaths(f.directory) {
		if path != f.admin.SecretsFile {
			f.check(os.RemoveAll(path))
		}
	}
	if err := CreateCluster(f.directory, newSpec()); !errors.Is(err, fs.ErrExist) || !bytes.Equal(f.readFile(f.admin.SecretsFile), expected) {
		t.Errorf("error is %v, expected fs.ErrExist and an unchanged secrets file", err)
	}
}

func TestInvalidSpecWritesNothing(t *testing.T) {
	f := fixture{T: t, directory: filepath.Join(t.TempDir(), "cluster")}
	for expectedText, change := range map[string]func(*Spec){
		"site count is 6, expected at least 9": func(s *Spec) { s.Faults = 2 },
		"a server has the same ID":             func(s *Spec) { s.Servers[0].ID = "Admin" },
		"has the same address":                 func(s *Spec) { s.RepairAgents[0].Address = s.Servers[0].Address },
		"can stall permanently":                func(s *Spec) { s.GroupSize = 5 },
		`"agent" has no site`:                  func(s *Spec) { s.RepairAgents[0].Address = "agent.example:7490" },
		`id is "../agent"`:                     func(s *Spec) { s.RepairAgents[0].ID = "../agent" },
		`monitor_listen is "9100"`:             func(s *Spec) { s.Servers[0].MonitorListen = "9100" },
	} {
		spec := newSpec()
		change(&spec)
		f.expectError(CreateCluster(f.directory, spec), expectedText)
		f.check(CheckAbsent(f.directory))
	}
}

func TestFilesOfAnotherClusterAreRefused(t *testing.T) {
	f, client := newFixture(t), newFixture(t).admin
	_, err := client.LoadKeyring(f.store.Map())
	f.expectError(err, "record ID secret does not match")
	client.MapFile = f.admin.MapFile
	if _, _, err := client.Open(); !errors.Is(err, signing.ErrSignature) {
		t.Errorf("error for another cluster's map is %v, expected ErrSignature", err)
	}
}

func TestLaterServerBundleHasRevocationsButNoData(t *testing.T) {
	f, directory := newFixture(t), filepath.Join(t.TempDir(), "bundle")
	_, err := f.revokeLocally(Selection{IDs: []string{"gateway"}})
	f.check(err)
	bundle := Bundle{Kind: KindServer, Daemon: Daemon{Server: cluster.Server{ID: "server-6", Site: "site-6", Address: "127.0.0.1:1"}}}
	f.check(f.CreateBundle(directory, bundle))
	f.expectError(f.CreateBundle(directory, bundle), "already exists")
	server, err := config.LoadServer(filepath.Join(directory, "server.toml"))
	f.check(err)
	_, store, err := server.Open()
	f.check(errors.Join(err, CheckAbsent(server.DataDirectory, filepath.Join(directory, SecretsFileName))))
	if list, expected := string(store.Revocations().Signed()), string(f.store.Revocations().Signed()); list == "" || list != expected {
		t.Errorf("revocation list is %q, expected %q", list, expected)
	}
}

func TestIssueRequestRequiresTheExpectedIdentity(t *testing.T) {
	f := newFixture(t)
	workstation := pki.Identity{ID: "ward", Site: "site-1", Role: pki.RoleClient}
	misplaced := pki.Identity{ID: "server-0", Site: "site-1", Role: pki.RoleServer}
	for expectedText, test := range map[string]struct{ requested, expected pki.Identity }{
		`is for admin "ward"`:                  {pki.Identity{ID: "ward", Site: "site-1", Role: pki.RoleAdmin}, workstation},
		`is for client "ward" at site ""`:      {pki.Identity{ID: "ward", Role: pki.RoleClient}, workstation},
		`belongs to a server at site "site-0"`: {misplaced, misplaced},
	} {
		requestPEM, err := pki.CreateRequest(test.requested, pki.GenerateKey())
		f.check(err)
		_, err = f.IssueRequest(test.expected, requestPEM, time.Hour)
		f.expectError(err, expectedText)
	}
	certificate := f.issueWithNewKey(workstation)
	for _, path := range []string{f.admin.KeyFile, f.admin.CAFile, f.admin.CertificateFile} {
		f.expectError(certificate.Save(path), "is not a certificate of client")
	}
}

func TestRevokedKeyIsNeverCertifiedAgain(t *testing.T) {
	f := newFixture(t)
	first := f.issueWithNewKey(pki.Identity{ID: "ward", Role: pki.RoleClient})
	renewed, err := f.Renew(first, 2*time.Hour)
	f.check(err)
	replacement := f.issueWithNewKey(first.Identity)
	_, err = f.revokeLocally(Selection{Serials: []string{first.Serial}})
	f.check(err)
	if !f.store.IsRevoked(renewed.Identity) || f.store.IsRevoked(replacement.Identity) {
		t.Errorf("list is %s, expected %s and not %s", f.store.Revocations().Signed(), renewed.Serial, replacement.Serial)
	}
	_, err = f.Renew(renewed, time.Hour)
	f.expectError(err, "is revoked")
	_, err = f.Issue(pki.Identity{ID: "other", Role: pki.RoleClient}, first.PublicKey, time.Hour)
	f.expectError(err, "key is that of revoked certificate")
}

func TestSiteRevocationCoversEverySpelling(t *testing.T) {
	f := newFixture(t)
	certificate := f.issueWithNewKey(pki.Identity{ID: "ward", Site: "Site 1", Role: pki.RoleClient})
	_, err := f.revokeLocally(Selection{Sites: []string{"site-1"}})
	f.check(err)
	if certificate.IsRevoked || !f.store.IsRevoked(certificate.Identity) {
		t.Fatalf("certificate %+v must be valid before the list %s and revoked after it", certificate.Identity, f.store.Revocations().Signed())
	}
	_, err = f.Issue(certificate.Identity, pki.GenerateKey().Public().(ed25519.PublicKey), time.Hour)
	f.expectError(err, `site "Site 1" is revoked permanently`)
}

func TestRevokeRefusesMistakes(t *testing.T) {
	f := newFixture(t)
	for expectedText, selection := range map[string]Selection{
		`has ID "wrd"`:         {IDs: []string{"gateway", "wrd"}},
		`has site "site-9"`:    {Sites: []string{"site-9"}},
		`has site ""`:          {Sites: []string{""}},
		"which sends the list": {IDs: []string{"admin"}},
	} {
		_, err := f.revokeLocally(selection)
		f.expectError(err, expectedText)
	}
	if f.store.Revocations() != nil {
		t.Errorf("list is %s, expected none", f.store.Revocations().Signed())
	}
}
