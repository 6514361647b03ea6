package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// blockedChartSource exports its patient 1, whom the test blocks, and patient 2, whom it does not.
type blockedChartSource struct {
	admin commandLine
	name  string
	day   int
}

// storedList has the entries of a list as they are stored, and whether it has the mark of an incomplete list.
type storedList struct {
	entries      string
	isIncomplete bool
}

func formatChartResources(patientID, family, version string) string {
	const format = `{"resourceType":"Patient","id":"%[1]s","name":[{"family":"%[2]s","given":["Ada"]}],"birthDate":"1980-02-03","telecom":[{"value":"%[3]s"}]}
{"resourceType":"AllergyIntolerance","id":"changed%[1]s","patient":{"reference":"Patient/%[1]s"},"code":{"text":"%[3]s"}}
{"resourceType":"AllergyIntolerance","id":"%[3]s-%[1]s","patient":{"reference":"Patient/%[1]s"},"code":{"text":"added"}}
{"resourceType":"MedicationRequest","id":"r%[1]s","status":"active","subject":{"reference":"Patient/%[1]s"},"medicationReference":{"reference":"Medication/m%[1]s"}}
{"resourceType":"Medication","id":"m%[1]s","code":{"text":"warfarin"},"batch":{"lotNumber":"%[3]s"}}
`
	return fmt.Sprintf(format, patientID, family, version)
}

// importExport imports a new version of every resource, which adds one allergy of each patient and deletes another.
func (s *blockedChartSource) importExport(expectedExitCode int, isComplete bool, family, chartID string) string {
	t := s.admin.t
	t.Helper()
	directory := t.TempDir()
	writeFile := func(name, text string) string {
		path := filepath.Join(directory, name)
		requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	formatDay := func(day int) string { return time.Date(2026, 1, day, 0, 0, 0, 0, time.UTC).Format(time.RFC3339) }
	s.day++
	version := fmt.Sprint("day", s.day)
	arguments := []string{
		"import", "--source", s.name, "--request", "$export", "--max-removals", "9", "--exported-at", formatDay(s.day),
		"--patient-map", writeFile("map.csv", "source_id,patient_id\n1,"+chartID+"\n2,"+s.name+"-unblocked\n"),
		writeFile("export.ndjson", formatChartResources("1", family, version)+formatChartResources("2", "Unblocked", version)),
	}
	if isComplete {
		arguments = append(arguments, "--complete")
	} else {
		const format = `{"resourceType":"Bundle","type":"transaction","entry":[{"request":{"method":"DELETE","url":"AllergyIntolerance/day%[1]d-1"}},` +
			`{"request":{"method":"DELETE","url":"AllergyIntolerance/day%[1]d-2"}}]}`
		arguments = append(arguments, "--since", formatDay(s.day-1), "--deleted", writeFile("deleted.ndjson", fmt.Sprintf(format, s.day-1)))
	}
	output := s.admin.requireExit(expectedExitCode, arguments...)
	requireSubstrings(t, s.admin.requireExit(0, "get", "Patient/"+s.name+"-unblocked/AllergyIntolerance").stdout, version+"-2")
	return output.stdout + output.stderr
}

// readCharts returns the lists by key.
func (s *blockedChartSource) readCharts(chartIDs ...string) map[string]storedList {
	lists := map[string]storedList{}
	for _, chartID := range chartIDs {
		for _, resourceType := range []string{"Patient", "AllergyIntolerance", "MedicationRequest"} {
			key := "Patient/" + chartID + "/" + resourceType
			var bundle struct{ Entry json.RawMessage }
			requireNoError(s.admin.t, json.Unmarshal([]byte(s.admin.requireExit(0, "get", "--allow-incomplete", key).stdout), &bundle))
			lists[key] = storedList{string(bundle.Entry), s.admin.run(nil, "get", key).exitCode == 6}
		}
	}
	return lists
}

// 0.6 listed-47
func TestImportChangesNoEntryOfABlockedChart(t *testing.T) {
	t.Parallel()
	cluster, _ := startClusterWithForgers(t, "forge")
	for name, cause := range map[string]struct{ family, chartSuffix string }{
		"renamed":  {"Other", "-bound"},
		"remapped": {"Bound", "-claimed"},
	} {
		t.Run(name, func(t *testing.T) {
			admin := commandLine{t, cluster.AdminConfigPath()}
			boundID, claimedID := name+"-bound", name+"-claimed"
			source, otherSource := &blockedChartSource{admin: admin, name: name}, &blockedChartSource{admin: admin, name: name + "-other"}
			source.importExport(0, true, "Bound", boundID)
			otherSource.importExport(0, true, "Stranger", claimedID)
			expected := source.readCharts(boundID, claimedID)
			for key, list := range expected {
				list.isIncomplete = strings.Contains(key, boundID) && !strings.HasSuffix(key, "/Patient")
				expected[key] = list
			}
			for _, isComplete := range []bool{false, true} {
				requireSubstrings(t, source.importExport(6, isComplete, cause.family, name+cause.chartSuffix), "conflict (identity)")
				for key, list := range source.readCharts(boundID, claimedID) {
					if list != expected[key] {
						t.Errorf("after the export of day %d, %s is %+v, expected %+v", source.day, key, list, expected[key])
					}
				}
			}
		})
	}
}
