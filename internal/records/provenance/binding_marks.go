package provenance

// A list records the changes of its chart's bindings, because a backup or a recovery may have the list without the
// records that name the chart's person. Each time is the mark of an invalid source name, which every release preserves.
const (
	departureSource    = "\xfedeparture"
	reassignmentSource = "\xfereassignment"
)

// GetDepartureTime returns when import last removed the entries of a patient that left the list's chart, or 0.
func (p Provenance) GetDepartureTime() int64 { return p.GetMark(departureSource) }

// SetDepartureTime sets the result of GetDepartureTime.
func (p *Provenance) SetDepartureTime(writeID int64) { p.SetMark(departureSource, writeID) }

// GetReassignmentTime returns when the list was last written by a command that changed its chart's person, or 0.
func (p Provenance) GetReassignmentTime() int64 { return p.GetMark(reassignmentSource) }

// SetReassignmentTime sets the result of GetReassignmentTime.
func (p *Provenance) SetReassignmentTime(writeID int64) { p.SetMark(reassignmentSource, writeID) }
