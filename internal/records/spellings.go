package records

import "strings"

// AbsencePrefix precedes the version in the HTTP API's ETag of an absent record.
const AbsencePrefix = "absent-"

// listIdentities returns the identity of r, and then those of the copies that spell it in another way.
//
// A request is stored under its own spelling, because a client of an earlier release looks for no other.
func (r *WriteRequest) listIdentities() (identities []string) {
	for _, requestID := range listIDSpellings(r.RequestID) {
		for _, ifMatch := range r.Condition.listIfMatchSpellings() {
			spelled := *r
			spelled.RequestID = requestID
			spelled.Condition.IfMatch = ifMatch
			identities = append(identities, spelled.formatIdentity())
		}
	}
	return identities
}

// listIDSpellings adds the ID with or without the quotes that the draft standard of Idempotency-Key requires.
func listIDSpellings(requestID string) []string {
	bare := strings.ReplaceAll(requestID, `"`, "")
	switch quoted := `"` + bare + `"`; requestID {
	case bare:
		return []string{bare, quoted}
	case quoted:
		return []string{quoted, bare}
	}
	return []string{requestID}
}

// listIfMatchSpellings adds the other name of one version. Only the HTTP API distinguishes that of an absence.
func (c Condition) listIfMatchSpellings() [][]string {
	if c.OnlyVersion.IsZero() || len(c.IfMatch) != 1 || c.IfNoneMatch != nil {
		return [][]string{c.IfMatch}
	}
	text := c.OnlyVersion.String()
	if strings.HasPrefix(c.IfMatch[0], `"`+AbsencePrefix) {
		return [][]string{c.IfMatch, {`"` + text + `"`}}
	}
	return [][]string{c.IfMatch, {`"` + AbsencePrefix + text + `"`}}
}
