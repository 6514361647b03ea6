package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestSandboxFollowsThePackagedUnit(t *testing.T) {
	unit, err := os.ReadFile("../../packaging/systemd/maskstore@.service")
	requireNoError(t, err)
	pattern := regexp.MustCompile(`(?m)^(MemoryDeny|NoNewPriv|ProtectSystem|RestrictAddress|SystemCall(Error|Filter)).*`)
	if actual := pattern.FindAllString(string(unit), -1); !slices.Equal(actual, imitatedSettings) {
		t.Errorf("the unit has %q, but the sandbox imitates %q", actual, imitatedSettings)
	}
}

// 0.6 reports-5
func TestRarePathsWorkUnderThePackagedUnitsRestrictions(t *testing.T) {
	t.Parallel()
	launcherPath, err := os.Executable()
	requireNoError(t, err)
	cluster := clustertest.Start(t, devcluster.Options{
		Faults: new(1), ArchiveCount: 1, BinaryPath: launcherPath,
		Environment: []string{sandboxedBinaryVariable + "=" + clustertest.BuildBinary(t, "maskstore")},
	})
	admin, renewals := commandLine{t, cluster.AdminConfigPath()}, filepath.Join(t.TempDir(), "renewed")
	server, agent, gateway := cluster.Servers[0], cluster.RepairAgents[0], cluster.Gateway
	f := historyFixture{T: t, cluster: cluster}
	f.client = f.openClient()
	f.waitUntilCovered()
	value := strings.Repeat(rand.Text(), 10_000)
	requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, "key", value)
	f.waitUntilCovered()

	// A server and an agent reload a renewed certificate, and the server replaces its cookie key.
	for _, process := range []*devcluster.Process{server, agent} {
		admin.requireExit(0, "cert", "renew", process.ID, "--dir", renewals)
		requireNoError(t, os.Rename(filepath.Join(renewals, process.ID+".crt"), findCertificate(process)))
	}
	// The gateway replaces its own certificate.
	gatewayConfig, err := config.LoadGateway(gateway.ConfigPath)
	requireNoError(t, errors.Join(err, gateway.Stop()))
	admin.requireExit(0, "cert", "renew", gateway.ID, "--days", "1", "--output", gatewayConfig.CertificateFile)
	expiring, err := os.ReadFile(gatewayConfig.CertificateFile)
	requireNoError(t, err)
	admin.requireExit(0, "cert", "renew", gateway.ID, "--dir", renewals)
	admin.requireExit(0, "fleet", "publish")
	requireNoError(t, gateway.Start())
	waitUntil(t, "the gateway has installed its renewal", func() bool {
		current, err := os.ReadFile(gatewayConfig.CertificateFile)
		return err == nil && !bytes.Equal(current, expiring)
	})
	for _, process := range []*devcluster.Process{server, agent} {
		waitUntil(t, process.ID+" has reloaded its certificate", func() bool { return strings.Contains(readLog(t, process), "certificate reloaded") })
	}

	// Each daemon saves a revocation list. Then the archive starts after a crash, and a server with an empty disk.
	admin.requireExit(0, "bundle", "client", "--id", "stolen", "--site", server.Site, "--dir", filepath.Join(t.TempDir(), "stolen"))
	admin.requireExit(0, "cert", "revoke", "stolen")
	requireNoError(t, agent.Kill())
	requireNoError(t, server.Kill())
	requireNoError(t, os.RemoveAll(server.DataDirectory))
	for _, process := range []*devcluster.Process{server, agent} {
		requireNoError(t, process.Start())
	}
	for _, process := range cluster.ListProcesses() {
		waitUntilMonitorStatus(t, process, "/readyz", http.StatusOK)
	}
	if actual := requireGatewayStatus(t, cluster, http.StatusOK, http.MethodGet, "key", ""); actual != value {
		t.Errorf("the gateway returned %d bytes that differ from the %d written ones", len(actual), len(value))
	}
	waitUntil(t, "the restarted archive lists the write", func() bool {
		found, _ := f.client.History(t.Context(), maskstore.HistoryRequest{Key: "key"})
		return len(found.Entries) == 1
	})

	denial := regexp.MustCompile(`.*(operation not permitted|permission denied).*`)
	for _, process := range cluster.ListProcesses() {
		requireNoError(t, process.Stop())
		if line := denial.FindString(readLog(t, process)); line != "" {
			t.Errorf("%s logged: %s", process.ID, line)
		}
	}
}

func readLog(t *testing.T, process *devcluster.Process) string {
	text, err := os.ReadFile(process.LogPath)
	requireNoError(t, err)
	return string(text)
}
