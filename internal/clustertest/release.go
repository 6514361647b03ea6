package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// BuildRelease returns the path of "maskstore", which it builds from a tar archive of a release's source once for each test binary.
func BuildRelease(t testing.TB, archivePath string) string {
	t.Helper()
	return buildOnce(t, archivePath, buildRelease)
}

func buildRelease(archivePath string) (string, error) {
	directory, err := os.MkdirTemp(binaryDirectory, "release")
	if err != nil {
		return "", err
	}
	binaryPath := filepath.Join(directory, "released-maskstore")
	for _, command := range []*exec.Cmd{
		exec.Command("tar", "-xf", archivePath, "-C", directory),
		// With -trimpath, the build cache serves every later run.
		exec.Command("go", "build", "-C", directory, "-trimpath", "-buildvcs=false", "-o", binaryPath, "./cmd/maskstore"),
	} {
		if output, err := command.CombinedOutput(); err != nil {
			return "", fmt.Errorf("%v: %w\n%s", command, err, output)
		}
	}
	return binaryPath, nil
}
