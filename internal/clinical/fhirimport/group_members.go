package fhirimport

import (
	"maps"
	"path"
	"slices"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// This file finds the patients who join a Group, or return after an omission, in an export that may lack their earlier resources.

// groupMembers is what one command knows about the patients of its export. bindingStage.stageMutex guards it.
type groupMembers struct {
	// isWholeServer means that the export has no Group. It then has the history of each patient who has never left.
	isWholeServer bool
	types         []string // of which the export may lack a new member's resources
	claims        map[fhir.SourcePatient]memberClaim
	removals      map[fhir.SourcePatient][]patientRemoval
	present       []fhir.SourcePatient // those whose Patient resources the source has in some chart
	// lastRuns has the last run that has stated one of each patient's other resources which the source still has.
	// A type for which fhir.MayBeShared is true does not count.
	lastRuns map[fhir.SourcePatient]int64
	// lastOmissions has, by chart ID, the highest Sequence of a complete export that has omitted a resource other than a Patient.
	lastOmissions map[string]int64
	// chartsWithResources has the IDs of the charts in which the source has a resource. It is nil if the source exports Patients.
	chartsWithResources map[string]bool
	newPatients         map[fhir.SourcePatient]bool
}

// memberClaim is the export's claim of one patient.
type memberClaim struct {
	chartID        string
	hasPatient     bool // the export has the Patient resource
	hasOwnResource bool // see identity.Claim
	hadPatient     bool // an earlier export has had the Patient resource
	wasBound       bool
	wasAbsent      bool // see identity.Binding.IsAbsent
}

// patientRemoval is a Patient resource that the source has removed from one chart, or withheld.
type patientRemoval struct {
	chartID   string
	runNumber int64
	sequence  int64 // of the export
	isOmitted bool  // by a complete export
	isLater   bool  // the command's export is older than the removal, so it cannot bring the Patient back
	isDeleted bool  // by the source, or by the resolution of a redaction
}

// chartPatient is one of the source's patients in one chart.
type chartPatient struct {
	patient fhir.SourcePatient
	chartID string
}

// newGroupMembers returns nil unless the command imports an export that may lack a type's history.
func (r *importRun) newGroupMembers() *groupMembers {
	imported := r.state.getCoverage(r.state.Runs)
	coveredTypes := r.listCoveredTypes(imported)
	types := slices.AppendSeq(slices.Clone(coveredTypes), maps.Keys(imported))
	slices.Sort(types)
	types = slices.DeleteFunc(slices.Compact(types), func(resourceType string) bool {
		isStated := r.options.HasMemberHistory && slices.Contains(coveredTypes, resourceType)
		return !fhir.MayHavePatient(resourceType) || resourceType == "Patient" || isStated || r.hasHistory(resourceType)
	})
	if len(types) == 0 || !r.plan.HasFiles() {
		return nil
	}
	members := &groupMembers{
		isWholeServer: !r.selectsGroup(imported),
		types:         types,
		claims:        map[fhir.SourcePatient]memberClaim{},
		removals:      map[fhir.SourcePatient][]patientRemoval{},
		lastOmissions: map[string]int64{},
		lastRuns:      map[fhir.SourcePatient]int64{},
		newPatients:   map[fhir.SourcePatient]bool{},
	}
	if imported["Patient"] == nil && !members.isWholeServer {
		members.chartsWithResources = map[string]bool{}
	}
	return members
}

// selectsGroup reports whether the export may be of a Group. Files without a manifest have the selection of the
// earlier exports, whose hash does not tell a Group from a filter.
func (r *importRun) selectsGroup(imported coverage) bool {
	if r.options.Request != nil {
		return r.options.Request.SelectsGroup()
	}
	isRestricted := func(resourceType string) bool {
		return normalizeScope(imported.findSelection(resourceType)) != serverScope
	}
	if imported["Patient"] != nil {
		return isRestricted("Patient")
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(imported)), isRestricted)
}

