package durability

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/util/clock"
)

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

func TestReleasedRecordsAreEditedInBallots(t *testing.T) {
	runForEachRelease(t, allReleases, testRecordsAreEditedInBallots)
}

func testRecordsAreEditedInBallots(t *testing.T, r release) {
	f, _ := unpackRelease(t, r)
	requireNoError(t, f.Start(f.ctx))
	client := f.openClient(f.ClientConfigPath())
	defer client.Close()
	earlierVersions := map[string]maskstore.Version{}
	for key := range f.expected {
		record, err := client.Get(f.ctx, key)
		requireNoError(t, err)
		earlierVersions[key] = record.Version
	}
	if _, err := client.Put(f.ctx, "early", nil); !errors.Is(err, maskstore.ErrUnavailable) || !strings.Contains(err.Error(), "finish-upgrade") {
		t.Errorf("Put before the activation returned %v, expected a refusal that names the command", err)
	}
	f.requireRefusal("finish-upgrade", "recover")
	f.finishUpgrade()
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

// One server misses the activation, and a second one is killed before the first has served with ballots.
func TestUpgradeFinishesWhileServersAreKilled(t *testing.T) {
	f, _ := unpackRelease(t, fourthRelease)
	requireNoError(t, f.Start(f.ctx))
	f.waitForStatus()
	requireNoError(t, errors.Join(f.Servers[0].Kill(), f.Servers[0].Start()))
	f.waitForStatus()
	requireNoError(t, f.Servers[1].Kill())
	f.finishUpgrade()
	client := f.openClient(f.ClientConfigPath())
	defer client.Close()
	editRecords := func(suffix string) {
		for _, key := range []string{"gateway", "conditional-requests"} {
			record, err := client.Get(f.ctx, key)
			if err != nil || !bytes.Equal(record.Value, f.expected[key]) {
				t.Fatalf("Get(%q) returned %q and %v, expected %q", key, record.Value, err, f.expected[key])
			}
			f.expected[key] = append(record.Value, suffix...)
			_, err = client.PutIf(f.ctx, key, record.Version, f.expected[key])
			requireNoError(t, err)
		}
	}
	editRecords(" without s2")

	requireNoError(t, errors.Join(f.Servers[2].Kill(), f.Servers[2].Start(), f.Servers[1].Start()))
	f.waitForStatus()
	requireNoError(t, f.Servers[3].Kill())
	editRecords(" without s4")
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
	workstation := []string{"--timeout", "2s", "--config", filepath.Join(root, "bundles", "ward", "client.toml")}
	f.finishUpgrade()

	server := f.Servers[0]
	requireNoError(t, server.Stop())
	manifestPath := filepath.Join(server.DataDirectory, "MANIFEST")
	manifest := readFile(t, manifestPath)
	const handshakeError = "upgrade the end that runs the older release"
	for _, test := range []struct {
		arguments     []string
		expectedError string
	}{
		{append([]string{"get", "gateway"}, workstation...), handshakeError},
		{append([]string{"put", "gateway"}, workstation...), handshakeError},
		{[]string{"server", "--config", server.ConfigPath}, "metadata format version is 3"},
	} {
		// Every run must fail. On a busy machine, one can time out before any handshake has ended.
		f.waitUntil(fmt.Sprintf("%s of release 0.4.0 prints %q", test.arguments[0], test.expectedError), func() bool {
			output, err := runPrevious(test.arguments...)
			hasExpectedError := strings.Contains(output, test.expectedError)
			if err == nil || (!hasExpectedError && !strings.Contains(output, "unavailable")) {
				t.Fatalf("%s of release 0.4.0 returned %v and %q, expected %q", test.arguments[0], err, output, test.expectedError)
			}
			return hasExpectedError
		})
	}
	if current, err := os.ReadFile(manifestPath); err != nil || string(current) != string(manifest) {
		t.Errorf("a server of release 0.4.0 has changed the manifest, or reading it failed with %v", err)
	}
	f.requireReleasedRecords(f.ClientConfigPath())
}

// In the archive, the record was written by the request "first" and then by the request "second".
func TestReleasedConditionalRequestIsNotRepeatedInBallots(t *testing.T) {
	f, _ := unpackRelease(t, fourthRelease)
	requireNoError(t, f.Start(f.ctx))
	f.waitForStatus()
	f.finishUpgrade()
	token, err := f.ReadGatewayToken()
	requireNoError(t, err)
	url := f.GatewayURL() + "/v1/records/conditional-requests"
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPut, url, strings.NewReader("first"))
	requireNoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Maskstore-Request-Id": {"first"}, "If-None-Match": {"*"}}
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	if response.StatusCode != http.StatusPreconditionFailed {
		t.Errorf("the repeated request got status %d, expected that of a new request", response.StatusCode)
	}
	f.requireExpectedValues(f.ClientConfigPath())
}

// waitForStatus waits until "maskstore status" exits with 0.
func (f *fixture) waitForStatus() {
	f.t.Helper()
	f.waitForStatusOf(clustertest.BuildBinary(f.t, "maskstore"))
}

func (f *fixture) waitForStatusOf(binaryPath string, flags ...string) {
	f.t.Helper()
	var lastOutput []byte
	for clock.Sleep(f.ctx, 100*time.Millisecond) {
		output, err := exec.CommandContext(f.ctx, binaryPath, append([]string{"status", "--config", f.AdminConfigPath()}, flags...)...).CombinedOutput()
		if err == nil {
			return
		}
		if f.ctx.Err() == nil {
			lastOutput = output
		}
	}
	f.t.Fatalf("status %q did not exit with 0 before the timeout:\n%s", flags, lastOutput)
}

func TestUpgradeIsNotFinishedWithoutAWriteQuorum(t *testing.T) {
	f, _ := unpackRelease(t, fourthRelease)
	for _, server := range f.Servers[2:] {
		f.startServer(server)
	}
	f.requireRefusal("s1, s2 must first be upgraded", "cluster", "finish-upgrade")
}
