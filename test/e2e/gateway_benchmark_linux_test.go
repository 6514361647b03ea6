package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// baselineVariable names another static build of maskstore, with whose gateway these benchmarks compare the current one.
const baselineVariable = "BASELINE_BINARY"

type benchmarkGateway struct {
	*devcluster.Process
	ctx        context.Context
	url, token string
}

// listGatewayBinaries returns the paths of the current build and of any baseline, by name. The build is static, as in the packages.
func listGatewayBinaries(b *testing.B) map[string]string {
	b.Setenv("CGO_ENABLED", "0")
	binaries := map[string]string{"current": clustertest.BuildBinary(b, "maskstore")}
	if path := os.Getenv(baselineVariable); path != "" {
		binaries["baseline"] = path
	}
	return binaries
}

// startBenchmarkGateway starts a cluster whose gateway is binary, under the given value of `ulimit -d`.
func startBenchmarkGateway(b *testing.B, binary, dataLimit string) benchmarkGateway {
	http.DefaultTransport.(*http.Transport).MaxIdleConns = 0
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = 1000
	cluster := clustertest.Start(b, devcluster.Options{})
	token, err := cluster.ReadGatewayToken()
	requireNoError(b, err)
	process := cluster.Gateway
	requireNoError(b, process.Stop())
	text, err := os.ReadFile(process.ConfigPath)
	requireNoError(b, err)
	// Every release accepts this key.
	text = bytes.Replace(text, []byte("audit_directory = 'gateway/audit'"), []byte("audit_log_file = 'audit.log'"), 1)
	configPath := filepath.Join(cluster.Directory, "benchmark.toml")
	requireNoError(b, os.WriteFile(configPath, text, 0o600))
	requireNoError(b, process.StartCommand("/bin/sh", "-c", `ulimit -d "$0" && exec "$@"`, dataLimit, binary, "gateway", "--config", configPath))
	requireNoError(b, process.WaitUntilReady(b.Context()))
	return benchmarkGateway{Process: process, ctx: b.Context(), url: cluster.GatewayURL(), token: token}
}

func (g benchmarkGateway) send(method, path string, body []byte, output io.Writer) error {
	header := http.Header{"Authorization": {"Bearer " + g.token}, "Content-Type": {"application/json-patch+json"}}
	if strings.HasPrefix(path, "/fhir/") {
		header.Set("Content-Type", "application/fhir+json")
	}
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

// benchmarkRecordCount is the number of records of one size, of the keys of a batch, and of concurrent callers.
const benchmarkRecordCount = 32

func (g benchmarkGateway) checkGet(index int, expected []byte) error {
	var output bytes.Buffer
	if err := g.send(http.MethodGet, getRecordPath(index), nil, &output); err != nil || bytes.Equal(output.Bytes(), expected) {
		return err
	}
	return fmt.Errorf("record %d has %d bytes that differ from the value", index, output.Len())
}

func (g benchmarkGateway) checkBatch(int, []byte) error {
	body := []byte(`{"keys":["0"`)
	for index := 1; index < benchmarkRecordCount; index++ {
		body = fmt.Appendf(body, `,"%d"`, index)
	}
	var output bytes.Buffer
	err := g.send(http.MethodPost, "/v1/batch-read", append(body, "]}"...), &output)
	if count := bytes.Count(output.Bytes(), []byte(`"status":200`)); err == nil && count != benchmarkRecordCount {
		return fmt.Errorf("the batch has %d values, expected %d", count, benchmarkRecordCount)
	}
	return err
}

func (g benchmarkGateway) sendPut(index int, value []byte) error {
	return g.send(http.MethodPut, getRecordPath(index), value, io.Discard)
}

func (g benchmarkGateway) sendPatch(index int, _ []byte) error {
	return g.send(http.MethodPatch, getRecordPath(index), replacementPatch, io.Discard)
}

// BenchmarkGatewayRequests reports the median duration of one request, and of 32 concurrent ones for different records.
func BenchmarkGatewayRequests(b *testing.B) {
	gateways := map[string]benchmarkGateway{}
	for name, binary := range listGatewayBinaries(b) {
		gateways[name] = startBenchmarkGateway(b, binary, "unlimited")
	}
	for _, valueBytes := range []int{2000, 70_000, 1_000_000} {
		value := newDocument(valueBytes)
		for _, gateway := range gateways {
			for index := range benchmarkRecordCount {
				requireNoError(b, gateway.sendPut(index, value))
			}
		}
		for _, request := range []struct {
			name string
			send func(g benchmarkGateway, index int, value []byte) error
		}{
			{"get", benchmarkGateway.checkGet}, {"batch", benchmarkGateway.checkBatch},
			{"put", benchmarkGateway.sendPut}, {"patch", benchmarkGateway.sendPatch},
		} {
			for _, callerCount := range []int{1, benchmarkRecordCount} {
				b.Run(fmt.Sprintf("%s/%d/callers=%d", request.name, valueBytes, callerCount), func(b *testing.B) {
					measureAlternately(b, gateways, func(gateway benchmarkGateway) error {
						var callers errgroup.Group
						for index := range callerCount {
							callers.Go(func() error { return request.send(gateway, index, value) })
						}
						return callers.Wait()
					})
				})
			}
		}
	}
}

// measureAlternately calls send for each alternative in each iteration, so that a change of the machine's load affects all alike.
func measureAlternately[T any](b *testing.B, alternatives map[string]T, send func(T) error) {
	durations := map[string][]time.Duration{}
	names := slices.Sorted(maps.Keys(alternatives))
	for b.Loop() {
		for _, name := range names {
			startedAt := time.Now()
			requireNoError(b, send(alternatives[name]))
			durations[name] = append(durations[name], time.Since(startedAt))
		}
	}
	for name, samples := range durations {
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)/2].Seconds()*1000, name+"-ms")
	}
}

// BenchmarkGatewayAtAllLimits runs stalled uploads, small patches, large values and batches together for 40 s.
// It fails if the gateway crashes under a data limit of 512 MiB.
func BenchmarkGatewayAtAllLimits(b *testing.B) {
	for _, uploads := range []struct{ count, bodyBytes int }{{3000, 32 << 10}, {3600, 6 << 10}} {
		for name, binary := range listGatewayBinaries(b) {
			b.Run(fmt.Sprintf("%dx%d/%s", uploads.count, uploads.bodyBytes, name), func(b *testing.B) {
				for b.Loop() {
					gateway := startBenchmarkGateway(b, binary, fmt.Sprint(maxGatewayMemoryBytes>>10))
					runAtAllLimits(b, gateway, uploads.count, uploads.bodyBytes)
				}
			})
		}
	}
}

func runAtAllLimits(b *testing.B, gateway benchmarkGateway, uploadCount, bodyBytes int) {
	const patcherCount, largeCallerCount = 400, 14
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
