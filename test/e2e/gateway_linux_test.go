package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/util/connectionlimit"
)

const maxGatewayMemoryBytes = 512 << 20

func TestGatewayWithARevokedCertificateIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	commandLine{t, cluster.AdminConfigPath()}.requireExit(0, "cert", "revoke", "gateway")
	requireSubstrings(t, waitUntilMonitorStatus(t, cluster.Gateway, "/readyz", http.StatusServiceUnavailable), "no read quorum")
}

// TestGatewayMemoryIsBounded uses few PUTs, because each costs the servers 36 MiB. Without limits, 32 suffice to fail it.
func TestGatewayMemoryIsBounded(t *testing.T) { sendLargeRequests(t, 32, 256) }

// BenchmarkGatewayMemory reports the gateway's peak resident memory after 512 concurrent requests of each kind.
func BenchmarkGatewayMemory(b *testing.B) {
	for b.Loop() {
		b.ReportMetric(float64(sendLargeRequests(b, 512, 512)>>20), "peak-MiB")
	}
}

// sendLargeRequests writes and reads 4 MiB values concurrently, and requires that all requests succeed within maxGatewayMemoryBytes.
func sendLargeRequests(t testing.TB, writeCount, readCount int) (peakBytes uint64) {
	const keyCount = 32
	cluster := clustertest.Start(t, devcluster.Options{})
	token, err := cluster.ReadGatewayToken()
	requireNoError(t, err)
	gateway, err := procfs.NewProc(cluster.Gateway.PID())
	requireNoError(t, err)
	var keys, paths []string
	for index := range keyCount {
		keys, paths = append(keys, fmt.Sprintf(`"%d"`, index)), append(paths, fmt.Sprint("/v1/records/", index))
	}
	for _, load := range []struct {
		method       string
		paths        []string
		body         []byte
		requestCount int
	}{
		{http.MethodPut, paths, make([]byte, maskstore.MaxValueBytes), writeCount},
		{http.MethodGet, paths, nil, readCount},
		{http.MethodPost, []string{"/v1/batch-read"}, []byte(`{"keys":[` + strings.Join(keys, ",") + `]}`), readCount / keyCount},
	} {
		var requests errgroup.Group
		for index := range load.requestCount {
			requests.Go(func() error {
				_, err := streamRequest(t.Context(), load.method, cluster.GatewayURL()+load.paths[index%len(load.paths)], token, bytes.NewReader(load.body), io.Discard)
				return err
			})
		}
		requireNoError(t, requests.Wait())
		status, err := gateway.NewStatus()
		requireNoError(t, err)
		if peakBytes = status.VmHWM; peakBytes > maxGatewayMemoryBytes {
			t.Fatalf("after %s the peak resident memory is %d MiB, expected at most %d", load.method, peakBytes>>20, maxGatewayMemoryBytes>>20)
		}
	}
	var metrics strings.Builder
	_, err = streamRequest(t.Context(), http.MethodGet, "http://"+cluster.Gateway.MonitorAddress+"/metrics", "", nil, &metrics)
	requireNoError(t, err)
	const successFormat = "maskstore_gateway_operations_total{operation=%q,outcome=\"ok\"} %d\n"
	requireSubstrings(t, metrics.String(), fmt.Sprintf(successFormat, "put", writeCount), fmt.Sprintf(successFormat, "get", 2*readCount))
	return peakBytes
}

// openStalledConnections sends text on count connections, and reads nothing.
func openStalledConnections(t testing.TB, address, text string, count int) {
	for range count {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		requireNoError(t, err)
		t.Cleanup(func() { connection.Close() })
		_, _ = io.WriteString(connection, text) // The server may close the connection first.
	}
}

func TestStalledConnectionsWithFullHeadersStayWithinTheMemoryLimit(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{})
	token, err := cluster.ReadGatewayToken()
	requireNoError(t, err)
	var request strings.Builder
	fmt.Fprintf(&request, "PUT /v1/records/key HTTP/1.0\r\nAuthorization: Bearer %s\r\nIdempotency-Key: 1\r\nContent-Length: 32768\r\n", token)
	for index := 0; request.Len() < 32_000; index++ {
		fmt.Fprintf(&request, "%x:\r\n", index)
	}
	openStalledConnections(t, cluster.Gateway.Address, request.String()+"\r\n"+strings.Repeat("x", 32767), 4096)
	requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, "key", "value")
	requireBoundedMemory(t, cluster)
}

func requireBoundedMemory(t *testing.T, cluster *devcluster.Cluster) {
	gateway, err := procfs.NewProc(cluster.Gateway.PID())
	requireNoError(t, err)
	status, err := gateway.NewStatus()
	requireNoError(t, err)
	t.Logf("the peak resident memory is %d MiB", status.VmHWM>>20)
	if status.VmHWM > maxGatewayMemoryBytes {
		t.Errorf("expected at most %d MiB", maxGatewayMemoryBytes>>20)
	}
}

func TestMonitorConnectionsTakeFewDescriptors(t *testing.T) {
	t.Parallel()
	const connectionCount = 8 * connectionlimit.MaxAuxiliaryCount
	server := clustertest.Start(t, devcluster.Options{}).Servers[0]
	process, err := procfs.NewProc(server.PID())
	requireNoError(t, err)
	openStalledConnections(t, server.MonitorAddress, "GET /livez HTTP/1.1\r\nHost: server\r\n\r\n", connectionCount)
	waitUntilMonitorStatus(t, server, "/livez", http.StatusOK)
	if count, err := process.FileDescriptorsLen(); err != nil || count > connectionCount/2 {
		t.Errorf("the server has %d descriptors (error %v), expected at most %d", count, err, connectionCount/2)
	}
}
