package daemon_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// restartServers calls changeDirectory for each server while all are stopped.
func (f fixture) restartServers(changeDirectory func(path string) error) {
	f.Helper()
	f.killServers(f.Servers...)
	for _, server := range f.Servers {
		f.requireSuccess(changeDirectory(server.DataDirectory))
	}
	f.startServers(f.Servers...)
}

// late-position. All disks return to snapshots, and are activated while the only file with later positions is absent.
func TestStatusFailsWhenALaterPositionShowsThatActiveDisksAreOld(t *testing.T) {
	t.Parallel()
	f := fixture{t, clustertest.Start(t, devcluster.Options{Faults: new(1), PartitionCount: 1, RepairAgentCount: 1})}
	agent, snapshots := f.RepairAgents[0], t.TempDir()
	agentConfig, err := config.LoadRepair(agent.ConfigPath)
	f.requireSuccess(err)
	positionPath := filepath.Join(agentConfig.StateDirectory, "disk-positions")
	snapshotPaths := map[string]string{}
	f.restartServers(func(path string) error {
		snapshotPaths[path] = filepath.Join(snapshots, fmt.Sprint(len(snapshotPaths)))
		return os.CopyFS(snapshotPaths[path], os.DirFS(path))
	})
	_, err = f.openClient(f.ClientConfigPath()).Put(t.Context(), "allergies", []byte("penicillin"))
	f.requireSuccess(err)
	f.restartServers(func(string) error { return nil }) // The agent polls each position before it activates the server.
	f.requireSuccess(errors.Join(agent.Stop(), os.Rename(positionPath, positionPath+".later")))

	f.killServers(f.Servers...)
	f.requireSuccess(agent.Start())
	f.restartServers(func(path string) error {
		return errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(snapshotPaths[path])))
	})
	connection, _ := f.connectAdmin()
	directoryIDs := map[uint64]bool{}
	fetchDirectoryID := func(server *devcluster.Process) (id uint64) {
		f.waitUntil(func() error {
			reply, err := callServer(connection, server, wire.Request{Kind: wire.KindStatus})
			if err == nil {
				id = reply.Control.Position.Current.DirectoryID
			}
			return err
		})
		return id
	}
	for _, server := range f.Servers {
		directoryIDs[fetchDirectoryID(server)] = true
	}

	f.requireSuccess(errors.Join(agent.Stop(), os.Rename(positionPath+".later", positionPath), agent.Start()))
	f.waitUntil(func() error {
		changedCount := 0
		for _, server := range f.Servers {
			if !directoryIDs[fetchDirectoryID(server)] {
				changedCount++
			}
		}
		if changedCount <= 1 {
			return fmt.Errorf("the agent has found %d old disks, expected more than b=1", changedCount)
		}
		return nil
	})
	f.requireSuccess(errors.Join(agent.Stop(), agent.Start()))
	f.waitUntil(func() error { // On a busy machine, status may fail for another reason.
		output, err := f.newAdminCommand("status").CombinedOutput()
		if err == nil {
			t.Fatalf("status succeeded, expected a failure that names the old disks:\n%s", output)
		}
		if !strings.Contains(string(output), `delete "old-disks"`) {
			return fmt.Errorf("status names no old disks:\n%s", output)
		}
		return nil
	})
	f.waitUntil(func() error { // The agent may still be saving the findings on further servers.
		return errors.Join(os.RemoveAll(filepath.Join(agentConfig.StateDirectory, "old-disks")), f.newAdminCommand("status").Run())
	})
}
