package plan

import (
	"fmt"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// addLine adds a resource or a deletion of the export, and keeps the newest of each.
func (g *resourceGroup) addLine(next *item, position fhir.Position, problems *fhir.InputError) {
	switch current := g.resource; {
	case next.state.Presence == merge.Deleted:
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

// mayReuseID reports whether no two dates order a resource and its deletion, and the deletion's file puts the resource last.
func (g *resourceGroup) mayReuseID() bool {
	if g.resource == nil || g.deletion == nil || min(g.resource.state.UpdatedAt, g.deletion.state.UpdatedAt) != 0 {
		return false
	}
	resource, deletion := g.resource.state, g.deletion.state.Export
	isUpdatedLater := deletion.ModifiedAt != 0 && deletion.ModifiedAt < min(resource.UpdatedAt, resource.Export.ModifiedAt)
	return isUpdatedLater || deletion.IsModifiedBefore(resource.Export.ModifiedAt)
}
