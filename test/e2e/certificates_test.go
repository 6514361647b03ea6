package e2e

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// findCertificate returns the path of the certificate in a daemon's bundle.
func findCertificate(process *devcluster.Process) string {
	return strings.TrimSuffix(process.ConfigPath, ".toml") + ".crt"
}

func readMetrics(t *testing.T, process *devcluster.Process) string {
	return waitUntilMonitorStatus(t, process, "/metrics", http.StatusOK)
}

func TestDaemonWithAnExpiredCertificateIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{Faults: new(0)})
	admin, err := config.LoadClient(cluster.AdminConfigPath())
	requireNoError(t, err)
	authority, err := admin.LoadAuthority()
	requireNoError(t, err)
	expiring := []*devcluster.Process{cluster.Servers[0], cluster.RepairAgents[0]}
	for _, process := range expiring {
		certificate, err := os.ReadFile(findCertificate(process))
		requireNoError(t, err)
		identity, publicKey, err := pki.ParseCertificate(certificate)
		requireNoError(t, err)
		certificate, err = authority.Issue(identity, publicKey, time.Now(), 10*time.Second)
		requireNoError(t, errors.Join(err, os.WriteFile(findCertificate(process), certificate, 0o600)))
	}
	for _, process := range expiring {
		requireSubstrings(t, waitUntilMonitorStatus(t, process, "/readyz", http.StatusServiceUnavailable), "is valid from")
	}
}

func TestOpenConnectionEndsWhenTheServersCertificateExpires(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{Faults: new(0)})
	admin, err := config.LoadClient(cluster.AdminConfigPath())
	requireNoError(t, err)
	authority, err := admin.LoadAuthority()
	requireNoError(t, err)
	server := cluster.Servers[0]
	certificate, err := os.ReadFile(findCertificate(server))
	requireNoError(t, err)
	identity, publicKey, err := pki.ParseCertificate(certificate)
	requireNoError(t, err)
	const validity = 20 * time.Second
	certificate, err = authority.Issue(identity, publicKey, time.Now(), validity)
	deadline := time.Now().Add(validity + 5*time.Second)
	requireNoError(t, errors.Join(err, os.WriteFile(findCertificate(server), certificate, 0o600)))
	waitUntil(t, "the server has reloaded its certificate", func() bool { return strings.Contains(server.ReadLogTail(), "certificate reloaded") })

	configuration, err := maskstore.LoadConfig(cluster.ClientConfigPath())
	requireNoError(t, err)
	configuration.Dialer = new(net.Dialer).DialContext // The client uses only TLS.
	client, err := maskstore.Open(t.Context(), configuration)
	requireNoError(t, err)
	defer client.Close()
	requireNoError(t, client.CheckHealth(t.Context()))
	time.Sleep(time.Until(deadline))
	if client.CheckHealth(t.Context()) == nil {
		t.Error("the expired server still answers on the open connection")
	}
}

// It follows docs/runbooks/certificates.md.
func TestRenewingEveryServerKeepsTheCookies(t *testing.T) {
	t.Parallel()
	cluster, directory := clustertest.Start(t, devcluster.Options{Faults: new(1)}), filepath.Join(t.TempDir(), "renewed")
	configuration, err := maskstore.LoadConfig(cluster.ClientConfigPath())
	requireNoError(t, err)
	client, err := maskstore.Open(t.Context(), configuration)
	requireNoError(t, err)
	defer client.Close()
	// waitUnderLoad writes and reads until isDone holds for every server.
	waitUnderLoad := func(description string, isDone func(server *devcluster.Process) bool) {
		for _, server := range cluster.Servers {
			waitUntil(t, description, func() bool {
				_, putErr := client.Put(t.Context(), "key", []byte(description))
				_, getErr := client.Get(t.Context(), "key")
				requireNoError(t, errors.Join(putErr, getErr))
				return isDone(server)
			})
		}
	}
	waitForDatagrams := func() {
		for range 5 {
			previous := client.Stats().DatagramRequests
			waitUnderLoad("the client sends datagrams", func(*devcluster.Process) bool { return client.Stats().DatagramRequests > previous })
		}
	}
	requireNoError(t, client.WaitUntilConnected(t.Context()))
	waitForDatagrams()

	for _, server := range cluster.Servers {
		commandLine{t, cluster.AdminConfigPath()}.requireExit(0, "cert", "renew", server.ID, "--dir", directory)
		requireNoError(t, os.Rename(filepath.Join(directory, server.ID+".crt"), findCertificate(server)))
	}
	waitUnderLoad("the server has a cookie key for each certificate", func(server *devcluster.Process) bool {
		keys, _ := os.ReadFile(filepath.Join(server.DataDirectory, "cookie-keys"))
		return bytes.Count(keys, []byte(`"sealed_secret"`)) == 2
	})
	waitForDatagrams()
	for _, server := range cluster.Servers {
		requireSubstrings(t, readMetrics(t, server), `refused_datagrams_total{reason="rejected"} 0`+"\n")
	}
}
