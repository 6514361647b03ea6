package e2e

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestHealthyCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	for _, test := range []struct {
		name string
		run  func(*testing.T, commandLine, *devcluster.Cluster)
	}{
		{"values are byte-exact", checkValues},
		{"keys are the same over HTTP", checkKeys},
		{"delete", checkDelete},
		{"missing input is not an empty value", checkEmptyValues},
		{"conditional commands", checkConditionalCommands},
		{"patches", checkPatches},
		{"concurrent edits keep every allergy", checkConcurrentEdits},
		{"status and inspect", checkReports},
		{"a wrong secret is an error", checkWrongSecrets},
		{"examples", checkExamples},
		{"alert rules use exported metrics", checkAlertRules},
		{"no plain text on disk", checkNoPlainText},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, commandLine{t, cluster.ClientConfigPath()}, cluster) })
	}
}

func checkValues(t *testing.T, cli commandLine, cluster *devcluster.Cluster) {
	largest := make([]byte, maskstore.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(largest)
	for _, value := range []string{"no newline", "\xef\xbb\xbfline\r\n\n\x00\x1a\xff", string(largest)} {
		cli.putValue("value", value)
		cli.requireValue("value", value)
		requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, "copy", requireGatewayStatus(t, cluster, http.StatusOK, http.MethodGet, "value", ""))
		cli.requireValue("copy", value)
	}
	path := filepath.Join(t.TempDir(), "value")
	requireNoError(t, os.WriteFile(path, []byte("from a file"), 0o600))
	cli.requireExit(0, "put", "value", path)
	requireNoError(t, os.WriteFile(path, append(largest, 0), 0o600))
	cli.requireExit(2, "put", "value", path)
	cli.requireValue("value", "from a file")
}

func checkKeys(t *testing.T, cli commandLine, cluster *devcluster.Cluster) {
	keys := []string{"a/b", "a//b", "a/../b", "b", "..", "a%2Fb", "100%", "a b+c?d#e", "-x", "Müller/患者", strings.Repeat("k", maskstore.MaxKeyBytes)}
	for _, key := range keys {
		cli.putValue(key, key)
	}
	for _, key := range keys {
		if actual := requireGatewayStatus(t, cluster, http.StatusOK, http.MethodGet, url.PathEscape(key), ""); actual != key {
			t.Errorf("GET of %q returns the value of %q", key, actual)
		}
	}
}

func checkDelete(t *testing.T, cli commandLine, cluster *devcluster.Cluster) {
	cli.requireExit(3, "get", "deleted")
	cli.requireExit(0, "delete", "deleted")
	cli.putValue("deleted", "first")
	requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodDelete, "deleted", "")
	if output := cli.requireExit(3, "get", "deleted").stdout; output != "" {
		t.Errorf("get of a deleted record printed %q", output)
	}
	cli.putValue("deleted", "second")
	cli.requireValue("deleted", "second")
	cli.requireExit(0, "delete", "deleted")
	requireGatewayStatus(t, cluster, http.StatusNotFound, http.MethodGet, "deleted", "")
}

func checkReports(t *testing.T, cli commandLine, cluster *devcluster.Cluster) {
	status := cli.readReport(0, "status")
	if len(status.Servers) != 9 || status.Servers[0] != (member{ID: "s1", Site: "site-1", State: "active"}) || status.ToleratedFailureCount != 2 || len(status.Suspects) != 0 {
		t.Errorf("status is %+v, expected 9 active servers, 2 tolerated failures and no suspect", status)
	}
	cli.requireExit(0, "status", "--can-stop", "s1", "--can-stop-site", "site-2")
	requireSubstrings(t, cli.requireExit(1, "status", "--can-stop", "s1,s2,s3").stdout, "NOT safe")
	cli.requireExit(2, "status", "--can-stop", "s10")
	cli.requireExit(0, "status", "--site", "site-2")
	cli.requireExit(2, "status", "--site", "site-10")
	cli.requireExit(4, "get", "--last-known", "never written")

	cli.putValue("inspected", "\x1b[2Jpenicillin")
	inspection := cli.readReport(0, "inspect", "inspected")
	if len(inspection.Replicas) != len(cluster.Servers) || inspection.Vote.Outcome != "found" || inspection.Vote.Value != nil {
		t.Errorf("inspect reports %+v, expected 9 replicas and a vote without its value", inspection)
	}
	requireSubstrings(t, cli.requireExit(0, "inspect", "--values", "inspected").stdout, `"\x1b[2Jpenicillin"`)
	if outcome := cli.readReport(0, "inspect", "absent").Vote.Outcome; outcome != "not_found" {
		t.Errorf("the outcome for an absent record is %q, expected not_found", outcome)
	}
}

func checkWrongSecrets(t *testing.T, cli commandLine, cluster *devcluster.Cluster) {
	cli.putValue("secret", "value")
	original, err := envelope.LoadSecrets(filepath.Join(cluster.Directory, "secrets.toml"))
	requireNoError(t, err)
	otherValueKey := envelope.GenerateSecrets()
	otherValueKey.RecordIDSecret = original.RecordIDSecret
	configuration, err := os.ReadFile(cluster.ClientConfigPath())
	requireNoError(t, err)
	wrong := commandLine{t, filepath.Join(cluster.Directory, "wrong-client.toml")}
	requireNoError(t, os.WriteFile(wrong.configPath, bytes.Replace(configuration, []byte("secrets.toml"), []byte("wrong-secrets.toml"), 1), 0o600))

	for expectedText, secrets := range map[string]*envelope.Secrets{"secret does not match": envelope.GenerateSecrets(), "cannot be decrypted": otherValueKey} {
		content, err := secrets.Encode()
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(filepath.Join(cluster.Directory, "wrong-secrets.toml"), content, 0o600))
		requireSubstrings(t, wrong.requireExit(1, "get", "secret").stderr, expectedText)
		if secrets == otherValueKey {
			checkUndecryptableRecordsAreGaps(t, cluster, "wrong-secrets.toml")
		}
	}
}

// checkNoPlainText searches the servers' disks, every log and the metrics.
func checkNoPlainText(t *testing.T, cli commandLine, cluster *devcluster.Cluster) {
	const marker = "Xq7PatientMarker"
	cli.putValue(marker+"/cli", marker)
	requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodPut, marker, strings.Repeat(marker, 1000))
	requireGatewayStatus(t, cluster, http.StatusOK, http.MethodGet, marker, "")
	requireGatewayStatus(t, cluster, http.StatusNotFound, http.MethodGet, marker+"/absent", "")
	requireGatewayStatus(t, cluster, http.StatusBadRequest, http.MethodGet, marker+"%FF", "")
	requireGatewayStatus(t, cluster, http.StatusNoContent, http.MethodDelete, marker+"/cli", "")
	sendRequest(t, http.MethodGet, cluster.GatewayURL()+"/v1/records/"+marker, "wrong", "")
	if strings.Contains(scrapeMetrics(t, cluster), marker) {
		t.Error("the metrics contain a key")
	}
	for _, process := range cluster.ListProcesses() {
		requireNoError(t, process.Stop())
	}

	var searchedBytes int
	requireNoError(t, filepath.WalkDir(cluster.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if searchedBytes += len(content); bytes.Contains(content, []byte(marker)) {
			t.Errorf("%s contains a key or a value", path)
		}
		return err
	}))
	if minBytes := 7 * 1000 * len(marker); searchedBytes < minBytes {
		t.Errorf("searched %d bytes, expected at least the %d of the stored copies", searchedBytes, minBytes)
	}
}
