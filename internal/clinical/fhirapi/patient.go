package fhirapi

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/util/rawjson"
)

// Each source of a chart has its own Patient, and import has checked that they are one person. The API has one id for them.

// combinePatients returns the entry that the API serves for patients. Its resource is the one that reports a death, or else
// the newest. That contains each differing one, and links to it.
func (l *List) combinePatients(patients []*entry) *entry {
	for _, e := range patients {
		e.id = l.name.PatientID
	}
	if len(patients) == 1 {
		return patients[0]
	}
	slices.SortStableFunc(patients, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(b.rankDeath(), a.rankDeath()), b.getLastUpdated().Compare(a.getLastUpdated()))
	})
	combined := rawjson.SplitObject(l.appendResource(nil, patients[0]))
	meta := rawjson.SplitObject(combined.GetValue("meta"))
	isIncluded := map[string]bool{canonicalizeValue(getContent(combined).Append(nil)): true}
	var labels, contained, links []jsontext.Value
	for _, e := range patients[1:] {
		served := rawjson.SplitObject(l.appendResource(nil, e))
		labels = append(labels, served.CollectValues("meta.security")...) // R4 allows them only in the container.
		content := canonicalizeValue(getContent(served).Append(nil))
		if isIncluded[content] {
			continue
		}
		isIncluded[content] = true
		id := selectContainedID(slices.Concat(combined.CollectValues("contained"), contained))
		contained = append(contained, encodeContainedPatient(id, e.fullURL, getContent(served))...)
		links = append(links, fmt.Appendf(nil, `{"other":{"reference":"#%s"},"type":"seealso"}`, id))
	}
	addElements(&meta, "security", labels)
	combined.SetValue("meta", meta.Append(nil))
	addElements(&combined, "contained", contained)
	addElements(&combined, "link", links)

	// Under ownBaseURL, the references stay as they are.
	fullURL := ownBaseURL + "/" + patientType + "/" + l.name.PatientID
	e := newEntry(fhir.NewEntry(fullURL, combined.Append(nil)))
	e.id = l.name.PatientID
	return e
}

// selectContainedID returns the first id for encodeContainedPatient that collides with none of contained.
// A source may export a Patient that this API has served.
func selectContainedID(contained []jsontext.Value) string {
	for number := 1; ; number++ {
		id := fmt.Sprintf("maskstore-patient-%d", number)
		isTaken := slices.ContainsFunc(contained, func(resource jsontext.Value) bool {
			return strings.HasPrefix(rawjson.SplitObject(resource).GetString("id")+"-", id+"-")
		})
		if !isTaken {
			return id
		}
	}
}

// rankDeath returns 2 if the Patient has a date of death, 1 if it only reports a death, and otherwise 0.
func (e *entry) rankDeath() int {
	switch {
	case e.members.GetString("deceasedDateTime") != "":
		return 2
	case fhir.ReportsDeath(e.members):
		return 1
	}
	return 0
}

// getLastUpdated returns zero if the resource has no valid meta.lastUpdated.
func (e *entry) getLastUpdated() time.Time {
	lastUpdated, err := fhir.ParseTime(rawjson.SplitObject(e.members.GetValue("meta")).GetString("lastUpdated"))
	if err != nil {
		return time.Time{}
	}
	return lastUpdated
}

// encodeContainedPatient returns the Patient, followed by the resources that it contained.
// R4 allows no contained resource inside another, so they become its siblings, with ids that begin with id.
func encodeContainedPatient(id, fullURL string, content rawjson.Object) []jsontext.Value {
	newIDs := map[string]string{"": id} // The reference "#" names the container.
	convertID := func(localID string) string {
		if newIDs[localID] == "" {
			newIDs[localID] = fmt.Sprintf("%s-%d", id, len(newIDs))
		}
		return newIDs[localID]
	}
	content = rawjson.SplitObject(replaceReferences(content.Append(nil), func(reference string) string {
		if localID, isContained := strings.CutPrefix(reference, "#"); isContained {
			return "#" + convertID(localID)
		}
		return reference
	}))
	var siblings []jsontext.Value
	for _, value := range content.CollectValues("contained") {
		sibling := rawjson.SplitObject(value)
		if localID := sibling.GetString("id"); localID != "" {
			sibling.SetValue("id", rawjson.QuoteString(convertID(localID)))
		}
		siblings = append(siblings, sibling.Append(nil))
	}
	content = slices.DeleteFunc(content, func(m rawjson.Member) bool { return m.Name == "contained" })

	var members rawjson.Object
	members.SetValue("resourceType", rawjson.QuoteString(patientType))
	members.SetValue("id", rawjson.QuoteString(id))
	if fullURL != "" {
		members.SetValue("meta", rawjson.Object{{Name: "source", Value: rawjson.QuoteString(fullURL)}}.Append(nil))
	}
	return append([]jsontext.Value{append(members, content...).Append(nil)}, siblings...)
}

// addElements appends those of elements that the array called name lacks.
func addElements(members *rawjson.Object, name string, elements []jsontext.Value) {
	values := members.CollectValues(name)
	isPresent := map[string]bool{}
	for _, value := range values {
		isPresent[string(value)] = true
	}
	for _, element := range elements {
		if !isPresent[string(element)] {
			isPresent[string(element)] = true
			values = append(values, element)
		}
	}
	if len(elements) > 0 {
		members.SetValue(name, rawjson.JoinArray(values))
	}
}
