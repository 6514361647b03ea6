package fhirimport

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// The model knows the true day of every export, and nothing about ledgers or dates. A chart has each resource as the
// newest export that was imported and not undone has it, unless a clinician has edited or deleted that entry.

// chartVersion is a version of a resource. The zero chartVersion means that the resource does not exist.
type chartVersion struct {
	patient    int
	code, line string
}

type chartExport struct {
	day        int
	versions   map[string]chartVersion // by id
	isComplete bool
	command    testImport
}

// chartSource is a hospital's system. Either its clock or its downloads are unreliable. With both,
// an old export can look new in every respect.
type chartSource struct {
	name                     string
	isDated                  bool    // its resources have meta.lastUpdated
	exportTimeShare          float64 // of its imports that have --exported-at
	hasWrongClock, isDelayed bool
	resources                map[string]chartVersion
	exports                  []*chartExport
	runs                     map[string]*chartExport // not undone, by ID; nil if it only resolves conflicts
	runIDs                   []string
	idCount                  int
	isClean                  bool // its last command would have exited with 0
	conflicts                []merge.Conflict
}

// getVersion is the whole model of a source.
func (s *chartSource) getVersion(id string) (version chartVersion) {
	day := 0
	for _, export := range s.runs {
		if export == nil {
			continue
		}
		if stated, ok := export.versions[id]; (ok || export.isComplete) && export.day > day {
			day, version = export.day, stated
		}
	}
	return version
}

type chartModel struct {
	*faultModel
	sources []*chartSource
	day     int
	counts  map[string]int
}

func (m *chartModel) drawDate(source *chartSource) time.Time {
	if source.hasWrongClock && m.random.IntN(4) == 0 {
		return getDay(m.day + m.random.IntN(21) - 10).Add(time.Minute)
	}
	return getDay(m.day)
}

// advanceDay changes the source's resources, and returns the changes.
func (m *chartModel) advanceDay(source *chartSource) map[string]chartVersion {
	m.day++
	changes := map[string]chartVersion{}
	setVersion := func(id string, patient int) {
		code := fmt.Sprintf("%s/%s@%d", source.name, id, m.day)
		line := formatAllergy(id, patient, code)
		if source.isDated {
			line = fmt.Sprintf(`{"meta":{"lastUpdated":%q},%s`, m.drawDate(source).Format(time.RFC3339), line[1:])
		}
		changes[id], source.resources[id] = chartVersion{patient, code, line}, chartVersion{patient, code, line}
	}
	for _, id := range slices.Sorted(maps.Keys(source.resources)) {
		switch m.random.IntN(7) {
		case 0:
			setVersion(id, source.resources[id].patient)
		case 1:
			setVersion(id, m.random.IntN(modelPatientCount))
		case 2:
			changes[id] = chartVersion{}
			delete(source.resources, id)
		}
	}
	source.idCount++
	setVersion(fmt.Sprint(source.idCount), m.random.IntN(modelPatientCount))
	return changes
}

// createExport returns a complete export, an incremental one, or an incremental one that is called complete by mistake.
func (m *chartModel) createExport(source *chartSource) *chartExport {
	export := &chartExport{versions: m.advanceDay(source), isComplete: m.random.IntN(2) == 0}
	export.day = m.day
	if export.isComplete && m.random.IntN(4) > 0 {
		export.versions = maps.Clone(source.resources)
	}
	var lines, deletedIDs []string
	for _, id := range slices.Sorted(maps.Keys(export.versions)) {
		if line := export.versions[id].line; line != "" {
			lines = append(lines, line)
		} else {
			deletedIDs = append(deletedIDs, id)
		}
	}
	command := m.newImport(source.name, lines...).sharePatientIDs().omitExportTime()
	m.addDeletions(&command, deletedIDs...)
	command.input.IsComplete, command.Concurrency = export.isComplete, 1 // so that the seed orders the writes
	if m.random.Float64() < source.exportTimeShare {
		command.ExportedAt = m.drawDate(source).Add(time.Hour)
	}
	downloadedAt := getDay(m.day).Add(2 * time.Hour)
	if source.isDelayed && m.random.IntN(3) == 0 {
		downloadedAt = downloadedAt.AddDate(0, 0, m.random.IntN(20))
	}
	for _, path := range slices.Concat(command.input.Paths, command.input.DeletedPaths) {
		requireNoError(m.t, os.Chtimes(path, time.Time{}, downloadedAt))
	}
	export.command, source.exports = command, append(source.exports, export)
	return export
}

