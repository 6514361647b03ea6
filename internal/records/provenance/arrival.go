package provenance

// Arrival identifies the export with which a source's Patient has entered its chart. See journal/exported-types.md.
// The zero Arrival means that this is unknown.
type Arrival struct {
	RunNumber int64
	Time      int64  // of the export, in Unix microseconds, or 0 if it has no plausible one
	ScopeHash uint64 // identifies the patients that the export selects
}

// Each field of an Arrival is the mark of an invalid source name, which every release preserves.
const (
	arrivalRunPrefix   = "\xfearrival-run/"
	arrivalTimePrefix  = "\xfearrival-time/"
	arrivalScopePrefix = "\xfearrival-scope/"
)

// GetArrival returns the Arrival of the last Patient that source has added to the list.
func (p Provenance) GetArrival(source string) Arrival {
	return Arrival{
		RunNumber: p.GetMark(arrivalRunPrefix + source),
		Time:      p.GetMark(arrivalTimePrefix + source),
		ScopeHash: uint64(p.GetMark(arrivalScopePrefix + source)),
	}
}

// SetArrival sets the result of GetArrival. The RunNumber comes first, so that limitMarks drops it first.
func (p *Provenance) SetArrival(source string, arrival Arrival) {
	p.SetMark(arrivalRunPrefix+source, arrival.RunNumber)
	p.SetMark(arrivalTimePrefix+source, arrival.Time)
	p.SetMark(arrivalScopePrefix+source, int64(arrival.ScopeHash))
}
