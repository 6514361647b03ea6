package fhirimport

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// This model has one source with a correct clock, and an operator who follows the manual. So it knows every
// conflict that may open. It draws patient maps, Patients, Medications, reused IDs, and backups that overlap imports.

const (
	operatorChartCount = modelPatientCount + 1
	editSuffix         = "@edited"
	allergyType        = "AllergyIntolerance"
	requestType        = "MedicationRequest"
	patientType        = "Patient"
)

type operatorResource struct {
	patient, day int
	medication   string // the name, for a MedicationRequest
	person       int    // selects the name and the birth date, for a Patient
}

// listedCode is an entry. A code is the resource's name, '@' and the day of its version.
type listedCode struct{ key, code string }

type operatorModel struct {
	*testCluster
	random      *rand.Rand
	hasMeta     bool
	hasPatients bool // the exports have Patient resources
	day         int
	resources   map[string]operatorResource // by name
	charts      []int                       // the patient map
	isEdited    map[listedCode]bool
	// editedMedications has the code that an edited prescription's Medication had at the edit.
	editedMedications map[listedCode]string
	// isUnexplained has the names that left a list during a backup. Its ledger may not show that no client removed them.
	isUnexplained map[listedCode]bool
	clientEntries []listedCode
	backup        *bulktest.Export[*backup.Backup] // in progress, or nil
	runIDs        []string
	isClaimed     map[int]bool // by patient; an export that was not undone has had a resource of the patient
	boundCharts   map[int]int  // by patient
	isRenamed     map[int]bool // by patient; the source has named another person, whom nobody has confirmed
	vacatedCharts []int        // from which a patient was unbound
	mayHaveGaps   bool         // this step has blocked a chart
	// editedChartIDs are the only charts that the operator declares reviewed, so a refusal for any other fails the test.
	editedChartIDs []string
}

func formatListKey(chart int, resourceType string) string {
	return fmt.Sprintf("Patient/%d/%s", chart, resourceType)
}

func (m *operatorModel) formatCode(name string) string {
	return fmt.Sprint(name, "@", m.resources[name].day)
}

func (m *operatorModel) formatLine(name string) string {
	resource := m.resources[name]
	line := fmt.Sprintf(`{"resourceType":%q,"id":%q,"code":%q`, path.Dir(name), path.Base(name), m.formatCode(name))
	if path.Dir(name) == patientType {
		line += fmt.Sprintf(`,"name":[{"text":"person %d"}],"birthDate":"%d"`, resource.person, 1920+resource.person)
	} else if path.Dir(name) != "Medication" {
		line += fmt.Sprintf(`,"subject":{"reference":"Patient/p%d"}`, resource.patient)
	}
	if resource.medication != "" {
		line += fmt.Sprintf(`,"medicationReference":{"reference":%q}`, resource.medication)
	}
	if line += "}"; m.hasMeta {
		return addLastUpdated(line, resource.day)
	}
	return line
}

func (m *operatorModel) drawName(types ...string) string {
	return fmt.Sprint(types[m.random.IntN(len(types))], "/p", m.random.IntN(modelPatientCount))
}

// createExport advances the source by a day. It has few IDs, so it reuses those of deleted resources.
func (m *operatorModel) createExport(isComplete bool) testImport {
	m.day++
	previous := maps.Clone(m.resources)
	delete(m.resources, m.drawName(allergyType, requestType))
	for range 1 + m.random.IntN(3) {
		name := m.drawName(allergyType, requestType, "Medication")
		resource := operatorResource{patient: m.random.IntN(modelPatientCount), day: m.day}
		if path.Dir(name) == requestType {
			if resource.medication = m.drawName("Medication"); m.resources[resource.medication].day == 0 {
				m.resources[resource.medication] = operatorResource{day: m.day}
			}
		}
		m.resources[name] = resource
	}
	m.advancePatients()
	return m.formatExport(isComplete, previous)
}

// formatExport returns the export of the current day. previous has the resources of the day before.
func (m *operatorModel) formatExport(isComplete bool, previous map[string]operatorResource) testImport {
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(m.resources)) {
		if isComplete || m.resources[name].day == m.day {
			lines = append(lines, m.formatLine(name))
			if path.Dir(name) != "Medication" {
				m.isClaimed[m.resources[name].patient] = true
			}
		}
		delete(previous, name)
	}
	next := m.newMappedImport(lines)
	if next.input.IsComplete = isComplete; isComplete {
		next.input.EmptyTypes, previous = []string{allergyType, requestType}, nil
	}
	for name := range previous {
		next.input.DeletedPaths = m.writeLines(`{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"` + name + `"}}]}`)
	}
	return m.setDay(next, m.day)
}

