package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clustertest"
	"pickett.example/maskstore/internal/devcluster"
)

// gatewayBinaryVariable names another build of maskstore, which these benchmarks then use as the gateway.
const gatewayBinaryVariable = "GATEWAY_BINARY"

// benchmarkGateway is the gateway of a new cluster.
type benchmarkGateway struct {
	*devcluster.Process
	ctx        context.Context
	url, token string
}

// startBenchmarkGateway runs a static binary, as the packages have, under the given value of `ulimit -d`.
func startBenchmarkGateway(b *testing.B, dataLimit string) benchmarkGateway {
	b.Setenv("CGO_ENABLED", "0")
	http.DefaultTransport.(*http.Transport).MaxIdleConns = 0
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = 1000
	cluster := clustertest.Start(b, devcluster.Options{})
	token, err := cluster.ReadGatewayToken()
	requireNoError(b, err)
	process := cluster.Gateway
	requireNoError(b, process.Stop())
	text, err := os.ReadFile(process.ConfigPath)
	requireNoError(b, err)
	text = bytes.Replace(text, []byte("audit_directory = 'gateway/audit'"), []byte("audit_log_file = 'audit.log'"), 1) // Every release accepts it.
	configPath := filepath.Join(cluster.Directory, "benchmark.toml")
	requireNoError(b, os.WriteFile(configPath, text, 0o600))
	binary := cmp.Or(os.Getenv(gatewayBinaryVariable), clustertest.BuildBinary(b, "maskstore"))
	requireNoError(b, process.StartCommand("/bin/sh", "-c", `ulimit -d "$0" && exec "$@"`, dataLimit, binary, "gateway", "--config", configPath))
	requireNoError(b, process.WaitUntilReady(b.Context()))
	return benchmarkGateway{Process: process, ctx: b.Context(), url: cluster.GatewayURL(), token: token}
}

func (g benchmarkGateway) send(method, path string, body []byte, output io.Writer) error {
	header := http.Header{"Authorization": {"Bearer " + g.token}, "Content-Type": {"application/json-patch+json"}}
	status, _, err := streamRequestWithHeader(g.ctx, method, g.url+path, header, bytes.NewReader(body), output)
	if err == nil && status >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s has status %d", method, path, status)
	}
	return err
}

func getRecordPath(index int) string { return fmt.Sprint("/v1/records/", index) }

// newDocument returns a JSON object of about byteCount bytes, to which replacementPatch applies.
func newDocument(byteCount int) []byte {
	document := []byte(`{"n":0,"list":[0`)
	for len(document) < byteCount {
		document = fmt.Appendf(document, ",%d", rand.IntN(100))
	}
	return append(document, "]}"...)
}

var replacementPatch = []byte(`[{"op":"test","path":"/list/0","value":0},{"op":"replace","path":"/n","value":1}]`)

// BenchmarkGatewayRequests reports the median latency of one caller, and the rate of 32 callers that each have their own record.
func BenchmarkGatewayRequests(b *testing.B) {
	const callerCount = 32
	gateway := startBenchmarkGateway(b, "unlimited")
	for _, valueBytes := range []int{2000, 70_000, 1_000_000} {
		value := newDocument(valueBytes)
		var keys []string
		for index := range callerCount {
			keys = append(keys, fmt.Sprint(valueBytes+index))
			requireNoError(b, gateway.send(http.MethodPut, getRecordPath(valueBytes+index), value, io.Discard))
		}
		batch, err := json.Marshal(map[string]any{"keys": keys})
		requireNoError(b, err)
		for _, request := range []struct {
			name string
			send func(path string) error
		}{
			{"get", func(path string) error {
				var output bytes.Buffer
				if err := gateway.send(http.MethodGet, path, nil, &output); err != nil || bytes.Equal(output.Bytes(), value) {
					return err
				}
				return fmt.Errorf("%s has %d bytes that differ from the value", path, output.Len())
			}},
			{"batch", func(string) error {
				var output bytes.Buffer
				err := gateway.send(http.MethodPost, "/v1/batch-read", batch, &output)
				if count := bytes.Count(output.Bytes(), []byte(`"status":200`)); err == nil && count != len(keys) {
					return fmt.Errorf("the batch has %d values, expected %d", count, len(keys))
				}
				return err
			}},
			{"put", func(path string) error { return gateway.send(http.MethodPut, path, value, io.Discard) }},
			{"patch", func(path string) error { return gateway.send(http.MethodPatch, path, replacementPatch, io.Discard) }},
		} {
			b.Run(fmt.Sprintf("%s/%d/latency", request.name, valueBytes), func(b *testing.B) {
				measureMedian(b, func() error { return request.send(getRecordPath(valueBytes)) }, func() {})
			})
			b.Run(fmt.Sprintf("%s/%d/rate", request.name, valueBytes), func(b *testing.B) {
				for b.Loop() {
					var callers errgroup.Group
					for index := range callerCount {
						callers.Go(func() error { return request.send(getRecordPath(valueBytes + index)) })
					}
					requireNoError(b, callers.Wait())
				}
				b.ReportMetric(float64(b.N*callerCount)/b.Elapsed().Seconds(), "requests/s")
			})
		}
	}
}

