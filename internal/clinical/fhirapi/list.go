// Package fhirapi presents the lists that import writes as the resources of a FHIR R4 server.
//
// It does no I/O. A parsed request names the list that it needs. The caller reads that record, passes it to ParseList,
// and stores the value that a write returns. docs/fhir-api.md describes the API, and journal/fhir-api.md has the reasons.
package fhirapi

import (
	"cmp"
	"errors"
	"slices"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/util/rawjson"
)

// Record is the stored state of a list.
type Record struct {
	Value  []byte
	Exists bool
	// IsIncomplete means that import has marked the list, so a resource that it lacks may still exist.
	IsIncomplete bool
	// HasTag means that a Write with the Tag of the current one has changed the record within repetitionMinutes.
	HasTag bool

	marks provenance.Provenance
}

// List is a parsed Record, whose value it aliases.
type List struct {
	name         ListName
	isIncomplete bool
	record       Record
	bundle       *fhir.Bundle
	entries      []*entry // those that the API serves
	// entriesByIdentity has several entries for one identity only if a client of the records has repeated it.
	entriesByIdentity map[string][]*entry
	entriesByName     map[fhir.Name][]*entry // see findEntriesByName
	replacedVersions  []string               // see getVersionID
	// medicationsByReference has each Medication by its served type and id.
	medicationsByReference map[string]*entry
}

type entry struct {
	stored       *fhir.Entry
	members      rawjson.Object // of the stored resource
	resourceType string
	fullURL      string
	id           string // as served
	baseURL      string // see getBaseURL
}

func newEntry(stored *fhir.Entry) *entry {
	members := rawjson.SplitObject(stored.GetResource())
	return &entry{stored: stored, members: members, resourceType: members.GetString("resourceType"), fullURL: stored.GetFullURL()}
}

// getIdentity returns the text from which the served id derives.
func (e *entry) getIdentity() string {
	if e.fullURL != "" {
		return e.fullURL
	}
	return string(e.getName())
}

// getName returns the type and the stored id. Like import, it names a resource without an id by its content.
func (e *entry) getName() fhir.Name {
	if id := e.members.GetString("id"); id != "" {
		return fhir.Name(e.resourceType + "/" + id)
	}
	return e.stored.GetDescription().Name
}

// skippedTypes may be in another type's list without being served. Any other may be a misspelling, a container or a warning.
var skippedTypes = slices.Concat(chart.ResourceTypes, []string{"Location", "Organization", "Practitioner", "PractitionerRole", "Substance"})

// ParseList refuses a list with an entry that it cannot interpret, because a search would silently omit that entry.
func ParseList(name ListName, record Record) (*List, error) {
	bundle := fhir.NewBundle()
	if record.Exists {
		if bundle = fhir.ParseBundle(record.Value); bundle == nil {
			return nil, newError(ErrInvalidList, "the record %s is not a FHIR Bundle in JSON", name.Key())
		}
	}
	return newList(name, bundle, record)
}

// newList ignores record.Value.
func newList(name ListName, bundle *fhir.Bundle, record Record) (*List, error) {
	l := &List{name: name, record: record, bundle: bundle, entriesByIdentity: map[string][]*entry{}}
	l.isIncomplete = record.IsIncomplete || (record.Exists && record.marks.HasMissingEntries())
	for index, stored := range bundle.Entries {
		e := newEntry(stored)
		if !fhir.IsValidType(e.resourceType) {
			return nil, newError(ErrInvalidList, "entry[%d] of the record %s has no resource with a resourceType", index, name.Key())
		}
		if e.resourceType == name.Type || e.resourceType == medicationType {
			identity := e.getIdentity()
			l.entries = append(l.entries, e)
			l.entriesByIdentity[identity] = append(l.entriesByIdentity[identity], e)
		} else if !slices.Contains(skippedTypes, e.resourceType) {
			return nil, newError(ErrInvalidList, "entry[%d] of the record %s has the resourceType %s, expected %s",
				index, name.Key(), e.resourceType, name.Type)
		}
	}
	l.replacedVersions = keepLatestVersions(bundle.GetExtensionValues(replacedVersionsURL))
	l.assignIDs()
	l.medicationsByReference = map[string]*entry{}
	for _, e := range l.entries {
		if e.resourceType == medicationType {
			l.medicationsByReference[medicationType+"/"+e.id] = e
		}
	}
	return l, nil
}

