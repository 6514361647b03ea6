package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestGatewayIsLiveAndNotReadyWhileItFinishesRequests(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	token, err := cluster.ReadGatewayToken()
	requireNoError(t, err)
	upload, err := new(net.Dialer).DialContext(t.Context(), "tcp", cluster.Gateway.Address)
	requireNoError(t, err)
	defer upload.Close()
	responses := bufio.NewReader(upload)
	exchange := func(text string, expectedStatus int) {
		_, err := io.WriteString(upload, text)
		requireNoError(t, err)
		response, err := http.ReadResponse(responses, nil)
		requireNoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != expectedStatus {
			t.Fatalf("status is %d, expected %d", response.StatusCode, expectedStatus)
		}
	}
	exchange(fmt.Sprintf("PUT /v1/records/key HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\n"+
		"Idempotency-Key: 1\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\n", token), http.StatusContinue)

	requireNoError(t, syscall.Kill(cluster.Gateway.PID(), syscall.SIGTERM))
	requireSubstrings(t, waitUntilMonitorStatus(t, cluster.Gateway, "/readyz", http.StatusServiceUnavailable), "shutting down")
	waitUntilMonitorStatus(t, cluster.Gateway, "/livez", http.StatusOK)
	exchange("value", http.StatusNoContent)
}

func TestEveryAnsweredReadHasOneEntryAfterKillsAndArchiving(t *testing.T) {
	t.Parallel()
	const readerCount, killCount = 4, 3
	cluster := clustertest.Start(t, devcluster.Options{})
	directory := filepath.Join(cluster.Directory, "gateway", "audit")
	archiveDirectory := t.TempDir()
	var answeredCount atomic.Int64
	for range killCount {
		var readers sync.WaitGroup
		minCount := answeredCount.Load() + 100
		for range readerCount {
			readers.Go(func() {
				for callGateway(t, cluster, http.MethodGet, "absent", "").status == http.StatusNotFound {
					answeredCount.Add(1)
				}
			})
		}
		waitUntil(t, "100 reads are answered", func() bool { return answeredCount.Load() >= minCount })
		requireNoError(t, cluster.Gateway.Kill())
		readers.Wait()
		requireNoError(t, cluster.Gateway.Start())
		requireNoError(t, cluster.Gateway.WaitUntilReady(t.Context()))

		paths, err := filepath.Glob(filepath.Join(directory, "*.jsonl"))
		requireNoError(t, err)
		for _, path := range paths {
			requireNoError(t, os.Rename(path, filepath.Join(archiveDirectory, filepath.Base(path))))
		}
	}
	// A kill may fall between a read's entry and its response.
	entryCount := int64(bytes.Count(clustertest.ReadAuditLog(t, archiveDirectory), []byte(`"outcome":"not_found"}`)))
	if surplusCount := entryCount - answeredCount.Load(); surplusCount < 0 || surplusCount > readerCount*killCount {
		t.Errorf("%d answered reads have %d entries", answeredCount.Load(), entryCount)
	}
}