// BenchmarkGatewayAtAllLimits runs stalled uploads, small patches, large values and batches together for 40 s.
// It fails if the gateway crashes under a data limit of 512 MiB.
func BenchmarkGatewayAtAllLimits(b *testing.B) {
	for _, uploads := range []struct{ count, bodyBytes int }{{3000, 32 << 10}, {3600, 6 << 10}} {
		b.Run(fmt.Sprintf("%dx%d", uploads.count, uploads.bodyBytes), func(b *testing.B) {
			for b.Loop() {
				runAtAllLimits(b, uploads.count, uploads.bodyBytes)
			}
		})
	}
}

func runAtAllLimits(b *testing.B, uploadCount, bodyBytes int) {
	const patcherCount, largeCallerCount = 400, 14
	gateway := startBenchmarkGateway(b, fmt.Sprint(maxGatewayMemoryBytes>>10))
	process, err := procfs.NewProc(gateway.PID())
	requireNoError(b, err)
	largeValue := make([]byte, maskstore.MaxValueBytes)
	var requests []func() error
	addCaller := func(method, path string, body []byte) {
		requests = append(requests, func() error { return gateway.send(method, path, body, io.Discard) })
	}
	for index := range patcherCount {
		requireNoError(b, gateway.send(http.MethodPut, getRecordPath(index), newDocument(28_000), io.Discard))
		addCaller(http.MethodPatch, getRecordPath(index), replacementPatch)
	}
	for index := range largeCallerCount {
		path := getRecordPath(patcherCount + index)
		requireNoError(b, gateway.send(http.MethodPut, path, largeValue, io.Discard))
		addCaller(http.MethodPut, path, largeValue)
		addCaller(http.MethodGet, path, nil)
		addCaller(http.MethodPost, "/v1/batch-read", []byte(`{"keys":["0"`+strings.Repeat(`,"1"`, 99)+`]}`))
	}

	var callers sync.WaitGroup
	var successCount, failureCount atomic.Int64
	deadline := time.Now().Add(40 * time.Second)
	for _, send := range requests {
		callers.Go(func() {
			for time.Now().Before(deadline) && gateway.IsRunning() {
				if send() == nil {
					successCount.Add(1)
				} else {
					failureCount.Add(1)
				}
			}
		})
	}
	time.Sleep(5 * time.Second) // The uploads arrive when the other requests hold all shared memory.
	upload := fmt.Sprintf("PUT /v1/records/key HTTP/1.0\r\nAuthorization: Bearer %s\r\nIdempotency-Key: 1\r\nContent-Length: %d\r\n\r\n%s",
		gateway.token, bodyBytes, strings.Repeat("x", bodyBytes-1))
	openStalledConnections(b, gateway.Address, upload, uploadCount)
	callers.Wait()
	if !gateway.IsRunning() {
		b.Fatalf("the gateway crashed %v before the end", time.Until(deadline))
	}
	status, err := process.NewStatus()
	requireNoError(b, err)
	b.ReportMetric(float64(status.VmHWM>>20), "peak-MiB")
	b.ReportMetric(float64(status.VmData>>20), "mapped-MiB")
	b.ReportMetric(float64(successCount.Load()), "successes")
	b.ReportMetric(float64(failureCount.Load()), "failures")
}
