package daemon_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
)

func (f fixture) fetchMonitorPage(process *devcluster.Process, path string) string {
	request, err := http.NewRequestWithContext(f.Context(), http.MethodGet, "http://"+process.MonitorAddress+path, nil)
	f.requireSuccess(err)
	response, err := http.DefaultClient.Do(request)
	f.requireSuccess(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	f.requireSuccess(err)
	return fmt.Sprintln(response.StatusCode, string(body))
}

// 0.6 reports-6, 0.6 reports-7 and 0.6 reports-8.
func TestAgentRepairsAndReportsAnArchiveThatDoesNotOpen(t *testing.T) {
	f := startFixtureWithOptions(t, devcluster.Options{PartitionCount: 1, RepairAgentCount: 1, ArchiveCount: 1})
	agent := f.RepairAgents[0]
	configuration, err := config.LoadRepair(agent.ConfigPath)
	f.requireSuccess(err)
	f.requireSuccess(agent.Stop())
	f.requireSuccess(os.RemoveAll(configuration.ArchiveDirectory))
	f.requireSuccess(os.WriteFile(configuration.ArchiveDirectory, nil, 0o600))
	f.requireSuccess(agent.Start())
	f.requireSuccess(agent.WaitUntilLive(t.Context()))
	f.killServers(f.Servers[0])
	f.startServers(f.Servers[0])

	if page := f.fetchMonitorPage(agent, "/readyz"); !strings.HasPrefix(page, "503") || !strings.Contains(page, "does not open") {
		t.Errorf("/readyz is %q, expected 503 with the archive's error", page)
	}
	if !strings.Contains(f.fetchMonitorPage(agent, "/metrics"), "maskstore_repair_archive_failing 1") {
		t.Error("maskstore_repair_archive_failing is not 1")
	}
	f.waitUntil(func() error {
		output, err := f.newAdminCommand("status").CombinedOutput()
		if err == nil || !strings.Contains(string(output), "is failing") || !strings.Contains(string(output), configuration.ArchiveDirectory) {
			return fmt.Errorf("status printed %q, expected a failure that names the archive", output)
		}
		return nil
	})
}
