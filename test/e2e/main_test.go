// Package e2e tests the maskstore binary from the outside, against clusters of real processes.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clustertest"
	"pickett.example/maskstore/internal/devcluster"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// commandLine runs the binary with MASKSTORE_CONFIG set to configPath.
type commandLine struct {
	t          *testing.T
	configPath string
}

type result struct {
	exitCode       int
	stdout, stderr string
}

func (c commandLine) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), clustertest.BuildBinary(c.t, "maskstore"), arguments...)
	command.Env = append(os.Environ(), "MASKSTORE_CONFIG="+c.configPath)
	return command
}

func (c commandLine) run(input io.Reader, arguments ...string) result {
	c.t.Helper()
	command := c.newCommand(arguments...)
	var stdout, stderr bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = input, &stdout, &stderr
	if err := command.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		c.t.Fatal(err)
	}
	return result{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

func (c commandLine) requireExitWithInput(expectedCode int, input io.Reader, arguments ...string) result {
	c.t.Helper()
	actual := c.run(input, arguments...)
	if actual.exitCode != expectedCode {
		c.t.Fatalf("maskstore %.200q: exit code %d, expected %d\nstdout: %.2000s\nstderr: %s", arguments, actual.exitCode, expectedCode, actual.stdout, actual.stderr)
	}
	return actual
}

func (c commandLine) requireExit(expectedCode int, arguments ...string) result {
	c.t.Helper()
	return c.requireExitWithInput(expectedCode, nil, arguments...)
}

func (c commandLine) putValue(key, value string) {
	c.t.Helper()
	if output := c.requireExitWithInput(0, strings.NewReader(value), "put", "--", key).stdout; output != "" {
		c.t.Errorf("put printed %q, expected nothing", output)
	}
}

func (c commandLine) requireValue(key, expectedValue string) {
	c.t.Helper()
	if actual := c.requireExit(0, "get", "--", key).stdout; actual != expectedValue {
		c.t.Fatalf("get %q: %d bytes %.80q, expected %d bytes %.80q", key, len(actual), actual, len(expectedValue), expectedValue)
	}
}

// member holds the documented JSON fields of a server in status and of a replica in inspect.
type member struct{ ID, Site, State, Verdict string }

// report holds the JSON fields of status and inspect, declared apart from the product's types.
type report struct {
	Servers, Replicas, Suspects []member
	ToleratedFailureCount       int `json:"tolerated_failure_count"`
	Vote                        struct {
		Outcome string
		Value   []byte
	}
}

func (c commandLine) readReport(expectedCode int, arguments ...string) (parsed report) {
	c.t.Helper()
	requireNoError(c.t, json.Unmarshal([]byte(c.requireExit(expectedCode, append(arguments, "--json")...).stdout), &parsed))
	return parsed
}

func streamRequest(ctx context.Context, method, url, token string, body io.Reader, output io.Writer) (status int, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(output, response.Body)
	return response.StatusCode, err
}

func sendRequest(t *testing.T, method, url, token, body string) (status int, responseBody string) {
	t.Helper()
	var output strings.Builder
	status, err := streamRequest(t.Context(), method, url, token, strings.NewReader(body), &output)
	requireNoError(t, err)
	return status, output.String()
}

func requireGatewayStatus(t *testing.T, cluster *devcluster.Cluster, expectedStatus int, method, encodedKey, body string) string {
	t.Helper()
	token, err := cluster.ReadGatewayToken()
	requireNoError(t, err)
	status, responseBody := sendRequest(t, method, cluster.GatewayURL()+"/v1/records/"+encodedKey, token, body)
	if status != expectedStatus {
		t.Fatalf("%s %s: status %d, expected %d: %.500s", method, encodedKey, status, expectedStatus, responseBody)
	}
	return responseBody
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(clustertest.StartTimeout); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", clustertest.StartTimeout, description)
		}
	}
}

func requireSubstrings(t *testing.T, text string, expectedSubstrings ...string) {
	t.Helper()
	for _, expected := range expectedSubstrings {
		if !strings.Contains(text, expected) {
			t.Errorf("%q is missing from:\n%s", expected, text)
		}
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