func (m *chartModel) drawKill() {
	m.remainingWriteCount = 1000
	if m.random.IntN(5) == 0 {
		m.remainingWriteCount = 1 + m.random.IntN(20)
	}
}

// recordOutcome checks that the conflicts of a finished command are the open ones.
func (m *chartModel) recordOutcome(source *chartSource, action string, result ImportResult, err error) {
	source.conflicts = m.listOpenConflicts(source.name)
	m.t.Logf(
		"%s: %s: run %s, entries %+v, error %v, conflicts %v",
		source.name,
		action,
		result.RunID,
		result.Entries,
		err,
		source.conflicts,
	)
	source.isClean = err == nil && result.ConflictCount == 0
	switch {
	case errors.Is(err, errKilled):
		m.counts["kills"]++
	case err != nil:
		m.t.Fatal(err)
	case int(result.ConflictCount) != len(source.conflicts):
		m.t.Fatalf("the command counted %d conflicts, expected %d", result.ConflictCount, len(source.conflicts))
	case source.isClean:
		m.counts["clean "+strings.Fields(action)[0]+"s"]++
	}
}

// readRunID returns the ID of the source's last run, which a killed command may not have printed.
func (m *chartModel) readRunID(source *chartSource) string {
	state, _, err := bulk.ReadState[sourceState](
		m.t.Context(),
		&bulk.StateStore{Cluster: m.Connection},
		formatSourceKey(source.name),
	)
	requireNoError(m.t, err)
	return formatRunID(source.name, state.LastRunNumber)
}

func (m *chartModel) importExport(source *chartSource, export *chartExport, command testImport) {
	m.drawKill()
	previousID := m.readRunID(source)
	result, _, err := m.runImport(m.t.Context(), command)
	if errors.Is(err, ErrTooManyRemovals) || errors.As(err, new(*fhir.InputError)) {
		m.counts["refusals"]++
		return
	}
	if m.delayedWrite != nil && result.RunID == "" { // a write of the run's own record must land now or never
		_, m.delayedWrite = m.delayedWrite(), nil
	}
	if runID := m.readRunID(source); runID != previousID {
		source.runs[runID], source.runIDs = export, append(source.runIDs, runID)
	}
	action := "resolution"
	if export != nil {
		action = fmt.Sprintf(
			"import of day %d, complete %t, time %s: %v",
			export.day,
			export.isComplete,
			command.ExportedAt,
			export.versions,
		)
	}
	m.recordOutcome(source, action, result, err)
}

// importPartially imports some lines of a new export, together with the server's report that it is partial.
func (m *chartModel) importPartially(source *chartSource, export *chartExport) {
	command := export.command
	command.input.Paths = m.writeLines(export.versions[fmt.Sprint(source.idCount)].line, partialOutcome)
	if _, _, err := m.runImport(m.t.Context(), command); !errors.As(err, new(*fhir.InputError)) {
		m.t.Fatalf("error = %v, expected a refusal of the partial export", err)
	}
}

func (m *chartModel) undoRun(source *chartSource, runID string) {
	m.drawKill()
	result, err := m.Undo(m.t.Context(), runID, "", ImportOptions{Options: bulk.Options{Concurrency: 1}})
	if err != nil &&
		(strings.Contains(err.Error(), "undo it first") || strings.Contains(err.Error(), "no longer be undone")) {
		m.counts["refused undos"]++
		return
	}
	if m.delayedWrite != nil && err != nil {
		_, m.delayedWrite = m.delayedWrite(), nil
	}
	m.recordOutcome(source, "undo "+runID, result, err)
	hasStarted := slices.ContainsFunc(source.conflicts, func(conflict merge.Conflict) bool {
		return conflict.Resource == runID && getCause(conflict) == causeInterruptedUndo
	})
	if err == nil || hasStarted || m.isUndone(source, runID) {
		delete(source.runs, runID)
	}
}

func (m *chartModel) isUndone(source *chartSource, runID string) bool {
	state, _, err := bulk.ReadState[sourceState](
		m.t.Context(),
		&bulk.StateStore{Cluster: m.Connection},
		formatSourceKey(source.name),
	)
	requireNoError(m.t, err)
	_, number, _ := ParseRunID(runID)
	return state.findRun(number) != nil && state.findRun(number).isUndone()
}

