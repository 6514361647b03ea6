package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/util/rawjson"
)

// responseChecker sends a request to the FHIR API, checks the response, and returns its body.
type responseChecker func(method, path, body string, expectedStatus int, expectedText string) string

func startFHIRCluster(t *testing.T) (admin, cli commandLine, requireResponse responseChecker) {
	cluster, cli := startClusterWithForgers(t, "forge")
	token, err := cluster.ReadGatewayToken()
	requireNoError(t, err)
	return commandLine{t, cluster.AdminConfigPath()}, cli, func(method, path, body string, expectedStatus int, expectedText string) string {
		t.Helper()
		header := http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/fhir+json"}}
		var output strings.Builder
		url := cluster.GatewayURL() + "/fhir/" + path
		status, _, err := streamRequestWithHeader(t.Context(), method, url, header, strings.NewReader(body), &output)
		if err != nil || status != expectedStatus || !strings.Contains(output.String(), expectedText) {
			t.Errorf("%s %s: status %d, body %s, error %v; expected %d and %q", method, path, status, &output, err, expectedStatus, expectedText)
		}
		return output.String()
	}
}

// s3client-13
func TestImportKeepsADecimalThatAnUpdateHasAdded(t *testing.T) {
	t.Parallel()
	admin, _, requireResponse := startFHIRCluster(t)
	importCondition := func(day, expectedExit int) {
		const format = `{"resourceType":"Condition","id":"c","subject":{"reference":"Patient/7"},"onsetAge":{"value":5},"code":{"text":"v%d"}}`
		path := filepath.Join(t.TempDir(), "export.ndjson")
		requireNoError(t, os.WriteFile(path, fmt.Appendf(nil, format, day), 0o600))
		admin.requireExit(expectedExit, "import", "--source", "north", "--complete", "--exported-at", fmt.Sprintf("2026-01-0%dT00:00:00Z", day), path)
	}
	importCondition(1, 0)
	bundle := requireResponse(http.MethodGet, "Condition?patient=7", "", http.StatusOK, `"value":5}`)
	served := rawjson.FindValue(rawjson.SplitArray(rawjson.FindValue([]byte(bundle), "entry"))[0], "resource")
	path := "Condition/" + rawjson.SplitObject(served).GetString("id")
	requireResponse(http.MethodPut, path, strings.Replace(string(served), `"value":5}`, `"value":5.0}`, 1), http.StatusOK, `"value":5.0}`)
	importCondition(2, 6)
}

// s3client-1, s3client-9, s3client-11 and s3client-16
func TestListThatHasLostItsImportedEntriesIsNoAnswer(t *testing.T) {
	t.Parallel()
	admin, cli, requireResponse := startFHIRCluster(t)
	requireAllergies := func(patientID string, expectedStatus int, expectedText string) {
		t.Helper()
		requireResponse(http.MethodGet, "AllergyIntolerance?patient="+patientID, "", expectedStatus, expectedText)
	}
	formatPatient := func(id string) string {
		return fmt.Sprintf(`{"resourceType":"Patient","id":%q,"name":[{"family":"Lee","given":["Ann"]}],"birthDate":"1950-01-02"}`, id)
	}
	formatAllergy := func(patientID, text string) string {
		const format = `{"resourceType":"AllergyIntolerance","id":"%s-%s","patient":{"reference":"Patient/%[1]s"},"code":{"text":%[2]q}}`
		return fmt.Sprintf(format, patientID, text)
	}
	formatBundle := func(resource string) string {
		return `{"resourceType":"Bundle","entry":[{"resource":` + resource + `}]}`
	}
	importLines := func(source string, expectedExit int, lines ...string) {
		t.Helper()
		path := filepath.Join(t.TempDir(), "export.ndjson")
		requireNoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
		exportedAt := fmt.Sprintf("2026-01-%02dT00:00:00Z", 20-len(lines)) // Each export is shorter than the last.
		admin.requireExit(expectedExit, "import", "--source", source, "--shared-patient-ids", "--complete", "--max-removals", "100",
			"--exported-at", exportedAt, path)
	}
	var lines []string
	for _, id := range []string{"deleted", "cured", "created", "stored", "redacted"} {
		lines = append(lines, formatAllergy(id, "penicillin"), formatPatient(id))
	}
	importLines("north", 0, lines...)

	cli.putValue("Patient/own/Patient", formatBundle(formatPatient("own")))
	requireAllergies("own", http.StatusOK, `"total":0`)
	requireResponse(http.MethodPost, "AllergyIntolerance", formatAllergy("own", "latex"), http.StatusCreated, "")
	requireAllergies("own", http.StatusOK, `"total":1`)

	const condition = `{"resourceType":"Condition","subject":{"reference":"Patient/cured"},"code":{"text":"asthma"}}`
	created := requireResponse(http.MethodPost, "Condition", condition, http.StatusCreated, "")
	requireResponse(http.MethodGet, "Condition/"+rawjson.SplitObject([]byte(created)).GetString("id"), "", http.StatusOK, "asthma")
	requireResponse(http.MethodGet, "Condition?patient=cured", "", http.StatusConflict, "--empty-type")

	requireResponse(http.MethodPost, "AllergyIntolerance", formatAllergy("created", "latex"), http.StatusCreated, "")
	const redacted = `{"resourceType":"Patient","id":"redacted","meta":{"security":[{"code":"REDACTED"}]}}`
	importLines("north", 6, lines[0], lines[1], formatPatient("cured"), redacted)
	cli.putCorrection("Patient/stored/Patient", formatBundle(formatPatient("stored")))
	requireAllergies("cured", http.StatusOK, `"total":0`)
	for _, id := range []string{"created", "stored", "redacted"} {
		requireAllergies(id, http.StatusConflict, "incomplete_list")
	}
	cli.putValue("Patient/stored/AllergyIntolerance", `{"resourceType":"Bundle"}`)
	requireAllergies("stored", http.StatusConflict, "incomplete_list") // No write of a client grants coverage.

	cli.requireExit(0, "delete", "Patient/deleted/AllergyIntolerance")
	importLines("south", 0, formatPatient("deleted"), formatAllergy("deleted", "latex"))
	requireAllergies("deleted", http.StatusConflict, "incomplete_list")
	admin.requireExit(0, "import", "undo", "south-1")
	requireAllergies("deleted", http.StatusConflict, "incomplete_list")
	cli.putValue("Patient/deleted/AllergyIntolerance", `{"resourceType":"Bundle"}`)
	requireAllergies("deleted", http.StatusOK, `"total":0`)
}
