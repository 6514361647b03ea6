package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestUsageErrorEmptiesTheVersionFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "version")
	for _, arguments := range [][]string{
		{"get", "--timeout", "30", "--version-file", path, "key"},
		{"get", "--version-file=" + path, ""},
		{"get", "--version-file", path, "key", "surplus"},
		{"gte", "--version-file", path, "key"},
	} {
		for content, expected := range map[string]string{"1-1-0000000000000001\n": "", "a note": "a note"} {
			requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
			commandLine{t, "client.toml"}.requireExit(2, arguments...)
			if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
				t.Errorf("after %q the file has %q (error %v), expected %q", arguments, actual, err, expected)
			}
		}
	}
}

func TestVersionFileMayBeAnOutputStream(t *testing.T) {
	t.Parallel()
	cli := commandLine{t, clustertest.Start(t, devcluster.Options{}).ClientConfigPath()}
	cli.putValue("key", "value\n")
	_, version := cli.readWithVersion(0, "key")
	for _, path := range []string{"/dev/stdout", "/dev/stderr"} {
		output, err := os.Create(filepath.Join(t.TempDir(), "output"))
		requireNoError(t, err)
		_, err = output.WriteString("earlier\n")
		requireNoError(t, err)
		command := cli.newCommand("get", "--version-file", path, "key")
		command.Stdout, command.Stderr = output, output
		requireNoError(t, command.Run())
		requireNoError(t, output.Close())
		content, err := os.ReadFile(output.Name())
		requireNoError(t, err)
		requireSubstrings(t, string(content), "earlier\n", "value\n"+version)
	}
}
