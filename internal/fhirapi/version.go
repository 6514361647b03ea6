package fhirapi

import "slices"

// A version is a hash of its resource, so it would return with an earlier resource that an import or a client of the
// records puts back, and a late copy of an update would match it again. So the Bundle lists the versions that updates have replaced.

const (
	// replacedVersionsURL names that extension of the Bundle's meta. It has the oldest
	// version first, and is part of the stored format.
	replacedVersionsURL     = "urn:maskstore:replaced-versions"
	maxReplacedVersionCount = 256
)

// getVersionID depends neither on the list's other entries nor on the white space, escapes and order of the entry's members.
func (l *List) getVersionID(e *entry) string {
	versionID := hashText(e.id+" "+e.stored.GetDescription().Digest.String(), hashDigitCount)
	for slices.Contains(l.replacedVersions, versionID) {
		versionID = hashText(versionID, hashDigitCount)
	}
	return versionID
}

func keepLatestVersions(versionIDs []string) []string {
	return versionIDs[max(0, len(versionIDs)-maxReplacedVersionCount):]
}

// addReplacedVersion changes only the Bundle of l.
func (l *List) addReplacedVersion(versionID string) {
	l.bundle.SetExtensionValues(replacedVersionsURL, keepLatestVersions(slices.Concat(l.replacedVersions, []string{versionID})))
}
