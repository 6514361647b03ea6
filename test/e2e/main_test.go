// Package e2e tests the maskstore binary from the outside, against clusters of real processes.
package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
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
	status, _, err = streamRequestWithHeader(ctx, method, url, http.Header{"Authorization": {"Bearer " + token}}, body, output)
	return status, err
}

func streamRequestWithHeader(ctx context.Context, method, url string, header http.Header, body io.Reader, output io.Writer) (status int, eTag string, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return 0, "", err
	}
	request.Header = header.Clone()
	if header["Idempotency-Key"] == nil && header["Maskstore-Request-Id"] == nil {
		request.Header.Set("Maskstore-Request-Id", rand.Text()) // With the other header, net/http would repeat the request.
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	_, err = io.Copy(output, response.Body)
	return response.StatusCode, response.Header.Get("ETag"), err
}

// gatewayResponse has status 0 and the error's text as its body if the request failed.
type gatewayResponse struct {
	status     int
	eTag, body string
}

// callGateway sends a request for one record. headers are name-value pairs.
func callGateway(t *testing.T, cluster *devcluster.Cluster, method, encodedKey, body string, headers ...string) gatewayResponse {
	token, tokenError := cluster.ReadGatewayToken()
	header := http.Header{"Authorization": {"Bearer " + token}}
	for index := 0; index < len(headers); index += 2 {
		header.Add(headers[index], headers[index+1])
	}
	var output strings.Builder
	status, eTag, err := streamRequestWithHeader(t.Context(), method, cluster.GatewayURL()+"/v1/records/"+encodedKey, header, strings.NewReader(body), &output)
	if err = errors.Join(tokenError, err); err != nil {
		return gatewayResponse{body: err.Error()}
	}
	return gatewayResponse{status, eTag, output.String()}
}

func sendRequest(t testing.TB, method, url, token, body string) (status int, responseBody string) {
	t.Helper()
	var output strings.Builder
	status, err := streamRequest(t.Context(), method, url, token, strings.NewReader(body), &output)
	requireNoError(t, err)
	return status, output.String()
}

func requireGatewayStatus(t *testing.T, cluster *devcluster.Cluster, expectedStatus int, method, encodedKey, body string, headers ...string) string {
	t.Helper()
	response := callGateway(t, cluster, method, encodedKey, body, headers...)
	if response.status != expectedStatus {
		t.Fatalf("%s %s: status %d, expected %d: %.500s", method, encodedKey, response.status, expectedStatus, response.body)
	}
	return response.body
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(clustertest.StartTimeout); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", clustertest.StartTimeout, description)
		}
	}
}

// waitUntilMonitorStatus polls one of process's health checks, and returns the body of the expected response.
func waitUntilMonitorStatus(t testing.TB, process *devcluster.Process, path string, expectedStatus int) string {
	t.Helper()
	var body strings.Builder
	waitUntil(t, fmt.Sprintf("%s of %s responds %d", path, process.ID, expectedStatus), func() bool {
		body.Reset()
		status, _ := streamRequest(t.Context(), http.MethodGet, "http://"+process.MonitorAddress+path, "", nil, &body)
		return status == expectedStatus
	})
	return body.String()
}

func requireSubstrings(t testing.TB, text string, expectedSubstrings ...string) {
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