// hasHistory reports whether the export has all resources of resourceType of a new member.
func (r *importRun) hasHistory(resourceType string) bool {
	selectsAllTypes := r.options.Request != nil && len(r.plan.Options.RequestedTypes) == 0 && !r.plan.MayOmitType(resourceType)
	return r.plan.CompleteTypes[resourceType] || (r.plan.Options.IsComplete && selectsAllTypes)
}

// listHistoryTypes returns identity.Coverage.HistoryTypes. A patient may have joined some time before the export that
// has opened its gap, so the preceding export of the type must have had its new members' history too.
func (r *importRun) listHistoryTypes() []string {
	since, request := r.options.Since.UnixMicro(), r.options.Request
	if !r.options.HasMemberHistory || r.options.AllowsGap || since <= 0 || (request != nil && !request.Until.IsZero()) {
		return nil
	}
	earlier := r.state.listEvidence()
	return slices.DeleteFunc(r.listCoveredTypes(r.state.getCoverage(r.state.Runs)), func(resourceType string) bool {
		proofs := selectProofs(earlier, resourceType)
		chain, _ := chainProofs(proofs)
		lacksHistory := func(p proof) bool {
			return max(p.End.Time, p.Until) >= since && p.Members.Time < max(p.End.Time, p.Until)
		}
		return !r.hasWholeType(resourceType, chain) || chain.Members.Time < since || slices.ContainsFunc(proofs, lacksHistory)
	})
}

// addGroupClaim notes the claim of current, whose binding before the export is base.
func (s *bindingStage) addGroupClaim(current *patientCase, base identity.Binding) {
	isClaimed := current.claim.ChartID != ""
	// No list takes the Patient of a duplicate, so only its binding can record an omission.
	isOmitted := !current.claim.HasOwnResource && base.SameAs != 0 && slices.Contains(s.coverage.CompleteTypes, "Patient")
	s.stageMutex.Lock()
	defer s.stageMutex.Unlock()
	if isOmitted || (current.claim.HasOwnResource && base.IsAbsent()) {
		s.absenceChanges[current.patient] = isOmitted
		s.gapShards.AddShard(plan.GetPatientShard(current.patient))
	}
	if s.group != nil && isClaimed {
		s.group.claims[current.patient] = memberClaim{
			chartID: current.claim.ChartID, hasPatient: len(current.claim.Persons) > 0,
			hasOwnResource: current.claim.HasOwnResource, hadPatient: base.Person != nil,
			wasBound: base.ChartID != "", wasAbsent: (base.IsAbsent() && !isOmitted) || base.HasSkippedOmission(),
		}
	}
}

// addRemovedMembers notes what the ledger of the list with key shows about the presence of its patients.
func (s *bindingStage) addRemovedMembers(key string, ledger merge.Ledger) {
	if s.group == nil {
		return
	}
	s.stageMutex.Lock()
	defer s.stageMutex.Unlock()
	chartID, isPatientKey := chart.ParsePatientID(key), chart.IsPatientKey(key)
	if s.group.chartsWithResources != nil && ledger.HasResources() {
		s.group.chartsWithResources[chartID] = true
	}
	if !isPatientKey && !fhir.MayBeShared(path.Base(key)) {
		for _, row := range ledger.ListPatientRows(key, false) {
			if row.IsPresent {
				s.group.lastRuns[row.Patient] = max(s.group.lastRuns[row.Patient], row.RunNumber)
			}
		}
	}
	for name, row := range ledger.Rows {
		if !isPatientKey {
			if row.State.Presence == order.Omitted {
				s.group.lastOmissions[chartID] = max(s.group.lastOmissions[chartID], row.State.Export.Sequence, row.State.Export.RivalSequence)
			}
			continue
		}
		patient := fhir.HashPatientID(fhir.Reference{Name: name}.GetID())
		isWithheld := slices.ContainsFunc(row.Unordered, func(s merge.Statement) bool { return s.State.Presence == order.Incomplete })
		if isWithheld || row.IsRemovedAtSource() {
			removal := patientRemoval{chartID: chartID, runNumber: row.RunNumber, sequence: row.State.Export.Sequence}
			if !isWithheld {
				removal.isDeleted, removal.isOmitted = row.State.Presence == order.Deleted, row.State.Presence == order.Omitted
				isRepeated := s.coverage.Export.Sequence < row.State.Export.Sequence && len(row.Unordered) == 0
				removal.isLater = isRepeated && s.coverage.Export.OrderResource(0, row.State, order.Export{}) == order.Older
			}
			s.group.removals[patient] = append(s.group.removals[patient], removal)
		} else if row.State.Presence == order.Present {
			s.group.present = append(s.group.present, patient)
		}
	}
}