// createResolutionImport has the prescriptions that are in conflict only because their Medication has changed since an
// edit. The ledger may lack their text, so the manual tells the operator to pass an export.
func (m *operatorModel) createResolutionImport(conflicts []merge.Conflict) testImport {
	var lines []string
	for _, conflict := range conflicts {
		entry := listedCode{conflict.Key, m.formatCode(conflict.Resource)}
		if m.isEdited[entry] && m.editedMedications[entry] != m.formatMedicationCode(conflict.Resource) {
			lines = append(lines, m.formatLine(conflict.Resource))
		}
	}
	if len(lines) == 0 {
		return m.newImport("north")
	}
	return m.setDay(m.newMappedImport(lines), m.day)
}

func (m *operatorModel) newMappedImport(lines []string) testImport {
	var rows []string
	for patient, chart := range m.charts {
		rows = append(rows, fmt.Sprintf("p%d,%d", patient, chart))
	}
	return m.addPatientMap(m.newImport("north", lines...), rows...)
}

// formatMedicationCode returns the code of the Medication of the resource called name, or a constant if it has none.
func (m *operatorModel) formatMedicationCode(name string) string {
	return m.formatCode(m.resources[name].medication)
}

func (m *operatorModel) readEntries() map[listedCode]int {
	counts := map[listedCode]int{}
	for chart := range operatorChartCount {
		for _, resourceType := range []string{allergyType, requestType, patientType} {
			key := formatListKey(chart, resourceType)
			for _, code := range m.ListCodes(key) {
				counts[listedCode{key, code}]++
			}
		}
	}
	return counts
}

// computeEntries is the whole model of the charts.
func (m *operatorModel) computeEntries() map[listedCode]int {
	entries := slices.Clone(m.clientEntries)
	for name, resource := range m.resources {
		key := formatListKey(m.charts[resource.patient], path.Dir(name))
		if path.Dir(name) != "Medication" {
			entries = append(entries, listedCode{key, m.formatCode(name)})
		}
		if resource.medication != "" {
			entries = append(entries, listedCode{key, m.formatCode(resource.medication)})
		}
	}
	counts := map[listedCode]int{}
	for _, entry := range entries {
		if m.isEdited[entry] && m.editedMedications[entry] == m.formatMedicationCode(getResourceName(entry.code)) {
			entry.code += editSuffix
		}
		counts[entry] = 1
	}
	return counts
}

// editList edits a resource of the source, or adds an entry whose id the source also uses.
func (m *operatorModel) editList() {
	name := m.drawName(allergyType, requestType, patientType)
	chart := m.random.IntN(operatorChartCount)
	key := formatListKey(chart, path.Dir(name))
	m.Memory.EditValue(key, false, func(value []byte) []byte {
		entries := parseEntries(value)
		if index := slices.IndexFunc(entries, func(entry clientEntry) bool { return entry.GetCode() == m.formatCode(name) }); index >= 0 {
			m.isEdited[listedCode{key, m.formatCode(name)}], entries[index].Resource["code"] = true, m.formatCode(name)+editSuffix
			m.editedMedications[listedCode{key, m.formatCode(name)}] = m.formatMedicationCode(name)
		} else if m.random.IntN(8) == 0 {
			entry := newClientEntry(path.Base(name), fmt.Sprint("client", len(m.clientEntries)))
			entry.FullURL, entry.Resource["resourceType"] = "https://"+entry.GetCode()+".example/"+name, path.Dir(name)
			entries, m.clientEntries = append(entries, entry), append(m.clientEntries, listedCode{key, entry.GetCode()})
		} else if len(value) == 0 {
			return nil
		}
		if path.Dir(name) != patientType {
			m.editedChartIDs = append(m.editedChartIDs, fmt.Sprint(chart))
		}
		return encodeEntries(entries, false)
	})
}

// runCommand may kill command, and then repeats it. A backup in progress reads records between its writes.
func (m *operatorModel) runCommand(action string, command func() (ImportResult, error)) []merge.Conflict {
	remainingWriteCount := 1 + m.random.IntN(60)
	m.Memory.InterceptWrite = func(key string, write func() error) error {
		if m.backup != nil && m.random.IntN(4) == 0 {
			m.backup.AddRecords(key)
		}
		if remainingWriteCount--; remainingWriteCount > 0 {
			return write()
		} else if remainingWriteCount == 0 && m.random.IntN(2) == 0 {
			return errors.Join(errKilled, write())
		}
		return errKilled
	}
	result, err := command()
	if errors.Is(err, errKilled) {
		remainingWriteCount, action = 1<<30, action+", killed and repeated"
		result, err = command()
	}
	requireNoError(m.t, err)
	conflicts := m.listOpenConflicts("north")
	m.t.Logf("%s: %s: conflicts %v, entries %v", result.RunID, action, conflicts, m.readEntries())
	if m.runIDs = append(m.runIDs, result.RunID); int(result.ConflictCount) != len(conflicts) {
		m.t.Fatalf("the command counted %d conflicts, expected %d", result.ConflictCount, len(conflicts))
	}
	return conflicts
}

