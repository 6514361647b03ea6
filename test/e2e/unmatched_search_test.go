package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

// s3chart-2: south's export of allergies precedes the patient, so only north's are known.
func TestSearchWithoutAMatchNeedsTheProofOfAnEmptyList(t *testing.T) {
	t.Parallel()
	admin, _, requireResponse := startFHIRCluster(t)
	importLines := func(source, day, lines string, flags ...string) {
		path := filepath.Join(t.TempDir(), "export.ndjson")
		requireNoError(t, os.WriteFile(path, []byte(lines), 0o600))
		arguments := []string{"import", "--source", source, "--shared-patient-ids", "--complete", "--exported-at", "2026-01-0" + day + "T00:00:00Z", path}
		admin.requireExit(0, append(arguments, flags...)...)
	}
	formatAllergy := func(patientID, category string) string {
		return `{"resourceType":"AllergyIntolerance","id":"` + patientID + `","patient":{"reference":"Patient/` + patientID + `"},"category":["` + category + `"]}` + "\n"
	}
	const patient = `{"resourceType":"Patient","id":"7","name":[{"family":"Byron","given":["Ada"]}],"birthDate":"1950-01-02"}` + "\n"
	const search = "AllergyIntolerance?patient=7&category="
	importLines("north", "1", patient+formatAllergy("7", "environment"))
	requireResponse(http.MethodGet, search+"medication", "", http.StatusOK, `"total":0`)
	importLines("south", "1", formatAllergy("8", "food"))
	importLines("south", "2", patient, "--type", "Patient")
	requireResponse(http.MethodGet, search+"medication", "", http.StatusConflict, "incomplete_list")
	requireResponse(http.MethodGet, search+"environment", "", http.StatusConflict, "incomplete_list")
	importLines("south", "3", formatAllergy("8", "food")+formatAllergy("7", "medication"), "--type", "AllergyIntolerance")
	requireResponse(http.MethodGet, search+"medication", "", http.StatusOK, `"total":1`)
	requireResponse(http.MethodGet, search+"food", "", http.StatusOK, `"total":0`)
}
