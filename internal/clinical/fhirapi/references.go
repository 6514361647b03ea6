package fhirapi

import (
	"cmp"
	"strings"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/util/rawjson"
)

// ownBaseURL is the base of the stored URLs whose last two segments are as served: the fullUrl of a created resource, and
// a reference that a client has added. It is part of the stored format. Import does not take it for a source's.
const ownBaseURL = "https://gateway.maskstore.invalid/fhir"

const (
	referenceMember = "reference"
	historySegment  = "/_history/"
)

func replaceReferences(text []byte, replace func(reference string) string) []byte {
	return rawjson.ReplaceMemberStrings(text, referenceMember, replace)
}

// convertToID returns the served id of the resource whose fullUrl, or else whose stored name, is identity.
func (l *List) convertToID(resourceType, identity string) string {
	if strings.HasPrefix(identity, ownBaseURL) {
		id := strings.TrimPrefix(identity, ownBaseURL+"/"+resourceType+"/")
		if list, isServed := findList(resourceType, id); isServed && list == l.name { // A client may have moved the entry.
			return id
		}
	}
	return l.name.formatID(resourceType, identity)
}

// getBaseURL returns the URL against which the entry's relative references resolve, or "".
func (e *entry) getBaseURL() string {
	if e.baseURL == "" {
		e.baseURL = e.stored.GetBaseURL()
	}
	return e.baseURL
}

// convertToServed returns the served form of a reference in the stored resource of e, or "" if that is its stored form.
func (l *List) convertToServed(e *entry, reference string) string {
	target := fhir.ParseReference(reference)
	targetType := target.Name.GetType()
	if target.Name == "" { // such as urn:uuid:
		if entries := l.entriesByIdentity[reference]; len(entries) == 1 && entries[0].resourceType != patientType {
			return entries[0].resourceType + "/" + entries[0].id
		}
		return ""
	}
	if !hasServedID(targetType) {
		return ""
	}
	identity := fhir.ResolveReference(e.getBaseURL(), reference)
	switch {
	case strings.HasPrefix(identity, ownBaseURL+"/"):
		return strings.TrimPrefix(reference, ownBaseURL+"/")
	case identity == "":
		if entries := l.findEntriesByName(target.Name); len(entries) == 1 && entries[0] != nil {
			return targetType + "/" + entries[0].id
		} else if len(entries) > 0 {
			return "" // Nothing says which of them is meant, so the reference must not resolve.
		}
		identity = string(target.Name)
	case target.BaseURL != "" && !fhir.IsSourceURL(identity) && l.entriesByIdentity[identity] == nil:
		return "" // The target is on another server.
	case targetType == l.name.Type && l.entriesByIdentity[identity] == nil && !l.isIncomplete:
		return identity // The target may be in another chart, so an id of this one would falsely read as absent.
	}
	return targetType + "/" + l.name.formatID(targetType, identity)
}

// hasServedID reports whether the API serves the resources of resourceType under ids of its own.
func hasServedID(resourceType string) bool {
	return resourceType != patientType && fhir.MayBeListed(resourceType)
}

// findEntriesByName returns nil for each candidate that the list no longer has.
// It builds its index on first use, because only an entry without a base URL needs it.
func (l *List) findEntriesByName(name fhir.Name) []*entry {
	if l.entriesByName == nil {
		l.entriesByName = map[fhir.Name][]*entry{}
		for _, e := range l.entries {
			l.entriesByName[e.getName()] = append(l.entriesByName[e.getName()], e)
		}
		for _, fullURL := range l.bundle.ListCandidateURLs() {
			if removedName := fhir.ParseReference(fullURL).Name; l.entriesByIdentity[fullURL] == nil {
				l.entriesByName[removedName] = append(l.entriesByName[removedName], nil)
			}
		}
	}
	return l.entriesByName[name]
}

// storedReferences gives the references that a client sends for one entry their stored form.
type storedReferences struct {
	list  *List
	entry *entry
	// byServedText has the entry's current references, and a reference to each entry of the list that is no Medication.
	byServedText map[string]string
}

