package gateway

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/fhirapi"
)

const fhirPattern = fhirPrefix + "{path}"

var listKeyPattern = regexp.MustCompile(`^Patient/(\d+)/(AllergyIntolerance|MedicationRequest)$`)

// expandForList replaces the placeholders of templates for the resource of secretValue. It returns nil unless key names a list.
func expandForList(key string, templates ...string) (texts []string) {
	match := listKeyPattern.FindStringSubmatch(key)
	if match == nil {
		return nil
	}
	id := fmt.Sprintf("%s.%.8x", match[1], sha256.Sum256([]byte(match[2]+"/1")))
	replacer := strings.NewReplacer("PATIENT", match[1], "TYPE", match[2], "ID", id)
	for _, template := range templates {
		texts = append(texts, replacer.Replace(template))
	}
	return texts
}

func listFHIRReadPaths(_, key string) []string {
	return expandForList(key, "/fhir/TYPE/ID", "/fhir%2FTYPE%2FID", "/fhir/TYPE?_id=ID", "/fhir/TYPE?patient=PATIENT",
		"/fhir/TYPE?subject=Patient%2FPATIENT", "/fhir/Patient/PATIENT/TYPE")
}

func newFHIRWriteCase(method string) routeCase {
	return routeCase{
		pattern: fhirPattern, method: method, isWrite: true, contentType: fhirapi.MediaType, checksPatient: method == http.MethodPost,
		listTargets: func(_, key string) []string {
			if method == http.MethodPost {
				return expandForList(key, "/fhir/TYPE")
			}
			return expandForList(key, "/fhir/TYPE/ID", "/fhir/TYPE%2FID")
		},
		formatBody: func(key string) string {
			template := `{"resourceType":"TYPE","id":"ID","meta":{"versionId":"1"},"note":[{"text":"secret"}]}`
			if method == http.MethodPost && strings.HasSuffix(key, "AllergyIntolerance") {
				template = `{"resourceType":"TYPE","patient":{"reference":"Patient\u002fPATIENT"}}`
			} else if method == http.MethodPost {
				template = `{"resourceType":"TYPE","subject":{"reference":"Patient/PATIENT"},` +
					`"status":"active","intent":"order","medicationCodeableConcept":{"text":"warfarin"}}`
			}
			return expandForList(key, template)[0]
		},
	}
}

func TestFHIRScopeOfOneTypeRevealsOnlyThatAPatientExists(t *testing.T) {
	f := newFHIRFixture(t)
	header := []string{"Authorization", f.addToken("scoped", time.Time{}, "read:Patient/*/MedicationRequest")}
	requireFHIRBody(t, f.sendFHIR(http.MethodGet, "MedicationRequest?patient=7", "", header...), http.StatusOK, `"total":0`)
	requireOutcome(t, f.sendFHIR(http.MethodGet, "MedicationRequest?patient=8", "", header...), 404, "unknown_patient")
	requireOutcome(t, f.sendFHIR(http.MethodGet, "Patient/7", "", header...), 403, "forbidden")
	requireOutcome(t, f.sendFHIR(http.MethodGet, "Condition?patient=8", "", header...), 403, "forbidden")
	expected := fmt.Sprintf("scoped,exists,%v,,ok", f.handler.getRecordID("Patient/7/Patient"))
	if entries := f.readAuditLog(); !slices.Contains(entries, expected) {
		t.Errorf("the audit log is %q, expected %q in it", entries, expected)
	}
}
