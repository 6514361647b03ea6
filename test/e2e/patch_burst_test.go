package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// 0.6 listed-21. It is not parallel, because the patches have the gateway's default timeout.
func TestBurstOfPatchesOfALargeRecordMeetsTheDeadline(t *testing.T) {
	const entryCount, patchCount = 16_000, 200
	cluster := clustertest.Start(t, devcluster.Options{})
	entries := make([]string, entryCount)
	for index := range entries {
		entries[index] = fmt.Sprintf(`{"id":"%016x","value":"%016x","count":1}`, rand.Uint64(), rand.Uint64())
	}
	requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, "list", "["+strings.Join(entries, ",")+"]")
	var callers sync.WaitGroup
	for number := range patchCount {
		callers.Go(func() {
			patch := fmt.Sprintf(`[{"op":"add","path":"/-","value":%d}]`, number)
			if response := callGateway(t, cluster, http.MethodPatch, "list", patch, "Content-Type", "application/json-patch+json"); response.status != http.StatusNoContent {
				t.Errorf("patch %d has status %d, expected 204: %s", number, response.status, response.body)
			}
		})
	}
	callers.Wait()
	var stored []json.RawMessage
	requireNoError(t, json.Unmarshal([]byte(requireGatewayStatus(t, cluster, http.StatusOK, http.MethodGet, "list", "")), &stored))
	if len(stored) != entryCount+patchCount {
		t.Errorf("the list has %d entries, expected %d", len(stored), entryCount+patchCount)
	}
}
