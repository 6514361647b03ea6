// Package clustertest builds the project's binaries and starts clusters of real processes for tests.
package clustertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/corelock"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// StartTimeout is how long a cluster may take to become active on a loaded machine.
const StartTimeout = 2 * time.Minute

var (
	binaryDirectory string
	builds          sync.Map // command name or commit -> func() (string, error)
)

// Main runs the tests and then removes the binaries. A package that uses BuildBinary or Start calls it from TestMain.
func Main(m *testing.M) {
	corelock.Share()
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "maskstore-binaries-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

// BuildBinary returns the path of "maskstore" or "maskstore-harness", which it builds once for each test binary.
func BuildBinary(t testing.TB, name string) string {
	t.Helper()
	return buildOnce(t, name, buildBinary)
}

func buildOnce(t testing.TB, name string, compile func(name string) (path string, err error)) string {
	t.Helper()
	slowtest.SkipIfShort(t)
	if binaryDirectory == "" {
		t.Fatal("TestMain did not call clustertest.Main")
	}
	build, _ := builds.LoadOrStore(name, sync.OnceValues(func() (string, error) { return compile(name) }))
	path, err := build.(func() (string, error))()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func buildBinary(name string) (string, error) {
	path := filepath.Join(binaryDirectory, name)
	if runtime.GOOS == "windows" {
		path += ".exe"
	}
	packagePath := "pickett.example/maskstore/cmd/" + name
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, packagePath).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", name, err, output)
	}
	return path, registerSources(packagePath)
}

// registerSources stats the binary's source files. The test cache records the files that a test
// accesses, so a change to a package that only the binary imports then invalidates a cached result.
func registerSources(packagePath string) error {
	const format = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}` +
		`{{range .EmbedFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	output, err := exec.Command("go", "list", "-deps", "-f", format, packagePath).Output()
	if err != nil {
		return fmt.Errorf("list the sources of %s: %w", packagePath, err)
	}
	for line := range strings.Lines(string(output)) {
		if _, err := os.Stat(strings.TrimSpace(line)); err != nil {
			return err
		}
	}
	return nil
}

// Open creates a cluster without starting it, and closes it when the test ends. Directory defaults to
// a temporary one and BinaryPath to a fresh build. If the test fails, it logs the end of each daemon's log.
func Open(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	if options.Directory == "" {
		options.Directory = filepath.Join(t.TempDir(), "cluster")
	}
	if options.BinaryPath == "" {
		options.BinaryPath = BuildBinary(t, "maskstore")
	}
	cluster, err := devcluster.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			for _, process := range cluster.ListProcesses() {
				t.Logf("%s:\n%s", process.ID, process.ReadLogTail())
			}
		}
	})
	return cluster
}

// Start is like Open, and also starts the cluster and waits until it is active.
func Start(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	cluster := Open(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), StartTimeout)
	defer cancel()
	if err := cluster.Start(ctx); err != nil {
		t.Fatal(err)
	}
	return cluster
}
