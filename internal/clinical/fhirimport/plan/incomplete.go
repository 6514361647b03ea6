package plan

import (
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// addIncompleteVersion is addDecision for a version that no list may take. Each list that has or should have the
// resource gets an unordered statement, which changes no entry and is a conflict until a later version arrives.
func (p *Plan) addIncompleteVersion(group *resourceGroup, decision item) error {
	ownKeys := decision.keys
	if err := p.checkMedicationCopies(group); err != nil {
		return err
	}
	if group.name.IsMedication() || len(ownKeys)+len(group.listedKeys) == 0 {
		ownKeys = []string{FormatUnlistedKey(p.Options.Source, group.name)}
		group.keys = ownKeys
	}
	slices.Sort(group.keys)
	for _, key := range slices.Compact(group.keys) {
		if p.skipBlockedList(key, group, decision.order, ownKeys) {
			continue
		}
		listed := p.newIncompleteDecision(decision.state)
		if slices.Contains(ownKeys, key) {
			listed.flags = flagIncomplete
		}
		switch {
		case slices.Equal(ownKeys, []string{key}):
			listed.state.Patient = decision.owner
		case !slices.Contains(ownKeys, key) && !slices.Contains(group.listedKeys, key):
			// The resource belongs elsewhere, and this list has no entry to keep.
			listed.order = decision.order
			listed.state.Presence = order.Moved
			listed.state.Digest = fhir.Digest{}
		}
		if err := p.addToList(key, group.name, listed, 0); err != nil {
			return err
		}
	}
	return nil
}

// newIncompleteDecision returns the statement that keeps a list's entry although the export has state.
func (p *Plan) newIncompleteDecision(state order.SourceState) item {
	state.Presence = order.Incomplete
	state.Export = p.history.Export
	return item{kind: kindDecision, order: order.Unordered, state: state}
}
