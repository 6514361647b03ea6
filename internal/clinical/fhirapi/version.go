package fhirapi

import (
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// A version is a hash of its resource, so it would return with an earlier resource that an import or a client of the
// records puts back, and a late copy of an update would match it again. So the Bundle lists the versions that updates have replaced.

const (
	// replacedVersionsURL names that extension of the Bundle's meta. It has the oldest
	// version first, and is part of the stored format.
	replacedVersionsURL     = "urn:maskstore:replaced-versions"
	maxReplacedVersionCount = 256
)

// getVersionID covers the content of the entry's Medications, because a dose that was edited for one strength must not be
// stored for another. It depends on no other entry, nor on the white space, escapes and order of members.
func (l *List) getVersionID(e *entry) string {
	chain := l.listVersionIDs(e)
	return chain[len(chain)-1]
}

// listVersionIDs returns the replaced versions that e has had with its present content, and then its current one.
func (l *List) listVersionIDs(e *entry) []string {
	text := e.id + " " + e.stored.GetDescription().Digest.String()
	for _, medication := range l.appendReachableMedications(nil, e) {
		digest := medication.stored.GetDescription().Digest
		text += " " + fhir.Digest{Content: digest.Content, Notation: digest.Notation}.String()
	}
	chain := []string{hashText(text, hashDigitCount)}
	for slices.Contains(l.replacedVersions, chain[len(chain)-1]) {
		chain = append(chain, hashText(chain[len(chain)-1], hashDigitCount))
	}
	return chain
}

// appendReachableMedications appends the Medications that e references, and their ingredients, unless medications has them.
func (l *List) appendReachableMedications(medications []*entry, e *entry) []*entry {
	if len(l.medicationsByReference) == 0 {
		return medications
	}
	replaceReferences(e.stored.GetResource(), func(reference string) string {
		target := l.findMedication(e, reference)
		if target != nil && !slices.Contains(medications, target) {
			medications = l.appendReachableMedications(append(medications, target), target)
		}
		return reference
	})
	return medications
}

func keepLatestVersions(versionIDs []string) []string {
	return versionIDs[max(0, len(versionIDs)-maxReplacedVersionCount):]
}

// addReplacedVersion changes only the Bundle of l. It evicts the oldest version from which no entry's current one derives.
func (l *List) addReplacedVersion(versionID string) {
	versionIDs := slices.Concat(l.replacedVersions, []string{versionID})
	if len(versionIDs) > maxReplacedVersionCount {
		isUsed := map[string]bool{}
		for _, e := range l.entries {
			for _, usedID := range l.listVersionIDs(e) {
				isUsed[usedID] = true
			}
		}
		index := max(slices.IndexFunc(versionIDs, func(id string) bool { return !isUsed[id] }), 0)
		versionIDs = slices.Delete(versionIDs, index, index+1)
	}
	l.bundle.SetExtensionValues(replacedVersionsURL, versionIDs)
}
