package fhir

import "strings"

// ParseChartReference returns the ID of the chart that a reference in an imported resource names. The result is empty
// for a patient that the patient map lacks, and for one of another server than that at baseURL, which may be empty.
func ParseChartReference(text, baseURL string) string {
	target := ParseReference(text)
	if !target.isPatient() || target.isExternal(baseURL) || strings.HasPrefix(text, sourceURLPrefix) {
		return ""
	}
	return target.GetID()
}

// ParseUnmappedPatient returns the source's ID of a patient that the patient map lacked, or "" for any other reference.
func ParseUnmappedPatient(text, source string) string {
	sourceID, isUnmapped := strings.CutPrefix(text, FormatFullURL(source, unmappedSegment+"/"+patientType+"/"))
	if !isUnmapped {
		return ""
	}
	return sourceID
}

// ParseOtherSchemePatient returns the ID in a reference to a Patient whose base URL differs from baseURL only in its
// scheme, as behind a proxy that ends TLS. It returns "" for any other reference.
func ParseOtherSchemePatient(text, baseURL string) string {
	target := ParseReference(text)
	_, targetLocation, _ := strings.Cut(target.BaseURL, "://")
	_, location, _ := strings.Cut(baseURL, "://")
	if !target.isPatient() || !target.isExternal(baseURL) || targetLocation != location {
		return ""
	}
	return target.GetID()
}
