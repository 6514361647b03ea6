package fhir

import "strconv"

// ParseVersionNumber returns one more than versionID, a meta.versionId, or 0 if that is no decimal counter.
func ParseVersionNumber(versionID string) uint64 {
	number, err := strconv.ParseUint(versionID, 10, 63)
	if err != nil {
		return 0
	}
	return number + 1
}
