package durability

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore"
)

// The steps are those of docs/runbooks/upgrade.md, except that the gateway and one workstation are never upgraded.
func TestUpgradeToBallotsIsLinearizable(t *testing.T) {
	previousBinary := fourthRelease.buildBinary(t)
	f, root := unpackRelease(t, fourthRelease)
	f.startReleasedCluster(previousBinary)
	f.checkHistory(f.runEditors(previousBinary, func(h *listHistory) {
		for _, server := range f.Servers {
			f.waitForStatus()
			f.requireUpgradeRefusal(server.ID)
			requireNoError(t, errors.Join(server.Stop(), server.Start()))
			f.waitForHandovers(h)
		}
		f.waitForStatus()
		f.requireUpgradeRefusal(f.RepairAgents[0].ID)
		requireNoError(t, errors.Join(f.RepairAgents[0].Stop(), f.RepairAgents[0].Start()))

		// Before the activation, a restarted server needs no floor to count toward the earlier clients' write quorums.
		f.waitForStatus()
		requireNoError(t, errors.Join(f.Servers[0].Kill(), f.Servers[0].Start()))
		f.waitForStatus()
		requireNoError(t, f.Servers[1].Kill())
		f.waitForHandovers(h)
		f.requireUpgradeRefusal("not active")
		requireNoError(t, f.Servers[1].Start())
		f.waitForStatus()
		f.waitForHandovers(h)

		f.finishUpgrade()
		h.usesBallots.Store(true)
		f.waitForWrites(h)
		requireNoError(t, errors.Join(f.Servers[2].Kill(), f.Servers[2].Start()))
		f.waitForStatus()
		requireNoError(t, f.Servers[3].Kill())
		f.waitForWrites(h)
		f.requireRefusal("wait 2", "cluster", "delete-registers")
		f.runCommand("cluster", "delete-registers", "--min-age", "0")
		f.waitForWrites(h)
		requireNoError(t, f.Servers[3].Start())
		f.waitForStatus()
	}))
	f.requireValueOrOpenProposal(f.ClientConfigPath(), root)
	f.requireReleasedRecords(f.ClientConfigPath())
}

func (f *fixture) runCommand(arguments ...string) {
	f.t.Helper()
	if output, err := f.newCommand(arguments...).CombinedOutput(); err != nil {
		f.t.Fatalf("%q: %v\n%s", arguments, err, output)
	}
}

func (f *fixture) requireRefusal(expectedCause string, arguments ...string) {
	f.t.Helper()
	output, err := f.newCommand(arguments...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), expectedCause) {
		f.t.Fatalf("%q returned %v and %q, expected a refusal that names %q", arguments, err, output, expectedCause)
	}
}

func (f *fixture) finishUpgrade() {
	f.t.Helper()
	f.runCommand("cluster", "finish-upgrade")
}

func (f *fixture) requireUpgradeRefusal(expectedCause string) {
	f.t.Helper()
	f.requireRefusal(expectedCause, "cluster", "finish-upgrade")
}

func (f *fixture) waitForWrites(h *listHistory) {
	f.t.Helper()
	targetCount := h.writeCount.Load() + 20
	f.waitUntil("20 further writes have succeeded", func() bool { return h.writeCount.Load() >= targetCount })
}

func TestReleasedRecordsAreEditedInBallots(t *testing.T) {
	runForEachRelease(t, allReleases, testRecordsAreEditedInBallots)
}

