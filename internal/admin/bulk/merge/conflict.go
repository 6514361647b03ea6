package merge

// Reason is the kind of a Conflict.
type Reason string

// The values of Reason.
const (
	ReasonBothChanged       Reason = "both-changed"       // the source and a client changed or deleted the resource
	ReasonUnknownHistory    Reason = "unknown-history"    // the list differs from the source, and a client may be the cause
	ReasonUnknownOrder      Reason = "unknown-order"      // the export may be older than the one that the list reflects
	ReasonNotBundle         Reason = "not-a-bundle"       // the record's value is not a FHIR Bundle
	ReasonMissingMedication Reason = "missing-medication" // an entry references a Medication that was never imported
	ReasonTooLarge          Reason = "too-large"          // the merged Bundle would exceed the limit of a value
	ReasonUndecryptable     Reason = "undecryptable"      // the secrets do not decrypt the record
)

// Conflict is a change that import did not make.
type Conflict struct {
	Key      string `json:"key"`
	Resource string `json:"resource,omitempty"` // empty if the conflict concerns the whole record
	Reason   Reason `json:"reason"`
	// Digests identifies both sides, so that a Resolution does not apply once either has changed again.
	Digests string `json:"digests,omitempty"`
}

// Resolution is an operator's decision about a Conflict.
type Resolution uint8

// The values of Resolution.
const (
	Unresolved Resolution = iota
	KeepStored
	TakeSource
)

// resolveConflict returns the operator's decision, and reports the conflict if there is none.
func (m *merger) resolveConflict(conflict Conflict) Resolution {
	conflict.Key = m.Key
	resolution := m.Resolutions[conflict]
	if resolution == Unresolved {
		m.result.Conflicts = append(m.result.Conflicts, conflict)
	}
	return resolution
}
