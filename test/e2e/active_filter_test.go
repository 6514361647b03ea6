package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// s4client-8, s4client-13
func TestFilterOnActiveProvesOnlySearchesForThatStatus(t *testing.T) {
	t.Parallel()
	cluster, _ := startClusterWithForgers(t, "forge")
	directory := t.TempDir()
	for name, text := range map[string]string{
		"export.ndjson": `{"resourceType":"Patient","id":"7","name":[{"text":"Ann Lee"}],"birthDate":"1950-01-02"}
{"resourceType":"Condition","id":"c","subject":{"reference":"Patient/7"},"clinicalStatus":{"coding":[{"code":"active"}]}}`,
		"manifest.json": `{"transactionTime":"2026-01-01T00:00:00Z","output":[{"url":"export.ndjson"}],` +
			`"request":"https://ehr.example/$export?_type=Patient,Condition,MedicationRequest&_typeFilter=` +
			`Condition%3Fclinical-status%3Dactive,MedicationRequest%3Fstatus%3Dactive,MedicationRequest%3Fstatus%3Ddraft"}`,
	} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	admin := commandLine{t, cluster.AdminConfigPath()}
	admin.requireExit(0, "import", "--source", "north", "--complete", "--manifest", filepath.Join(directory, "manifest.json"))
	token, err := cluster.ReadGatewayToken()
	requireNoError(t, err)
	for query, expectedStatus := range map[string]int{
		"MedicationRequest?status=active":         http.StatusOK,
		"MedicationRequest?status=active,on-hold": http.StatusConflict,
		"MedicationRequest?status:not=active":     http.StatusConflict,
		"MedicationRequest?intent=order":          http.StatusConflict,
		"Condition?clinical-status=active&code=x": http.StatusOK,
		"Condition?clinical-status=relapse":       http.StatusConflict,
	} {
		var output strings.Builder
		url, header := cluster.GatewayURL()+"/fhir/"+query+"&patient=7", http.Header{"Authorization": {"Bearer " + token}}
		status, _, err := streamRequestWithHeader(t.Context(), http.MethodGet, url, header, strings.NewReader(""), &output)
		if err != nil || status != expectedStatus {
			t.Errorf("%s: status %d, body %s, error %v; expected %d", query, status, &output, err, expectedStatus)
		}
	}
}
