package e2e

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clustertest"
	"pickett.example/maskstore/internal/devcluster"
)

const benchmarkKey = "benchmark"

// accessPath is one way for a program to write and read a record.
type accessPath struct {
	name string
	put  func(value []byte) error
	get  func(output *bytes.Buffer) error
}

// BenchmarkAccessPaths reports the median latency of one caller through Go, HTTP and the command line.
func BenchmarkAccessPaths(b *testing.B) {
	cluster := clustertest.Start(b, devcluster.Options{})
	paths := []accessPath{newGoPath(b, cluster), newHTTPPath(b, cluster), newCommandPath(b, cluster)}
	for _, valueBytes := range []int{100, 2048, maskstore.MaxValueBytes} {
		value := make([]byte, valueBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		requireNoError(b, paths[0].put(value))
		for _, path := range paths {
			b.Run(fmt.Sprintf("get/%d/%s", valueBytes, path.name), func(b *testing.B) {
				var output bytes.Buffer
				measureMedian(b, func() error { return path.get(&output) }, func() {
					if !bytes.Equal(output.Bytes(), value) {
						b.Fatalf("got %d bytes that differ from the value", output.Len())
					}
					output.Reset()
				})
			})
		}
		for _, path := range paths {
			b.Run(fmt.Sprintf("put/%d/%s", valueBytes, path.name), func(b *testing.B) {
				measureMedian(b, func() error { return path.put(value) }, func() {})
			})
		}
	}
}

func measureMedian(b *testing.B, operation func() error, verify func()) {
	var latencies []time.Duration
	for b.Loop() {
		startedAt := time.Now()
		err := operation()
		latencies = append(latencies, time.Since(startedAt))
		requireNoError(b, err)
		verify()
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "median-ms")
}

func newGoPath(b *testing.B, cluster *devcluster.Cluster) accessPath {
	config, err := maskstore.LoadConfig(cluster.ClientConfigPath())
	requireNoError(b, err)
	client, err := maskstore.Open(b.Context(), config)
	requireNoError(b, err)
	b.Cleanup(func() { client.Close() })
	return accessPath{"go", func(value []byte) error {
		_, err := client.Put(b.Context(), benchmarkKey, value)
		return err
	}, func(output *bytes.Buffer) error {
		record, err := client.Get(b.Context(), benchmarkKey)
		*output = *bytes.NewBuffer(record.Value)
		return err
	}}
}

func newHTTPPath(b *testing.B, cluster *devcluster.Cluster) accessPath {
	token, err := cluster.ReadGatewayToken()
	requireNoError(b, err)
	send := func(method string, body []byte, output io.Writer) error {
		status, err := streamRequest(b.Context(), method, cluster.GatewayURL()+"/v1/records/"+benchmarkKey, token, bytes.NewReader(body), output)
		if err == nil && status != http.StatusOK && status != http.StatusNoContent {
			return fmt.Errorf("%s: status %d", method, status)
		}
		return err
	}
	return accessPath{
		"http",
		func(value []byte) error { return send(http.MethodPut, value, io.Discard) },
		func(output *bytes.Buffer) error { return send(http.MethodGet, nil, output) },
	}
}

func newCommandPath(b *testing.B, cluster *devcluster.Cluster) accessPath {
	run := func(subcommand string, input io.Reader, output io.Writer) error {
		command := exec.Command(clustertest.BuildBinary(b, "maskstore"), subcommand, benchmarkKey, "--config", cluster.ClientConfigPath())
		command.Stdin, command.Stdout = input, output
		return command.Run()
	}
	return accessPath{
		"cli",
		func(value []byte) error { return run("put", bytes.NewReader(value), nil) },
		func(output *bytes.Buffer) error { return run("get", nil, output) },
	}
}
