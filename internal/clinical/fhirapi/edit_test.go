package fhirapi

import (
	"slices"
	"strings"
	"testing"
)

// requireStoredEdit imports a prescription with members, replaces texts of its served form, and compares the stored members.
func requireStoredEdit(t *testing.T, members, expected string, oldAndNew ...string) {
	t.Helper()
	record := newRecord(formatEntry("north", "MedicationRequest/1", members))
	served := getPrescription(t, record, 0)
	for range 2 {
		_, err := updateResource(t, &record, served, oldAndNew...)
		requireError(t, err, nil)
		if !strings.HasSuffix(string(record.Value), ","+expected+"}}]}") {
			t.Fatalf("the list is %s, expected the members %s", record.Value, expected)
		}
	}
}

func formatDosage(text, dose string) string {
	return `{"text":"` + text + `","doseAndRate":[{"doseQuantity":{"value":` + dose + `,"unit":"\u00b5g"}}]}`
}

func formatDosages(dosages ...string) string {
	return `"dosageInstruction":[` + strings.Join(dosages, ",") + `]`
}

// 0.6 fhir-3, 0.6 promises-8
func TestUneditedValuesKeepTheirBytesAtAnyDepth(t *testing.T) {
	morning, evening := formatDosage("morning", "0.50"), formatDosage("evening", "0.2500")
	for _, expected := range []string{
		formatDosages(formatDosage("noon", "0.50"), evening),
		formatDosages(evening, morning),
		formatDosages(formatDosage("night", "0.2500")),
		formatDosages(`{"text":"first"}`, formatDosage("night", "0.2500"), formatDosage("noon", "0.50")),
	} {
		sent := strings.NewReplacer("0.50", "0.5", "0.2500", "0.25", `\u00b5`, "µ").Replace(expected)
		requireStoredEdit(t, formatDosages(morning, evening), expected, formatDosages(morning, evening), sent)
	}
}

// 0.6 fhir-3
func TestUneditedReferencesKeepTheirVersions(t *testing.T) {
	const (
		first, second = `{"reference":"Observation/1/_history/1"}`, `{"reference":"Observation/1/_history/2"}`
		start         = `"supportingInformation":[`
		members       = start + `{"display":"weight"},` + first + "," + second + "]"
	)
	served := `{"reference":"Observation/` + prescriptions.formatID("Observation", "https://maskstore.invalid/north/Observation/1") + `"}`
	requireStoredEdit(t, members, start+first+","+second+"]", `{"display":"weight"},`, "")
	requireStoredEdit(t, members, strings.Replace(members, "]", `,{"reference":"Observation/1"}]`, 1), "]", ","+served+"]")
	requireStoredEdit(t, members, start+`{"display":"low",`+first[1:]+","+second+"]", `"weight"},{`, `"low",`)
}

// 0.6 fhir-4
func TestNumberIsUneditedOnlyInItsShortestForm(t *testing.T) {
	for _, c := range []struct{ stored, sent, expected string }{
		{"5", "5.0", "5.0"},
		{"0.5", "0.50", "0.50"},
		{"0.500", "0.50", "0.50"},
		{"90071992547409920", "90071992547409921", "90071992547409921"},
		{"0.1", "0.10000000000000001", "0.10000000000000001"},
		{"90071992547409921", "90071992547409920", "90071992547409921"},
		{"5.0", "5", "5.0"},
		{"5.00", "5.0", "5.00"},
		{"0.000010", "1e-05", "0.000010"},
		{"1.0e2", "100", "1.0e2"},
	} {
		requireStoredEdit(t, formatDosages(formatDosage("a", c.stored)), formatDosages(formatDosage("a", c.expected)),
			`"value":`+c.stored, `"value":`+c.sent)
	}
	// A client that sends 0.250 does not reformat numbers, so it has chosen 0.5.
	requireStoredEdit(t, formatDosages(formatDosage("a", "0.50"), formatDosage("b", "0.250")),
		formatDosages(formatDosage("a", "0.5"), formatDosage("b", "0.250")), "0.50", "0.5")
}

// 0.6 fhir-18
func TestInvalidArrayElementMayChangeItsIndex(t *testing.T) {
	const valid, invalid = `{"text":"loading dose"}`, `{"text":"daily","sequence":"2"}`
	requireStoredEdit(t, formatDosages(valid, invalid), formatDosages(invalid), valid+",", "")
	requireStoredEdit(t, formatDosages(valid, invalid), formatDosages(`{"text":"weekly","sequence":"2"}`), valid+",", "", "daily", "weekly")
	record := newRecord(formatEntry("north", "MedicationRequest/1", formatDosages(valid, invalid)))
	_, err := updateResource(t, &record, getPrescription(t, record, 0), valid, `{"sequence":"1"}`)
	requireError(t, err, ErrInvalidResource, "dosageInstruction[0].sequence")
}

func TestLongArrayKeepsItsUneditedElements(t *testing.T) {
	dosages := formatDosages(slices.Repeat([]string{formatDosage("morning", "0.50")}, 200)...)
	requireStoredEdit(t, dosages, strings.ReplaceAll(dosages, "morning", "noon"), "morning", "noon", "0.50", "0.5")
}
