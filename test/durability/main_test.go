// Package durability tests real server processes on damaged files, and on the files of earlier releases.
package durability

import (
	"bytes"
	"context"
	"os"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/testutil/corelock"
)

func TestMain(m *testing.M) {
	corelock.Reserve()
	clustertest.Main(m)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture is a cluster, and the values that it has acknowledged.
type fixture struct {
	*devcluster.Cluster
	t        *testing.T
	ctx      context.Context
	expected map[string][]byte
	// unprovenListErr is that of a read of a list that a release has imported without a manifest.
	unprovenListErr error
}

func newFixture(t *testing.T, options devcluster.Options) *fixture {
	c := clustertest.Open(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.StartTimeout)
	t.Cleanup(cancel)
	return &fixture{Cluster: c, t: t, ctx: ctx, expected: map[string][]byte{}}
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	contents, err := os.ReadFile(path)
	requireNoError(t, err)
	return contents
}

func (f *fixture) openClient(configPath string) *maskstore.Client {
	f.t.Helper()
	configuration, err := maskstore.LoadConfig(configPath)
	requireNoError(f.t, err)
	client, err := maskstore.Open(f.ctx, configuration)
	requireNoError(f.t, err)
	return client
}

func (f *fixture) requireExpectedValues(configPath string) {
	f.t.Helper()
	client := f.openClient(configPath)
	defer client.Close()
	for key, expected := range f.expected {
		if record, err := client.Get(f.ctx, key); err != nil || !bytes.Equal(record.Value, expected) {
			f.t.Fatalf("Get(%q) returned %.40q and error %v, expected %.40q", key, record.Value, err, expected)
		}
	}
}

func (f *fixture) killServers() {
	f.t.Helper()
	for _, server := range f.Servers {
		requireNoError(f.t, server.Kill())
	}
}
