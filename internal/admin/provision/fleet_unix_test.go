//go:build unix

package provision_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// A named pipe stands for the seconds that the certificates of a large fleet take to read.
func TestRevocationTimeoutExcludesTheReadingOfCertificates(t *testing.T) {
	c := startCluster(t)
	certificate, err := os.ReadFile(filepath.Join(filepath.Dir(c.createWorkstation("ward")), "client.crt"))
	c.check(err)
	admin, _ := c.openAdminStore()
	pipePath := filepath.Join(admin.Admin.IssuedDirectory, "slow.crt")
	c.check(syscall.Mkfifo(pipePath, 0o600))
	const timeout = 8 * time.Second
	defer time.AfterFunc(timeout+2*time.Second, func() { _ = os.WriteFile(pipePath, certificate, 0o600) }).Stop()
	c.runCommand(0, "cert", "revoke", "ward", "--timeout", timeout.String())
}

func TestRenewalOfOneOfTwoKeysNamesItsSerial(t *testing.T) {
	c := startCluster(t)
	c.runCommand(0, "bundle", "client", "--id=ward", "--site", c.Servers[0].Site, "--dir=ward")
	identity := []string{"--id=ward", "--role=client", "--site", c.Servers[0].Site}
	c.runCommand(0, append([]string{"cert", "request"}, identity...)...)
	c.runCommand(0, append([]string{"cert", "issue", "ward.csr", "--days=1"}, identity...)...)
	c.runCommand(0, "cert", "renew", "--expiring", "--dir=renewed")
	_, err := os.Stat(c.getPath("renewed/ward-" + c.getSerial(c.getPath("ward.crt")) + ".crt"))
	c.check(err)
}
