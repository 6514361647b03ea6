package daemon_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/daemon"
	"pickett.example/maskstore/internal/repair/remote"
)

// startNewServer starts a server that no map names yet.
func (f fixture) startNewServer(id, site string) *devcluster.Process {
	ports, err := devcluster.ReservePorts(2)
	f.requireSuccess(err)
	f.Cleanup(ports.Release)
	server := cluster.Server{ID: id, Site: site, Address: fmt.Sprint("127.0.0.1:", ports.First)}
	directory := filepath.Join(f.Directory, "servers", id)
	f.runAdminCommand("bundle", "server", "--id", id, "--site", site, "--address", server.Address,
		"--monitor-listen", fmt.Sprint("127.0.0.1:", ports.First+1), "--dir", directory)
	process, err := f.AddServer(server, filepath.Join(directory, "server.toml"))
	f.requireSuccess(err)
	f.requireSuccess(process.Start())
	return process
}

func (f fixture) writeInventory(servers []*devcluster.Process) string {
	lines := []string{"id,site,address"}
	for _, server := range servers {
		lines = append(lines, server.ID+","+server.Site+","+server.Address)
	}
	path := filepath.Join(f.TempDir(), "inventory.csv")
	f.requireSuccess(os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	return path
}

// interruptApply kills "cluster apply" when it prints a line that stopsAt accepts. It returns false if the command finished first.
func (f fixture) interruptApply(inventory string, stopsAt func(line string) bool) bool {
	command := f.newAdminCommand("cluster", "apply", "--inventory", inventory)
	progress, err := command.StderrPipe()
	f.requireSuccess(errors.Join(err, command.Start()))
	var lines []string
	for scanner := bufio.NewScanner(progress); scanner.Scan(); {
		if lines = append(lines, scanner.Text()); stopsAt(scanner.Text()) {
			_ = command.Process.Kill() // It may have finished by now.
			_ = command.Wait()
			return true
		}
	}
	if err := command.Wait(); err != nil {
		f.Fatalf("cluster apply: %v: %q", err, lines)
	}
	return false
}

func TestMembershipChangesUnderLoad(t *testing.T) {
	f := startFixture(t, 64, 2)
	connection, _ := f.connectAdmin()
	removed, liar := f.Servers[0], f.Servers[1]
	workstation := filepath.Join(t.TempDir(), "workstation")
	f.runAdminCommand("bundle", "client", "--id", "workstation", "--site", liar.Site, "--dir", workstation)
	breachedClient := f.openClient(filepath.Join(workstation, "client.toml"))
	_, err := breachedClient.Put(t.Context(), "before the quarantine", nil)
	f.requireSuccess(err)

	f.runUnderLoad(func() {
		f.startLiar(liar, "forge")
		f.startNewServer("s10", "site-10")
		f.startNewServer("s11", "site-11")
		inventory := f.writeInventory(f.Servers)
		var phases []string
		for f.interruptApply(inventory, func(line string) bool {
			isNew := strings.HasPrefix(line, "epoch ") && !slices.Contains(phases, line)
			phases = append(phases, line)
			return isNew
		}) {
			t.Log("killed at", phases[len(phases)-1])
		}
		for _, phase := range []string{"copy ahead", "publish", "fence", "catch-up"} {
			if !strings.Contains(strings.Join(phases, "\n"), phase) {
				t.Errorf("no apply was killed in phase %q: %q", phase, phases)
			}
		}

		f.runAdminCommand("cluster", "apply", "--inventory", f.writeInventory(f.Servers[1:]))
		f.waitUntil(func() error { return checkIsEmpty(connection, removed) })
		f.killServers(removed)

		f.waitUntil(func() error {
			if suspects := f.fetchReport().Suspects; len(suspects) != 1 || suspects[0].ID != liar.ID {
				return fmt.Errorf("suspects are %+v, expected only %s", suspects, liar.ID)
			}
			return nil
		})
		if output := f.runAdminCommand("cluster", "quarantine", strings.ToUpper(liar.Site)); !strings.Contains(output, "9 servers at 9 sites") {
			t.Fatalf("quarantine printed %q, expected 9 remaining servers", output)
		}
		// The last reads need the two new servers.
		f.killServers(f.Servers[2:4]...)
	})
	for _, server := range f.Servers[9:] {
		f.requireRecordCount(connection, server, keyCount+1)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := breachedClient.Get(ctx, "before the quarantine"); !errors.Is(err, maskstore.ErrUnavailable) {
		t.Errorf("a client of the quarantined site got %v, expected %v", err, maskstore.ErrUnavailable)
	}
}

// checkIsEmpty returns an error while process holds a record of any partition.
func checkIsEmpty(connection *daemon.Connection, process *devcluster.Process) error {
	connection.RunTask(func() { remote.NewCaller(connection).ExchangeMaps(connection.Store().Map().Servers[2:]) })
	control := &wire.ControlRequest{}
	for partition := range uint32(connection.Store().Map().PartitionCount) {
		control.Partitions = append(control.Partitions, partition)
	}
	reply, err := callServer(connection, process, wire.Request{Kind: wire.KindSummarize, Control: control})
	if err == nil && slices.ContainsFunc(reply.Control.Summaries, func(summary wire.Summary) bool { return summary.RecordCount > 0 }) {
		return fmt.Errorf("%s still holds records", process.ID)
	}
	return err
}

func TestChangeWithDeadNewServerConflictsAndRollsBack(t *testing.T) {
	f := startFixture(t, 16, 1)
	original := f.writeInventory(f.Servers)
	f.runUnderLoad(func() {
		added := f.startNewServer("s10", "site-10")
		f.requireSuccess(f.RepairAgents[0].Kill()) // The change cannot finish without an agent.
		f.interruptApply(f.writeInventory(f.Servers), func(line string) bool {
			if !strings.Contains(line, "catch-up") {
				return false
			}
			output, err := f.newAdminCommand("cluster", "apply", "--inventory", original).CombinedOutput()
			if err == nil || !strings.Contains(string(output), "another membership change") {
				t.Errorf("a second apply returned %v and printed %q, expected a conflict", err, output)
			}
			return true
		})
		f.killServers(added)
		f.requireSuccess(f.RepairAgents[0].Start())
		if output := f.runAdminCommand("cluster", "apply", "--inventory", original); !strings.Contains(output, "epoch 4 has 9 servers") {
			t.Errorf("apply printed %q, expected the original servers in epoch 4", output)
		}
		f.killServers(f.Servers[:2]...)
	})
}
