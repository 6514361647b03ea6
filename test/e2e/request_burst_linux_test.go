package e2e

import (
	"net/http"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestRepeatedRequestsKeepTheirStatusAfterABurst(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	sendRequests := func() {
		t.Helper()
		for _, request := range []struct {
			method, body, header, value string
			expectedStatus              int
		}{
			{http.MethodPut, `["early"]`, "If-Match", "*", 412},
			{http.MethodPut, `["created"]`, "If-None-Match", "*", 204},
			{http.MethodPut, `["replaced"]`, "Content-Type", "application/json", 204},
			{http.MethodPatch, `[{"op":"add","path":"/-","value":"added"}]`, "Content-Type", "application/json-patch+json", 204},
			{http.MethodPatch, `[{"op":"test","path":"/0","value":"last"},{"op":"remove","path":"/0"}]`, "Content-Type", "application/json-patch+json", 409},
		} {
			response := callGateway(t, cluster, request.method, "key", request.body, request.header, request.value, "Maskstore-Request-Id", "a")
			if response.status != request.expectedStatus {
				t.Errorf("%+v returned %+v", request, response)
			}
		}
	}
	sendRequests()
	for range 9 { // A request table has 1,024 entries.
		sendConcurrentPuts(t, cluster, 128)
	}
	cli := commandLine{t, cluster.ClientConfigPath()}
	cli.putValue("key", `["last"]`)
	sendRequests()
	cli.requireValue("key", `["last"]`)
}
