package plan

import (
	"context"
	"path"
	"slices"

	"pickett.example/maskstore/internal/admin/bulk/fhir"
	"pickett.example/maskstore/internal/admin/bulk/merge"
)

// List is what an import has for one record. See merge.Input.
type List struct {
	Key      string
	Changes  []merge.Change
	Complete merge.Export
}

// VisitLists calls visit for each list until it fails: first for the unlisted resources and then for the
// patients, each in the order of their shards. The lists do not depend on the order of the files or of their lines.
func (p *Plan) VisitLists(ctx context.Context, visit func(List) error) error {
	var list List
	finishList := func() error {
		if list.Key == "" {
			return nil
		}
		// An oversized list takes nothing from the export, but may have open conflicts.
		if _, isOversized := slices.BinarySearch(p.Summary.OversizedKeys, list.Key); !isOversized &&
			p.CompleteTypes[path.Base(list.Key)] {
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
		if _, isOversized := slices.BinarySearch(p.Summary.OversizedKeys, key); isOversized && name != "" {
			continue
		}
		if key != list.Key {
			if err := finishList(); err != nil {
				return err
			}
			list = List{Key: key}
		}
		p.addChange(&list, name, decodeItem(entry.Value), entry.Key != previousSortKey)
		previousSortKey = entry.Key
	}
	return finishList()
}

// addChange takes the change from the first item of a name, and its text from the first resource that has its digest.
func (p *Plan) addChange(list *List, name fhir.Name, next item, isFirst bool) {
	if isFirst && next.kind != kindVisit && next.order != merge.Older {
		if next.kind == kindResource {
			next.state.Export = p.history.Export
		}
		list.Changes = append(list.Changes, merge.Change{
			Description: fhir.Description{Name: name, Digest: next.state.Digest}, State: next.state,
			IsUnordered: next.order == merge.Unordered, IsRemapped: next.kind == kindRemapped,
			IsLegacy: next.flags&flagLegacy != 0,
		})
	}
	if len(list.Changes) == 0 || len(next.text) == 0 {
		return
	}
	if change := &list.Changes[len(list.Changes)-1]; change.Name == name && change.Digest == next.state.Digest &&
		change.Text == nil {
		change.Text, change.Medication, change.HasDrugName = next.text, next.medication, next.flags&flagDrugName != 0
	}
}
