package plan

import (
	"context"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// VisitIndirectChanges calls visit with the key of each list that the export may change without having a resource for
// it: by a Medication, a deletion, an omission or a move. takenKeys is that of History.
// It must follow AddLedger, and precede DecideChanges.
func (p *Plan) VisitIndirectChanges(ctx context.Context, takenKeys map[string]bool, visit func(key string) error) error {
	return p.visitResources(ctx, fhir.NewInputError(p.Options.Options), func(group *resourceGroup) error {
		for _, key := range p.listIndirectKeys(group, takenKeys) {
			if err := visit(key); err != nil {
				return err
			}
		}
		return nil
	})
}

func (p *Plan) listIndirectKeys(group *resourceGroup, takenKeys map[string]bool) (keys []string) {
	switch {
	case group.hasDeletion():
		return group.keys
	case group.name.IsMedication():
		isTaken := takenKeys[FormatUnlistedKey(p.Options.Source, group.name)]
		for _, row := range group.medicationRows {
			if isTaken || (group.resource != nil && row.state.Digest != group.resource.state.Digest) {
				keys = append(keys, row.keys...)
			}
		}
	case group.resource != nil:
		isOwn := func(key string) bool { return slices.Contains(group.resource.keys, key) }
		return slices.DeleteFunc(group.listedKeys, isOwn)
	case p.CompleteTypes[group.name.GetType()]:
		return group.listedKeys
	}
	return keys
}
