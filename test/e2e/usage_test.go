package e2e

import (
	"crypto/rand"
	"path/filepath"
	"strings"
	"testing"
)

func TestInvalidInputIsRefusedWithoutACluster(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cli := commandLine{t, filepath.Join(directory, "absent.toml")}
	for _, test := range []struct {
		arguments    []string
		expectedCode int
		expectedText string
	}{
		{[]string{"gte", "key"}, 2, "get"},
		{[]string{"cert", "sign"}, 2, "sign"},
		{[]string{"get"}, 2, "KEY"},
		{[]string{"get", ""}, 2, "length is 0"},
		{[]string{"delete", strings.Repeat("k", 513)}, 2, "length is 513"},
		{[]string{"inspect", "\xff"}, 2, "UTF-8"},
		{[]string{"get", "key", "--timeout", "0"}, 2, "--timeout"},
		{[]string{"get", "key", "--config", ""}, 2, "--config"},
		{[]string{"get", "key", "--version-file", ""}, 2, "--version-file"},
		{[]string{"put", "key", "--if-version", ""}, 2, "--if-version"},
		{[]string{"delete", "key", "--if-version", ""}, 2, "--if-version"},
		{[]string{"delete", "key", "--if-version", "7"}, 2, "--if-version"},
		{[]string{"put", "key", "--if-absent", "--if-version", "1-1-0000000000000001"}, 2, "if-absent"},
		{[]string{"get", "key"}, 1, "absent.toml"},
		{[]string{"put", "key", filepath.Join(directory, "absent.json")}, 1, "absent.json"},
		{[]string{"dev"}, 2, "dir"},
		{[]string{"dev", "--dir", directory, "--servers", "0"}, 2, "--servers is 0"},
		{[]string{"dev", "--dir", directory, "--servers", "8"}, 2, "servers is 8"},
		{[]string{"dev", "--dir", directory, "--sites", "3"}, 2, "sites is 3"},
		{[]string{"dev", "--dir", directory, "--base-port", "65530"}, 2, "65530"},
	} {
		requireSubstrings(t, cli.requireExit(test.expectedCode, test.arguments...).stderr, test.expectedText)
	}
	// The input never ends, so the refusal must come from the limit.
	requireSubstrings(t, cli.requireExitWithInput(2, rand.Reader, "put", "key").stderr, "4194304")
	requireSubstrings(t, commandLine{t, ""}.requireExit(2, "get", "key").stderr, "MASKSTORE_CONFIG")
	requireSubstrings(t, cli.requireExit(0, "--version").stdout, "maskstore version")
	requireSubstrings(t, cli.requireExit(0, "completion", "bash").stdout, "__start_maskstore")
}
