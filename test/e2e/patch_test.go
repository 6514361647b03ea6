package e2e

import (
	"net/http"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
)

func checkPatches(t *testing.T, cli commandLine, cluster *devcluster.Cluster) {
	const key, addition = "patched", "\ufeff[{\"op\": \"add\", \"path\": \"/list/-\", \"value\": 1.0}]\r\n"
	requirePatch := func(expectedCode, expectedStatus int, patch string) {
		t.Helper()
		cli.requireExitWithInput(expectedCode, strings.NewReader(patch), "patch", key)
		requireGatewayStatus(t, cluster, expectedStatus, http.MethodPatch, key, patch, "Content-Type", "application/json-patch+json")
	}
	requirePatch(3, http.StatusNotFound, addition)
	cli.putValue(key, "{\"list\": []}\n")
	_, first := cli.readWithVersion(0, key)
	requirePatch(0, http.StatusNoContent, addition)
	requirePatch(6, http.StatusConflict, `[{"op": "test", "path": "/list/0", "value": 2}]`)
	requirePatch(2, http.StatusBadRequest, `[{"op": "remove", "path": "/list/0"}]`)
	requirePatch(2, http.StatusBadRequest, "")
	cli.requireExitWithInput(6, strings.NewReader(addition), "patch", key, "--if-version", first)
	cli.requireValue(key, "{\"list\": [1.0,1.0]}\n")
}
