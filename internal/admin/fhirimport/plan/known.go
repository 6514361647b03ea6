package plan

import (
	"cmp"
	"context"
	"path"
	"slices"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/admin/fhirimport/spill"
)

// AddLedger adds what earlier imports of the source recorded for the list with key.
func (p *Plan) AddLedger(key string, ledger merge.Ledger) error {
	conflicting := map[string]bool{} // the resources whose removal would only repeat a conflict
	for _, conflict := range ledger.Conflicts {
		conflicting[conflict.Resource] = conflict.Reason != merge.ReasonOutOfDate
	}
	for name, row := range ledger.Rows {
		recorded := item{kind: kindLedgerRow, state: row.State, keys: []string{key}}
		isPresent := row.State.Presence == merge.Present
		if name.IsMedication() { // its row stays without an entry
			isPresent = isPresent && !row.GetBase().IsZero()
		}
		if isPresent || !row.GetBase().IsZero() && !conflicting[string(name)] {
			recorded.flags |= flagListed
		}
		if p.mayBeRemapped(key, row) {
			recorded.flags |= flagRemapped
		}
		if row.IsLegacy {
			recorded.flags |= flagLegacy
		}
		if row.Person != (fhir.Person{}) && row.State.Presence != merge.Moved {
			recorded.flags |= flagHasPerson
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
		if err := p.checkPatientMap(key, name, row); err != nil {
			return err
		}
	}
	return nil
}

// mayBeRemapped reports whether a move of row out of the list with key may be due to the patient map,
// although checkPatientMap cannot derive its target. The export's keys then supply that.
func (p *Plan) mayBeRemapped(key string, row merge.Row) bool {
	if row.State.Presence != merge.Present {
		return row.IsWithheld && len(row.TargetCharts) > 0
	}
	patientMap := p.Options.PatientMap
	return !bulk.IsStateKey(key) && (row.State.Patient == 0 || patientMap == nil && patientMap.ContradictsKey(row.State.Patient, key))
}

// addIncomingPerson makes the chart with id compare its Patients with person. It does nothing if id is empty.
func (p *Plan) addIncomingPerson(id string, person fhir.Person) error {
	if id == "" {
		return nil
	}
	return p.addToList(formatPatientKey(id), "", item{kind: kindIncomingPerson, text: encodePerson(person)}, 0)
}

// addFormerPerson passes person, whose Patient has left the list with key, to decideFormerPersons.
func (p *Plan) addFormerPerson(key string, name fhir.Name, person fhir.Person) error {
	patientMap, sourceID := p.Options.PatientMap, path.Base(string(name))
	if person == (fhir.Person{}) || patientMap.IsDuplicate(sourceID) {
		return nil
	}
	id := patientMap.GetChartID(sourceID)
	former := item{kind: kindFormerPerson, keys: []string{formatPatientKey(id)}, text: encodePerson(person)}
	if id == "" || former.keys[0] == key {
		return nil
	}
	return p.byName.Add(spill.Entry{Key: string(name), Value: former.encode()})
}

func formatPatientKey(id string) string { return "Patient/" + id + "/Patient" }

// HasPatientIDs reports whether the run says which chart each patient has.
// A run without resources needs no patient map, so the absence of one says nothing.
func (p *Plan) HasPatientIDs() bool {
	return p.Options.PatientMap != nil || p.Summary.ResourceCount > 0
}

// checkPatientMap opens or closes the wrong-patient conflict of a row of the list with key.
func (p *Plan) checkPatientMap(key string, name fhir.Name, row merge.Row) error {
	patientMap, state := p.Options.PatientMap, row.State
	if !p.HasPatientIDs() {
		return nil
	}
	if row.IsRemovedAtSource() && len(row.OtherPatients) > 0 {
		return p.addIncomingPerson(patientMap.GetChartID(path.Base(string(name))), row.Person)
	}
	if state.Presence != merge.Present {
		return p.addFormerPerson(key, name, row.Person)
	}
	patient := state.Patient
	if state.SameAs != 0 && !patientMap.HasPatient(patient, key) {
		patient = state.SameAs
	}
	if patientMap.ContradictsKey(patient, key) {
		id := patientMap.GetTargetID(patient, key)
		if merge.IsPatientKey(key) {
			id = cmp.Or(id, patientMap.GetChartID(path.Base(string(name))))
			if err := p.addIncomingPerson(id, row.Person); err != nil {
				return err
			}
		}
		state.Presence, state.Digest = merge.Moved, fhir.Digest{}
		remapped := item{kind: kindRemapped, order: merge.Unordered, state: state}
		if id != "" {
			remapped.keys = []string{path.Join("Patient", id, path.Base(key))}
			target := item{kind: kindTargetChart, keys: remapped.keys}
			if err := p.byName.Add(spill.Entry{Key: string(name), Value: target.encode()}); err != nil {
				return err
			}
		}
		if !patientMap.HasTarget(key) {
			remapped.flags = flagVacated
		}
		return p.addToList(key, name, remapped, 0)
	}
	if len(row.Unordered) > 0 && patientMap.HasPatient(patient, key) {
		return p.addToList(key, name, item{kind: kindConfirmed}, 0)
	}
	return nil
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
	known              merge.SourceState
	openStates         []merge.SourceState // that may be newer than known
	keys               []string            // of every list that has a ledger row or a line for the resource
	listedKeys         []string            // of the rows with flagListed
	remappedKeys       []string            // of the rows with flagRemapped
	legacyKeys         []string            // of the legacy entries that have no ledger row
	targetKeys         []string            // of the items of kindTargetChart
	withheldKeys       []string            // of the rows whose move is withheld
	personKeys         []string            // of the rows with flagHasPerson
	formerPersons      []*item             // of kindFormerPerson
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
	if next.kind == kindTargetChart {
		g.targetKeys = append(g.targetKeys, next.keys...)
		return
	}
	if next.kind == kindFormerPerson {
		g.formerPersons = append(g.formerPersons, next)
		return
	}
	g.keys = append(g.keys, next.keys...)
	switch next.kind {
	case kindOpenState:
		g.openStates = append(g.openStates, next.state)
	case kindLedgerRow:
		g.known = merge.SelectNewerState(g.known, next.state)
		g.hasLegacyRow = g.hasLegacyRow || next.flags&flagLegacy != 0
		if g.name.IsMedication() {
			g.medicationRows = append(g.medicationRows, next)
		}
		if next.flags&flagRemapped != 0 {
			g.remappedKeys = append(g.remappedKeys, next.keys...)
			if next.state.Presence == merge.Moved {
				g.withheldKeys = append(g.withheldKeys, next.keys...)
			}
		}
		if next.flags&flagHasPerson != 0 {
			g.personKeys = append(g.personKeys, next.keys...)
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
func (g *resourceGroup) getOrder(compare func(merge.SourceState) merge.Order) merge.Order {
	order := compare(g.known)
	if order == merge.Newer &&
		slices.ContainsFunc(g.openStates, func(open merge.SourceState) bool { return compare(open) != merge.Newer }) {
		return merge.Unordered
	}
	return order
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
		group.addItem(new(decodeItem(entry.Value)), fhir.Position(entry.Origin), problems)
	}
	if group.name == "" {
		return nil
	}
	return visit(&group)
}
