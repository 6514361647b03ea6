package fhir

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"
)

const patientLine = `{"resourceType":"Patient","id":"1"}` + "\n"

// writeExport writes files, by name, and a manifest with members. It returns the manifest's path.
func writeExport(t *testing.T, members string, files map[string]string) string {
	contents := fstest.MapFS{"manifest.json": {Data: []byte("\ufeff" + `{"transactionTime":"2026-01-02T00:00:00Z",` + members + "}\r\n")}}
	for name, content := range files {
		contents[name] = &fstest.MapFile{Data: []byte(content)}
	}
	directory := t.TempDir()
	if err := os.CopyFS(directory, contents); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(directory, "manifest.json")
}

func readManifestExport(t *testing.T, members string, files map[string]string) (Export, error) {
	manifest, err := LoadManifest(writeExport(t, members, files), "")
	if err != nil {
		return Export{}, err
	}
	options := Options{Paths: manifest.Paths, DeletedPaths: manifest.DeletedPaths, ManifestFiles: manifest.Files}
	return ReadExport(t.Context(), options, func(Resource) error { return nil })
}

func TestManifestFindsItsLocalFiles(t *testing.T) {
	for fileURL, name := range map[string]string{
		"https://ehr.example/7/1.Patient.ndjson?signature=a/b":     "1.Patient.ndjson",
		"https://ehr.example/b/o/job%2FPatient-1.ndjson?alt=media": "Patient-1.ndjson.gz",
		"https://ehr.example/fhir/Binary/17":                       "17.ndjson",
		"https://ehr.example/my%20file":                            "output/my file",
		"parts/1.ndjson":                                           "parts/1.ndjson",
	} {
		path := writeExport(t, fmt.Sprintf(`"output":[{"url":%q}]`, fileURL), map[string]string{name: patientLine})
		manifest, err := LoadManifest(path, "")
		if expected := []string{filepath.Join(filepath.Dir(path), name)}; err != nil || !slices.Equal(manifest.Paths, expected) {
			t.Errorf("%s: paths = %q, error %v; expected %q", fileURL, manifest.Paths, err, expected)
		}
	}
}

func TestInvalidManifestNamesTheCause(t *testing.T) {
	files := map[string]string{
		"a": patientLine, "twice": patientLine, "twice.gz": patientLine, "empty": "",
		"error/outcome": `{"resourceType":"OperationOutcome","issue":[{"severity":"error"}]}`,
	}
	for members, expected := range map[string]string{
		`"output":[`:                              "expected the JSON body",
		`"outputs":[]`:                            "output is missing",
		`"output":[{"url":"b"}]`:                  "is missing; download",
		`"output":[{}]`:                           "expected a file in the manifest's directory",
		`"output":[{"url":"../a"}]`:               "expected a file in the manifest's directory",
		`"output":[{"url":"twice"}]`:              "remove one",
		`"output":[{"url":"empty"}]`:              "set its count in the manifest to 0",
		`"output":[{"url":"a","count":2}]`:        "has 1 resources, and its count in the manifest is 2",
		`"output":[{"url":"a","count":0}]`:        "its count in the manifest is 0",
		`"output":[{"url":"a","type":"Goal"}]`:    `type in the manifest is "Goal"`,
		`"output":[],"error":[{"url":"outcome"}]`: "the export is partial",
		// 0.6 reports-1
		`"output":[],"outcome":[{"url":"error/outcome"}]`: "the export is partial",
		`"output":[],"warnings":[{"url":"a"}]`:            `the member "warnings" is unknown`,
		`"output":[],"isPartial":true`:                    `the member "isPartial" is unknown`,
		// 0.6 reports-2
		`"output":[],"request":"?_since=2026-01-01T00:00:00Z&_end=2026-01-02"`:            `the parameter "_end" is unknown`,
		`"output":[],"request":"?_till=2026-01-01T00:00:00Z&_until=2026-01-01T00:00:00Z"`: "_until appears 2 times",
		`"output":[],"Deleted":[{"url":"b"}]`:                                             "deleted[0]",
		`"output":[],"link":[{"relation":"next"}]`:                                        "next page",
		`"output":[],"request":"?_elements=id"`:                                           "_elements",
		`"output":[],"request":"https://ehr.example/Patient/1/$export"`:                   "other patients",
		`"output":[],"request":"?patient=1"`:                                              "such as Patient/7",
		`"output":[],"request":"?_type=patient"`:                                          `_type has "patient"`,
		`"output":[],"request":"?_since=2026-01"`:                                         `_since is "2026-01"`,
		`"output":[{"url":"https://ehr.example/1/a"},{"url":"https://ehr.example/2/a"}]`:  "may have replaced the other",
		`"output":[]` + strings.Repeat(" ", maxManifestBytes):                             "more than 16777216 bytes",
	} {
		if _, err := readManifestExport(t, members, files); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.100s: error = %v, expected it to contain %q", members, err, expected)
		}
	}
}