// importFiles allows the given reasons, and both-changed for an edited entry that the source has changed.
func (m *operatorModel) importFiles(next testImport, allowed ...merge.Reason) []merge.Conflict {
	next.Concurrency = 1
	next.ReviewedChartIDs = m.editedChartIDs
	action := fmt.Sprintf("import at %s, complete %t, %d resolutions", next.ExportedAt.Format("Jan 2"), next.input.IsComplete, len(next.Resolutions))
	conflicts := m.runCommand(action, func() (ImportResult, error) {
		result, _, err := m.runImport(m.t.Context(), next)
		return result, err
	})
	expected := m.computeEntries()
	for _, conflict := range conflicts {
		isExpected := slices.Contains(allowed, getCause(conflict)) || getCause(conflict) == bothChanged &&
			m.isUnexplained[listedCode{conflict.Key, conflict.Resource}] && strings.HasPrefix(conflict.Digests, fhir.Digest{}.String())
		isExpected = isExpected || (m.mayHaveGaps && isGap(conflict)) || followsRemovedPatient(conflict, conflicts)
		if m.followsUnorderedMedication(conflict, conflicts) { // A pin counts as an edit of its list.
			isExpected = true
			m.editedChartIDs = append(m.editedChartIDs, path.Base(path.Dir(conflict.Key)))
		}
		for entry := range m.isEdited {
			isExpected = isExpected || getCause(conflict) == bothChanged && conflict.Key == entry.key &&
				conflict.Resource == getResourceName(entry.code) && expected[listedCode{entry.key, entry.code + editSuffix}] == 0
		}
		if !isExpected {
			m.t.Fatalf("unexpected conflict %+v", conflict)
		}
	}
	return conflicts
}

// followsRemovedPatient reports whether conflict is that of a list whose chart's Patient has a conflict about its removal.
func followsRemovedPatient(conflict merge.Conflict, conflicts []merge.Conflict) bool {
	return conflict.Detail == merge.DetailPatientRemoved && slices.ContainsFunc(conflicts, func(other merge.Conflict) bool {
		return other.Key == path.Dir(conflict.Key)+"/Patient" && strings.HasSuffix(other.Digests, fhir.Digest{}.String())
	})
}

// followsUnorderedMedication reports whether conflict is the pin of a prescription whose Medication has a withheld version.
func (m *operatorModel) followsUnorderedMedication(conflict merge.Conflict, conflicts []merge.Conflict) bool {
	return conflict.Reason == bothChanged && slices.ContainsFunc(conflicts, func(other merge.Conflict) bool {
		return other.Reason == unordered && other.Resource == m.resources[conflict.Resource].medication
	})
}

// takeSource resolves conflicts, and then compares the charts with the model.
func (m *operatorModel) takeSource(conflicts []merge.Conflict, allowed ...merge.Reason) {
	for roundCount := 0; len(conflicts) > 0; roundCount++ {
		if roundCount == 3 {
			m.t.Fatalf("the conflicts %v are still open, expected none", conflicts)
		}
		next := m.createResolutionImport(conflicts).resolveConflicts(merge.TakeSource, conflicts...)
		next.Resolutions[sourceProblem{Kind: problemRestoredLedger}.getConflict("north")] = merge.KeepStored
		for _, conflict := range conflicts {
			if m.computeEntries()[listedCode{conflict.Key, m.formatCode(conflict.Resource) + editSuffix}] > 0 {
				next.Resolutions[conflict] = merge.KeepStored // an edit of the source's current version
			}
		}
		conflicts = m.importFiles(next, allowed...)
	}
	m.checkEntries(m.computeEntries())
}

func (m *operatorModel) checkEntries(expected map[listedCode]int) {
	if actual := m.readEntries(); !maps.Equal(actual, expected) {
		m.t.Fatalf("the entries are %v, expected %v", actual, expected)
	}
}

