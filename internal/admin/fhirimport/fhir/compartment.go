package fhir

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// subjectMembers name the patient that a resource is about. The first that a resource has counts.
//
// R4's patient compartment also includes a resource that a patient asserted, recorded, performed
// or pays for. Those roles do not count here: they would put a child's allergy on the list of the
// parent who reported it.
var subjectMembers = []string{"patient", "beneficiary", "subject", "for"}

// participantPaths are the paths of R4's patient compartment for a resource that has none of the
// subjectMembers. Group is omitted, because each member's list would name all other members.
var participantPaths = map[string][]string{
	"Appointment":          {"participant.actor"},
	"AppointmentResponse":  {"actor"},
	"AuditEvent":           {"agent.who", "entity.what"},
	"Communication":        {"sender", "recipient"},
	"CommunicationRequest": {"sender", "recipient", "requester"},
	"EnrollmentRequest":    {"candidate"},
	"Invoice":              {"recipient"},
	"Person":               {"link.target"},
	"Provenance":           {"target"},
	"Schedule":             {"actor"},
	"SupplyRequest":        {"deliverTo"},
}

// typesWithRequiredSubject are the types of the compartment whose subject R4 requires.
// One whose patient cannot be found is an error, because it would be missing from a list.
var typesWithRequiredSubject = []string{
	"AdverseEvent", "AllergyIntolerance", "BodyStructure", "CarePlan", "ChargeItem", "Claim", "ClaimResponse",
	"ClinicalImpression", "Condition", "Coverage", "CoverageEligibilityRequest", "CoverageEligibilityResponse",
	"DeviceRequest", "DeviceUseStatement", "EpisodeOfCare", "ExplanationOfBenefit", "FamilyMemberHistory", "Flag",
	"Goal", "ImagingStudy", "Immunization", "ImmunizationEvaluation", "ImmunizationRecommendation",
	"MedicationAdministration", "MedicationRequest", "MedicationStatement", "NutritionOrder", "Procedure",
	"RelatedPerson", "RiskAssessment", "ServiceRequest", "VisionPrescription",
}

// otherPatientTypes are the remaining types of R4 that can have a patient.
var otherPatientTypes = []string{
	"Account", "Basic", "CareTeam", "Composition", "Consent", "Contract", "DetectedIssue", "Device", "DiagnosticReport",
	"DocumentManifest", "DocumentReference", "Encounter", "GuidanceResponse", "List", "MeasureReport", "Media",
	"MedicationDispense", "MolecularSequence", "Observation", "Patient", "QuestionnaireResponse", "RequestGroup",
	"ResearchSubject", "Specimen", "SupplyDelivery", "Task",
}

// MayHavePatient reports whether another version of a resource without a patient can be in a patient's list.
func MayHavePatient(resourceType string) bool {
	return participantPaths[resourceType] != nil || slices.Contains(typesWithRequiredSubject, resourceType) ||
		slices.Contains(otherPatientTypes, resourceType)
}

// MayBeListed reports whether a patient's list can have a resource of resourceType.
func MayBeListed(resourceType string) bool {
	return MayHavePatient(resourceType) || resourceType == "Medication"
}

// reference is a literal reference. The zero reference means that a text is not one.
type reference struct {
	baseURL string // empty if the reference is relative
	name    Name
}

func (r reference) isPatient() bool { return r.name.GetType() == patientType }

// isExternal reports whether r names another server than that at baseURL, which is empty if it is unknown.
func (r reference) isExternal(baseURL string) bool {
	return baseURL != "" && r.baseURL != "" && r.baseURL != baseURL
}

func (r reference) getID() string {
	_, id := cutLastSegment(string(r.name))
	return id
}

// IsBaseURL reports whether text can be the base of an absolute reference.
func IsBaseURL(text string) bool {
	return strings.HasPrefix(text, "https://") || strings.HasPrefix(text, "http://")
}

// parseReference parses [base URL/]Type/id[/_history/version].
func parseReference(text string) reference {
	path, _, _ := strings.Cut(text, "/_history/")
	path, id := cutLastSegment(path)
	baseURL, targetType := cutLastSegment(path)
	isBaseValid := baseURL == "" || IsBaseURL(baseURL)
	if !isBaseValid || !IsValidType(targetType) || strings.ContainsAny(text, "?#") || validateID("id", id) != nil {
		return reference{}
	}
	return reference{baseURL, Name(targetType + "/" + id)}
}

