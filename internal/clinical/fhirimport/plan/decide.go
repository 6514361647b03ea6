package plan

import (
	"cmp"
	"context"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// History places an export among the earlier imports of its source.
type History struct {
	Export          order.Export
	LastComplete    map[string]order.Export // the source's newest complete export of each type
	OwnsLegacyLists bool                    // see merge.Source
	TakenKeys       map[string]bool         // true for the records in which the run has a merge.TakeSource
	Blocked         BlockedLists            // may be nil
	// MayOmit reports whether the export would have each resource of resourceType of patient, which is 0 if it is unknown.
	// If it is nil, Plan.CompleteTypes decides.
	MayOmit func(resourceType string, patient fhir.SourcePatient) bool
}

// BlockedLists are the lists that an import may not change.
type BlockedLists interface {
	// HasList reports whether the list with key is one of them.
	HasList(key string) bool
	// SkipChange is called for each resource of the export that would otherwise be merged into that list.
	// patient is the only one whom the change concerns, or 0.
	SkipChange(key string, patient fhir.SourcePatient)
	// HasPatients reports whether any patient is blocked.
	HasPatients() bool
	// FindPatient reports whether patient is blocked, and if so, whether it is bound to the chart that it claims.
	FindPatient(patient fhir.SourcePatient) (isBlocked, isBound bool)
}

// Comparison is what the ledgers show about an export, before any list is read.
type Comparison struct {
	OutdatedCount int64 `json:"outdated"` // an earlier import had a newer state
	// UnmatchedDeletionCount counts the deletions of resources that no earlier import had.
	UnmatchedDeletionCount int64 `json:"unmatchedDeletions"`
	// OtherTypes counts, for a complete export without RequestedTypes, the source's resources of each type that it lacks.
	OtherTypes map[string]int64 `json:"otherTypes"`

	// RemovalCount counts the entries whose resources the export omits, deletes or moves.
	RemovalCount int64 `json:"-"`
	// OmissionCounts and EntryCounts count, by type, the entries that the export omits and all of the source's.
	OmissionCounts, EntryCounts map[string]int64 `json:"-"`
}

// DecideChanges compares each resource with the ledgers.
func (p *Plan) DecideChanges(ctx context.Context, history History) (Comparison, error) {
	p.history, p.Options.PatientMap = history, nil // the map can be large
	p.comparison = Comparison{
		OtherTypes:     map[string]int64{},
		OmissionCounts: map[string]int64{},
		EntryCounts:    map[string]int64{},
	}
	if err := p.visitResources(ctx, fhir.NewInputError(p.Options.Options), p.decideResource); err != nil {
		return p.comparison, err
	}
	return p.comparison, p.byName.Close()
}

func (p *Plan) decideResource(group *resourceGroup) error {
	if err := p.decideLegacyEntries(group); err != nil {
		return err
	}
	var decision item
	resourceType, known, export := group.name.GetType(), group.known, p.history.Export
	p.comparison.EntryCounts[resourceType] += int64(len(group.listedKeys))
	isSuspected := len(group.openStates) > 0 || group.hasLegacyRow && p.history.OwnsLegacyLists // of being the source's
	switch isMedication := group.name.IsMedication(); {
	case group.hasDeletion():
		decision = *group.deletion
		decision.order = group.getOrder(func(other order.SourceState) order.Order {
			return export.OrderDeletion(decision.state.UpdatedAt, other)
		})
		if len(group.keys) == 0 {
			p.comparison.UnmatchedDeletionCount++
		}
		if len(group.keys) == 0 || isMedication {
			group.keys = append(group.keys, FormatUnlistedKey(p.Options.Source, group.name))
		}
	case group.resource != nil && (len(group.keys) > 0 || fhir.MayHavePatient(resourceType)):
		if len(group.keys) == 0 { // an older export may give it a patient
			group.keys = []string{FormatUnlistedKey(p.Options.Source, group.name)}
		}
		decision = *group.resource
		decision.order = group.getOrder(func(other order.SourceState) order.Order {
			return export.OrderResource(decision.state.UpdatedAt, other, p.history.LastComplete[resourceType])
		})
		if !isMedication || known.Presence != order.Present { // the merge checks that, and marks the lists
			decision.checkVersionNumber(known)
		}
		decision.checkOpenVersionNumbers(group.openStates)
	case isMedication:
		return p.checkMedicationCopies(group)
	case known.Presence == order.NeverSeen && !isSuspected:
		return nil
	case len(group.omittedKeys) == 0 && (len(group.keys) > 0 || !p.CompleteTypes[resourceType]):
		isOtherType := p.Options.IsComplete && len(p.Options.RequestedTypes) == 0 && !p.CompleteTypes[resourceType]
		if isOtherType && known.Presence == order.Present {
			p.comparison.OtherTypes[resourceType]++
		}
		return nil
	default: // also if the resource is known to be absent, because a restore may have brought it back
		group.keys = group.omittedKeys
		decision.state.Presence, decision.order = order.Omitted, group.getOrder(export.OrderOmission)
		decision.state.Export.ModifiedAt = p.fileTimes[resourceType]
		if known.Presence == order.Deleted && known.VersionNumber != 0 {
			decision.state.VersionNumber = known.VersionNumber + 1 // An omitted resource may return with an equal number.
		}
	}
	decision.state.VersionNumber = cmp.Or(decision.state.VersionNumber, known.VersionNumber)
	// A file that is older than the rest of its export may be left over from an earlier one.
	if file := decision.state.Export; decision.order == order.Newer && export.Sequence != known.Export.Sequence &&
		file.IsModifiedBefore(cmp.Or(known.Export.ModifiedAt, p.history.LastComplete[resourceType].ModifiedAt)) {
		decision.order = order.Unordered
	}
	if decision.order == order.Older {
		p.comparison.OutdatedCount++
	}
	if decision.flags&flagIncomplete != 0 && decision.order != order.Older {
		return p.addIncompleteVersion(group, decision)
	}
	if decision.order != order.Newer && group.name.IsMedication() {
		if err := p.checkMedicationCopies(group); err != nil {
			return err
		}
		group.keys = []string{FormatUnlistedKey(p.Options.Source, group.name)}
	}
	return p.addDecision(group, decision)
}

// checkVersionNumber makes a decision unordered if its meta.versionId may be older than the known state.
// FHIR does not require a counter there, so a later meta.lastUpdated overrules it.
func (i *item) checkVersionNumber(known order.SourceState) {
	isUpdatedLater := i.state.UpdatedAt > cmp.Or(known.UpdatedAt, known.Export.GetDate())
	switch {
	case i.order != order.Newer || isUpdatedLater || !i.state.MayHaveEarlierNumber(known):
	case i.state.Digest.HasSameContent(known.Digest):
		i.state.VersionNumber = known.VersionNumber
	default:
		i.order = order.Unordered
	}
}

// checkOpenVersionNumbers makes a decision unordered if it may precede a withheld version, whose conflict it would end.
func (i *item) checkOpenVersionNumbers(openStates []order.SourceState) {
	mayPrecede := func(open order.SourceState) bool {
		isUpdatedLater := i.state.UpdatedAt > cmp.Or(open.UpdatedAt, open.Export.GetDate())
		return open.Presence >= order.Present && !isUpdatedLater && i.state.MayHaveEarlierNumber(open)
	}
	if i.order == order.Newer && slices.ContainsFunc(openStates, mayPrecede) {
		i.order = order.Unordered
	}
}

// checkMedicationCopies visits each list whose copy of a Medication differs from its own record, or will after this run.
func (p *Plan) checkMedicationCopies(group *resourceGroup) error {
	ownKey := FormatUnlistedKey(p.Options.Source, group.name)
	index := slices.IndexFunc(group.medicationRows, func(row *item) bool { return row.keys[0] == ownKey })
	if index < 0 {
		return nil
	}
	own := group.medicationRows[index].state
	for _, row := range slices.Delete(group.medicationRows, index, index+1) {
		var err error
		switch {
		case own.Presence == order.NeverSeen && len(group.openStates) == 0: // an undo leaves the copies that are referenced
		case p.history.TakenKeys[ownKey]:
			err = p.AddTakenMedication(row.keys[0], group.name)
		case !row.state.Digest.IsSameVersion(own.Digest):
			err = p.addToList(row.keys[0], group.name, item{kind: kindStaleMedication}, 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// decideLegacyEntries tells each list with a new legacy entry what the source has said about that resource so far.
func (p *Plan) decideLegacyEntries(group *resourceGroup) error {
	decision := item{kind: kindDecision, flags: flagLegacy, state: group.known}
	lastComplete, hasComplete := p.history.LastComplete[group.name.GetType()]
	switch {
	case group.known.Presence == order.Present:
		decision.state.Presence, decision.state.Digest = order.Moved, fhir.Digest{}
	case group.known.Presence == order.NeverSeen && hasComplete && p.history.OwnsLegacyLists:
		decision.state = order.SourceState{Presence: order.Omitted, Export: lastComplete}
	}
	for _, key := range group.legacyKeys {
		if err := p.addToList(key, group.name, decision, 0); err != nil {
			return err
		}
	}
	return nil
}

// addDecision passes decision to the resource's lists, unless their own items already say the same.
func (p *Plan) addDecision(group *resourceGroup, decision item) error {
	ownKeys, isMedication := decision.keys, group.name.IsMedication()
	isExcluded := decision.flags&flagExcluded != 0
	if isExcluded {
		ownKeys = nil // the resource moves out of every list
	}
	decision.kind, decision.keys, decision.state.Export = kindDecision, nil, p.history.Export
	isDefault := decision.order == order.Newer && group.duplicateCount == 0 && !isMedication
	isDefault = isDefault && (group.resource == nil || decision.state.VersionNumber == group.resource.state.VersionNumber)
	withholdsRemovals := decision.flags&flagMayHaveOtherPatients != 0 && decision.order != order.Older
	slices.Sort(group.keys)
	for _, key := range slices.Compact(group.keys) {
		if p.skipBlockedList(key, group, decision.order, ownKeys) {
			if !isMedication {
				continue
			}
			// A Medication opens no gap, so the list's merge marks it.
			if err := p.addToList(key, group.name, item{kind: kindStaleMedication}, 0); err != nil {
				return err
			}
			continue
		}
		listed := decision
		if _, isOwn := slices.BinarySearch(ownKeys, key); isOwn && isDefault {
			continue
		} else if !isOwn && withholdsRemovals && slices.Contains(group.listedKeys, key) {
			listed = p.newIncompleteDecision(decision.state)
		} else if !isOwn && !isMedication && listed.state.Presence == order.Present {
			listed.state.Presence, listed.state.Digest = order.Moved, fhir.Digest{}
		}
		isRemoval := listed.state.Presence < order.Present && listed.order != order.Older
		// No lost line can cause an exclusion, so the limits on removals do not cover it.
		if isRemoval && !isExcluded && slices.Contains(group.listedKeys, key) {
			p.comparison.RemovalCount++
			if listed.state.Presence == order.Omitted {
				p.comparison.OmissionCounts[group.name.GetType()]++
			}
		}
		if err := p.addToList(key, group.name, listed, 0); err != nil {
			return err
		}
	}
	return nil
}

// skipBlockedList reports whether the list with key is blocked. ownKeys are the lists in which the export has the resource.
func (p *Plan) skipBlockedList(key string, group *resourceGroup, exportOrder order.Order, ownKeys []string) bool {
	if p.history.Blocked == nil || !p.history.Blocked.HasList(key) {
		return false
	}
	var patient fhir.SourcePatient
	if slices.Equal(ownKeys, []string{key}) && !slices.Contains(group.listedKeys, key) {
		patient = group.resource.owner
	}
	if exportOrder != order.Older && !group.name.IsMedication() {
		p.history.Blocked.SkipChange(key, patient)
	}
	return true
}
