package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// 0.6 user-5, 0.6 user-8 and 0.6 restore-7: a known patient's imported list is absent.
func TestMissingImportedListIsNoEmptyResult(t *testing.T) {
	t.Parallel()
	const (
		patient    = `{"resourceType":"Patient","id":"7","name":[{"text":"Ann Lee"}],"birthDate":"1950-01-02"}`
		allergy    = `{"resourceType":"AllergyIntolerance","id":"a","patient":{"reference":"Patient/7"},"code":{"text":"latex"}}`
		allergyKey = "Patient/7/AllergyIntolerance"
		patientKey = "Patient/7/Patient"
	)
	cluster, cli := startClusterWithForgers(t, "forge")
	admin := commandLine{t, cluster.AdminConfigPath()}
	token, err := cluster.ReadGatewayToken()
	requireNoError(t, err)
	requireResponse := func(method, path, body string, allowsIncomplete bool, expectedStatus int, expectedText string) {
		t.Helper()
		header := http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/fhir+json"}}
		if allowsIncomplete {
			header.Set("Maskstore-Allow-Incomplete", "true")
		}
		var output strings.Builder
		url := cluster.GatewayURL() + "/fhir/" + path
		status, _, err := streamRequestWithHeader(t.Context(), method, url, header, strings.NewReader(body), &output)
		if err != nil || status != expectedStatus || !strings.Contains(output.String(), expectedText) {
			t.Fatalf("%s %s: status %d, body %s, error %v; expected %d and %q",
				method, path, status, &output, err, expectedStatus, expectedText)
		}
	}
	requireSearch := func(resourceType string, expectedStatus int, expectedText string) {
		t.Helper()
		requireResponse(http.MethodGet, resourceType+"?patient=7", "", false, expectedStatus, expectedText)
	}
	exportPath := filepath.Join(t.TempDir(), "export.ndjson")
	requireNoError(t, os.WriteFile(exportPath, []byte(patient+"\n"+allergy+"\n"), 0o600))
	admin.requireExit(0, "import", "--source", "north", "--complete", exportPath)
	// 0.6 user-16
	requireSearch("Condition", http.StatusConflict, "--source NAME --empty-type Condition") // s2chart-10: it names no source
	requireResponse(http.MethodGet, "Condition?patient=7", "", true, http.StatusOK, `"severity":"warning"`)
	admin.requireExit(0, "import", "--source", "north", "--empty-type", "Condition")
	requireSearch("AllergyIntolerance", http.StatusOK, "latex")

	patientList := `{"resourceType":"Bundle","entry":[{"resource":` + patient + `}]}`
	cli.requireExit(0, "delete", allergyKey)
	cli.requireExit(0, "delete", patientKey)
	cli.putCorrection(patientKey, patientList)
	requireSearch("AllergyIntolerance", http.StatusConflict, "incomplete_list")
	requireResponse(http.MethodGet, "AllergyIntolerance?patient=7", "", true, http.StatusOK, `"severity":"warning"`)
	requireResponse(http.MethodPost, "AllergyIntolerance", allergy, false, http.StatusConflict, "incomplete_list")
	requireSearch("Condition", http.StatusOK, `"total":0`)
	cli.putValue(allergyKey, `{"resourceType":"Bundle"}`)
	requireSearch("AllergyIntolerance", http.StatusOK, `"total":0`)

	admin.requireExit(0, "erase", "--patient", "7", "--yes")
	requireSearch("AllergyIntolerance", http.StatusNotFound, "unknown_patient")
	requireSubstrings(t, cli.run(strings.NewReader(patientList), "put", "--correction", patientKey).stderr, "is erased")
}

// 0.6 user-9
func TestRevertKeepsTheMarkOfAList(t *testing.T) {
	h := startImportingHosts(t)
	h.importAllergy(h.admin, 0, "7", "latex")
	since := time.Now()
	h.workstation.putValue(importedListKey, "no Bundle")
	h.importAllergy(h.admin, 6, "7", "penicillin")
	h.admin.requireExit(0, "cert", "revoke", "ward-7")
	// A conflict is safe too: it leaves the marked value as it is.
	h.admin.run(nil, "revert", "--client", "ward-7", "--since", since.Format(time.RFC3339Nano))
	h.admin.requireExit(6, "get", importedListKey)
}