func cutLastSegment(path string) (prefix, segment string) {
	index := strings.LastIndexByte(path, '/')
	return path[:max(index, 0)], path[index+1:]
}

// findPatients returns the patients whose lists include the resource. One may appear twice.
func findPatients(resourceType string, members object, baseURL string) ([]reference, error) {
	if resourceType == patientType {
		return []reference{{name: Name(patientType + "/" + members.getString("id"))}}, nil
	}
	if resourceType == "ResearchSubject" {
		texts := []string{splitObject(members.getValue("individual")).getString("reference")}
		return parseSubjects("individual", slices.DeleteFunc(texts, members.containsTarget), true, baseURL)
	}
	isRequired := slices.Contains(typesWithRequiredSubject, resourceType)
	for _, name := range subjectMembers {
		if texts := collectReferences(members, name); len(texts) > 0 {
			return parseSubjects(name, slices.DeleteFunc(texts, members.containsTarget), isRequired, baseURL)
		}
	}
	if isRequired {
		return nil, fmt.Errorf("%s has no patient, beneficiary, subject or for reference", resourceType)
	}
	var patients []reference
	for _, path := range participantPaths[resourceType] {
		for _, text := range collectReferences(members, path) {
			if target := parseReference(text); target.isPatient() && !target.isExternal(baseURL) {
				patients = append(patients, target)
			}
		}
	}
	return patients, nil
}

// containsTarget reports whether a reference names a contained resource. That has no identity, and so no list.
func (o object) containsTarget(text string) bool {
	id, ok := strings.CutPrefix(text, "#")
	return ok && slices.ContainsFunc(splitArray(o.getValue("contained")), func(contained jsontext.Value) bool {
		return splitObject(contained).getString("id") == id
	})
}

// parseSubjects returns the patients among texts, the references in the member called name.
func parseSubjects(name string, texts []string, isRequired bool, baseURL string) (patients []reference, err error) {
	allowsOtherTypes := name == "subject" || name == "for"
	for _, text := range texts {
		switch target := parseReference(text); {
		case target.isPatient() && target.isExternal(baseURL):
			return nil, fmt.Errorf("%s.reference is %.128q, a patient of another server than %.128q", name, text, baseURL)
		case target.isPatient():
			patients = append(patients, target)
		case target.name != "" && allowsOtherTypes, text == "" && !isRequired:
		default:
			return nil, fmt.Errorf("%s.reference is %.128q, expected Patient/<id>", name, text)
		}
	}
	return patients, nil
}

// hasUnresolvedPatient reports whether a reference that decides the resource's lists may name a patient, but
// has only an identifier or a display. A participant of an unknown type is usually a practitioner, and does not count.
func hasUnresolvedPatient(resourceType string, members object) bool {
	isUnresolved := func(element object, isSubject bool) bool {
		targetType := element.getString("type")
		mayBePatient := path.Base(targetType) == patientType || (isSubject && targetType == "")
		return mayBePatient && element.getString("reference") == ""
	}
	for _, name := range subjectMembers {
		if elements := collectElements(members, name); len(elements) > 0 {
			return slices.ContainsFunc(elements, func(element object) bool { return isUnresolved(element, true) })
		}
	}
	return slices.ContainsFunc(participantPaths[resourceType], func(path string) bool {
		return slices.ContainsFunc(collectElements(members, path), func(element object) bool { return isUnresolved(element, false) })
	})
}

// collectReferences returns the member reference, or "", of each element at path.
func collectReferences(members object, path string) (texts []string) {
	for _, element := range collectElements(members, path) {
		texts = append(texts, element.getString("reference"))
	}
	return texts
}

func collectElements(members object, path string) (elements []object) {
	name, remainingPath, isNested := strings.Cut(path, ".")
	for _, element := range splitArray(members.getValue(name)) {
		if isNested {
			elements = append(elements, collectElements(splitObject(element), remainingPath)...)
		} else {
			elements = append(elements, splitObject(element))
		}
	}
	return elements
}