func (l *List) assignIDs() {
	for identity, entries := range l.entriesByIdentity {
		if len(entries) == 1 {
			entries[0].id = l.convertToID(entries[0].resourceType, identity)
		} else {
			l.assignDuplicateIDs(identity, entries)
		}
	}
	if l.name.Type != patientType {
		return
	}
	if patients := slices.DeleteFunc(slices.Clone(l.entries), func(e *entry) bool { return e.resourceType != patientType }); len(patients) > 0 {
		l.entries = []*entry{l.combinePatients(patients)}
	}
}

// IsIncomplete reports whether the list may lack a resource.
func (l *List) IsIncomplete() bool { return l.isIncomplete }

// SetIncomplete has the effect of Record.IsIncomplete.
func (l *List) SetIncomplete() { l.isIncomplete = true }

// Resource is a resource as the API serves it.
type Resource struct {
	Type, ID, VersionID string
	JSON                []byte
}

// ReadResource returns the resource of target, whose list is l.
func (l *List) ReadResource(target Target) (Resource, error) {
	e, err := l.findEntry(target)
	if errors.Is(err, ErrNotFound) && l.mayBeInAnotherChart(target) {
		err = newError(ErrNotInChart, "the chart of Patient/%s has no %s/%s; it was removed, or a reference names another patient's %[2]s",
			l.name.PatientID, target.Type, target.ID)
	}
	if err != nil {
		return Resource{}, err
	}
	return l.renderResource(e), nil
}

// mayBeInAnotherChart reports whether target, which the list lacks, may exist. An imported reference to a relative's
// resource has an id of the referring chart, so only a removal that the list remembers proves the target's absence.
func (l *List) mayBeInAnotherChart(target Target) bool {
	isImported := l.record.marks.IsCovered() || l.hasImportedResource()
	isOwn := target.Type == patientType || target.Type == medicationType
	return isImported && !isOwn && !l.record.marks.HasRemoval(target.getEntryHash())
}

func (l *List) findEntry(target Target) (*entry, error) {
	for _, e := range l.entries {
		if e.id == target.ID && e.resourceType == target.Type {
			return e, nil
		}
	}
	for identity, entries := range l.entriesByIdentity {
		if len(entries) > 1 && l.convertToID(target.Type, identity) == target.ID {
			return nil, newError(ErrInvalidList, "%d entries of the record %s are %.256q; a search returns an id for each",
				len(entries), l.name.Key(), identity)
		}
	}
	if l.isIncomplete {
		return nil, newError(ErrIncompleteList, "%s/%s may be one of them", target.Type, target.ID)
	}
	return nil, newError(ErrNotFound, "the chart of Patient/%s has no %s/%s", l.name.PatientID, target.Type, target.ID)
}

func (l *List) renderResource(e *entry) Resource {
	return Resource{Type: e.resourceType, ID: e.id, VersionID: l.getVersionID(e), JSON: l.appendResource(nil, e)}
}

// appendResource appends the stored resource with its served id, version and references. All other values keep their bytes.
func (l *List) appendResource(text []byte, e *entry) []byte {
	meta := rawjson.SplitObject(e.members.GetValue("meta"))
	meta.SetValue("versionId", rawjson.QuoteString(l.getVersionID(e)))
	text = meta.Append(appendStrings(text, `{"resourceType":"`, e.resourceType, `","id":"`, e.id, `","meta":`))
	convert := func(reference string) string { return cmp.Or(l.convertToServed(e, reference), reference) }
	for _, member := range e.members {
		if !isHeaderMember(member.Name) {
			member.Value = replaceReferences(member.Value, convert)
			text = rawjson.Object{member}.AppendMembers(append(text, ','))
		}
	}
	return append(text, '}')
}

func appendStrings(text []byte, parts ...string) []byte {
	for _, part := range parts {
		text = append(text, part...)
	}
	return text
}

func isHeaderMember(name string) bool {
	return name == "resourceType" || name == "id" || name == "meta"
}