// resolveConflicts is an operator who finishes interrupted commands, keeps clinicians' edits,
// and asks the source for the rest.
func (m *chartModel) resolveConflicts(source *chartSource) {
	command := m.newImport(source.name)
	command.Concurrency, command.Resolutions = 1, map[merge.Conflict]merge.Resolution{}
	for _, conflict := range source.conflicts {
		if export := source.runs[conflict.Resource]; getCause(conflict) == causeInterruptedImport && export != nil {
			m.importExport(source, export, export.command)
			return
		} else if getCause(conflict) == causeInterruptedUndo || getCause(conflict) == causeInterruptedImport {
			m.undoRun(source, conflict.Resource)
			return
		}
		var patient int
		_, _ = fmt.Sscanf(conflict.Key, "Patient/%d/", &patient) // an unlisted resource has no conflict
		id := strings.TrimPrefix(conflict.Resource, "AllergyIntolerance/")
		var expected fhir.Digest
		if version := source.getVersion(id); version.line != "" && version.patient == patient {
			expected = fhir.ParseDescription([]byte(version.line)).Digest
		}
		_, isEdited := m.clinicianCodes[patient][source.name+"/"+id]
		switch {
		case !isEdited && strings.HasSuffix(conflict.Digests, "-"+expected.String()):
			command.Resolutions[conflict] = merge.TakeSource
		case isEdited || getCause(conflict) == merge.ReasonUnknownOrder:
			command.Resolutions[conflict] = merge.KeepStored
		}
	}
	m.importExport(source, nil, command)
}

func (m *chartModel) checkCharts() {
	for patient := range modelPatientCount {
		expected, actual := maps.Clone(m.clinicianCodes[patient]), map[string]string{}
		for _, code := range m.ListCodes(formatKey(patient)) {
			actual[getResourceName(code)] += code // a duplicate matches nothing
		}
		for _, source := range m.sources {
			for index := range source.idCount {
				name, version := fmt.Sprintf("%s/%d", source.name, index+1), source.getVersion(fmt.Sprint(index+1))
				switch _, isEdited := expected[name]; {
				case isEdited: // a clinician's edit stays even while the source has conflicts
				case !source.isClean:
					delete(actual, name)
				case version.patient == patient:
					expected[name] = version.code
				}
			}
		}
		maps.DeleteFunc(expected, func(_, code string) bool { return code == "" })
		if !maps.Equal(actual, expected) {
			m.t.Fatalf("patient %d has %q, expected %q", patient, actual, expected)
		}
	}
}

func (m *chartModel) runStep() {
	source := m.sources[m.random.IntN(len(m.sources))]
	switch action := m.random.IntN(12); {
	case len(source.conflicts) > 0 && m.random.IntN(3) > 0:
		m.resolveConflicts(source)
	case action < 2:
		m.importPartially(source, m.createExport(source)) // the whole export is imported late, or never
	case action < 4 && len(source.runIDs) > 0:
		m.undoRun(source, source.runIDs[max(0, len(source.runIDs)-1-m.random.IntN(3))])
	case action < 7 && len(source.exports) > 0:
		export := source.exports[max(0, len(source.exports)-1-m.random.IntN(4))]
		m.importExport(source, export, export.command)
	case action < 8:
		export := m.createExport(source)
		m.importExport(source, export, export.command.limitRemovals())
	default:
		export := m.createExport(source)
		m.importExport(source, export, export.command)
	}
	m.checkCharts()
}

func TestChartsEqualTheModelAfterEveryCleanRun(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	counts := map[string]int{}
	runSeeds(t, func(c *testCluster, random *rand.Rand) {
		m := &chartModel{faultModel: newFaultModel(c, random), day: 20, counts: counts}
		m.editInterval = 25
		for _, name := range []string{"east", "north", "south"}[:2+random.IntN(2)] {
			source := &chartSource{
				name: name, isDated: random.IntN(2) == 0, exportTimeShare: []float64{0, 0.7, 1, 1}[random.IntN(4)],
				hasWrongClock: random.IntN(
					2,
				) == 0, resources: map[string]chartVersion{}, runs: map[string]*chartExport{},
			}
			// Without --exported-at, the newest meta.lastUpdated of a late export can exceed that of its successor.
			source.isDelayed = !source.hasWrongClock && (source.exportTimeShare == 1 || !source.isDated)
			m.sources = append(m.sources, source)
			c.t.Logf("%+v", source)
		}
		for range 40 {
			m.runStep()
		}
	})
	t.Log(counts)
	names := []string{"clean imports", "clean undos", "clean resolutions", "kills", "refusals", "refused undos"}
	for _, name := range names {
		if counts[name] < int(*seedCount)/10 && !t.Failed() {
			t.Errorf("%d seeds had %d %s, expected at least one in ten seeds", *seedCount, counts[name], name)
		}
	}
}
