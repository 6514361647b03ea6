package fhir

import (
	"fmt"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/util/rawjson"
)

// endedStatuses are the codes of R4 that can mean that a resource no longer applies to the patient. Only these
// can be excluded, so that neither a mistyped nor an unknown status keeps a current order out of a list.
var endedStatuses = []string{
	"cancelled", "completed", "declined", "ended", "entered-in-error", "finished", "inactive",
	"not-done", "refuted", "resolved", "revoked", "stopped", "superseded",
}

// ExcludedStatuses has, by resource type, the statuses of the resources that the lists should not have.
type ExcludedStatuses map[string][]string

// ParseExcludedStatuses parses texts of the form TYPE=STATUS,STATUS.
func ParseExcludedStatuses(texts []string) (ExcludedStatuses, error) {
	excluded := ExcludedStatuses{}
	for _, text := range texts {
		resourceType, statuses, hasStatuses := strings.Cut(text, "=")
		if !hasStatuses || !MayHavePatient(resourceType) || resourceType == patientType {
			return nil, fmt.Errorf("the value is %.128q, expected the type of a patient's list and its statuses, "+
				"such as MedicationRequest=stopped,completed", text)
		}
		for status := range strings.SplitSeq(statuses, ",") {
			status = strings.ToLower(strings.TrimSpace(status))
			if !slices.Contains(endedStatuses, status) {
				return nil, fmt.Errorf("a status of %s is %.64q, expected one of %s",
					resourceType, status, strings.Join(endedStatuses, ", "))
			}
			excluded[resourceType] = append(excluded[resourceType], status)
		}
	}
	return excluded, nil
}

func (e ExcludedStatuses) excludesResource(resourceType string, members rawjson.Object) bool {
	isExcluded := func(status string) bool { return slices.Contains(e[resourceType], status) }
	return len(e[resourceType]) > 0 && slices.ContainsFunc(listStatuses(members), isExcluded)
}

// listStatuses returns the member status, and the two coded statuses that an allergy or a condition has instead.
func listStatuses(members rawjson.Object) []string {
	statuses := []string{members.GetString("status")}
	for _, name := range []string{"clinicalStatus", "verificationStatus"} {
		for _, element := range rawjson.SplitArray(rawjson.SplitObject(members.GetValue(name)).GetValue("coding")) {
			coding := rawjson.SplitObject(element)
			if strings.HasPrefix(coding.GetString("system"), "http://terminology.hl7.org/CodeSystem/") {
				statuses = append(statuses, coding.GetString("code"))
			}
		}
	}
	return statuses
}
