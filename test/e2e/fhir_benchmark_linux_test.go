package e2e

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/util/rawjson"
)

// benchmarkPrescription has the shape and the size of a prescription in a US Core export.
const benchmarkPrescription = `{"resourceType":"MedicationRequest","id":"%036[1]d",` +
	`"meta":{"profile":["http://hl7.org/fhir/us/core/StructureDefinition/us-core-medicationrequest"]},` +
	`"status":"active","intent":"order","category":[{"coding":[{"system":` +
	`"http://terminology.hl7.org/CodeSystem/medicationrequest-category","code":"community"}],"text":"Community"}],` +
	`"medicationCodeableConcept":{"coding":[{"system":"http://www.nlm.nih.gov/research/umls/rxnorm","code":"855332",` +
	`"display":"warfarin 5 MG Oral Tablet"}],"text":"warfarin 5 MG Oral Tablet"},"subject":{"reference":"Patient/7"},` +
	`"encounter":{"reference":"Encounter/%036[1]d"},"authoredOn":"2026-11-18T00:16:46-05:00",` +
	`"requester":{"reference":"Practitioner/1","display":"Synthetic"},` +
	`"reasonReference":[{"reference":"Condition/%036[1]d","display":"Thrombosis"}],` +
	`"dosageInstruction":[{"sequence":1,"text":"Take one daily.","asNeededBoolean":false}]}`

// BenchmarkFHIRRequests reports the median latency of one caller for FHIR requests, and for their equivalents on the list's record.
func BenchmarkFHIRRequests(b *testing.B) {
	const recordPath, searchPath = "/v1/records/Patient/7/MedicationRequest", "/fhir/MedicationRequest?patient=7"
	gateway := startBenchmarkGateway(b, listGatewayBinaries(b)["current"], "unlimited")
	patient := []byte(`{"resourceType":"Bundle","entry":[{"resource":{"resourceType":"Patient","id":"7"}}]}`)
	requireNoError(b, gateway.send(http.MethodPut, "/v1/records/Patient/7/Patient", patient, io.Discard))
	newRequest := func(method, path string, body []byte) func() error {
		return func() error { return gateway.send(method, path, body, io.Discard) }
	}
	for _, entryCount := range []int{2, 70, 1000, 3500} {
		list := fhir.NewBundle()
		for index := range entryCount {
			fullURL := fhir.FormatFullURL("north", fhir.Name(fmt.Sprintf("MedicationRequest/%036d", index)))
			list.Entries = append(list.Entries, fhir.NewEntry(fullURL, fmt.Appendf(nil, benchmarkPrescription, index)))
		}
		value := list.Encode()
		var response bytes.Buffer
		requireNoError(b, gateway.send(http.MethodPut, recordPath, value, io.Discard))
		requireNoError(b, gateway.send(http.MethodGet, searchPath+"&status=active", nil, &response))
		matches := rawjson.SplitObject(response.Bytes()).CollectValues("entry.resource")
		if len(matches) != entryCount {
			b.Fatalf("the search has %d matches, expected %d", len(matches), entryCount)
		}
		resource := []byte(matches[0])
		resourcePath := "/fhir/MedicationRequest/" + rawjson.SplitObject(resource).GetString("id")
		toggleStatus := func() error {
			var response bytes.Buffer
			body := strings.NewReplacer("active", "on-hold", "on-hold", "active").Replace(string(resource))
			err := gateway.send(http.MethodPut, resourcePath, []byte(body), &response)
			resource = response.Bytes()
			return err
		}
		patch := fmt.Appendf(nil, `[{"op":"add","path":"/entry/-","value":{"resource":%s}}]`, resource)
		groups := map[string]map[string]func() error{
			"reads": {
				"record-get": newRequest(http.MethodGet, recordPath, nil),
				"search":     newRequest(http.MethodGet, searchPath+"&status=active", nil),
				"read":       newRequest(http.MethodGet, resourcePath, nil),
				"empty":      newRequest(http.MethodGet, "/fhir/Condition?patient=7", nil),
			},
			"writes": {
				"record-patch": newRequest(http.MethodPatch, recordPath, patch),
				"create":       newRequest(http.MethodPost, "/fhir/MedicationRequest", resource),
				"update":       toggleStatus,
			},
		}
		for _, name := range slices.Sorted(maps.Keys(groups)) {
			b.Run(fmt.Sprintf("%s/%d", name, len(value)), func(b *testing.B) {
				measureAlternately(b, groups[name], func(send func() error) error { return send() })
			})
		}
	}
}
