package plan

import (
	"context"
	"path"
	"slices"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// List is what an import has for one record. See merge.Input.
type List struct {
	Key      string
	Changes  []merge.Change
	Complete merge.Export
	Checks   merge.Checks
}

// VisitLists calls visit for each list until it fails: in the order of GetPhase,
// and then of their shards. The lists do not depend on the order of the files or of their lines.
func (p *Plan) VisitLists(ctx context.Context, visit func(List) error) error {
	var list List
	finishList := func() error {
		if list.Key == "" {
			return nil
		}
		if p.CompleteTypes[path.Base(list.Key)] {
			list.Complete = p.history.Export
		}
		return visit(list)
	}
	slices.Sort(p.Summary.OversizedKeys)
	var previousSortKey string
	for entry, err := range p.byList.All(ctx) {
		if err != nil {
			return err
		}
		key, name := parseListSortKey(entry.Key)
		if key != list.Key {
			if err := finishList(); err != nil {
				return err
			}
			list = List{Key: key}
			_, list.Checks.IsOversized = slices.BinarySearch(p.Summary.OversizedKeys, key)
		}
		p.addItem(&list, name, decodeItem(entry.Value), entry.Key != previousSortKey)
		previousSortKey = entry.Key
	}
	return finishList()
}

// addChecks takes an item of kindRemapped, kindDecision or kindTargetChart, whose keys are those to which the patient map moves name.
func addChecks(checks *merge.Checks, name fhir.Name, next item) {
	if next.order == merge.Older {
		if checks.OutdatedNames == nil {
			checks.OutdatedNames = map[fhir.Name]bool{}
		}
		checks.OutdatedNames[name] = true
		return
	}
	checks.IsVacated = checks.IsVacated || next.flags&flagVacated != 0
	for _, key := range next.keys {
		if chart := path.Dir(key); !slices.Contains(checks.TargetCharts, chart) {
			checks.TargetCharts = append(checks.TargetCharts, chart)
		}
	}
}

// addItem takes the change from the first item of a name, and its text from the first resource that has its digest.
// A remapping also counts after an item that is outdated.
func (p *Plan) addItem(list *List, name fhir.Name, next item, isFirst bool) {
	hasChange := len(list.Changes) > 0 && list.Changes[len(list.Changes)-1].Name == name
	if next.kind == kindRemapped || next.kind == kindDecision {
		addChecks(&list.Checks, name, next)
	}
	switch checks := &list.Checks; {
	case next.kind == kindTargetChart:
		addChecks(checks, name, next)
	case next.kind == kindIncomingPerson:
		checks.IncomingPersons = append(checks.IncomingPersons, decodePerson(next.text))
	case next.kind == kindConfirmed:
		checks.ConfirmedNames = append(checks.ConfirmedNames, name)
	case next.kind == kindTakenMedication:
		checks.TakenMedications = append(checks.TakenMedications, name)
	case next.kind == kindStaleMedication:
		checks.StaleMedications = append(checks.StaleMedications, name)
	case isFirst && next.kind != kindVisit && next.order != merge.Older, next.kind == kindRemapped && !hasChange:
		if next.kind == kindResource {
			next.state.Export = p.history.Export
		}
		list.Changes = append(list.Changes, merge.Change{
			Description: fhir.Description{Name: name, Digest: next.state.Digest}, State: next.state,
			IsUnordered: next.order == merge.Unordered, IsRemapped: next.kind == kindRemapped,
			IsLegacy: next.flags&flagLegacy != 0,
		})
		hasChange = true
	}
	if !hasChange || len(next.text) == 0 {
		return
	}
	if change := &list.Changes[len(list.Changes)-1]; change.Digest == next.state.Digest && change.Text == nil {
		change.State.Patient, change.State.SameAs = next.state.Patient, next.state.SameAs
		if !list.Checks.IsOversized {
			change.Text = next.text
		}
	}
}
