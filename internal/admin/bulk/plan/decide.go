package plan

import (
	"context"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/admin/bulk/fhir"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/spill"
)

// Comparison counts the resources that an export leaves as they are.
type Comparison struct {
	OutdatedCount int64 `json:"outdated"` // an earlier import had a newer state
	// UnmatchedDeletionCount counts the deletions of resources that no earlier import had.
	UnmatchedDeletionCount int64 `json:"unmatchedDeletions"`
	// OtherTypes counts, for a complete export, the source's resources of each type that it lacks.
	OtherTypes map[string]int64 `json:"otherTypes"`
}

// AddLedger adds what earlier imports of the source recorded for the list with key.
func (p *Plan) AddLedger(key string, ledger merge.Ledger) error {
	for name, row := range ledger.Rows {
		recorded := item{itemHeader: itemHeader{Kind: kindLedgerRow, State: row.State}, keys: []string{key}}
		if err := p.byName.Add(spill.Entry{Key: string(name), Value: recorded.encode()}); err != nil {
			return err
		}
	}
	if len(ledger.Intents) == 0 {
		return nil
	}
	// This item changes nothing, but makes VisitLists visit the list that an interrupted import was writing.
	return p.addToList(key, "", item{itemHeader: itemHeader{Kind: kindDecision, Order: merge.Older}}, 0)
}

// resourceGroup is what the export and the ledgers say about one resource.
type resourceGroup struct {
	name               fhir.Name
	resource, deletion *item // the newest in the export, or nil
	position           fhir.Position
	duplicateCount     int64
	known              merge.SourceState
	keys               []string // of every list that has a ledger row or an item for the resource
}

func (g *resourceGroup) addItem(next *item, position fhir.Position, problems *fhir.InputError) {
	g.keys = append(g.keys, next.keys...)
	switch current := g.resource; {
	case next.Kind == kindLedgerRow:
		g.known = merge.SelectNewerState(g.known, next.State)
	case next.State.Presence == merge.Deleted:
		g.deletion = next
	case current == nil:
		g.resource, g.position = next, position
	case len(current.keys)+len(next.keys) == 0:
	case current.Digest == next.Digest:
		g.duplicateCount++
	case current.State.UpdatedAt != 0 && current.State.UpdatedAt < next.State.UpdatedAt: // the items are in that order
		g.resource, g.position = next, position
		g.duplicateCount++
	default:
		problems.AddProblem(max(position, g.position),
			fmt.Errorf("%s also appears at %s, with different content", g.name, problems.FormatPosition(min(position, g.position))))
	}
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

// DecideChanges compares each resource with the ledgers. lastComplete has the source's newest complete export of each type.
func (p *Plan) DecideChanges(ctx context.Context, export merge.Export, lastComplete map[string]merge.Export) (Comparison, error) {
	p.exportTime = export.Time
	comparison, unorderedCount := Comparison{OtherTypes: map[string]int64{}}, int64(0)
	err := p.visitResources(ctx, fhir.NewInputError(p.Options.Options), func(group *resourceGroup) error {
		var decision item
		resourceType, known := group.name.GetType(), group.known
		switch isMedication := group.name.IsMedication(); {
		case group.hasDeletion() && !isMedication:
			decision, decision.Order = *group.deletion, export.OrderDeletion(group.deletion.State.UpdatedAt, known)
			decision.State.UpdatedAt = max(decision.State.UpdatedAt, known.UpdatedAt, export.MinTime)
			if len(group.keys) == 0 {
				group.keys = []string{FormatUnlistedKey(p.Options.Source, group.name)}
				comparison.UnmatchedDeletionCount++
			}
		case group.resource != nil && len(group.keys) > 0:
			updatedAt := group.resource.State.UpdatedAt
			decision, decision.Order = *group.resource, export.OrderResource(updatedAt, known, lastComplete[resourceType])
			p.isOutdated = p.isOutdated || decision.Order == merge.Older && updatedAt != 0 && export.MinTime < known.UpdatedAt
		case known.Presence == merge.NeverSeen || isMedication:
			return nil
		case !p.CompleteTypes[resourceType]:
			if p.Options.IsComplete && known.Presence == merge.Present {
				comparison.OtherTypes[resourceType]++
			}
			return nil
		case known.Presence < merge.Moved:
			decision.State = known // a restore may have brought the resource back
		default:
			decision.State, decision.Order = merge.SourceState{Presence: merge.Omitted, UpdatedAt: known.UpdatedAt}, export.OrderOmission(known)
		}
		switch decision.Order {
		case merge.Older:
			comparison.OutdatedCount++
		case merge.Unordered:
			unorderedCount++
		}
		return p.addDecision(group, decision)
	})
	if p.isOutdated {
		comparison.OutdatedCount += unorderedCount
	}
	if err != nil {
		return comparison, err
	}
	return comparison, p.byName.Close()
}

// hasDeletion reports whether the export deletes the resource, and does not create it again later.
func (g *resourceGroup) hasDeletion() bool {
	return g.deletion != nil && (g.resource == nil || g.deletion.State.UpdatedAt == 0 || g.resource.State.UpdatedAt <= g.deletion.State.UpdatedAt)
}

// addDecision passes decision to the resource's lists, unless their own items already say the same.
func (p *Plan) addDecision(group *resourceGroup, decision item) error {
	ownKeys, isMedication := decision.keys, group.name.IsMedication()
	decision.Kind, decision.keys, decision.State.ExportedAt = kindDecision, nil, max(p.exportTime, group.known.ExportedAt)
	isDefault := decision.Order == merge.Newer && decision.State.ExportedAt == p.exportTime && group.duplicateCount == 0 && !isMedication
	slices.Sort(group.keys)
	for _, key := range slices.Compact(group.keys) {
		listed := decision
		if _, isOwn := slices.BinarySearch(ownKeys, key); isOwn && isDefault {
			continue
		} else if !isOwn && !isMedication && listed.State.Presence == merge.Present {
			listed.State.Presence, listed.Digest = merge.Moved, fhir.Digest{}
		}
		if err := p.addToList(key, group.name, listed, 0); err != nil {
			return err
		}
	}
	return nil
}
