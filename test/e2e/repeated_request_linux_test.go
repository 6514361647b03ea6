package e2e

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"pickett.example/maskstore/internal/clustertest"
	"pickett.example/maskstore/internal/devcluster"
)

// A proxy closes its connection to a paused gateway, and repeats the request on another.
func TestResumedGatewayStartsNoWriteForAClosedConnection(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	cli := commandLine{t, cluster.ClientConfigPath()}
	token, err := cluster.ReadGatewayToken()
	requireNoError(t, err)
	gateway, err := procfs.NewProc(cluster.Gateway.PID())
	requireNoError(t, err)
	requireNoError(t, cluster.Gateway.Pause())
	waitUntil(t, "the gateway is stopped", func() bool {
		status, err := gateway.Stat()
		return err == nil && status.State == "T"
	})
	methods := []string{http.MethodPut, http.MethodDelete}
	for _, method := range methods {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", cluster.Gateway.Address)
		requireNoError(t, err)
		_, err = fmt.Fprintf(connection, "%s /v1/records/key HTTP/1.0\r\nAuthorization: Bearer %s\r\nIdempotency-Key: 1\r\nContent-Length: 2\r\n\r\n[]", method, token)
		requireNoError(t, err)
		requireNoError(t, connection.Close())
	}
	cli.putValue("key", "penicillin")
	requireNoError(t, cluster.Gateway.Resume())
	waitUntil(t, "each write has two audit entries", func() bool {
		log := clustertest.ReadAuditLog(t, filepath.Join(cluster.Directory, "gateway", "audit"))
		return strings.Count(string(log), `"client":"default"`) == 2*len(methods)
	})
	cli.requireValue("key", "penicillin")
}

func TestRepeatedWriteIsRecognizedByItsRequestID(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	requireWrite := func(expectedStatus int, method, body, eTag, requestID string) string {
		t.Helper()
		response := callGateway(t, cluster, method, "key", body, "If-Match", eTag, "Maskstore-Request-Id", requestID)
		if response.status != expectedStatus {
			t.Fatalf("%s of %q with the ID %s returned %+v, expected status %d", method, body, requestID, response, expectedStatus)
		}
		return response.eTag
	}
	absent := callGateway(t, cluster, http.MethodGet, "key", "").eTag
	first := requireWrite(204, http.MethodPut, "1", absent, "a")
	requireRecognition := func() {
		t.Helper()
		if repeated := requireWrite(204, http.MethodPut, "1", absent, "a"); repeated != first {
			t.Errorf("the repetition has the ETag %s, expected %s", repeated, first)
		}
		requireWrite(412, http.MethodPut, "1", absent, "another caller")
		requireWrite(412, http.MethodPut, "another edit", absent, "a")
	}
	requireRecognition()
	deleted := requireWrite(204, http.MethodDelete, "", first, "b")
	requireWrite(204, http.MethodDelete, "", first, "b")
	requireWrite(412, http.MethodPut, "2", deleted, "c")
	requireRecognition()

	// Every fourth chain shares the log of the first.
	for range 4 {
		blind := callGateway(t, cluster, http.MethodPut, "key", "blind").eTag
		requireRecognition()
		requireWrite(204, http.MethodPut, "3", blind, "d")
		requireWrite(204, http.MethodPut, "3", blind, "d")
	}
	requireRecognition()
	commandLine{t, cluster.ClientConfigPath()}.requireValue("key", "3")

	eTag := callGateway(t, cluster, http.MethodGet, "key", "").eTag
	for range 128 {
		eTag = requireWrite(204, http.MethodPut, "4", eTag, "e")
	}
	requireWrite(504, http.MethodPut, "1", absent, "a")
}

func TestRequestIDAppliesBesideIfNoneMatch(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	requirePut := func(expectedStatus int, eTag string) string {
		t.Helper()
		response := callGateway(t, cluster, http.MethodPut, "key", "1", "If-Match", eTag, "If-None-Match", "*", "Maskstore-Request-Id", "a")
		if response.status != expectedStatus {
			t.Fatalf("PUT with the ETag %s returned %+v, expected status %d", eTag, response, expectedStatus)
		}
		return response.eTag
	}
	absent := callGateway(t, cluster, http.MethodGet, "key", "").eTag
	created := requirePut(204, absent)
	requirePut(204, absent)
	requirePut(412, created)
}

func TestRepeatedWriteWithoutAnETagTakesEffectOnce(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	for key, request := range map[string]struct {
		method    string
		condition []string
	}{
		"put":     {http.MethodPut, nil},
		"delete":  {http.MethodDelete, nil},
		"replace": {http.MethodPut, []string{"If-Match", "*"}},
		"create":  {http.MethodPut, []string{"If-None-Match", "*"}},
	} {
		if key != "create" {
			callGateway(t, cluster, http.MethodPut, key, "initial")
		}
		sendCopy := func() string {
			response := callGateway(t, cluster, request.method, key, "earlier", append(request.condition, "Maskstore-Request-Id", "a")...)
			if response.status != http.StatusNoContent {
				t.Fatalf("%s returned %+v, expected status 204", key, response)
			}
			return response.eTag
		}
		if first, second := sendCopy(), sendCopy(); first != second {
			t.Errorf("%s: the repetition has the ETag %s, expected %s", key, second, first)
		}
		// A write without an ID begins a chain, and every fourth chain shares the log of the first.
		for _, requestID := range []string{"b", "", "", "c", "", "", "d", ""} {
			callGateway(t, cluster, http.MethodPut, key, "later", "Maskstore-Request-Id", requestID)
			if eTag := sendCopy(); eTag != `"replaced"` {
				t.Fatalf(`%s: the repetition after a later write has the ETag %s, expected "replaced"`, key, eTag)
			}
		}
		commandLine{t, cluster.ClientConfigPath()}.requireValue(key, "later")
	}
}

func TestNewCreationOfABusyRecordGets412(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	createRecord := func(requestID string) int {
		return callGateway(t, cluster, http.MethodPut, "key", "first", "If-None-Match", "*", "Maskstore-Request-Id", requestID).status
	}
	if status := createRecord("a"); status != http.StatusNoContent {
		t.Fatalf("the creation has status %d, expected 204", status)
	}
	for index := range 128 {
		if response := callGateway(t, cluster, http.MethodPut, "key", "later", "Maskstore-Request-Id", strconv.Itoa(index)); response.status != http.StatusNoContent {
			t.Fatalf("write %d returned %+v, expected status 204", index, response)
		}
	}
	if status := createRecord("b"); status != http.StatusPreconditionFailed {
		t.Errorf("a new request has status %d, expected 412", status)
	}
}
