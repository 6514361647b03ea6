package fhir

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/util/rawjson"
)

// Roster is what the lines of an export show about the patients whom its request has selected.
// A server may add any resource that a selected one references, including another Patient.
type Roster struct {
	groups    map[string][]groupMember // by ID; only those that enumerate their patients
	shared    map[SourcePatient]bool   // named by a resource that also names another patient
	withdrawn map[SourcePatient]bool   // deleted, or exported without content
}

type groupMember struct {
	patient    SourcePatient
	start, end string // FHIR dates or times; may be empty
}

// rosterLine is the contribution of one line to a Roster.
type rosterLine struct {
	shared  []SourcePatient
	members []groupMember // nil unless the line is a Group that enumerates its patients
}

func newRoster() Roster {
	return Roster{groups: map[string][]groupMember{}, shared: map[SourcePatient]bool{}, withdrawn: map[SourcePatient]bool{}}
}

func (r Roster) addResource(resource Resource) {
	for _, patient := range resource.roster.shared {
		r.shared[patient] = true
	}
	id := Reference{Name: resource.Name}.GetID()
	if resource.roster.members != nil {
		r.groups[id] = resource.roster.members
	}
	if (resource.Text == nil || resource.IsIncomplete) && resource.Name.GetType() == patientType {
		r.withdrawn[HashPatientID(id)] = true
	}
}

// IsShared reports whether a resource names both patient and another one. The export may then have either only as a reference.
func (r Roster) IsShared(patient SourcePatient) bool { return r.shared[patient] }

// IsWithdrawn reports whether the export deletes the Patient resource of patient, or withholds its content.
func (r Roster) IsWithdrawn(patient SourcePatient) bool { return r.withdrawn[patient] }

// FindMembers returns the members that the Group of request has at exportedAt, or nil if the export does not list them.
func (r Roster) FindMembers(request Request, exportedAt time.Time) map[SourcePatient]bool {
	members, isFound := r.groups[request.groupID]
	if !isFound || len(request.selectFilters(patientType)) > 0 {
		return nil
	}
	today := exportedAt.UTC().Format(time.DateOnly)
	compareDate := func(date string) int {
		length := min(len(date), len(today))
		return strings.Compare(date[:length], today[:length])
	}
	current := make(map[SourcePatient]bool, len(members))
	for _, member := range members {
		if compareDate(member.start) <= 0 && compareDate(member.end) >= 0 {
			current[member.patient] = true
		}
	}
	return current
}

// parseRosterLine requires the members of line, which has resourceType.
func parseRosterLine(line []byte, resourceType string, members rawjson.Object) (result rosterLine) {
	if resourceType == "Group" {
		result.members = parseGroupMembers(members)
	}
	if bytes.Count(line, []byte(patientType)) < 2 {
		return result
	}
	if resourceType == patientType {
		result.shared = append(result.shared, HashPatientID(members.GetString("id")))
	}
	rawjson.ReplaceMemberStrings(line, "reference", func(text string) string {
		if target := ParseReference(text); target.isPatient() {
			result.shared = append(result.shared, HashPatientID(target.GetID()))
		}
		return text
	})
	slices.Sort(result.shared)
	if result.shared = slices.Compact(result.shared); len(result.shared) < 2 {
		result.shared = nil
	}
	return result
}

// parseGroupMembers returns nil unless group has members, and each is a literal reference to a Patient.
func parseGroupMembers(group rawjson.Object) (members []groupMember) {
	for element := range rawjson.IterateElements(group.GetValue("member")) {
		member := rawjson.SplitObject(element)
		target := ParseReference(rawjson.SplitObject(member.GetValue("entity")).GetString("reference"))
		if !target.isPatient() {
			return nil
		}
		period := rawjson.SplitObject(member.GetValue("period"))
		next := groupMember{HashPatientID(target.GetID()), period.GetString("start"), period.GetString("end")}
		if string(member.GetValue("inactive")) == "true" {
			next.end = "0000"
		}
		members = append(members, next)
	}
	return members
}
