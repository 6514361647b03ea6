package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// BuildRelease returns the path of "maskstore", which it builds from a commit of the Git history once for each test binary.
// It fails the test in a clone that lacks the commit.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	return buildOnce(t, commit, buildRelease)
}

func buildRelease(commit string) (string, error) {
	root, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	if err != nil {
		return "", fmt.Errorf("building commit %s needs a Git clone: %w", commit, err)
	}
	directory, err := os.MkdirTemp(binaryDirectory, "release")
	if err != nil {
		return "", err
	}
	binaryPath := filepath.Join(directory, "released-maskstore")
	archivePath := filepath.Join(directory, "source.tar")
	for _, command := range []*exec.Cmd{
		exec.Command("git", "-C", strings.TrimSpace(string(root)), "archive", "-o", archivePath, commit),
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