func TestExportIsVerifiedOnlyIfEveryFileHasACountOrAChecksum(t *testing.T) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(patientLine))
	if err := errors.Join(err, writer.Close()); err != nil {
		t.Fatal(err)
	}
	files := map[string]string{"plain": patientLine, "compressed": compressed.String(), "empty": ""}
	for output, expected := range map[string]bool{
		`{"url":"plain","count":1},{"url":"compressed"},{"url":"empty","count":0}`: true,
		`{"url":"plain"},{"url":"compressed"}`:                                     false,
	} {
		if export, err := readManifestExport(t, `"output":[`+output+`]`, files); err != nil || export.IsVerified != expected {
			t.Errorf("%s: IsVerified = %t, error %v; expected %t", output, export.IsVerified, err, expected)
		}
	}
}

func TestRequestIsParsedWithOrWithoutEscapes(t *testing.T) {
	for _, query := range []string{
		"_outputFormat=application/fhir+ndjson&_type=Patient, Goal&_since=2026-01-01T02:00:00+02:00",
		"_type=Patient%2C+Goal&_since=2026-01-01T02%3A00%3A00.000%2B02%3A00",
		"_type=Patient&_type=Goal&_since=2026-01-01T00:00:00Z&_typeFilter=Goal%3Fcategory%3Ddietary",
	} {
		request, err := parseRequest("https://ehr.example/fhir/Group/1/$export?"+query, "")
		isExpected := slices.Equal(request.Types, []string{"Patient", "Goal"}) && !request.HasMutableFilter &&
			request.Since.Equal(time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC))
		if err != nil || !isExpected {
			t.Errorf("%s: request = %+v, error %v; expected two types since the start of 2026", query, request, err)
		}
	}
}

func TestSelectionDependsOnTheGroupAndTheTypesFilters(t *testing.T) {
	for operation, isWhole := range map[string]bool{
		"$export":                               true,
		"Patient/$export":                       true,
		"$export?_typeFilter=Flag?code=a,b":     true,
		"Group/1/%24export":                     false,
		"$export?_typeFilter=Flag?a=b,Goal?c=d": false,
	} {
		request, err := parseRequest("https://ehr.example/FHIR/R4/"+operation, "")
		if actual := request.HashSelection("Goal") == (Request{}).HashSelection("Goal"); err != nil || actual != isWhole {
			t.Errorf("%s selects every Goal: %t, error %v; expected %t", operation, actual, err, isWhole)
		}
	}
}

// 0.6 reports-2
func TestKnownMembersAndParametersAreAccepted(t *testing.T) {
	const members = `"output":[],"requiresAccessToken":true,"outcome":[],"extension":{"a":1},"message":"done","other":null,` +
		`"request":"https://ehr.example/$export?_outputFormat=ndjson&_container=a&_till=2026-01-01T00:00:00Z"`
	manifest, err := LoadManifest(writeExport(t, members, nil), "")
	if expected := time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC); err != nil || !manifest.Request.Until.Equal(expected) {
		t.Errorf("Until = %v, error %v; expected %v", manifest.Request.Until, err, expected)
	}
}

// s1client-8
func TestEverySpellingOfARequestsPathSelectsAlike(t *testing.T) {
	expected := Request{groupID: "1"}.HashSelection("Flag")
	for _, path := range []string{"Group/1/$export/", "Group/1//$export", "group/1/$export", "Group/1/_history/2/$export"} {
		if request, err := parseRequest("https://ehr.example/fhir/"+path, ""); err != nil || request.HashSelection("Flag") != expected {
			t.Errorf("%s gives %+v, error %v; expected the Group 1", path, request, err)
		}
	}
	for _, path := range []string{
		"Patient/1/$export/", "Patient/a%20b/$export", "Patient%2F1/$export", "Encounter/1/$export", "Patient/1/$everything",
		"Patient/1", "Group/$export",
	} {
		if request, err := parseRequest("https://ehr.example/fhir/"+path, ""); err == nil {
			t.Errorf("%s gives %+v, expected an error", path, request)
		}
	}
}
