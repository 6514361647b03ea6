package chart

// WritePhase is a set of records that a command finishes before it begins the next.
//
// The FHIR API takes an absent or empty list for a true one if its chart has a Patient. So a command
// removes a Patient before it changes the chart's other lists, and adds one only after them.
type WritePhase uint8

// The phases in their order.
const (
	PhaseRemovedPatients WritePhase = iota
	PhaseLists                      // and every record that belongs to no chart
	PhasePatients
	PhaseCount
)

// GetWritePhase returns the phase in which the record with key gets value, which is nil for a deletion.
func GetWritePhase(key string, value []byte) WritePhase {
	switch {
	case !IsPatientKey(key):
		return PhaseLists
	case HasEntries(value):
		return PhasePatients
	}
	return PhaseRemovedPatients
}