func (l *List) newStoredReferences(e *entry) storedReferences {
	references := storedReferences{list: l, entry: e, byServedText: map[string]string{}}
	for _, other := range l.entries {
		if other.resourceType == medicationType || other.fullURL == "" { // see checkMedications and convertToStored
			continue
		}
		// Without a base URL, the target of a relative reference would depend on the list's other entries.
		stored := other.fullURL
		if name := string(other.getName()); fhir.ResolveReference(e.getBaseURL(), name) == stored {
			stored = name
		}
		if served := other.resourceType + "/" + other.id; l.convertToServed(e, stored) == served {
			references.byServedText[served] = stored
		}
	}
	replaceReferences(e.stored.GetResource(), func(stored string) string {
		served := cmp.Or(l.convertToServed(e, stored), stored)
		form := stored
		if !strings.Contains(served, historySegment) { // A new reference names the current version.
			form, _, _ = strings.Cut(stored, historySegment)
		}
		for _, text := range append(l.listServedForms(e, stored), served) {
			references.byServedText[text] = cmp.Or(references.byServedText[text], form)
		}
		return stored
	})
	return references
}

// listServedForms returns both served forms of a reference to the list's own type, and otherwise nil.
// The form depends on the presence of the target, which can change without a change of the version of e.
func (l *List) listServedForms(e *entry, reference string) []string {
	identity := fhir.ResolveReference(e.getBaseURL(), reference)
	isOwnType := fhir.ParseReference(reference).Name.GetType() == l.name.Type && hasServedID(l.name.Type)
	if !isOwnType || !fhir.IsSourceURL(identity) {
		return nil
	}
	return []string{identity, l.name.Type + "/" + l.name.formatID(l.name.Type, identity)}
}

// convertToStored is the inverse of convertToServed.
func (r storedReferences) convertToStored(served string) string {
	if stored, isKnown := r.byServedText[served]; isKnown {
		return stored
	}
	// A relative reference would name a resource of the entry's source.
	target := fhir.ParseReference(served)
	if target.BaseURL == "" && r.entry.getBaseURL() != ownBaseURL && hasServedID(target.Name.GetType()) {
		return ownBaseURL + "/" + served
	}
	return served
}

// checkMedications refuses a new reference to a Medication of this server. Its source can change or delete it,
// which would change the drug that the client has stated. It also refuses the loss of a contained drug.
func (r storedReferences) checkMedications(sent rawjson.Object) error {
	for _, reference := range fhir.ListMedicationReferences(sent.Append(nil)) {
		_, isKnown := r.byServedText[reference.Text]
		// A gateway has any number of base URLs, so only the id tells its absolute references from another server's.
		_, isServedID := findList(medicationType, fhir.Reference{Name: reference.Target}.GetID())
		isServed := isServedID || r.list.convertToServed(r.entry, reference.Text) != ""
		if !isKnown && (isServed || reference.IsLocal || reference.IsRequired) {
			return newError(ErrInvalidResource, "the reference %.128q is new, and an import could change the Medication that it names; "+
				"use medicationCodeableConcept or a contained Medication", reference.Text)
		}
	}
	previouslyMissing := listMissingContainedDrugs(r.entry.members)
	for reference := range listMissingContainedDrugs(sent) {
		if !previouslyMissing[reference] {
			return newError(ErrInvalidResource, "the reference %.128q names a drug that contained lacks", reference)
		}
	}
	return nil
}

// listMissingContainedDrugs returns the references of the form #ID that name no contained drug or ingredient.
func listMissingContainedDrugs(members rawjson.Object) map[string]bool {
	containedTypes := map[string]string{}
	for _, value := range members.CollectValues("contained") {
		resource := rawjson.SplitObject(value)
		containedTypes["#"+resource.GetString("id")] = resource.GetString("resourceType")
	}
	isMissing := map[string]bool{}
	for _, path := range []string{"medicationReference.reference", "contained.ingredient.itemReference.reference"} {
		for _, value := range members.CollectValues(path) {
			reference := rawjson.DecodeString(value)
			isDrug := containedTypes[reference] == medicationType || containedTypes[reference] == "Substance"
			if strings.HasPrefix(reference, "#") && !isDrug {
				isMissing[reference] = true
			}
		}
	}
	return isMissing
}
