package e2e

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// benchmarkPatch has 64 bytes, and keeps the size of a benchmark's value.
const benchmarkPatch = `[{"op":"replace","path":"/note","value":"reviewed 2027-01-09."}]`

// accessPath is one way for a program to read and write a record.
type accessPath struct {
	name string
	get  func(key string, output *bytes.Buffer) error
	// put has no condition if expected is the zero version.
	put   func(key string, expected maskstore.Version, value []byte) error
	patch func(key string) error
}

// BenchmarkAccessPaths reports the median latency of one caller through Go, HTTP and the command line.
func BenchmarkAccessPaths(b *testing.B) {
	cluster := clustertest.Start(b, devcluster.Options{})
	config, err := maskstore.LoadConfig(cluster.ClientConfigPath())
	requireNoError(b, err)
	client, err := maskstore.Open(b.Context(), config)
	requireNoError(b, err)
	defer client.Close()
	paths := []accessPath{newGoPath(b, client), newHTTPPath(b, cluster), newCommandPath(b, cluster)}
	for _, valueBytes := range []int{2_000, 70_000, 1_000_000} {
		for _, path := range paths {
			b.Run(fmt.Sprintf("random/%d/%s", valueBytes, path.name), func(b *testing.B) {
				measureOperations(b, client, path, generateRandomDocument(valueBytes))
			})
			b.Run(fmt.Sprintf("list/%d/%s", valueBytes, path.name), func(b *testing.B) {
				measureOperations(b, client, path, generatePrescriptionList(valueBytes))
			})
		}
	}
}

// measureOperations times each operation on a record of its own. client checks the record after every call.
func measureOperations(b *testing.B, client *maskstore.Client, path accessPath, value []byte) {
	var output bytes.Buffer
	for _, operation := range []struct {
		name string
		call func(key string, current maskstore.Version) error
	}{
		{"get", func(key string, _ maskstore.Version) error { return path.get(key, &output) }},
		{"put", func(key string, _ maskstore.Version) error { return path.put(key, maskstore.Version{}, value) }},
		{"put-if", func(key string, current maskstore.Version) error { return path.put(key, current, value) }},
		{"patch", func(key string, _ maskstore.Version) error { return path.patch(key) }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			key := fmt.Sprint("benchmark-", rand.Uint64())
			version, err := client.Put(b.Context(), key, value)
			requireNoError(b, err)
			measureMedian(b, func() error { return operation.call(key, version) }, func() {
				record, err := client.Get(b.Context(), key)
				requireNoError(b, err)
				if operation.name == "get" {
					record.Value = output.Bytes()
				} else if record.Version == version {
					b.Fatalf("the record still has version %v after the write", version)
				}
				if !bytes.Equal(record.Value, value) {
					b.Fatalf("got %d bytes that differ from the value", len(record.Value))
				}
				version = record.Version
				output.Reset()
			})
		})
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

// generateRandomDocument returns about valueBytes of JSON that is too random for a client to compress.
func generateRandomDocument(valueBytes int) []byte {
	data := make([]byte, valueBytes*3/4)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return fmt.Appendf(nil, `{"note":"reviewed 2027-01-09.","data":"%s"}`, base64.StdEncoding.EncodeToString(data))
}

// generatePrescriptionList returns about valueBytes of synthetic FHIR resources with random IDs, codes and times.
func generatePrescriptionList(valueBytes int) []byte {
	const entryFormat = `{"resource":{"resourceType":"MedicationRequest","id":"%016x%016x","status":"stopped","intent":"order",` +
		`"medicationCodeableConcept":{"coding":[{"system":"http://www.nlm.nih.gov/research/umls/rxnorm","code":"%d"}]},` +
		`"subject":{"reference":"Patient/42"},"encounter":{"reference":"Encounter/%016x%016x"},"authoredOn":"%s"}},`
	random := rand.New(rand.NewPCG(1, 1))
	list := []byte(`{"note":"reviewed 2027-01-09.","entry":[`)
	for len(list) < valueBytes {
		authoredOn := time.Unix(random.Int64N(1<<31), 0).UTC().Format(time.RFC3339)
		list = fmt.Appendf(list, entryFormat,
			random.Uint64(), random.Uint64(), random.IntN(1e6), random.Uint64(), random.Uint64(), authoredOn)
	}
	return append(list[:len(list)-1], "]}"...)
}

func newGoPath(b *testing.B, client *maskstore.Client) accessPath {
	return accessPath{
		name: "go",
		get: func(key string, output *bytes.Buffer) error {
			record, err := client.Get(b.Context(), key)
			*output = *bytes.NewBuffer(record.Value)
			return err
		},
		put: func(key string, expected maskstore.Version, value []byte) (err error) {
			if expected == (maskstore.Version{}) {
				_, err = client.Put(b.Context(), key, value)
			} else {
				_, err = client.PutIf(b.Context(), key, expected, value)
			}
			return err
		},
		patch: func(key string) error {
			_, err := client.Patch(b.Context(), key, []byte(benchmarkPatch))
			return err
		},
	}
}

func newHTTPPath(b *testing.B, cluster *devcluster.Cluster) accessPath {
	token, err := cluster.ReadGatewayToken()
	requireNoError(b, err)
	send := func(method, key string, header http.Header, body []byte, output io.Writer) error {
		header.Set("Authorization", "Bearer "+token)
		url := cluster.GatewayURL() + "/v1/records/" + key
		status, _, err := streamRequestWithHeader(b.Context(), method, url, header, bytes.NewReader(body), output)
		if err == nil && status != http.StatusOK && status != http.StatusNoContent {
			return fmt.Errorf("%s: status %d", method, status)
		}
		return err
	}
	return accessPath{
		name: "http",
		get: func(key string, output *bytes.Buffer) error {
			return send(http.MethodGet, key, http.Header{}, nil, output)
		},
		put: func(key string, expected maskstore.Version, value []byte) error {
			header := http.Header{}
			if expected != (maskstore.Version{}) {
				header.Set("If-Match", `"`+expected.String()+`"`)
			}
			return send(http.MethodPut, key, header, value, io.Discard)
		},
		patch: func(key string) error {
			header := http.Header{"Content-Type": {"application/json-patch+json"}}
			return send(http.MethodPatch, key, header, []byte(benchmarkPatch), io.Discard)
		},
	}
}

func newCommandPath(b *testing.B, cluster *devcluster.Cluster) accessPath {
	binaryPath := clustertest.BuildBinary(b, "maskstore")
	run := func(input []byte, output io.Writer, arguments ...string) error {
		command := exec.Command(binaryPath, append(arguments, "--config", cluster.ClientConfigPath())...)
		command.Stdin = bytes.NewReader(input)
		command.Stdout = output
		return command.Run()
	}
	return accessPath{
		name: "cli",
		get:  func(key string, output *bytes.Buffer) error { return run(nil, output, "get", key) },
		put: func(key string, expected maskstore.Version, value []byte) error {
			if expected == (maskstore.Version{}) {
				return run(value, nil, "put", key)
			}
			return run(value, nil, "put", key, "--if-version", expected.String())
		},
		patch: func(key string) error { return run([]byte(benchmarkPatch), nil, "patch", key) },
	}
}
