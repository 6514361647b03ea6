package e2e

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore"
)

const fixedPersonExport = `{"resourceType":"Patient","id":"1","name":[{"family":"Sample","given":["Ada"]}],"birthDate":"1940-01-01"}
{"resourceType":"AllergyIntolerance","id":"a","patient":{"reference":"Patient/1"},"code":{"text":"soy"}}`

func (c editedCluster) importFixedPerson(allergy, exportedAt string) {
	path := filepath.Join(c.t.TempDir(), "export.ndjson")
	requireNoError(c.t, os.WriteFile(path, []byte(strings.Replace(fixedPersonExport, "soy", allergy, 1)), 0o600))
	c.cli.requireExit(0, "import", "--source", "north", "--complete", "--exported-at", exportedAt, path)
}

func formatPatientPatch(member, value string) string {
	return `[{"op":"test","path":"/entry/0/resource/id","value":"1"},` +
		`{"op":"add","path":"/entry/0/resource/` + member + `","value":` + value + `}]`
}

func TestNoInterfaceChangesAChartsPersonWithoutACorrection(t *testing.T) {
	c, _ := startArchivedCluster(t)
	const key = "Patient/1/Patient"
	c.importFixedPerson("soy", "2024-01-01T00:00:00Z")
	ada, _ := c.client.Get(t.Context(), key)
	ben, renaming := []byte(strings.Replace(string(ada.Value), "Ada", "Ben", 1)), formatPatientPatch("name", `[{"text":"Ben"}]`)
	requireRefusal := func(_ any, err error) {
		t.Helper()
		if !errors.Is(err, maskstore.ErrPersonChange) {
			t.Errorf("error = %v, expected ErrPersonChange", err)
		}
	}
	requireRefusal(c.client.Put(t.Context(), key, ben))
	requireRefusal(c.client.PutIf(t.Context(), key, ada.Version, ben))
	requireRefusal(c.client.Patch(t.Context(), key, []byte(renaming)))
	requireRefusal(c.client.Update(t.Context(), key, func(current []byte, _ bool) ([]byte, error) {
		copy(current, ben)
		return current, nil
	}))
	if result := c.cli.run(strings.NewReader(renaming), "patch", key); result.exitCode != 2 || !strings.Contains(result.stderr, "--correction") {
		t.Errorf("patch has exit code %d and the output %q, expected 2 and the flag", result.exitCode, result.stderr)
	}
	path, requestID := url.PathEscape(key), []string{"Idempotency-Key", "renaming"}
	refusal := requireGatewayStatus(t, c.Cluster, http.StatusUnprocessableEntity, http.MethodPut, path, string(ben), requestID...)
	requireSubstrings(t, refusal, "person_change", "Maskstore-Correction")
	if current, _ := c.client.Get(t.Context(), key); current.Version != ada.Version {
		t.Fatalf("the Patient is %s, expected no change", current.Value)
	}

	_, err := c.client.Patch(t.Context(), key, []byte(formatPatientPatch("telecom", `[{"value":"555-0100"}]`)))
	requireNoError(t, err)
	requireGatewayStatus(t, c.Cluster, http.StatusNoContent, http.MethodPut, path, string(ben),
		append(requestID, "Maskstore-Correction", "true")...)
	_, err = c.client.Delete(t.Context(), key)
	requireNoError(t, err)
	requireRefusal(c.client.Put(t.Context(), key, ada.Value))
	c.cli.putCorrection(key, string(ada.Value))
}

