package e2e

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
)

func TestListingsAndWatchesBesideLiars(t *testing.T) {
	t.Parallel()
	for _, behavior := range []string{"forge", "not-found"} {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			cluster, cli := startClusterWithForgers(t, behavior)
			checkListings(t, cli, cluster)
			checkWatches(t, cli, cluster)
		})
	}
}

func checkListings(t *testing.T, cli commandLine, cluster *devcluster.Cluster) {
	for _, key := range []string{"Patient/7/Patient", "Patient/7/Condition", "Patient/7/Flag", "Patient/7/a\nb", "Patient/70/Goal"} {
		cli.putValue(key, "{}")
	}
	token, err := cluster.ReadGatewayToken()
	requireNoError(t, err)
	checkChart := func(expectedCount int) {
		t.Helper()
		_, body := sendRequest(t, http.MethodGet, cluster.GatewayURL()+"/v1/charts/7", token, "")
		if !strings.HasPrefix(body, `{"complete":true,`) || strings.Count(body, `"size":2}`) != expectedCount {
			t.Errorf("the chart is %s, expected a complete one with %d records", body, expectedCount)
		}
	}
	checkChart(3)
	cli.requireExit(0, "delete", "Patient/7/Flag")
	checkChart(2)

	admin := commandLine{t, cluster.AdminConfigPath()}
	const chartKeys = "Patient/7/Condition\nPatient/7/Patient\n"
	if actual := cli.requireExit(0, "list", "--patient", "7").stdout; actual != chartKeys {
		t.Errorf("list --patient printed %q, expected %q", actual, chartKeys)
	}
	if actual, expected := admin.requireExit(0, "list", "--prefix", "Patient/7/").stdout, chartKeys+`"Patient/7/a\nb"`+"\n"; actual != expected {
		t.Errorf("list --prefix printed %q, expected %q", actual, expected)
	}
	requireSubstrings(t, cli.requireExit(0, "list", "--patient", "70", "--json").stdout, `{"key":"Patient/70/Goal","version":"1-`)
	requireSubstrings(t, cli.requireExit(1, "list", "--prefix", "").stderr, "use admin.toml")
	cli.requireExit(3, "list", "--patient", "8")
	cli.requireExit(2, "list", "--patient", "")
	cli.requireExit(2, "list")
}

func checkWatches(t *testing.T, cli commandLine, cluster *devcluster.Cluster) {
	watcher := cli.newCommand("watch", "note")
	output, err := watcher.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, watcher.Start())
	t.Cleanup(func() { _ = watcher.Wait() }) // The end of the test's context has killed it.
	lines := bufio.NewScanner(output)
	requireLine := func(expectedState string) (version string) {
		t.Helper()
		lines.Scan()
		version, state, _ := strings.Cut(lines.Text(), " ")
		if state != expectedState {
			t.Fatalf("watch printed %q, expected a version and %q", lines.Text(), expectedState)
		}
		return version
	}
	absence := requireLine("not_found")

	token, err := cluster.ReadGatewayToken()
	requireNoError(t, err)
	responses := make(chan string, 1)
	go func() {
		var body strings.Builder
		header := http.Header{"Authorization": {"Bearer " + token}, "If-None-Match": {`"absent-` + absence + `"`}, "Prefer": {"wait=120"}}
		status, eTag, err := streamRequestWithHeader(t.Context(), http.MethodGet, cluster.GatewayURL()+"/v1/watch/note", header, nil, &body)
		responses <- fmt.Sprintf("%d %s %s %v", status, eTag, &body, err)
	}()
	cli.putValue("note", "latex")
	version := requireLine("found `latex`")
	if actual, expected := <-responses, `200 "`+version+`" latex <nil>`; actual != expected {
		t.Errorf("the HTTP watch got %s, expected %s", actual, expected)
	}
	requireSubstrings(t, cli.requireExit(0, "watch", "--after", absence, "--once", "--json", "note").stdout, version, `"value":"bGF0ZXg="`)

	// The gateway now has the metadata of that version, which must not outlive it.
	requireGatewayStatus(t, cluster, http.StatusNotModified, http.MethodGet, "note", "", "If-None-Match", `"`+version+`"`)
	cli.putValue("note", "peanut")
	requireSubstrings(t, requireGatewayStatus(t, cluster, http.StatusOK, http.MethodGet, "note", "", "If-None-Match", `"`+version+`"`), "peanut")
	cli.requireExit(0, "delete", "note")
	requireGatewayStatus(t, cluster, http.StatusNotFound, http.MethodHead, "note", "")
}

func checkUndecryptableRecordsAreGaps(t *testing.T, cluster *devcluster.Cluster, secretsFileName string) {
	configuration, err := os.ReadFile(cluster.AdminConfigPath())
	requireNoError(t, err)
	admin := commandLine{t, filepath.Join(cluster.Directory, "wrong-admin.toml")}
	requireNoError(t, os.WriteFile(admin.configPath, []byte(strings.Replace(string(configuration), "secrets.toml", secretsFileName, 1)), 0o600))
	requireSubstrings(t, admin.requireExit(6, "list", "--prefix", "none").stderr, "omitted unreadable record", "cannot be decrypted")
}
