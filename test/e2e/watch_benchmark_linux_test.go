package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// pollFixture reaches one cluster through Go and through its gateway.
type pollFixture struct {
	cluster *devcluster.Cluster
	client  *maskstore.Client
	token   string
}

func startPollFixture(b *testing.B) pollFixture {
	f := pollFixture{cluster: clustertest.Start(b, devcluster.Options{UsesPreferredGroupSize: true})}
	config, err := maskstore.LoadConfig(f.cluster.ClientConfigPath())
	requireNoError(b, err)
	f.client, err = maskstore.Open(b.Context(), config)
	requireNoError(b, err)
	b.Cleanup(func() { _ = f.client.Close() })
	f.token, err = f.cluster.ReadGatewayToken()
	requireNoError(b, err)
	return f
}

func (f pollFixture) putValue(b *testing.B, key string, valueBytes int) (eTag string) {
	version, err := f.client.Put(b.Context(), key, make([]byte, valueBytes))
	requireNoError(b, err)
	return `"` + version.String() + `"`
}

func (f pollFixture) sendRead(b *testing.B, method, path, eTag string, expectedStatus int) error {
	header := http.Header{"Authorization": {"Bearer " + f.token}, "Prefer": {"wait=120"}}
	if eTag != "" {
		header.Set("If-None-Match", eTag)
	}
	status, _, err := streamRequestWithHeader(b.Context(), method, f.cluster.GatewayURL()+path, header, nil, io.Discard)
	if err == nil && status != expectedStatus {
		return fmt.Errorf("%s %s: status %d, expected %d", method, path, status, expectedStatus)
	}
	return err
}

// reportReadLatency sends a GET every 2 ms for 6 s.
func (f pollFixture) reportReadLatency(b *testing.B, label string) {
	var milliseconds []float64
	for deadline := time.Now().Add(6 * time.Second); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		startedAt := time.Now()
		requireNoError(b, f.sendRead(b, http.MethodGet, "/v1/records/other", "", http.StatusOK))
		milliseconds = append(milliseconds, time.Since(startedAt).Seconds()*1000)
	}
	slices.Sort(milliseconds)
	b.ReportMetric(milliseconds[len(milliseconds)/2], label+"-p50-ms")
	b.ReportMetric(milliseconds[len(milliseconds)*99/100], label+"-p99-ms")
}

// BenchmarkIdleWatches fills a gateway with watches. It reports the latency of another caller's
// reads, the longest time from a write's acknowledgement to a watch's response, and the gateway's peak memory.
func BenchmarkIdleWatches(b *testing.B) {
	const watchCount, keyCount, valueBytes = 2048, 512, 70_000
	for b.Loop() {
		f := startPollFixture(b)
		f.putValue(b, "other", 2048)
		var eTags [keyCount]string
		for index := range eTags {
			eTags[index] = f.putValue(b, fmt.Sprint(index), valueBytes)
		}
		f.reportReadLatency(b, "alone")
		var watches errgroup.Group
		var respondedAt [watchCount]time.Time
		for index := range watchCount {
			watches.Go(func() error {
				defer func() { respondedAt[index] = time.Now() }()
				return f.sendRead(b, http.MethodGet, fmt.Sprint("/v1/watch/", index%keyCount), eTags[index%keyCount], http.StatusOK)
			})
		}
		f.reportReadLatency(b, "starting")
		f.reportReadLatency(b, "watched")
		var writtenAt [keyCount]time.Time
		for index := range writtenAt {
			f.putValue(b, fmt.Sprint(index), valueBytes)
			writtenAt[index] = time.Now()
		}
		requireNoError(b, watches.Wait())
		var maxDelay time.Duration
		for index := range respondedAt {
			maxDelay = max(maxDelay, respondedAt[index].Sub(writtenAt[index%keyCount]))
		}
		b.ReportMetric(maxDelay.Seconds(), "max-delay-s")
		gateway, err := procfs.NewProc(f.cluster.Gateway.PID())
		requireNoError(b, err)
		status, err := gateway.NewStatus()
		requireNoError(b, err)
		b.ReportMetric(float64(status.VmHWM>>20), "peak-MiB")
	}
}

// BenchmarkReadsWithoutValues uses a chart of 15 lists.
func BenchmarkReadsWithoutValues(b *testing.B) {
	f := startPollFixture(b)
	for _, valueBytes := range []int{2000, 1_000_000} {
		patientID := fmt.Sprint(valueBytes)
		var key, eTag string
		for _, resourceType := range chart.ResourceTypes[:15] {
			key = chart.FormatKey(patientID, resourceType)
			eTag = f.putValue(b, key, valueBytes)
		}
		runCall := func(name string, call func() error) {
			b.Run(fmt.Sprint(name, "/", valueBytes), func(b *testing.B) {
				for b.Loop() {
					requireNoError(b, call())
				}
			})
		}
		runCall("GET", func() error { return f.sendRead(b, http.MethodGet, "/v1/records/"+key, "", http.StatusOK) })
		runCall("304", func() error { return f.sendRead(b, http.MethodGet, "/v1/records/"+key, eTag, http.StatusNotModified) })
		runCall("HEAD", func() error { return f.sendRead(b, http.MethodHead, "/v1/records/"+key, "", http.StatusOK) })
		runCall("chart-HTTP", func() error { return f.sendRead(b, http.MethodGet, "/v1/charts/"+patientID, "", http.StatusOK) })
		runCall("chart-Go", func() error {
			_, err := f.client.ListChart(b.Context(), patientID)
			return err
		})
		runCall("chart-command", func() error {
			binary := clustertest.BuildBinary(b, "maskstore")
			return exec.CommandContext(b.Context(), binary, "list", "--config", f.cluster.ClientConfigPath(), "--patient", patientID).Run()
		})
	}
}
