package fhir

import (
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// FormatUnmappedPatient returns a reference to the patient with sourceID at source, which names no chart.
func FormatUnmappedPatient(source, sourceID string) string {
	return FormatFullURL(source, Name(unmappedSegment+"/"+patientType+"/"+sourceID))
}

// ParseLocalPatient returns the ID in a reference to a Patient that is relative or has baseURL, and "" for any other.
func ParseLocalPatient(text, baseURL string) string {
	if target := ParseReference(text); target.isPatient() && (target.BaseURL == "" || target.BaseURL == baseURL) {
		return target.GetID()
	}
	return ""
}

// UnmapPatients returns text, a Resource.Text, with FormatUnmappedPatient in place of each reference for which
// ParseLocalPatient has a result and isBlocked is true. mappedIDs is Resource.MappedPatients, or nil without a patient map.
func UnmapPatients(text []byte, source, baseURL string, mappedIDs []string, isBlocked func(sourceID string) bool) []byte {
	if mappedIDs != nil {
		baseURL = "" // The map has made each of its references relative.
	}
	return ReplaceStrings(text, func(pointer jsontext.Pointer, value string) string {
		sourceID := ParseLocalPatient(value, baseURL)
		if pointer.LastToken() != "reference" || sourceID == "" {
			return value
		}
		if len(mappedIDs) > 0 {
			sourceID, mappedIDs = mappedIDs[0], mappedIDs[1:]
		}
		if isBlocked(sourceID) {
			return FormatUnmappedPatient(source, sourceID)
		}
		return value
	})
}

// namesOnly reports whether every element of sourceIDs is sourceID.
func namesOnly(sourceIDs []string, sourceID string) bool {
	return !slices.ContainsFunc(sourceIDs, func(other string) bool { return other != sourceID })
}
