package plan

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/protocol/wire"
)

func formatAllergy(id, reference string) string {
	return fmt.Sprintf(`{"resourceType":"AllergyIntolerance","id":%q,"patient":{"reference":%q}}`, id, reference)
}

func formatBundle(resources ...string) string {
	var entries []string
	for _, resource := range resources {
		name := fhir.ParseBundle([]byte(`{"resourceType":"Bundle","entry":[{"resource":` + resource + `}]}`)).Entries[0].GetDescription().Name
		entries = append(entries, fmt.Sprintf(`{"fullUrl":"https://maskstore.invalid/north/%s","resource":%s}`, name, resource))
	}
	return `{"resourceType":"Bundle","type":"collection","entry":[` + strings.Join(entries, ",") + `]}`
}

func compressText(t *testing.T, text string) string {
	t.Helper()
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(text))
	if err := errors.Join(err, writer.Close()); err != nil {
		t.Fatal(err)
	}
	return compressed.String()
}

// loadContents writes each content to the file <index>.ndjson and returns the records of them all.
func loadContents(t *testing.T, options Options, contents ...string) (map[string]string, Summary, error) {
	t.Helper()
	directory := t.TempDir()
	var paths []string
	for index, content := range contents {
		paths = append(paths, filepath.Join(directory, fmt.Sprintf("%d.ndjson", index)))
		if err := os.WriteFile(paths[index], []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	options.Source, options.Paths = "north", paths
	p, err := Load(t.Context(), options)
	if err != nil {
		return nil, Summary{}, err
	}
	defer p.Close()
	if _, err := p.DecideChanges(t.Context(), History{Export: order.Export{Sequence: 1}}); err != nil {
		t.Fatal(err)
	}
	records := map[string]string{}
	err = p.VisitLists(t.Context(), func(list List) error {
		if record := merge.ApplyChanges(merge.Input{Source: merge.Source{Name: "north"}, Key: list.Key, Changes: list.Changes, Checks: list.Checks}).Record; record != nil {
			if _, isRepeated := records[list.Key]; isRepeated || !json.Valid(record.Value) {
				t.Errorf("record %s is repeated or is invalid JSON", list.Key)
			}
			records[list.Key] = string(record.Value)
		}
		return nil
	})
	return records, p.Summary, err
}

func checkRecords(t *testing.T, expected map[string]string, options Options, contents ...string) Summary {
	t.Helper()
	records, summary, err := loadContents(t, options, contents...)
	if err != nil {
		t.Fatal(err)
	}
	if !maps.Equal(records, expected) || summary.RecordCount != int64(len(expected)) {
		t.Fatalf("records = %.300q with summary %+v, expected %.300q", records, summary, expected)
	}
	return summary
}

func checkProblems(t *testing.T, err error, expectedTexts ...string) {
	t.Helper()
	if _, ok := errors.AsType[*fhir.InputError](err); !ok {
		t.Fatalf("error = %v, expected an InputError", err)
	}
	for _, text := range expectedTexts {
		if !strings.Contains(err.Error(), text) {
			t.Errorf("error = %v, expected it to contain %q", err, text)
		}
	}
}

func TestScatteredLinesAreGroupedThroughSpillFiles(t *testing.T) {
	expected := map[string]string{}
	var lines []string
	for patient := range 300 {
		var resources []string
		for index := range 1 + patient%7 {
			resources = append(resources, formatAllergy(fmt.Sprintf("a%d-%d", patient, index), fmt.Sprint("Patient/", patient)))
		}
		expected[fmt.Sprintf("Patient/%d/AllergyIntolerance", patient)] = formatBundle(resources...)
		lines = append(lines, resources...)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, sortBufferBytes := range []int{0, 20_000} {
		random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
		summary := checkRecords(t, expected, Options{SortBufferBytes: sortBufferBytes},
			strings.Join(lines[:500], "\n"), compressText(t, strings.Join(lines[500:], "\n")))
		if summary.ResourceCount != int64(len(lines)) {
			t.Errorf("ResourceCount = %d, expected %d", summary.ResourceCount, len(lines))
		}
	}
}

func TestSavedFormsGiveTheSameBytes(t *testing.T) {
	first := `{"resourceType":"Observation", "id":"1","subject":{"reference":"Patient/p"},"value":1.0,"note":"é <b> \u00e9"}`
	second := `{"subject":{"reference":"Patient\/p"},"id":"2","resourceType":"Observation","value":1e2}`
	clean := first + "\n" + second + "\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	if err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]string{
		"clean":              clean,
		"no final newline":   first + "\n" + second,
		"byte order mark":    "\ufeff" + clean,
		"concatenated marks": "\ufeff" + first + "\n\ufeff" + second,
		"CRLF":               first + "\r\n" + second + "\r\n",
		"blank lines":        "\n \t\n" + first + " \n\r\n\n" + second + "\n\n",
		"UTF-16":             utf16,
		"gzip with mark":     compressText(t, "\ufeff"+clean),
		"two gzip members":   compressText(t, first+"\n") + compressText(t, second),
	} {
		t.Run(name, func(t *testing.T) {
			checkRecords(t, map[string]string{"Patient/p/Observation": formatBundle(first, second)}, Options{}, content)
		})
	}
}

func TestPatientIsFound(t *testing.T) {
	for line, resourceType := range map[string]string{
		`{"resourceType":"Patient","id":"p"}`:                                                                                              "Patient",
		`{"resourceType":"Coverage","beneficiary":{"reference":"Patient/p"}}`:                                                              "Coverage",
		`{"resourceType":"Task","for":{"reference":"Patient/p"}}`:                                                                          "Task",
		`{"resourceType":"Account","subject":[{"reference":"Patient/p"}]}`:                                                                 "Account",
		`{"resourceType":"Device","patient":{"reference":"Patient/p"}}`:                                                                    "Device",
		`{"resourceType":"Goal","contained":[{"patient":{"reference":"Patient/q"}}],"subject":{"reference":"Patient/p"}}`:                  "Goal",
		`{"resourceType":"Appointment","participant":[{"actor":{"reference":"Practitioner?name=x"}},{"actor":{"reference":"Patient/p"}}]}`: "Appointment",
		`{"resourceType":"Person","link":[{"target":{"reference":"Patient/p"}},{"target":{"reference":"Patient/p"}}]}`:                     "Person",
		`{"resourceType":"ResearchSubject","individual":{"reference":"Patient/p"}}`:                                                        "ResearchSubject",
		`{"resourceType":"Condition","asserter":{"reference":"Patient/parent"},"subject":{"reference":"Patient/p"}}`:                       "Condition",
		formatAllergy("1", "Patient/p/_history/7"):                                                                                         "AllergyIntolerance",
		formatAllergy("1", "https://ehr.example/fhir/Patient/p/_history/7"):                                                                "AllergyIntolerance",
	} {
		checkRecords(t, map[string]string{"Patient/p/" + resourceType: formatBundle(line)}, Options{}, line)
	}
}

func TestResourcesWithoutPatientAreCounted(t *testing.T) {
	summary := checkRecords(t, map[string]string{}, Options{}, `{"resourceType":"Practitioner","id":"1"}
{"resourceType":"Practitioner","id":"1","active":true}
{"resourceType":"Task"}
{"resourceType":"OperationOutcome"}
{"exportId":"7","timestamp":"2026-05-01T00:00:00Z","eventId":"kickoff","eventDetail":{}}
{"resourceType":"Observation","id":"1","subject":{"reference":"Location/1"}}`)
	if expected := map[string]int64{"Practitioner": 2, "Observation": 1, "Task": 1, "OperationOutcome": 1}; summary.LogEventCount != 1 || !maps.Equal(summary.WithoutPatient, expected) {
		t.Errorf("WithoutPatient = %v, expected %v", summary.WithoutPatient, expected)
	}
}

func TestBadLineIsReportedByFileAndLine(t *testing.T) {
	valid := formatAllergy("1", "https://a.example/Patient/p")
	for line, expectedText := range map[string]string{
		valid[:40]:    "invalid JSON",
		valid + valid: "invalid JSON",
		"[]":          "not a JSON object",
		`{"resourceType":"Patient","id":"p","name":"` + "\xe9" + `"}`:             "invalid UTF-8",
		`{"resourceType":"Patient","id":"p","id":"q"}`:                            "duplicate",
		`{"resourceType":"Patient","id":7}`:                                       "id is not a JSON string",
		`{"resourceType":"Patient"}`:                                              `id is ""`,
		`{"resourceType":"Patient","id":"p/Observation"}`:                         `id is "p/Observation"`,
		`{"ResourceType":"Patient","id":"p"}`:                                     `resourceType is ""`,
		`{"resourceType":"AllergyIntolerance","id":"2","code":{}}`:                "has no patient",
		`{"resourceType":"Condition","subject":{"identifier":{"value":"123"}}}`:   `subject.reference is ""`,
		`{"resourceType":"Condition","subject":{"reference":"patient/p"}}`:        "expected Patient/<id>",
		`{"resourceType":"Bundle","type":"transaction"}`:                          "--deleted",
		`{"resourceType":"Patient","id":"p","meta":{"lastUpdated":"2026-05-01"}}`: "meta.lastUpdated is",
		formatAllergy("1", "https://a.example/Patient/q"):                         "0.ndjson:1, with different content",
		formatAllergy("2", "Group/1"):                                             "expected Patient/<id>",
		formatAllergy("2", "Patient/"):                                            "expected Patient/<id>",
		formatAllergy("2", "urn:uuid:1"):                                          "expected Patient/<id>",
		formatAllergy("2", "https://a.example/Patient?link=/Patient/p"):           "expected Patient/<id>",
		formatAllergy("2", "https://b.example/Patient/p"):                         "two servers",
		formatAllergy("1", "https://a.example/Patient/p/_history/2"):              "0.ndjson:1, with different content",
	} {
		_, _, err := loadContents(t, Options{}, valid, "\r\n\n"+line+"\n")
		checkProblems(t, err, "1.ndjson:3: ", expectedText)
	}
}

func TestOnlyTheFirstProblemsAreListed(t *testing.T) {
	_, _, err := loadContents(t, Options{}, strings.Repeat("{"+strings.Repeat(" ", 1000)+"x\n", 1000))
	checkProblems(t, err, "0.ndjson:1: ", "0.ndjson:20: ", "and 980 more")
}

func TestTruncatedGzipIsRefusedAtEveryLength(t *testing.T) {
	compressed := compressText(t, formatAllergy("1", "Patient/p")+"\n"+formatAllergy("2", "Patient/p")+"\n")
	for length := range len(compressed) {
		_, _, err := loadContents(t, Options{}, compressed[:length])
		checkProblems(t, err, "0.ndjson:", []string{"empty", "not a JSON object", "truncated"}[min(length, 2)])
	}
}

func TestRepeatedFileIsKeptOnce(t *testing.T) {
	first, second := formatAllergy("1", "Patient/p"), formatAllergy("2", "Patient/p")
	content := second + "\n" + first
	summary := checkRecords(t, map[string]string{"Patient/p/AllergyIntolerance": formatBundle(first, second)}, Options{}, content, content)
	if summary.ResourceCount != 2 || summary.DuplicateCount != 2 {
		t.Errorf("summary = %+v, expected 2 resources and 2 duplicates", summary)
	}
}

func TestResourceOfSeveralPatientsIsInEachList(t *testing.T) {
	const account = `{"resourceType":"Account","id":"1","subject":[{"reference":"Patient/p"},{"reference":"Device/d"},{"reference":"Patient/q"}]}`
	checkRecords(t, map[string]string{"Patient/p/Account": formatBundle(account), "Patient/q/Account": formatBundle(account)}, Options{}, account)
}

func TestNewestOfTwoVersionsIsKept(t *testing.T) {
	const format = `{"resourceType":"Goal","id":"1","meta":{"lastUpdated":%q},"subject":{"reference":"Patient/%s"},"note":[]}`
	newest := fmt.Sprintf(format, "2026-05-01T09:00:00-04:00", "p")
	checkRecords(t, map[string]string{"Patient/p/Goal": formatBundle(newest)}, Options{},
		fmt.Sprintf(format, "2026-05-01T12:00:00Z", "p"), newest, fmt.Sprintf(format, "2026-05-01T11:00:00.5Z", "p"))
}

func loadPatientMap(t *testing.T, content string) (*fhir.PatientMap, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "patients.csv")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return fhir.LoadPatientMap(path)
}

func TestPatientMapReplacesIDsInKeysAndResources(t *testing.T) {
	patientMap, err := loadPatientMap(t, "\ufeffPatients\r\nPatient ID;note;Source ID\r\n\r\n2;;1\r\n 3 ;x;Patient/2\r\n")
	if err != nil {
		t.Fatal(err)
	}
	const (
		patient   = `{"resourceType":"Patient", "contained":[{"id":"1"}], "id" : %q, "link":[{"other":{"reference":"https://b.example/Patient/2"}}]}`
		condition = `{"resourceType":"Condition","id":"1","subject":{"reference":%q},"asserter":{"reference":%q},"recorder":{"reference":%q},"note":["reference","Patient/1",1.0]}`
	)
	options := Options{Options: fhir.Options{PatientMap: patientMap}}
	checkRecords(t, map[string]string{
		"Patient/2/Patient":   strings.Replace(formatBundle(fmt.Sprintf(patient, "2")), "north/Patient/2", "north/mapped/1/Patient/2", 1),
		"Patient/2/Condition": formatBundle(fmt.Sprintf(condition, "Patient/2", "Patient/3", "https://maskstore.invalid/north/unmapped/Patient/9")),
	}, options, fmt.Sprintf(patient, "1"), fmt.Sprintf(condition, "https://a.example/Patient/1", "Patient/2/_history/1", "Patient/9"))

	_, _, err = loadContents(t, options, formatAllergy("1", "Patient/9"))
	checkProblems(t, err, `0.ndjson:1: the patient map has no source_id "9"`)
}

func TestInvalidPatientMapNamesTheCause(t *testing.T) {
	for content, expectedText := range map[string]string{
		"1,2\n":                                        "found no header",
		"source_id,patient_id\n1,2\n1,3\n":             `line 3: source_id "1" has the patient_id "3", and "2"`,
		"source_id,patient_id\n7,NULL\n8,NULL\n":       `line 3: source_id "8" has the patient_id "NULL", and so has another on line 2`,
		"source_id,patient_id,same_as\n7,1,\n8,2,7\n":  `line 3: same_as is "7", expected`,
		"source_id,patient_id,same_as\n7,1,8\n8,1,7\n": `line 2: same_as is "8", expected`,
		"source_id,patient_id\n1,1001.0\n":             `patient_id is "1001.0", which looks like`,
		"source_id;patient_id\n1;1001,00\n":            `patient_id is "1001,00", which looks like`,
		"source_id,patient_id\n1,1.2e15\n":             `patient_id is "1.2e15", which looks like`,
		"source_id,patient_id\n1\n":                    `line 2: patient_id is ""`,
		"source_id,patient_id\n1,1.23E+11\n":           `line 2: patient_id is "1.23E+11"`,
	} {
		if _, err := loadPatientMap(t, content); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error = %v, expected it to contain %q", err, expectedText)
		}
	}
}

func TestBundleSizeLimit(t *testing.T) {
	const key = "Patient/p/AllergyIntolerance"
	other := formatAllergy("3", "Patient/q")
	first, second := formatAllergy("1", "Patient/p"), formatAllergy("2", "Patient/p")
	second = "{" + strings.Repeat(" ", wire.MaxValueBytes-len(formatBundle(first, second))) + second[1:]
	checkRecords(t, map[string]string{key: formatBundle(first, second)}, Options{}, first, second)

	second = "{ " + second[1:]
	_, _, err := loadContents(t, Options{}, first, second, other)
	checkProblems(t, err, "1.ndjson:1: ", key, "4194305 bytes")
	summary := checkRecords(t, map[string]string{"Patient/q/AllergyIntolerance": formatBundle(other)}, Options{OmitOversized: true}, first, second, other)
	if !slices.Equal(summary.OversizedKeys, []string{key}) {
		t.Errorf("OversizedKeys = %q, expected only %q", summary.OversizedKeys, key)
	}
}
