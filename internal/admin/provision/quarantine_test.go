package provision_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// The directory is older than the site, so it has none of the site's certificates.
func TestQuarantineIsRepeatableWithoutTheSitesCertificates(t *testing.T) {
	c := startWithSpareSites(t)
	admin, _ := c.openAdminStore()
	c.check(os.RemoveAll(admin.Admin.IssuedDirectory))
	c.check(os.Mkdir(admin.Admin.IssuedDirectory, 0o700))
	for range 2 {
		c.runCommand(0, "cluster", "quarantine", c.Servers[0].Site)
	}
	c.expectText(c.runFailingCommand(1, "cluster", "quarantine", "unknown"), "no issued certificate has site")
}

func TestQuarantineThatStartsInAnOutageCoversAPostdatedCertificate(t *testing.T) {
	c := startWithSpareSites(t)
	backup := c.copyAdminDirectory(c.Directory)
	issuer, publicKey := c.openIssuerIn(backup), pki.GenerateKey().Public().(ed25519.PublicKey)
	for index := range 600 { // Their report exceeds a pipe's 64 KiB.
		_, err := issuer.Issue(pki.Identity{ID: fmt.Sprintf("%064d", index), Site: c.Servers[0].Site, Role: pki.RoleClient}, publicKey, time.Hour)
		c.check(err)
	}
	configPath := c.createWorkstation("ward")
	c.postdateCertificate(c.getPath("ward/client.crt"), time.Now().AddDate(0, 0, 31))
	c.sendList(revocation.List{Version: 1, Serials: []string{revocation.NewIDEntry("ward", time.Now().AddDate(0, 0, 30))}})
	c.runCommand(0, "cert", "revoke", "gateway")
	c.expectAccess(configPath, c.Servers[1], true)

	c.killProcesses(c.Servers...)
	var standardError bytes.Buffer
	quarantine := c.newCommand(t.Context(), "cluster", "quarantine", c.Servers[0].Site, getConfigFlag(backup))
	quarantine.Stderr = &standardError
	output, err := quarantine.StdoutPipe()
	c.check(err)
	c.check(quarantine.Start())
	_, err = output.Read(make([]byte, 1)) // The first revocation has ended, and the rest of its report blocks the command.
	c.check(err)
	c.startProcesses(c.Servers...)
	c.check(c.WaitUntilActive(t.Context()))
	_, err = io.Copy(io.Discard, output)
	c.check(err)
	if err := quarantine.Wait(); err != nil {
		t.Fatalf("cluster quarantine returned %v:\n%s", err, &standardError)
	}
	for _, server := range c.Servers[1:] {
		c.expectAccess(configPath, server, false)
	}
}

func (c liveCluster) postdateCertificate(path string, issuedAt time.Time) {
	c.Helper()
	admin, _ := c.openAdminStore()
	authority, err := admin.LoadAuthority()
	c.check(err)
	certificatePEM, err := os.ReadFile(path)
	c.check(err)
	identity, publicKey, err := pki.ParseCertificate(certificatePEM)
	c.check(err)
	// A cutoff covers the original certificate, so the next revocation would add the key that both share.
	c.check(os.Remove(filepath.Join(admin.Admin.IssuedDirectory, identity.ID+"-"+identity.Serial+".crt")))
	identity.PostdatedTo = issuedAt
	certificatePEM, err = authority.Issue(identity, publicKey, time.Now(), time.Hour)
	c.check(errors.Join(err, os.WriteFile(path, certificatePEM, 0o600)))
}

// The held lock stands for the minute that the index of a large fleet takes to rebuild.
func TestRevocationOfASiteDoesNotWaitForTheCertificateIndex(t *testing.T) {
	c := startWithSpareSites(t)
	configPath := c.createWorkstation("ward")
	admin, _ := c.openAdminStore()
	lock := flock.New(filepath.Join(admin.StateDirectory, "issued.index.lock"))
	c.check(lock.Lock())
	defer lock.Close()
	var output bytes.Buffer
	revoke := c.newCommand(t.Context(), "cert", "revoke", "--site", c.Servers[0].Site)
	revoke.Stdout, revoke.Stderr = &output, &output
	c.check(revoke.Start())
	for index := 1; index < len(c.Servers); index++ {
		c.waitUntil("the server had the revocation", func() bool {
			return c.callServer(index, wire.Request{Kind: wire.KindStatus}, wire.StatusOK).Control.RevocationVersion > 0
		})
		c.expectAccess(configPath, c.Servers[index], false)
	}
	c.check(lock.Unlock())
	if err := revoke.Wait(); err != nil {
		t.Fatalf("cert revoke returned %v:\n%s", err, &output)
	}
	c.expectText(output.Bytes(), "Certificates revoked: 2.")
}
