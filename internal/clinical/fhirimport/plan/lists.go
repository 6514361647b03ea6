package plan

import (
	"context"
	"path"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// List is what an import has for one record. See merge.Input.
type List struct {
	Key      string
	Changes  []merge.Change
	Complete order.Export
	Checks   merge.Checks
	// Departures are the changes of AddDeparture, also those that Changes has a newer statement for.
	Departures []merge.Change
	Coverage   listcoverage.Verdict // of the chart's patients
	HasItems   bool                 // the plan has more for the list than its coverage

	ledger            listcoverage.List
	boundVersions     map[fhir.Name]merge.Change // see KeepKnownReferences
	newCount          int                        // of an oversized list's resources without a ledger row
	skippedName       fhir.Name                  // see skipsNewResource
	ownIncompleteName fhir.Name                  // of the last incomplete version that the export has for this list
}

// VisitLists calls visit for each list until it fails: in the order of GetPhase,
// and then of their shards. The lists do not depend on the order of the files or of their lines.
// A blocked list has only the changes of AddDeparture.
func (p *Plan) VisitLists(ctx context.Context, visit func(List) error) error {
	addItem := func(list *List, name fhir.Name, next item, isFirst bool) {
		if list.ledger.IsBlocked {
			p.addDeparture(list, name, next, isFirst)
		} else {
			p.addItem(list, name, next, isFirst)
		}
	}
	return p.visitLists(ctx, addItem, func(list List) error {
		list.Checks.StatedLinks = p.listStatedLinks(list.Key)
		if list.ledger.IsBlocked {
			list.Checks = merge.Checks{StatedLinks: list.Checks.StatedLinks}
			return visit(list)
		}
		if p.CompleteTypes[path.Base(list.Key)] {
			list.Complete = p.history.Export
		}
		return visit(list)
	})
}

// VisitDepartures is VisitLists with only the changes of AddDeparture.
func (p *Plan) VisitDepartures(ctx context.Context, visit func(List) error) error {
	return p.visitLists(ctx, p.addDeparture, func(list List) error {
		if len(list.Departures) == 0 {
			return nil
		}
		return visit(List{Key: list.Key, Changes: list.Departures, HasItems: true})
	})
}

// addDeparture is addItem for only the items of AddDeparture.
func (p *Plan) addDeparture(list *List, name fhir.Name, next item, _ bool) {
	if next.kind == kindDeparture {
		p.addItem(list, name, next, false)
	}
}

func (p *Plan) visitLists(ctx context.Context, addItem func(*List, fhir.Name, item, bool), visit func(List) error) error {
	var list List
	finishList := func() error {
		if list.Key == "" {
			return nil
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
			list.ledger.IsBlocked = p.history.Blocked != nil && p.history.Blocked.HasList(key)
		}
		if name == coverageName {
			p.addCoverage(&list, entry.Value)
			continue
		}
		list.HasItems = true
		addItem(&list, name, decodeItem(entry.Value), entry.Key != previousSortKey)
		previousSortKey = entry.Key
	}
	return finishList()
}

// skipsNewResource bounds the memory of an oversized list. Its ledger takes only the first new resources, and one more
// shows the merge that it has dropped others.
func (p *Plan) skipsNewResource(list *List, name fhir.Name, next item, isFirst bool) bool {
	isNew := next.kind <= kindResource && next.order != order.Older && !next.state.Digest.IsZero() && !p.oversizedRows[list.Key][name]
	if isFirst && isNew {
		if list.newCount++; list.newCount > merge.MaxUnmergedRowCount+1 {
			list.skippedName = name
		}
	}
	return name != "" && name == list.skippedName
}

// addItem takes the change from the first item of a name, and its text from the first resource that has its digest.
// A departure also counts after an item that is outdated, and replaces the incomplete version of a resource that
// now belongs to another list.
func (p *Plan) addItem(list *List, name fhir.Name, next item, isFirst bool) {
	if list.Checks.IsOversized && p.skipsNewResource(list, name, next, isFirst) {
		return
	}
	hasChange := len(list.Changes) > 0 && list.Changes[len(list.Changes)-1].Name == name
	if next.kind == kindDecision && next.flags&flagIncomplete != 0 {
		list.ownIncompleteName = name
	}
	isIncomplete := hasChange && list.Changes[len(list.Changes)-1].State.Presence == order.Incomplete
	if next.kind == kindDeparture && isIncomplete && name != list.ownIncompleteName {
		list.Changes = list.Changes[:len(list.Changes)-1]
		hasChange = false
	}
	if next.kind == kindDecision && next.order == order.Older {
		if list.Checks.OutdatedNames == nil {
			list.Checks.OutdatedNames = map[fhir.Name]bool{}
		}
		list.Checks.OutdatedNames[name] = true
	}
	switch checks := &list.Checks; {
	case next.kind == kindTakenMedication:
		checks.TakenMedications = append(checks.TakenMedications, name)
	case next.kind == kindStaleMedication:
		checks.StaleMedications = append(checks.StaleMedications, name)
	case isFirst && next.kind != kindVisit && next.order != order.Older, next.kind == kindDeparture && !hasChange:
		if next.kind == kindResource {
			next.state.Export = p.history.Export
		}
		list.Changes = append(list.Changes, merge.Change{
			Description: fhir.Description{Name: name, Digest: next.state.Digest}, State: next.state,
			IsUnordered: next.order == order.Unordered,
			IsLegacy:    next.flags&flagLegacy != 0,
		})
		hasChange = true
	}
	if next.kind == kindDeparture && (len(list.Departures) == 0 || list.Departures[len(list.Departures)-1].Name != name) {
		departure := merge.Change{Description: fhir.Description{Name: name}, State: next.state, IsDeparture: true}
		list.Departures = append(list.Departures, departure)
	}
	if !hasChange || len(next.text) == 0 {
		return
	}
	if next.flags&flagExcluded != 0 {
		if list.Checks.ExcludedIdentifiers == nil {
			list.Checks.ExcludedIdentifiers = map[fhir.Name][]string{}
		}
		list.Checks.ExcludedIdentifiers[name] = strings.Split(string(next.text), identifierSeparator)
		return
	}
	if change := &list.Changes[len(list.Changes)-1]; change.Digest == next.state.Digest && change.Text == nil {
		change.State.Patient, change.State.SameAs = next.state.Patient, next.state.SameAs
		if !list.Checks.IsOversized {
			change.Text = next.text
			p.unmapBlockedPatients(list, change, next)
		}
	}
}