// importDay may also undo its runs, and then repeats them.
func (m *operatorModel) importDay() {
	previousCharts := maps.Clone(m.boundCharts)
	next, previous := m.createExport(m.random.IntN(3) == 0), m.readEntries()
	var allowed []merge.Reason
	if m.random.IntN(4) == 0 {
		next, allowed = next.omitExportTime(), []merge.Reason{unordered}
	}
	m.runIDs = nil
	m.finishExport(m.importExport(next, allowed...))
	if m.random.IntN(3) > 0 {
		return
	}
	m.undoRuns(previous)
	m.boundCharts = previousCharts
	m.finishExport(m.importExport(next, allowed...))
}

// undoRuns undoes m.runIDs, and expects the entries from before them.
func (m *operatorModel) undoRuns(previous map[listedCode]int) {
	var conflicts []merge.Conflict
	for _, runID := range slices.Backward(m.runIDs) {
		conflicts = m.runCommand("undo", func() (ImportResult, error) { return m.undoReviewedRun(runID, m.editedChartIDs) })
	}
	if m.checkEntries(previous); len(conflicts) > 0 {
		m.t.Fatalf("the undo left the conflicts %v, expected none", conflicts)
	}
}

// findLastReassignment returns the latest time at which any chart has changed its person.
func (m *operatorModel) findLastReassignment() (latest int64) {
	for _, record := range m.Memory.Records {
		reassignedAt, _ := m.FindLastReassignment(bulk.GetPlaintext(record))
		latest = max(latest, reassignedAt)
	}
	return latest
}

// restoreOverlappingBackup follows the runbook for a new cluster.
func (m *operatorModel) restoreOverlappingBackup() {
	isUnbound := func(chart int) bool { return !slices.Contains(slices.Collect(maps.Values(m.boundCharts)), chart) }
	if slices.ContainsFunc(m.charts, func(chart int) bool { return isUnbound(chart) && m.hasClientPatient(chart) }) {
		m.finishExport(m.importExport(m.createExport(true)))
		return // the steps below expect no blocked patient
	}
	var imports []testImport
	earlierReassignment := m.findLastReassignment()
	m.backup = m.beginBackup()
	for range 1 + m.random.IntN(2) {
		imports = append(imports, m.createExport(m.random.IntN(3) == 0))
		previous := m.readEntries()
		m.importExport(imports[len(imports)-1])
		for entry := range previous {
			name := getResourceName(entry.code)
			if !slices.ContainsFunc(m.ListCodes(entry.key), func(code string) bool { return getResourceName(code) == name }) {
				m.isUnexplained[listedCode{entry.key, name}] = true
			}
		}
	}
	if m.findLastReassignment() != earlierReassignment { // A real export starts again on the same evidence.
		if len(m.vacatedCharts) == 0 {
			m.t.Fatal("the ledgers record a change of person during the backup, expected none without a vacated chart")
		}
		m.t.Log("the backup starts again")
		m.backup = m.beginBackup()
	}
	target := newNamedCluster(m.t, fmt.Sprint("cluster-", m.day))
	target.restoreBackups(backup.RestoreOptions{}, m.backup.Finish())
	m.testCluster, m.backup = target, nil
	m.dropAbsentShards()
	m.t.Logf("restored %v", m.readEntries())
	allowed := []merge.Reason{causeRestoredLedger, causeInterruptedImport, merge.ReasonOutOfDate, unknownHistory, bothChanged, missingMedication}
	var conflicts []merge.Conflict
	for _, next := range imports {
		conflicts = m.importFiles(next, allowed...)
	}
	m.takeSource(conflicts, merge.ReasonOutOfDate)
}

func TestOperatorGetsOnlyExpectedConflictsAndCorrectCharts(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, func(c *testCluster, random *rand.Rand) {
		m := &operatorModel{
			testCluster: c, random: random, hasMeta: random.IntN(2) == 0, charts: random.Perm(modelPatientCount),
			resources: map[string]operatorResource{}, isEdited: map[listedCode]bool{}, isUnexplained: map[listedCode]bool{},
			isClaimed: map[int]bool{}, boundCharts: map[int]int{}, isRenamed: map[int]bool{},
			editedMedications: map[listedCode]string{},
		}
		m.hasPatients = random.IntN(2) == 0
		for range 10 {
			switch {
			case m.day > 0 && m.hasPatients && random.IntN(6) == 0:
				m.importOtherPerson()
			case m.day > 0 && random.IntN(8) == 0:
				m.restoreOverlappingBackup()
			case random.IntN(6) == 0:
				m.changePatientMap()
			default:
				m.importDay()
			}
			expected := m.computeEntries()
			maps.DeleteFunc(m.isEdited, func(entry listedCode, _ bool) bool {
				return expected[listedCode{entry.key, entry.code + editSuffix}] == 0
			})
			for range random.IntN(6) {
				m.editList()
			}
		}
		m.importCompleteExportWithNewMap()
	})
}
