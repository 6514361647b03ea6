package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// BuildRelease returns the path of "maskstore" at commit, which it builds from the Git history once for each test binary.
// Without that history, the environment variable MASKSTORE_BINARY_<commit> must name the binary.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	if path := os.Getenv("MASKSTORE_BINARY_" + commit); path != "" {
		return path
	}
	return buildOnce(t, commit, buildRelease)
}

func buildRelease(commit string) (string, error) {
	directory := filepath.Join(binaryDirectory, commit)
	if err := os.Mkdir(directory, 0o700); err != nil {
		return "", err
	}
	modulePath, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	archivePath, binaryPath := filepath.Join(directory, "source.tar"), filepath.Join(directory, "maskstore-"+commit)
	archive := exec.Command("git", "archive", "-o", archivePath, commit)
	archive.Dir = filepath.Dir(strings.TrimSpace(string(modulePath)))
	if output, err := archive.CombinedOutput(); err != nil {
		return "", fmt.Errorf("commit %s is not available; run \"git fetch --unshallow\", or set MASKSTORE_BINARY_%s to its binary: %w\n%s",
			commit, commit, err, output)
	}
	for _, command := range []*exec.Cmd{
		exec.Command("tar", "-xf", archivePath),
		// With -trimpath, the build cache serves every later run.
		exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-o", binaryPath, "./cmd/maskstore"),
	} {
		command.Dir = directory
		if output, err := command.CombinedOutput(); err != nil {
			return "", fmt.Errorf("%v: %w\n%s", command, err, output)
		}
	}
	return binaryPath, nil
}
