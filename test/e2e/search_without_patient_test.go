package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

// s3late-2
func TestSearchWithoutAMatchOrAPatientNeedsTheProofOfTheListsSources(t *testing.T) {
	t.Parallel()
	admin, _, requireResponse := startFHIRCluster(t)
	importLines := func(day, lines string, flags ...string) {
		path := filepath.Join(t.TempDir(), "export.ndjson")
		requireNoError(t, os.WriteFile(path, []byte(lines), 0o600))
		arguments := []string{"import", "--source", "north", "--exported-at", "2026-01-0" + day + "T00:00:00Z", path}
		admin.requireExit(0, append(arguments, flags...)...)
	}
	const (
		omitted   = `{"resourceType":"Patient","id":"7"}` + "\n"
		remaining = `{"resourceType":"Patient","id":"8"}` + "\n"
		allergy   = `{"resourceType":"AllergyIntolerance","id":"a","patient":{"reference":"Patient/7"},"category":["food"]}` + "\n"
		search    = "AllergyIntolerance?patient=7&category="
	)
	importLines("1", allergy, "--allow-gap")
	requireResponse(http.MethodGet, search+"medication", "", http.StatusConflict, "incomplete_list")
	importLines("2", allergy, "--complete")
	requireResponse(http.MethodGet, search+"medication", "", http.StatusOK, `"total":0`)
	importLines("3", omitted+remaining+allergy, "--complete")
	importLines("4", remaining, "--complete", "--type", "Patient", "--max-removals", "1")
	requireResponse(http.MethodGet, search+"medication", "", http.StatusConflict, "incomplete_list")
	requireResponse(http.MethodGet, search+"food", "", http.StatusConflict, "incomplete_list")
}
