package plan

import (
	"fmt"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// addLine adds a resource or a deletion of the export, and keeps the newest of each.
func (g *resourceGroup) addLine(next *item, position fhir.Position, problems *fhir.InputError) {
	switch current := g.resource; {
	case next.state.Presence == order.Deleted:
		g.deletion = next
	case current == nil:
		g.resource, g.position = next, position
	case len(current.keys)+len(next.keys) == 0:
	case current.state.Digest == next.state.Digest:
		current.state.Export.ModifiedAt = max(current.state.Export.ModifiedAt, next.state.Export.ModifiedAt)
		g.duplicateCount++
	case current.state.UpdatedAt != 0 && current.state.UpdatedAt < next.state.UpdatedAt: // the items are in that order
		g.resource, g.position = next, position
		g.duplicateCount++
	default:
		first := problems.FormatPosition(min(position, g.position))
		problems.AddProblem(
			max(position, g.position),
			fmt.Errorf("%s also appears at %s, with different content", g.name, first),
		)
	}
}

// hasDeletion reports whether the export deletes the resource, and does not create it again later.
func (g *resourceGroup) hasDeletion() bool {
	if g.deletion == nil || g.resource == nil {
		return g.deletion != nil
	}
	return g.deletion.state.UpdatedAt == 0 || g.resource.state.UpdatedAt <= g.deletion.state.UpdatedAt
}

// hasUnorderedDeletion reports whether the export has both the resource and its deletion, without two dates that
// order them. FHIR Bulk Data forbids both in one export, so the files come from different ones.
func (g *resourceGroup) hasUnorderedDeletion() bool {
	// An incomplete resource beside its deletion is the server's marker of that deletion.
	if g.resource == nil || g.deletion == nil || (g.resource.flags&flagIncomplete != 0 && !g.hasPatient()) {
		return false
	}
	updatedAt, deletedAt := g.resource.state.UpdatedAt, g.deletion.state.UpdatedAt
	return updatedAt == 0 || deletedAt == 0 || updatedAt == deletedAt
}

// hasPatient reports whether the export puts the resource in a patient's list.
func (g *resourceGroup) hasPatient() bool { return len(g.resource.keys) > 0 && !g.name.IsMedication() }