// isReturning reports whether the source had removed or withheld patient. It requires that g.present is sorted.
func (g *groupMembers) isReturning(patient fhir.SourcePatient, claim memberClaim) bool {
	_, isPresent := slices.BinarySearch(g.present, patient)
	return claim.wasAbsent || slices.ContainsFunc(g.removals[patient], func(removal patientRemoval) bool {
		// Other resources may still refer to a deleted patient, as after a merge.
		isReference := removal.isDeleted && !claim.hasPatient
		// An export that has omitted only the Patient resource shows that the patient has not left.
		hasStayed := removal.isOmitted && removal.runNumber != 0 && g.lastRuns[patient] >= removal.runNumber
		lastOmission, hasOmission := g.lastOmissions[removal.chartID]
		// An earlier export of another type may have omitted the patient, whose own resource is then a return.
		isUnrelated := isReference && !claim.hasOwnResource && lastOmission != 0 && lastOmission < removal.sequence
		isExempt := (isReference || hasStayed) && g.isWholeServer && (!hasOmission || isUnrelated)
		if removal.chartID == claim.chartID {
			return !isExempt && !removal.isLater
		}
		return !isExempt && !isPresent
	})
}

// isJoining reports whether the export is the first to show that patient is in the Group. A member's shared resource
// also binds a patient who is not. It requires that g.present is sorted.
func (g *groupMembers) isJoining(patient fhir.SourcePatient, claim memberClaim) bool {
	_, isPresent := slices.BinarySearch(g.present, patient)
	_, hadOwnResource := g.lastRuns[patient]
	wasMember := claim.hadPatient || isPresent || hadOwnResource
	return !g.isWholeServer && (!claim.wasBound || (claim.hasOwnResource && !wasMember))
}

// findNewMembers follows decideBindings, and makes storeVerdicts visit the bindings of the patients that it finds.
func (s *bindingStage) findNewMembers() {
	if s.group == nil {
		return
	}
	slices.Sort(s.group.present)
	for patient, claim := range s.group.claims {
		mayHaveLeft := s.group.chartsWithResources != nil && !s.group.chartsWithResources[claim.chartID]
		if s.group.isJoining(patient, claim) || mayHaveLeft || s.group.isReturning(patient, claim) {
			s.group.newPatients[patient] = true
			s.addShard(&s.gapShards, plan.GetPatientShard(patient))
		}
	}
}

// openMemberGaps gives a patient who has joined or returned the gaps of the types without its history, even while it
// is blocked. It also records the omission or the return of a duplicate.
func (s *bindingStage) openMemberGaps(patient fhir.SourcePatient, binding *identity.Binding) {
	if binding.ClaimedChartID == "" {
		return
	}
	if isAbsent, isChanged := s.absenceChanges[patient]; isChanged {
		binding.SetAbsent(isAbsent, s.coverage.Export, s.source.RunNumber)
	}
	if s.group == nil || !s.group.newPatients[patient] {
		return
	}
	for _, resourceType := range s.group.types {
		gap := identity.Gap{Export: s.coverage.Export, Type: resourceType, Cause: identity.Joined, RunNumber: s.source.RunNumber}
		binding.Gaps = identity.AddGap(binding.Gaps, gap)
	}
}
