package fhirimport

import (
	"errors"
	"maps"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// This file describes a command's export in the terms of package listcoverage.

// maxRosterAge limits the time between an export and a separately exported roster of its Group.
const maxRosterAge = 12 * time.Hour

// exportCoverage is zero for a command without an export.
type exportCoverage struct {
	listcoverage.Export
	periods     listcoverage.Periods        // that the export adds
	members     map[fhir.SourcePatient]bool // nil unless the export has the resource of its Group
	named       map[fhir.SourcePatient]bool // see fhir.Request.Patients
	roster      fhir.Roster
	isWhole     bool // the export has every resource of its types and patients
	hasPatients bool // Patient is among those types
}

// describeExport requires the periods of the source's other runs.
func (r *importRun) describeExport(export order.Export, earlier listcoverage.Periods) (e exportCoverage) {
	if !r.plan.HasExport() {
		return e
	}
	period, hasPeriod := r.findExportPeriod(export, earlier)
	e.Time, e.Since, e.Scope = period.Until, period.Since, period.Scope
	if request := r.options.Request; request != nil && !request.Until.IsZero() && request.Until.UnixMicro() < period.Until {
		period.Until, period.ExactUntil = request.Until.UnixMicro(), 0
	}
	e.periods, e.roster = listcoverage.Periods{}, r.plan.Export.Roster
	e.named = r.options.getNamedPatients()
	e.isWhole = hasPeriod && period.Since == 0 && period.ExactUntil != 0
	period.LacksMemberHistory = !e.isWhole && !r.options.HasMemberHistory
	imported := r.state.getCoverage(r.state.Runs)
	for _, resourceType := range chart.ResourceTypes {
		known := earlier.GetFirst(resourceType)
		period.Filter = known.Filter
		if request := r.options.Request; request != nil {
			period.Filter = request.DescribeFilter(resourceType)
		}
		hasSameScope := period.Scope == known.Scope || known.Scope == listcoverage.Unstated
		hasSameSelection := known.Until == 0 || (hasSameScope && period.Filter == known.Filter)
		switch {
		case r.plan.RequiresEmptyType(resourceType):
			e.periods[resourceType] = []listcoverage.Period{{Until: max(e.Time, earlier.GetLast(resourceType).Until), IsEmptyType: true}}
		case hasPeriod && r.hasWholeType(resourceType, earlier, imported) && (period.Since == 0 || hasSameSelection):
			e.addPeriod(resourceType, period, earlier, imported)
		case r.options.getNamedPatients() != nil && r.hasWholeType(resourceType, earlier, imported) && hasSameSelection:
			if period.Until >= earlier.GetLast(resourceType).Until {
				e.HistoryTypes = e.HistoryTypes.Add(listcoverage.NewTypeSet(resourceType))
			}
		case known.IsEmptyType && r.plan.ExportedTypes[resourceType]:
			e.periods[resourceType] = []listcoverage.Period{{Until: known.Until}}
		}
	}
	e.hasPatients = r.plan.CompleteTypes["Patient"] && e.ExtendedTypes.Contains(listcoverage.NewTypeSet("Patient"))
	e.IsIrregular = !hasPeriod || len(e.periods) == 0
	e.addRoster(r.options.Request, earlier.GetFirst(listcoverage.RosterKey))
	return e
}

// findExportPeriod returns the period of export without its Filter and its _until. isFound is false outside the regular exports.
func (r *importRun) findExportPeriod(export order.Export, earlier listcoverage.Periods) (period listcoverage.Period, isFound bool) {
	var last listcoverage.Period
	for _, key := range slices.Sorted(maps.Keys(earlier)) {
		if first := earlier.GetFirst(key); !first.IsEmptyType && first.Until > last.Until {
			last = first
		}
	}
	period.Scope = last.Scope // Files without a request continue the source's exports.
	if request := r.options.Request; request != nil && request.HasURL() {
		period.Scope = listcoverage.Scope(max(request.HashPatients(), uint64(listcoverage.WholeServer)))
	}
	switch {
	case export.Time != 0 && !export.IsMisdated():
		period.Until = export.Time
	case export.Sequence < r.state.LastSequence: // It repeats an earlier export, whose time is unknown.
		period.Until = 1
	case export.IsMisdated():
		period.Until = max(last.Until, 1)
	default:
		period.Until = max(export.MinTime, last.Until, 1)
	}
	period.ExactUntil = period.Until
	if !r.options.Since.IsZero() {
		period.Since = max(r.options.Since.UnixMicro(), 0)
		return period, true
	}
	return period, r.plan.Options.IsComplete
}

// hasWholeType reports whether the export has every change of resourceType in its period and scope.
func (r *importRun) hasWholeType(resourceType string, earlier listcoverage.Periods, imported coverage) bool {
	requestedTypes := r.plan.Options.RequestedTypes
	switch {
	case !r.plan.HasFiles() || r.omitsType(resourceType, imported):
		return false
	case r.plan.CompleteTypes[resourceType]:
		return true
	case len(requestedTypes) > 0:
		return slices.Contains(requestedTypes, resourceType)
	case r.plan.ExportedTypes[resourceType]:
		return true
	case r.plan.Options.ManifestFiles != nil: // A complete export leaves the entries of a type without a file.
		return !r.plan.Options.IsComplete || !r.options.AllowsGap || imported[resourceType] == nil
	}
	// --since states that no file of the regular exports is missing.
	return !r.options.Since.IsZero() && earlier[resourceType] != nil && !earlier.GetFirst(resourceType).IsEmptyType
}

// addPeriod adds period for resourceType. earlier and imported are the source's periods and coverage before the export.
func (e *exportCoverage) addPeriod(resourceType string, period listcoverage.Period, earlier listcoverage.Periods, imported coverage) {
	known := earlier.GetFirst(resourceType)
	lastEnd := max(earlier.GetLast(resourceType).Until, imported.findLastEnd(resourceType))
	if period.ExactUntil == 0 && (lastEnd > known.Until || known.Until == 0) {
		period.RequiredUntil = e.Time
	}
	e.periods[resourceType] = []listcoverage.Period{period}
	typeSet := listcoverage.NewTypeSet(resourceType)
	if period.Until < known.Until {
		return
	}
	e.ExtendedTypes = e.ExtendedTypes.Add(typeSet)
	switch {
	case period.ExactUntil < lastEnd:
	case e.isWhole:
		e.HistoryTypes = e.HistoryTypes.Add(typeSet)
	case !period.LacksMemberHistory && !known.LacksMemberHistory:
		e.JoinerTypes = e.JoinerTypes.Add(typeSet)
	}
}

// addRoster follows the calls of addPeriod. request may be nil, and last is the source's period of listcoverage.RosterKey.
func (e *exportCoverage) addRoster(request *fhir.Request, last listcoverage.Period) {
	if e.Scope == listcoverage.WholeServer {
		return
	}
	if request != nil && !e.IsIrregular {
		e.members = e.roster.FindMembers(*request, time.UnixMicro(e.Time))
	}
	isRecent := max(e.Time-last.Until, last.Until-e.Time) <= maxRosterAge.Microseconds()
	e.HasRecentRoster = last.Scope == e.Scope && last.Until > e.Since && isRecent
	e.PrecedesRoster = last.Until > e.Time
	if (e.members != nil || e.hasPatients) && e.ExtendedTypes != (listcoverage.TypeSet{}) {
		e.periods[listcoverage.RosterKey] = []listcoverage.Period{{Until: e.Time, Scope: e.Scope}}
	}
}

// findPresence returns what the export, in which patient has claim, shows about that patient.
func (e *exportCoverage) findPresence(patient fhir.SourcePatient, claim identity.Claim, binding identity.Binding) listcoverage.Presence {
	isWholeServer := e.Scope == listcoverage.WholeServer
	switch {
	case e.roster.IsWithdrawn(patient), e.members != nil && !e.members[patient]:
		return listcoverage.Absent
	case e.named[patient] && claim.HasOwnResource && (isWholeServer || !e.roster.IsShared(patient)):
		return listcoverage.Selected
	case e.named[patient] && claim.HasOwnResource:
		return listcoverage.Requested
	case e.named != nil && claim.ChartID != "":
		return listcoverage.Mentioned
	case e.members != nil:
		return listcoverage.Selected
	case claim.HasOwnResource && (isWholeServer || (e.isWhole && !e.roster.IsShared(patient))):
		return listcoverage.Selected
	case e.hasPatients && !claim.HasOwnResource && (!isWholeServer || binding.Person != nil):
		return listcoverage.Absent
	case claim.ChartID != "":
		return listcoverage.Mentioned
	}
	return listcoverage.Unmentioned
}

// checkRoster refuses an increment that would end the coverage of all patients, because nothing shows whom it selects.
// For files without a request, it allows that for as many patients as a run may remove entries.
func (s *coverageStage) checkRoster() error {
	e := s.export
	lacksRoster := e.Since != 0 && e.members == nil && !e.HasRecentRoster && !e.IsIrregular
	switch {
	case !lacksRoster || e.Scope == listcoverage.WholeServer || s.options.AllowsGap:
		return nil
	case e.Scope.IsGroup() && s.revocationCount > 0:
		return errors.New("the incremental export of a Group does not list its members, so a patient may have missed it, " +
			"and no list was written; add Group to its _type, or first import a complete export of the Group with _type=Patient")
	case s.revocationCount > DefaultMaxRemovals:
		return errors.New("nothing shows which patients the incremental export selects, so no list was written; " +
			"pass its --manifest, or the URL of its request with --request")
	}
	return nil
}
