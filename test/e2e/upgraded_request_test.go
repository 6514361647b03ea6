package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"pickett.example/maskstore/internal/clustertest"
	"pickett.example/maskstore/internal/devcluster"
)

func TestRequestFromBeforeTheUpgradeTakesEffectOnce(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{PartitionCount: 16, OmitsBallots: true})
	const patch = `[{"op":"add","path":"/-","value":"warfarin"}]`
	sendCopies := map[string]func(){}
	for _, method := range []string{http.MethodPut, http.MethodPatch} {
		for _, hasETag := range []bool{false, true} {
			key := fmt.Sprint(method, hasETag)
			headers := []string{"Maskstore-Request-Id", "first", "Content-Type", "application/json-patch+json"}
			if eTag := callGateway(t, cluster, http.MethodPut, key, "[]").eTag; hasETag {
				headers = append(headers, "If-Match", eTag)
			}
			requireGatewayStatus(t, cluster, http.StatusNoContent, method, key, patch, headers...)
			requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, key, `["later"]`)
			sendCopies[key] = func() {
				// The activation may precede the background write that proves the log decided.
				status := callGateway(t, cluster, method, key, patch, headers...).status
				if status != http.StatusNoContent && status != http.StatusGatewayTimeout {
					t.Errorf("%s: the repetition has status %d, expected 204 or 504", key, status)
				}
			}
		}
	}
	commandLine{t, cluster.AdminConfigPath()}.requireExit(0, "cluster", "finish-upgrade")
	for key, sendCopy := range sendCopies {
		sendCopy()
		commandLine{t, cluster.ClientConfigPath()}.requireValue(key, `["later"]`)
		current := callGateway(t, cluster, http.MethodGet, key, "").eTag
		requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, key, "new", "If-Match", current)
	}
}
