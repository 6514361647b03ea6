package fhirimport

import (
	"maps"
	"slices"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/admin/fhirimport/identity"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
	"pickett.example/maskstore/internal/admin/fhirimport/order"
	"pickett.example/maskstore/internal/admin/fhirimport/plan"
	"pickett.example/maskstore/internal/chart"
)

// This file finds the patients who join a Group, or return after an omission, in an export that may lack their earlier resources.

// groupMembers is what one command knows about the Group of its export. bindingStage.stageMutex guards it.
type groupMembers struct {
	// isWholeServer means that the export has no Group. It then has the history of each patient who was never omitted.
	isWholeServer bool
	claims        map[chartPatient]bool // of the export; true if the patient was bound before
	removed       map[chartPatient]bool // the patients whose Patient resources the source has removed or withheld
	// chartsWithResources has the IDs of the charts in which the source has a resource. It is nil if the source exports Patients.
	chartsWithResources map[string]bool
	newPatients         map[fhir.SourcePatient]bool
	types               []string // that the lists of newPatients may lack
}

// chartPatient is one of the source's patients in one chart.
type chartPatient struct {
	patient fhir.SourcePatient
	chartID string
}

// newGroupMembers returns nil unless the command imports an export with a request that can add members, and accepts no gap.
func (r *importRun) newGroupMembers() *groupMembers {
	request := r.options.Request
	imported := r.state.getCoverage(r.state.Runs)
	if request == nil || r.options.AllowsGap || (r.plan.Options.IsComplete && imported["Patient"] == nil) {
		return nil
	}
	types := slices.AppendSeq(r.listCoveredTypes(imported), maps.Keys(imported))
	slices.Sort(types)
	types = slices.DeleteFunc(slices.Compact(types), func(resourceType string) bool {
		return !fhir.MayHavePatient(resourceType) || resourceType == "Patient" || r.hasHistory(resourceType)
	})
	if len(types) == 0 {
		return nil
	}
	var chartsWithResources map[string]bool
	if imported["Patient"] == nil && request.SelectsGroup() {
		chartsWithResources = map[string]bool{}
	}
	return &groupMembers{
		chartsWithResources: chartsWithResources,
		claims:              map[chartPatient]bool{},
		removed:             map[chartPatient]bool{},
		newPatients:         map[fhir.SourcePatient]bool{},
		types:               types,
		isWholeServer:       !request.SelectsGroup(),
	}
}

// hasHistory reports whether the export has all resources of resourceType of a new member.
func (r *importRun) hasHistory(resourceType string) bool {
	selectsAllTypes := len(r.plan.Options.RequestedTypes) == 0 && !r.plan.MayOmitType(resourceType)
	return r.plan.CompleteTypes[resourceType] || (r.plan.Options.IsComplete && selectsAllTypes)
}

// addGroupClaim notes the claim of current, whose binding before the export is base.
func (s *bindingStage) addGroupClaim(current *patientCase, base identity.Binding) {
	if s.group == nil || current.claim.ChartID == "" {
		return
	}
	s.stageMutex.Lock()
	defer s.stageMutex.Unlock()
	s.group.claims[chartPatient{current.patient, current.claim.ChartID}] = base.ChartID != ""
}

// addRemovedMembers notes the patients whose Patient resources have left the list with key, and the charts that
// still have resources.
func (s *bindingStage) addRemovedMembers(key string, ledger merge.Ledger) {
	if s.group == nil {
		return
	}
	s.stageMutex.Lock()
	defer s.stageMutex.Unlock()
	if s.group.chartsWithResources != nil && ledger.HasResources() {
		s.group.chartsWithResources[chart.ParsePatientID(key)] = true
	}
	if !chart.IsPatientKey(key) {
		return
	}
	for name, row := range ledger.Rows {
		isWithheld := slices.ContainsFunc(row.Unordered, func(s merge.Statement) bool { return s.State.Presence == order.Incomplete })
		if isWithheld || row.State.Presence == order.Omitted || (row.IsRemovedAtSource() && !s.group.isWholeServer) {
			sourceID := fhir.Reference{Name: name}.GetID()
			s.group.removed[chartPatient{fhir.HashPatientID(sourceID), chart.ParsePatientID(key)}] = true
		}
	}
}

// findNewMembers follows decideBindings, and makes storeVerdicts visit the bindings of the patients that it finds.
func (s *bindingStage) findNewMembers() {
	if s.group == nil {
		return
	}
	for claim, wasBound := range s.group.claims {
		mayHaveLeft := s.group.chartsWithResources != nil && !s.group.chartsWithResources[claim.chartID]
		if (!wasBound && !s.group.isWholeServer) || s.group.removed[claim] || mayHaveLeft {
			s.group.newPatients[claim.patient] = true
			s.addShard(&s.gapShards, plan.GetPatientShard(claim.patient))
		}
	}
}

// openMemberGaps gives a bound patient who has joined the Group the gaps that only a complete export closes.
func (s *bindingStage) openMemberGaps(patient fhir.SourcePatient, binding *identity.Binding) {
	if s.group == nil || !s.group.newPatients[patient] || binding.ChartID == "" {
		return
	}
	for _, resourceType := range s.group.types {
		gap := identity.Gap{Export: s.coverage.Export, Type: resourceType, Cause: identity.Unrepeatable, RunNumber: s.source.RunNumber}
		binding.Gaps = identity.AddGap(binding.Gaps, gap)
	}
}