func testRecordsAreEditedInBallots(t *testing.T, r release) {
	f, root := unpackRelease(t, r)
	requireNoError(t, f.Start(f.ctx))
	client := f.openClient(f.ClientConfigPath())
	defer client.Close()
	earlierVersions := map[string]maskstore.Version{}
	for key := range f.expected {
		record, err := client.Get(f.ctx, key)
		requireNoError(t, err)
		earlierVersions[key] = record.Version
	}
	f.waitForStatus()
	f.finishUpgrade()
	// This record has an open proposal, which an agent may have completed before the activation dropped it.
	if _, hasProposal := earlierVersions["proposed"]; hasProposal {
		delete(earlierVersions, "proposed")
		f.requireValueOrOpenProposal(f.ClientConfigPath(), root)
	}
	f.requireReleasedRecords(f.ClientConfigPath())

	for key, version := range earlierVersions {
		f.expected[key] = []byte("edited " + key)
		if _, err := client.PutIf(f.ctx, key, version, f.expected[key]); err != nil {
			t.Fatalf("PutIf(%q) with its version from before the upgrade returned %v", key, err)
		}
		if _, err := client.PutIf(f.ctx, key, version, []byte("stale")); !errors.Is(err, maskstore.ErrConflict) {
			t.Fatalf("a second PutIf(%q) returned %v, expected ErrConflict", key, err)
		}
	}
	f.killServers()
	requireNoError(t, errors.Join(f.Start(f.ctx), f.WaitUntilActive(f.ctx)))
	f.requireReleasedRecords(f.ClientConfigPath())
}

func TestProgramsWithoutBallotsAreRefusedAfterTheUpgrade(t *testing.T) {
	previousBinary := fourthRelease.buildBinary(t)
	f, root := unpackRelease(t, fourthRelease)
	requireNoError(t, f.Start(f.ctx))
	runPrevious := func(arguments ...string) (string, error) {
		command := exec.CommandContext(f.ctx, previousBinary, arguments...)
		command.Stdin = strings.NewReader("value")
		output, err := command.CombinedOutput()
		return string(output), err
	}
	// This gives the workstation cookies, with which it needs no further handshake.
	workstation := []string{"--timeout", "2s", "--config", filepath.Join(root, "bundles", "ward", "client.toml")}
	if output, err := runPrevious(append([]string{"put", "before"}, workstation[2:]...)...); err != nil {
		t.Fatalf("put before the upgrade: %v\n%s", err, output)
	}
	f.waitForStatus()
	f.finishUpgrade()

	server := f.Servers[0]
	requireNoError(t, server.Stop())
	manifestPath := filepath.Join(server.DataDirectory, "MANIFEST")
	manifest := readFile(t, manifestPath)
	for _, test := range []struct {
		arguments     []string
		expectedError string
	}{
		{append([]string{"get", "gateway"}, workstation...), "wrong map"},
		{append([]string{"put", "gateway"}, workstation...), "wrong map"},
		{[]string{"server", "--config", server.ConfigPath}, "metadata format version is 3"},
	} {
		if output, err := runPrevious(test.arguments...); err == nil || !strings.Contains(output, test.expectedError) {
			t.Errorf("%s of release 0.4.0 returned %v and %q, expected %q", test.arguments[0], err, output, test.expectedError)
		}
	}
	if current, err := os.ReadFile(manifestPath); err != nil || string(current) != string(manifest) {
		t.Errorf("a server of release 0.4.0 has changed the manifest, or reading it failed with %v", err)
	}
	f.requireReleasedRecords(f.ClientConfigPath())
}

// In the archive, each of these records was written by the request "first" and then by the request "second".
func TestReleasedRequestIsNotRepeatedInBallots(t *testing.T) {
	f, _ := unpackRelease(t, fourthRelease)
	requireNoError(t, f.Start(f.ctx))
	f.waitForStatus()
	f.finishUpgrade()
	token, err := f.ReadGatewayToken()
	requireNoError(t, err)
	for key, ifNoneMatch := range map[string][]string{"unconditional-requests": nil, "conditional-requests": {"*"}} {
		url := f.GatewayURL() + "/v1/records/" + key
		request, err := http.NewRequestWithContext(f.ctx, http.MethodPut, url, strings.NewReader("first"))
		requireNoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Maskstore-Request-Id": {"first"}, "If-None-Match": ifNoneMatch}
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if response.StatusCode/100 != 2 {
			t.Errorf("the repeated request for %s got status %d, expected its earlier success", key, response.StatusCode)
		}
	}
	f.requireExpectedValues(f.ClientConfigPath())
}
