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
	rootPath := strings.TrimSpace(string(root))
	// The checkout's own dependencies are in the module cache. The release's versions of them could need a download.
	moduleFlag := "-modfile=" + filepath.Join(rootPath, "go.mod")
	binaryPath := filepath.Join(directory, "released-maskstore")
	archivePath := filepath.Join(directory, "source.tar")
	for _, command := range []*exec.Cmd{
		exec.Command("git", "-C", rootPath, "archive", "-o", archivePath, commit),
		exec.Command("tar", "-xf", archivePath, "-C", directory),
		// With -trimpath, the build cache serves every later run.
		exec.Command("go", "build", "-C", directory, moduleFlag, "-trimpath", "-buildvcs=false", "-o", binaryPath, "./cmd/maskstore"),
	} {
		if output, err := command.CombinedOutput(); err != nil {
			return "", fmt.Errorf("%v: %w\n%s", command, err, output)
		}
	}
	return binaryPath, nil
}
