package fhir

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/util/rawjson"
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

// MayHavePatient reports whether another version of a resource without a patient can be in a patient's list.
func MayHavePatient(resourceType string) bool {
	_, isFound := slices.BinarySearch(chart.ResourceTypes, resourceType)
	return isFound
}

// MayBeShared reports whether a resource of resourceType can have several patients, so that an export may have it for
// only one of them.
func MayBeShared(resourceType string) bool {
	return participantPaths[resourceType] != nil || resourceType == "Account" || resourceType == "Contract"
}

// ListPatientTypes returns the sorted types for which MayHavePatient is true.
func ListPatientTypes() []string { return slices.Clone(chart.ResourceTypes) }

// FormatListKey returns the key of the record that has the patient's resources of resourceType.
func FormatListKey(patientID, resourceType string) string {
	return chart.FormatKey(patientID, resourceType)
}

// MayBeListed reports whether a patient's list can have a resource of resourceType.
func MayBeListed(resourceType string) bool {
	return MayHavePatient(resourceType) || resourceType == "Medication"
}

// FindPatients returns the patients whose lists include the resource. One may appear twice.
func FindPatients(resourceType string, members rawjson.Object, baseURL string) ([]Reference, error) {
	if resourceType == patientType {
		return []Reference{{Name: Name(patientType + "/" + members.GetString("id"))}}, nil
	}
	isContained := func(text string) bool { return containsTarget(members, text) }
	if resourceType == "ResearchSubject" {
		texts := []string{rawjson.SplitObject(members.GetValue("individual")).GetString("reference")}
		return parseSubjects("individual", slices.DeleteFunc(texts, isContained), true, baseURL)
	}
	isRequired := slices.Contains(typesWithRequiredSubject, resourceType)
	for _, name := range subjectMembers {
		if texts := collectReferences(members, name); len(texts) > 0 {
			return parseSubjects(name, slices.DeleteFunc(texts, isContained), isRequired, baseURL)
		}
	}
	if isRequired {
		return nil, fmt.Errorf("%s has no patient, beneficiary, subject or for reference", resourceType)
	}
	var patients []Reference
	for _, path := range participantPaths[resourceType] {
		for _, text := range collectReferences(members, path) {
			if target := ParseReference(text); target.isPatient() && !target.isExternal(baseURL) {
				patients = append(patients, target)
			}
		}
	}
	return patients, nil
}

// containsTarget reports whether a reference names a contained resource. That has no identity, and so no list.
func containsTarget(members rawjson.Object, text string) bool {
	return findContainedTarget(members, text) != nil
}

// findContainedTarget returns the members of the contained resource that the reference text names, or nil.
func findContainedTarget(members rawjson.Object, text string) rawjson.Object {
	id, isContained := strings.CutPrefix(text, "#")
	if !isContained {
		return nil
	}
	for _, contained := range rawjson.SplitArray(members.GetValue("contained")) {
		if target := rawjson.SplitObject(contained); target.GetString("id") == id {
			return target
		}
	}
	return nil
}

// parseSubjects returns the patients among texts, the references in the member called name.
func parseSubjects(name string, texts []string, isRequired bool, baseURL string) (patients []Reference, err error) {
	allowsOtherTypes := name == "subject" || name == "for"
	for _, text := range texts {
		switch target := ParseReference(text); {
		case target.isPatient() && target.isExternal(baseURL):
			return nil, fmt.Errorf("%s.reference is %.128q, a patient of another server than %.128q", name, text, baseURL)
		case target.isPatient():
			patients = append(patients, target)
		case target.Name != "" && allowsOtherTypes, text == "" && !isRequired:
		default:
			return nil, fmt.Errorf("%s.reference is %.128q, expected Patient/<id>", name, text)
		}
	}
	return patients, nil
}

// hasUnresolvedPatient reports whether a reference that decides the resource's lists may name a patient, but
// is not literal. A participant of an unknown type is usually a practitioner, and does not count.
func hasUnresolvedPatient(resourceType string, members rawjson.Object) bool {
	isUnresolved := func(element rawjson.Object, isSubject bool) bool {
		targetType, text := element.GetString("type"), element.GetString("reference")
		if ParseReference(text).Name != "" || containsTarget(members, text) {
			return false
		}
		textPath, _, _ := strings.Cut(text, "?")
		namesPatient := path.Base(targetType) == patientType || slices.Contains(strings.Split(textPath, "/"), patientType)
		return namesPatient || (isSubject && targetType == "")
	}
	for _, name := range subjectMembers {
		if elements := collectElements(members, name); len(elements) > 0 {
			return slices.ContainsFunc(elements, func(element rawjson.Object) bool { return isUnresolved(element, true) })
		}
	}
	return slices.ContainsFunc(participantPaths[resourceType], func(path string) bool {
		return slices.ContainsFunc(collectElements(members, path), func(element rawjson.Object) bool { return isUnresolved(element, false) })
	})
}

// mayHaveOtherPatients reports whether a reference that decides the resource's lists names no chart, although its
// target may be one of the source's patients. Only a subject that is literal, or a participant that is a patient of the
// server at baseURL or is known to have another type, shows that the resource has left a list.
func mayHaveOtherPatients(resourceType string, members rawjson.Object, baseURL string) bool {
	subjectNames := subjectMembers
	if resourceType == "ResearchSubject" {
		subjectNames = []string{"individual"}
	}
	for _, name := range subjectNames {
		if texts := collectReferences(members, name); len(texts) > 0 {
			return slices.ContainsFunc(texts, func(text string) bool { return ParseReference(text).Name == "" })
		}
	}
	mayBePatient := func(element rawjson.Object) bool {
		if target := ParseReference(element.GetString("reference")); target.Name != "" {
			return target.isPatient() && target.isExternal(baseURL)
		}
		targetType := findTargetType(members, element)
		return !IsValidType(targetType) || targetType == patientType
	}
	return slices.ContainsFunc(participantPaths[resourceType], func(path string) bool {
		return slices.ContainsFunc(collectElements(members, path), mayBePatient)
	})
}

// findTargetType returns the type that element, a reference that is not literal, states for its target, or "".
// members are those of the resource that has element.
func findTargetType(members, element rawjson.Object) string {
	text := element.GetString("reference")
	if target := findContainedTarget(members, text); target != nil {
		return target.GetString("resourceType")
	}
	typeURL := element.GetString("type")
	if searchPath, _, isSearch := strings.Cut(text, "?"); isSearch && typeURL == "" {
		typeURL = searchPath
	}
	_, targetType := cutLastSegment(typeURL)
	return targetType
}

// collectReferences returns the member reference, or "", of each element at path.
func collectReferences(members rawjson.Object, path string) (texts []string) {
	for _, element := range collectElements(members, path) {
		texts = append(texts, element.GetString("reference"))
	}
	return texts
}

func collectElements(members rawjson.Object, path string) (elements []rawjson.Object) {
	for _, element := range members.CollectValues(path) {
		elements = append(elements, rawjson.SplitObject(element))
	}
	return elements
}
