package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

func TestSearchWithoutAMatchNeedsProofAfterThePatientsOmission(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "s3late-2", `status 200, body .*"total":0`, func(t *testing.T) {
		admin, _, requireResponse := startFHIRCluster(t)
		importLines := func(day, lines string, flags ...string) {
			path := filepath.Join(t.TempDir(), "export.ndjson")
			requireNoError(t, os.WriteFile(path, []byte(lines), 0o600))
			arguments := []string{"import", "--source", "north", "--complete", "--exported-at", "2026-01-0" + day + "T00:00:00Z", path}
			admin.requireExit(0, append(arguments, flags...)...)
		}
		const (
			omitted   = `{"resourceType":"Patient","id":"7"}` + "\n"
			remaining = `{"resourceType":"Patient","id":"8"}` + "\n"
			allergy   = `{"resourceType":"AllergyIntolerance","id":"a","patient":{"reference":"Patient/7"},"category":["food"]}` + "\n"
		)
		importLines("1", omitted+remaining+allergy)
		importLines("2", remaining, "--type", "Patient", "--max-removals", "1")
		requireResponse(http.MethodGet, "AllergyIntolerance?patient=7&category=medication", "", http.StatusNotFound, "unknown_patient")
	})
}
