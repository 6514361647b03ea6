package fhir

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const patientType = "Patient"

// The lengths keep every key within wire.MaxKeyBytes. FHIR limits an id to 64 characters
// and has no underscore, but some servers exceed that.
const (
	maxIDBytes   = 256
	maxTypeBytes = 64
)

var (
	typePattern = regexp.MustCompile(`^[A-Z][A-Za-z]*$`)
	idPattern   = regexp.MustCompile(`^[A-Za-z0-9._-]+$`)
)

// sharedTypes are the resource types of a bulk export that need not belong to a patient.
// Any other type without a patient reference is an error: it may be missing from a list.
var sharedTypes = []string{
	"Binary", "CodeSystem", "Device", "Endpoint", "Group", "HealthcareService", "InsurancePlan",
	"Location", "Medication", "Organization", "OrganizationAffiliation", "Practitioner",
	"PractitionerRole", "Provenance", "Questionnaire", "Substance", "ValueSet",
}

// otherSubjectTypes are the types that a subject may name instead of a patient.
var otherSubjectTypes = []string{"Device", "Group", "Location", "Medication", "Organization", "Practitioner", "Substance"}

// resource is what the importer needs to know about one line.
type resource struct {
	resourceType string
	id           string // may be empty
	patientID    string // empty if the resource belongs to no patient
	baseURL      string // of an absolute patient reference
}

// parseResource validates line as JSON, including UTF-8 and unique member names, and finds its patient.
func parseResource(line []byte) (resource, error) {
	if line[0] != '{' {
		return resource{}, errors.New("the line is not a JSON object; expected NDJSON with one resource per line")
	}
	var members struct {
		ResourceType string         `json:"resourceType"`
		ID           string         `json:"id"`
		Patient      jsontext.Value `json:"patient"`
		Beneficiary  jsontext.Value `json:"beneficiary"`
		Subject      jsontext.Value `json:"subject"`
		For          jsontext.Value `json:"for"`
	}
	if err := json.Unmarshal(line, &members); err != nil {
		return resource{}, describeJSONError(err)
	}
	parsed := resource{resourceType: members.ResourceType, id: members.ID}
	switch {
	case len(parsed.resourceType) > maxTypeBytes || !typePattern.MatchString(parsed.resourceType):
		return parsed, fmt.Errorf("resourceType is %.64q, expected a FHIR type such as AllergyIntolerance", parsed.resourceType)
	case !isValidID(parsed.id) && (parsed.id != "" || parsed.resourceType == patientType):
		return parsed, fmt.Errorf("id is %.64q, expected 1 to %d letters, digits, '-', '.' or '_'", parsed.id, maxIDBytes)
	case parsed.resourceType == patientType:
		parsed.patientID = parsed.id
		return parsed, nil
	case members.Patient != nil:
		return resolvePatient(parsed, "patient", members.Patient, nil)
	case members.Beneficiary != nil:
		return resolvePatient(parsed, "beneficiary", members.Beneficiary, nil)
	case members.Subject != nil:
		return resolvePatient(parsed, "subject", members.Subject, otherSubjectTypes)
	case members.For != nil:
		return resolvePatient(parsed, "for", members.For, otherSubjectTypes)
	case slices.Contains(sharedTypes, parsed.resourceType):
		return parsed, nil
	}
	return parsed, fmt.Errorf("%s has no patient, beneficiary, subject or for reference", parsed.resourceType)
}

func describeJSONError(err error) error {
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		return fmt.Errorf("%s is not a JSON string", semantic.JSONPointer.LastToken())
	}
	return fmt.Errorf("invalid JSON: %s; expected one resource per line, ended by LF or CRLF", strings.TrimPrefix(err.Error(), "jsontext: "))
}

func isValidID(id string) bool { return len(id) <= maxIDBytes && idPattern.MatchString(id) }

// resolvePatient sets the patient of parsed from its member called name, which holds
// the reference [base URL/]Type/id[/_history/version]. A Type in otherTypes sets none.
func resolvePatient(parsed resource, name string, member jsontext.Value, otherTypes []string) (resource, error) {
	reference, ok := getReference(member)
	if !ok {
		return parsed, fmt.Errorf("%s is not one Reference with a reference string", name)
	}
	path, _, _ := strings.Cut(reference, "/_history/")
	path, id := cutLastSegment(path)
	baseURL, targetType := cutLastSegment(path)
	isBaseValid := baseURL == "" || strings.HasPrefix(baseURL, "https://") || strings.HasPrefix(baseURL, "http://")
	if isBaseValid && isValidID(id) && !strings.ContainsAny(reference, "?#") {
		if targetType == patientType {
			parsed.patientID, parsed.baseURL = id, baseURL
			return parsed, nil
		}
		if slices.Contains(otherTypes, targetType) {
			return parsed, nil
		}
	}
	return parsed, fmt.Errorf("%s.reference is %.128q, expected Patient/<id>", name, reference)
}

// getReference also accepts an array of one Reference, which is the form of Account.subject.
func getReference(member jsontext.Value) (string, bool) {
	var references [1]struct {
		Reference string `json:"reference"`
	}
	var target any = &references[0]
	if member.Kind() == '[' {
		target = &references
	}
	err := json.Unmarshal(member, target)
	return references[0].Reference, err == nil && references[0].Reference != ""
}

func cutLastSegment(path string) (prefix, segment string) {
	index := strings.LastIndexByte(path, '/')
	return path[:max(index, 0)], path[index+1:]
}
