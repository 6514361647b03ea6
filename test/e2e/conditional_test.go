package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
)

func checkEmptyValues(t *testing.T, cli commandLine, cluster *devcluster.Cluster) {
	cli.putValue("emptied", "penicillin")
	requireSubstrings(t, cli.requireExitWithInput(2, strings.NewReader(cli.requireExit(3, "get", "absent").stdout), "put", "emptied").stderr, "--allow-empty")
	cli.requireExit(2, "put", "emptied", os.DevNull)
	requireGatewayStatus(t, cluster, http.StatusBadRequest, http.MethodPut, "emptied", "")
	cli.requireValue("emptied", "penicillin")

	cli.requireExit(0, "put", "--allow-empty", "emptied")
	value := requireGatewayStatus(t, cluster, http.StatusOK, http.MethodGet, "emptied", "")
	requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, "empty", value, "Maskstore-Allow-Empty", "true")
	cli.requireValue("empty", "")
}

// readWithVersion returns get's output, and the content of a version file that held an earlier version.
func (c commandLine) readWithVersion(expectedCode int, key string) (value, version string) {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "version")
	requireNoError(c.t, os.WriteFile(path, []byte("1-1-0000000000000001\n"), 0o600))
	value = c.requireExit(expectedCode, "get", "--version-file", path, key).stdout
	content, err := os.ReadFile(path)
	requireNoError(c.t, err)
	return value, string(content)
}

func checkConditionalCommands(t *testing.T, cli commandLine, cluster *devcluster.Cluster) {
	const key = "conditional"
	requirePut := func(expectedCode int, value string, flags ...string) {
		t.Helper()
		cli.requireExitWithInput(expectedCode, strings.NewReader(value), append([]string{"put", key}, flags...)...)
	}
	_, absent := cli.readWithVersion(3, key)
	requirePut(0, "first", "--if-version", absent)
	requirePut(6, "lost", "--if-version", absent)
	requirePut(6, "lost", "--if-absent")
	_, first := cli.readWithVersion(0, key)
	requirePut(0, "second", "--if-version", first)
	requirePut(6, "lost", "--if-version", first)
	cli.requireExit(6, "delete", key, "--if-version", first)
	cli.requireValue(key, "second")

	eTag := callGateway(t, cluster, http.MethodHead, key, "").eTag
	requireGatewayStatus(t, cluster, http.StatusNotModified, http.MethodGet, key, "", "If-None-Match", eTag)
	cli.requireExit(0, "delete", key, "--if-version", eTag)
	requirePut(6, "lost", "--if-version", eTag)
	requireGatewayStatus(t, cluster, http.StatusPreconditionFailed, http.MethodPut, key, "lost", "If-Match", "*")
	requirePut(6, "lost", "--if-version", absent)
	absenceTag := callGateway(t, cluster, http.MethodGet, key, "").eTag
	requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, key, "revived", "If-Match", absenceTag)
	cli.requireExit(0, "delete", key)
	requireGatewayStatus(t, cluster, http.StatusPreconditionFailed, http.MethodPut, key, "revived", "If-Match", absenceTag)
	cli.requireExit(0, "delete", key, "--if-version", callGateway(t, cluster, http.MethodGet, key, "").eTag)
	requirePut(6, "revived", "--if-absent")
	requirePut(0, "third", "--if-version", callGateway(t, cluster, http.MethodGet, key, "").eTag)
	requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodDelete, key, "", "If-Match", "*")
	requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, key, "fourth", "If-None-Match", "*")
	cli.requireValue(key, "fourth")

	if _, version := (commandLine{t, filepath.Join(t.TempDir(), "absent.toml")}).readWithVersion(1, key); version != "" {
		t.Errorf("after a failed get the version file holds %q, expected nothing", version)
	}
}

// startEdit reads a record, and returns a function that appends to it unless it has changed.
type startEdit func(key string) (appendLine func(line string) (isStored bool))

// checkConcurrentEdits has two clinicians read the same list and then write at once, through each pair of interfaces.
func checkConcurrentEdits(t *testing.T, cli commandLine, cluster *devcluster.Cluster) {
	interfaces := []startEdit{
		func(key string) func(string) bool {
			value, version := cli.readWithVersion(0, key)
			return func(line string) bool {
				written := cli.run(strings.NewReader(value+line), "put", "--if-version", version, key)
				if written.exitCode != 0 && written.exitCode != 6 {
					t.Errorf("put gives %+v, expected exit code 0 or 6", written)
				}
				return written.exitCode == 0
			}
		},
		func(key string) func(string) bool {
			read := callGateway(t, cluster, http.MethodGet, key, "")
			return func(line string) bool {
				written := callGateway(t, cluster, http.MethodPut, key, read.body+line, "If-Match", read.eTag)
				if written.status != http.StatusNoContent && written.status != http.StatusPreconditionFailed {
					t.Errorf("PUT gives %+v, expected status 204 or 412", written)
				}
				return written.status == http.StatusNoContent
			}
		},
	}
	for trial := range 40 {
		key, allergies := fmt.Sprint("allergies-", trial), []string{"latex\n", "sulfa\n"}
		requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, key, "penicillin\n")
		clinicians := []startEdit{interfaces[trial%2], interfaces[trial/2%2]}
		var isStored [2]bool
		var writing sync.WaitGroup
		for index, appendLine := range []func(string) bool{clinicians[0](key), clinicians[1](key)} {
			writing.Go(func() { isStored[index] = appendLine(allergies[index]) })
		}
		writing.Wait()
		if isStored[0] == isStored[1] {
			t.Fatalf("trial %d: isStored is %v, expected exactly one success", trial, isStored)
		}
		loser := slices.Index(isStored[:], false)
		clinicians[loser](key)(allergies[loser])
		list := requireGatewayStatus(t, cluster, http.StatusOK, http.MethodGet, key, "")
		if expected := "penicillin\n" + allergies[1-loser] + allergies[loser]; list != expected {
			t.Fatalf("trial %d: the list is %q, expected %q", trial, list, expected)
		}
	}
}