func TestClosedChartIsWithheldAndStaysClosed(t *testing.T) {
	c, f := startArchivedCluster(t)
	const listKey, noteKey = "Patient/1/AllergyIntolerance", "Patient/1/note"
	c.importFixedPerson("soy", "2024-01-01T00:00:00Z")
	earlier := f.putArchivedValue(noteKey, "earlier")
	c.cli.putValue(noteKey, "current")
	c.cli.putValue("Patient/11/note", "other")
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.cli.requireExit(0, "export", backupPath)
	requireSubstrings(t, c.cli.requireExit(1, "close-chart", "2", "--yes").stderr, "no record")
	requireSubstrings(t, commandLine{t, c.ClientConfigPath()}.requireExit(1, "close-chart", "1", "--yes").stderr, "admin.toml")
	requireSubstrings(t, c.cli.requireExit(2, "close-chart", "1").stdout, `would close "`+noteKey)
	c.cli.requireValue(noteKey, "current")
	c.cli.requireExit(0, "close-chart", "1", "--yes")

	requireClosed := func(_ any, err error) {
		t.Helper()
		if !errors.Is(err, maskstore.ErrClosed) {
			t.Errorf("error = %v, expected ErrClosed", err)
		}
	}
	for _, step := range []func(){
		func() { c.cli.requireExit(0, "close-chart", "1", "--yes") },
		func() { c.importFixedPerson("latex", "2024-01-02T00:00:00Z") },
		func() { c.cli.run(nil, "import", "undo", "north-2") },
		func() { c.cli.run(nil, "restore", "--overwrite", backupPath) },
	} {
		step()
		for _, key := range []string{listKey, noteKey, "Patient/1/Patient", "Patient/1/Condition"} {
			requireClosed(c.client.Get(t.Context(), key))
			requireClosed(c.client.Put(t.Context(), key, []byte("{}")))
			requireClosed(c.client.Delete(t.Context(), key))
			requireClosed(c.client.Patch(t.Context(), key, []byte(`[{"op":"add","path":"/a","value":1}]`)))
			requireClosed(c.client.History(t.Context(), maskstore.HistoryRequest{Key: key}))
			body := requireGatewayStatus(t, c.Cluster, http.StatusGone, http.MethodGet, url.PathEscape(key), "",
				"Maskstore-Allow-Incomplete", "true")
			requireSubstrings(t, body, "chart_closed")
		}
		requireClosed(c.client.GetVersion(t.Context(), noteKey, earlier))
		requireClosed(c.client.GetLastKnown(t.Context(), noteKey))
		requireClosed(c.client.ListChart(t.Context(), "1"))
	}
	for record, err := range c.client.Watch(t.Context(), listKey, maskstore.Version{}) {
		requireClosed(record, err)
	}
	c.cli.requireValue("Patient/11/note", "other")
	requireSubstrings(t, c.cli.requireExit(0, "get", "--allow-incomplete", listKey).stdout, "soy")
	requireSubstrings(t, c.cli.requireExit(0, "get", "--version", earlier.String(), noteKey).stdout, "earlier")
	c.cli.requireExit(0, "erase", "--patient", "1", "--yes")
	c.cli.requireExit(3, "get", listKey)
}

func (c commandLine) putCorrection(key, value string) {
	c.t.Helper()
	if result := c.run(strings.NewReader(value), "put", "--correction", key); result.exitCode != 0 {
		c.t.Fatalf("put --correction has exit code %d: %s", result.exitCode, result.stderr)
	}
}

// A hot record's writers apply each other's patches in batches. Neither the guard nor an erasure may be lost there.
func TestHotPatientKeepsItsPersonUntilItIsErased(t *testing.T) {
	c, _ := startArchivedCluster(t)
	const key, writerCount = "Patient/1/Patient", 24
	c.cli.putValue(key, `{"resourceType":"Bundle","entry":[{"resource":{"resourceType":"Patient","id":"1","gender":"female"}}]}`)
	var writers sync.WaitGroup
	var appliedCount, refusedCount atomic.Int64
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer writers.Wait()
	defer cancel()
	for index := range writerCount {
		writers.Go(func() {
			for round := index; ctx.Err() == nil; round++ {
				member := []string{"language", "gender"}[round%2]
				_, err := c.client.Patch(ctx, key, []byte(formatPatientPatch(member, `"other"`)))
				switch {
				case errors.Is(err, maskstore.ErrErased):
					return
				case errors.Is(err, maskstore.ErrPersonChange) && member == "gender":
					refusedCount.Add(1)
				case err == nil && member == "language":
					appliedCount.Add(1)
				case !errors.Is(err, maskstore.ErrUnavailable) && !errors.Is(err, maskstore.ErrOutcomeUnknown):
					t.Errorf("the patch of %s returned %v", member, err)
					return
				}
			}
		})
	}
	waitUntil(t, "patches are applied and refused", func() bool { return min(appliedCount.Load(), refusedCount.Load()) > 4*writerCount })
	requireSubstrings(t, c.cli.requireExit(0, "get", key).stdout, `"gender":"female"`)
	c.cli.requireExit(0, "erase", "--patient", "1", "--yes")
	writers.Wait()
	requireNoError(t, ctx.Err())
	c.cli.requireExit(3, "get", key)
}
