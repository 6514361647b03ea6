package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/procfs"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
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

	for range 4 {
		commandLine{t, cluster.ClientConfigPath()}.putValue("key", "blind")
		blind := callGateway(t, cluster, http.MethodGet, "key", "").eTag
		requireRecognition()
		requireWrite(204, http.MethodPut, "3", blind, "d")
		requireWrite(204, http.MethodPut, "3", blind, "d")
	}
	requireRecognition()
	commandLine{t, cluster.ClientConfigPath()}.requireValue("key", "3")

	for range 2 { // These move to chunks, and displace no other entry.
		sendConcurrentPuts(t, cluster, 128)
	}
	requireRecognition()
	eTag := callGateway(t, cluster, http.MethodGet, "key", "").eTag
	for range 1024 { // These fill the request table.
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
		first := sendCopy()
		if second := sendCopy(); first != second {
			t.Errorf("%s: the repetition has the ETag %s, expected %s", key, second, first)
		}
		// A write without an ID begins a chain.
		for _, requestID := range []string{"b", "", "", "c", "", "", "d", ""} {
			if requestID == "" {
				commandLine{t, cluster.ClientConfigPath()}.putValue(key, "later")
			} else {
				requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, key, "later", "Maskstore-Request-Id", requestID)
			}
			if eTag := sendCopy(); eTag != first {
				t.Fatalf("%s: the repetition after a later write has the ETag %s, expected %s", key, eTag, first)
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

func TestRepeatedPatchAppliesOnce(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	const order = `[{"op":"add","path":"/orders/-","value":"warfarin"},{"op":"replace","path":"/status","value":"active"}]`
	sendPatch := func(patch, requestID string) {
		t.Helper()
		requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPatch, "key", patch,
			"Content-Type", "application/json-patch+json", "Idempotency-Key", requestID)
	}
	requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, "key", `{"orders":[],"status":"draft"}`)
	sendPatch(order, "order")
	sendPatch(`[{"op":"replace","path":"/status","value":"stopped"}]`, "stop")
	requireNoError(t, errors.Join(cluster.Gateway.Kill(), cluster.Gateway.Start(), cluster.Gateway.WaitUntilReady(t.Context())))
	sendPatch(order, "order")
	commandLine{t, cluster.ClientConfigPath()}.requireValue("key", `{"orders":["warfarin"],"status":"stopped"}`)
}

func TestLateRepetitionOfACreationIsRecognized(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	createRecord := func() {
		t.Helper()
		requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, "key", "first", "If-None-Match", "*", "Idempotency-Key", "a")
	}
	createRecord()
	for range 300 {
		requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, "key", "later")
	}
	createRecord()
	commandLine{t, cluster.ClientConfigPath()}.requireValue("key", "later")
}

func TestPlainWriterDoesNotStarveABurstOfPuts(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{})
	config, err := maskstore.LoadConfig(cluster.ClientConfigPath())
	requireNoError(t, err)
	client, err := maskstore.Open(t.Context(), config)
	requireNoError(t, err)
	defer client.Close()
	requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, "key", "initial")

	var plainWriter sync.WaitGroup
	defer plainWriter.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	plainWriter.Go(func() {
		for ctx.Err() == nil {
			if _, err := client.Put(ctx, "key", []byte("plain")); err != nil && ctx.Err() == nil {
				t.Errorf("a plain Put returned %v", err)
			}
		}
	})
	sendConcurrentPuts(t, cluster, 200)
}

// sendConcurrentPuts requires success for PUTs of the existing record "key", half of them with If-Match: *.
func sendConcurrentPuts(t *testing.T, cluster *devcluster.Cluster, putCount int) {
	var puts sync.WaitGroup
	for index := range putCount {
		condition := [][]string{nil, {"If-Match", "*"}}[index%2]
		puts.Go(func() {
			if response := callGateway(t, cluster, http.MethodPut, "key", "value", condition...); response.status != http.StatusNoContent {
				t.Errorf("a PUT with the condition %q returned %+v, expected status 204", condition, response)
			}
		})
	}
	puts.Wait()
}
