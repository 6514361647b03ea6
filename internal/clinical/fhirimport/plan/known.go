package plan

import (
	"context"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/util/spill"
)

// AddLedger adds what earlier imports of the source recorded for the list with key.
func (p *Plan) AddLedger(key string, ledger merge.Ledger) error {
	conflicting := map[string]bool{} // the resources whose removal would only repeat a conflict
	for _, conflict := range ledger.Conflicts {
		conflicting[conflict.Resource] = conflict.Reason != merge.ReasonOutOfDate
		if conflict.Reason == merge.ReasonPatientMerged {
			p.linkedPatientKeys.Store(key, true)
		}
	}
	for name, row := range ledger.Rows {
		if names := p.oversizedRows[key]; names != nil {
			names[name] = true
		}
		recorded := item{kind: kindLedgerRow, state: row.State, keys: []string{key}}
		isPresent := row.State.Presence == order.Present
		if name.IsMedication() { // its row stays without an entry
			isPresent = isPresent && !row.GetBase().IsZero()
		}
		if isPresent || !row.GetBase().IsZero() && !conflicting[string(name)] {
			recorded.flags |= flagListed
		}
		if row.Status == merge.Legacy {
			recorded.flags |= flagLegacy
		}
		if err := p.byName.Add(spill.Entry{Key: string(name), Value: recorded.encode()}); err != nil {
			return err
		}
		for _, statement := range row.Unordered {
			open := item{kind: kindOpenState, state: statement.State}
			if err := p.byName.Add(spill.Entry{Key: string(name), Value: open.encode()}); err != nil {
				return err
			}
		}
	}
	return p.AddStoredVerdict(key, ledger)
}

// AddLegacyEntries adds the entries of the list with key that release 0.1.0 may have imported from the source.
func (p *Plan) AddLegacyEntries(key string, names []fhir.Name) error {
	for _, name := range names {
		entry := item{kind: kindLegacyEntry, keys: []string{key}}
		if err := p.byName.Add(spill.Entry{Key: string(name), Value: entry.encode()}); err != nil {
			return err
		}
	}
	return nil
}

// AddVisit makes VisitLists visit the list with key, even without a change.
func (p *Plan) AddVisit(key string) error { return p.addToList(key, "", item{kind: kindVisit}, 0) }

// AddDeparture removes the resource called name from the list with key, because its patient leaves that chart.
// known is the state in that list's ledger.
func (p *Plan) AddDeparture(key string, name fhir.Name, known order.SourceState) error {
	if known.Presence == order.Present || known.Presence == order.NeverSeen {
		known.Presence = order.Moved
	}
	known.Digest = fhir.Digest{}
	return p.addToList(key, name, item{kind: kindDeparture, state: known}, 0)
}

// AddTakenMedication makes the list with key follow the Medication's own record, also if that has no entry.
func (p *Plan) AddTakenMedication(key string, name fhir.Name) error {
	return p.addToList(key, name, item{kind: kindTakenMedication}, 0)
}

// resourceGroup is what the export and the ledgers say about one resource.
type resourceGroup struct {
	name               fhir.Name
	resource, deletion *item // the newest in the export, or nil
	position           fhir.Position
	duplicateCount     int64
	known              order.SourceState
	openStates         []order.SourceState // that may be newer than known
	keys               []string            // of every list that has a ledger row or a line for the resource
	listedKeys         []string            // of the rows with flagListed
	omittedKeys        []string            // of the rows whose resource the export would have, if the source still had it
	legacyKeys         []string            // of the legacy entries that have no ledger row
	hasLegacyRow       bool
	medicationRows     []*item // the ledger rows, if the resource is a Medication
}

func (g *resourceGroup) addItem(next *item, position fhir.Position, problems *fhir.InputError) {
	if next.kind == kindLegacyEntry {
		if !slices.Contains(g.keys, next.keys[0]) {
			g.legacyKeys = append(g.legacyKeys, next.keys[0])
		}
		return
	}
	g.keys = append(g.keys, next.keys...)
	switch next.kind {
	case kindOpenState:
		g.openStates = append(g.openStates, next.state)
	case kindLedgerRow:
		g.known = order.SelectNewerState(g.known, next.state)
		g.hasLegacyRow = g.hasLegacyRow || next.flags&flagLegacy != 0
		if g.name.IsMedication() {
			g.medicationRows = append(g.medicationRows, next)
		}
		if next.flags&flagListed != 0 {
			g.listedKeys = append(g.listedKeys, next.keys...)
		}
	default:
		g.addLine(next, position, problems)
	}
}

// getOrder applies compare to the known state.
// To be Newer, the export must also follow each state that may be newer than that.
func (g *resourceGroup) getOrder(compare func(order.SourceState) order.Order) order.Order {
	result := compare(g.known)
	mayBeNewer := func(open order.SourceState) bool { return compare(open) != order.Newer }
	if result == order.Newer && slices.ContainsFunc(g.openStates, mayBeNewer) {
		return order.Unordered
	}
	return result
}

// mayOmitRow applies History.MayOmit to row, a ledger row of the resource called name.
func (p *Plan) mayOmitRow(name fhir.Name, row item) bool {
	switch {
	case p.history.MayOmit == nil:
		return p.CompleteTypes[name.GetType()]
	case name.GetType() == "Patient":
		return p.history.MayOmit(name.GetType(), fhir.HashPatientID(fhir.Reference{Name: name}.GetID()))
	}
	return p.history.MayOmit(name.GetType(), merge.Statement{State: row.state}.ResolvePatient(row.keys[0]))
}

func (p *Plan) visitResources(ctx context.Context, problems *fhir.InputError, visit func(*resourceGroup) error) error {
	var group resourceGroup
	for entry, err := range p.byName.All(ctx) {
		if err == nil && group.name != "" && entry.Key != string(group.name) {
			err = visit(&group)
			group = resourceGroup{}
		}
		if err != nil {
			return err
		}
		group.name = fhir.Name(entry.Key)
		next := decodeItem(entry.Value)
		if next.kind == kindLedgerRow && p.mayOmitRow(group.name, next) {
			group.omittedKeys = append(group.omittedKeys, next.keys...)
		}
		group.addItem(&next, fhir.Position(entry.Origin), problems)
	}
	if group.name == "" {
		return nil
	}
	return visit(&group)
}
