package fhirimport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// This model knows which person each allergy is about, and nothing about bindings. An allergy's code is its person,
// '@' and a unique ID. Some persons share a name, and some a birth date.

const (
	personCount       = 4
	personChartCount  = 4
	patientsPerSource = 2
	bindingStepCount  = 16
)

// modelPatient is one ID of a source.
type modelPatient struct {
	person int
	// hasPlaceholders means that the source often describes the patient without a name or birth date. It never gives
	// the ID to another person, which nothing could detect.
	hasPlaceholders bool
	// lacksResource means that no export has the Patient. Only the patient's own source can then tell it from others.
	lacksResource bool
	isRetired     bool     // exports and maps omit the patient
	isDescribed   bool     // a finished import that was not undone has had the Patient of person
	allergies     []string // the codes that the source has
}

type bindingSource struct {
	name     string
	patients [patientsPerSource]modelPatient
	charts   []int
	exports  []testImport // that have finished since the last undo or restore of the ledger
	runIDs   []string
	// killedCommand is the last command that was killed and not repeated, or nil.
	killedCommand func() (ImportResult, error)
}

type bindingModel struct {
	*testCluster
	random       *rand.Rand
	hasWrongMaps bool
	killPeriod   int // one of this many commands has a limited number of writes
	sources      []*bindingSource
	backups      []*backup.Backup
	allergyCount int
	counts       map[string]int
	// reviewedChartIDs is empty until a KeepStored may have edited a list, because clients write only Patient records.
	reviewedChartIDs []string
}

func newBindingModel(t *testing.T, random *rand.Rand, hasWrongMaps bool, counts map[string]int) *bindingModel {
	m := &bindingModel{testCluster: newNamedCluster(t, "first"), random: random, hasWrongMaps: hasWrongMaps, counts: counts}
	m.killPeriod = 4
	for _, name := range []string{"north", "south", "west"}[:2+random.IntN(2)] {
		source := &bindingSource{name: name}
		for id, person := range random.Perm(personCount)[:patientsPerSource] {
			source.patients[id] = modelPatient{person: person, hasPlaceholders: hasWrongMaps && random.IntN(3) == 0}
		}
		m.drawPatientMap(source)
		m.sources = append(m.sources, source)
	}
	return m
}

// drawPatientMap gives the source a random map, or the correct one, in which a chart has the number of its person.
func (m *bindingModel) drawPatientMap(source *bindingSource) {
	source.charts = m.random.Perm(personChartCount)[:patientsPerSource]
	if !m.hasWrongMaps || m.random.IntN(3) == 0 {
		for id, patient := range source.patients {
			source.charts[id] = patient.person
		}
	}
}

// formatPatient spells the name in one of the ways that sources do. Unless isFull, it may use placeholders.
func (m *bindingModel) formatPatient(id, person int, isFull bool) string {
	family := []string{"Müller", "O'Neil"}[person%2]
	names := []string{
		fmt.Sprintf(`{"family":%q,"given":["Ann","Marie"]}`, family),
		fmt.Sprintf(`{"text":"%s, ANN"}`, strings.NewReplacer("Ü", "U", "'", "").Replace(strings.ToUpper(family))),
		`{"family":"Unknown","given":["Unknown"]}`,
		`{"family":"Doe","given":["Jane"]}`,
		`{"extension":[{"url":"http://hl7.org/fhir/StructureDefinition/data-absent-reason","valueCode":"unknown"}]}`,
	}
	dates := []string{fmt.Sprintf(`"%d-05-06"`, 1950+person/2), `"1900-01-01"`, `null`}
	if isFull {
		names, dates = names[:2], dates[:1]
	}
	return fmt.Sprintf(`{"resourceType":"Patient","id":"%d","code":"%d@patient","name":[%s],"birthDate":%s}`,
		id, person, names[m.random.IntN(len(names))], dates[m.random.IntN(len(dates))])
}

// createExport gives each patient a new allergy.
func (m *bindingModel) createExport(source *bindingSource, isComplete bool) testImport {
	var lines []string
	for id := range source.patients {
		patient := &source.patients[id]
		if patient.isRetired {
			continue
		}
		isDue := !patient.isDescribed || m.random.IntN(3) == 0 || (isComplete && m.random.IntN(8) > 0)
		if isDue && !patient.lacksResource {
			isFull := (!patient.isDescribed && !patient.hasPlaceholders) || m.random.IntN(3) == 0
			lines = append(lines, m.formatPatient(id, patient.person, isFull))
		}
		m.allergyCount++
		patient.allergies = append(patient.allergies, fmt.Sprint(patient.person, "@", m.allergyCount))
		for index, code := range patient.allergies {
			if isComplete || index == len(patient.allergies)-1 {
				lines = append(lines, formatAllergy(strings.Replace(code, "@", "-", 1), id, code))
			}
		}
	}
	next := m.newImport(source.name, lines...)
	next.input.IsComplete = isComplete
	m.t.Logf("%s exports %s, complete: %t", source.name, lines, isComplete)
	return next
}

func (m *bindingModel) addCurrentMap(source *bindingSource, next testImport) testImport {
	var rows []string
	for id, chart := range source.charts {
		if !source.patients[id].isRetired {
			rows = append(rows, fmt.Sprint(id, ",", chart))
		}
	}
	next.Concurrency = 1
	return m.addPatientMap(next, rows...)
}

// runCommand may kill command, and may then repeat it. It reports whether the command has finished.
func (m *bindingModel) runCommand(source *bindingSource, action string, command func() (ImportResult, error)) bool {
	if m.random.IntN(m.killPeriod) == 0 {
		m.limitWrites(m.random.IntN(30))
	}
	result, err := command()
	m.Memory.InterceptWrite = nil
	if errors.Is(err, errKilled) {
		m.counts["kills"]++
		m.t.Logf("%s: %s was killed: %v", source.name, action, err)
		m.checkCharts()
		if !m.hasWrongMaps || m.random.IntN(2) == 0 {
			result, err = command()
		} else {
			source.killedCommand = command
		}
	}
	m.t.Logf("%s: %s with the charts %v: run %s, error %v, %d conflicts",
		source.name, action, source.charts, result.RunID, err, result.ConflictCount)
	if result.RunID != "" && !slices.Contains(source.runIDs, result.RunID) {
		source.runIDs = append(source.runIDs, result.RunID)
	}
	switch {
	case err == nil:
		m.counts[action+"s"]++
	case !errors.Is(err, errKilled) && !modelRefusalPattern.MatchString(err.Error()):
		m.t.Fatal(err)
	}
	return err == nil
}

var modelRefusalPattern = regexp.MustCompile(
	"undo it first|undo again first|be undone|has no run|has no source|has no patient|cannot confirm|" +
		"not have been checked|can leave a chart")

func (m *bindingModel) runImportCommand(source *bindingSource, action string, next testImport) bool {
	next.Concurrency = 1
	next.ReviewedChartIDs = m.reviewedChartIDs
	return m.runCommand(source, action, func() (ImportResult, error) {
		result, conflicts, err := m.runImport(m.t.Context(), next)
		m.t.Log(conflicts)
		return result, err
	})
}

func (m *bindingModel) importExport(source *bindingSource, action string, next testImport) {
	if !m.runImportCommand(source, action, m.addCurrentMap(source, next)) {
		return
	}
	next.Resolutions = nil
	source.exports = append(source.exports, next)
	for id := range source.patients {
		if !source.patients[id].isRetired {
			source.patients[id].isDescribed = true
		}
	}
}

// forgetImports notes that the ledger may no longer have the source's Patients.
func (s *bindingSource) forgetImports() {
	s.exports = nil
	for id := range s.patients {
		s.patients[id].isDescribed = false
	}
}

func (m *bindingModel) undoRecentRun(source *bindingSource) {
	if len(source.runIDs) == 0 {
		return
	}
	index := max(0, len(source.runIDs)-1-m.random.IntN(5)/3)
	runID := source.runIDs[index]
	source.forgetImports()
	if m.runCommand(source, "undo", func() (ImportResult, error) { return m.undoReviewedRun(runID, m.reviewedChartIDs) }) {
		source.runIDs = slices.Delete(source.runIDs, index, index+1)
	}
}

// confirmIdentities is an operator who confirms a patient only for a chart that no other patient is bound to, or
// whose other patient is confirmed elsewhere in the same command.
func (m *bindingModel) confirmIdentities(source *bindingSource) {
	next := m.createExport(source, true)
	dryRun := m.addCurrentMap(source, next)
	dryRun.IsDryRun = true
	_, conflicts, _ := m.runImport(m.t.Context(), dryRun) // the import itself reports a refusal
	conflicts = slices.DeleteFunc(conflicts, func(conflict merge.Conflict) bool {
		chartID := chart.ParsePatientID(conflict.Key)
		return conflict.Reason != identityReason || m.hasOtherData(source, conflict.Resource, chartID)
	})
	if len(conflicts) > 0 {
		m.importExport(source, "confirmation", next.resolveConflicts(merge.ConfirmIdentity, conflicts...))
	}
}

// hasOtherData reports whether another source is bound to the chart, or an entry would stay in it after a confirmation.
func (m *bindingModel) hasOtherData(source *bindingSource, patientName, chartID string) bool {
	store := &bulk.StateStore{Cluster: m.Connection}
	isHeld := false
	for _, other := range m.sources {
		for id := range other.patients {
			patient := fhir.HashPatientID(fmt.Sprint(id))
			key := formatShardKey(other.name, plan.GetPatientShard(patient))
			shard, _, err := bulk.ReadState[ledgerShard](m.t.Context(), store, key)
			requireNoError(m.t, err)
			binding := shard.Bindings[patient]
			if !slices.Contains(binding.ListHeldCharts(), chartID) {
				continue
			}
			if other != source || other.patients[id].isRetired || patientName == fmt.Sprint("Patient/", id) {
				return true
			}
			isHeld = true
		}
	}
	isRestored := func(conflict merge.Conflict) bool {
		return conflict.Reason != identityReason && !isGap(conflict) && chart.ParsePatientID(conflict.Key) == chartID
	}
	for _, resourceType := range []string{allergyType, patientType} {
		for _, entry := range parseEntries(m.Memory.Records["Patient/"+chartID+"/"+resourceType].Value) {
			if !isHeld || !strings.HasPrefix(entry.FullURL, fhir.FormatFullURL(source.name, "")) {
				return true
			}
		}
	}
	return slices.ContainsFunc(m.listOpenConflicts(source.name), isRestored)
}

func (m *bindingModel) reusePatientID(source *bindingSource) {
	patient, person := &source.patients[m.random.IntN(patientsPerSource)], m.random.IntN(personCount)
	hasPerson := func(other modelPatient) bool { return other.person == person }
	if !patient.hasPlaceholders && !patient.lacksResource && !slices.ContainsFunc(source.patients[:], hasPerson) {
		*patient = modelPatient{person: person}
	}
}

// retirePatient selects one patient or none that the source's exports omit. The other one may get its chart.
func (m *bindingModel) retirePatient(source *bindingSource) {
	retiredID := m.random.IntN(patientsPerSource + 1)
	for id := range source.patients {
		source.patients[id].isRetired = id == retiredID
	}
	if m.random.IntN(2) == 0 {
		slices.Reverse(source.charts)
	}
	source.exports = nil // the map may lack their patients
}

// writePatientRecord is a client that erases a Patient record, or gives it any person.
func (m *bindingModel) writePatientRecord() {
	patient := m.formatPatient(0, m.random.IntN(personCount), true)
	patient = strings.Replace(patient, "@patient", "@client", 1)
	values := [][]byte{nil, []byte(clientNote), []byte(`{"resourceType":"Bundle"}`), []byte(patient),
		[]byte(`{"resourceType":"Bundle","entry":[{"fullUrl":"urn:uuid:1","resource":` + patient + `}]}`)}
	key, value := formatListKey(m.random.IntN(personChartCount), patientType), values[m.random.IntN(len(values))]
	m.t.Logf("a client writes %q to %s", value, key)
	m.Memory.EditValue(key, m.random.IntN(2) == 0, func([]byte) []byte { return value })
}

func (m *bindingModel) restoreBackup(source *bindingSource) {
	if len(m.backups) == 0 || m.random.IntN(3) == 0 {
		m.t.Log("backup", len(m.backups))
		m.backups = append(m.backups, m.beginBackup().Finish())
		return
	}
	options, index := backup.RestoreOptions{Overwrite: true}, m.random.IntN(len(m.backups))
	switch m.random.IntN(4) {
	case 0:
		options.Prefixes = []string{fmt.Sprint("Patient/", m.random.IntN(personChartCount), "/Allergy")}
	case 1:
		options.Prefixes = []string{bulk.StatePrefix + source.name + "/"}
		source.forgetImports()
	case 2:
		m.counts["new clusters"]++
		m.testCluster = newNamedCluster(m.t, fmt.Sprint("cluster-", m.counts["new clusters"]))
		m.backups = m.backups[:index+1] // the later ones are of another history
		for _, other := range m.sources {
			other.forgetImports()
		}
	}
	options.Concurrency = 1
	_, err := m.Restore(m.t.Context(), m.backups[index], options)
	m.t.Logf("restore of backup %d into %s with the prefixes %q: error %v", index, m.ClusterID, options.Prefixes, err)
	isRefusal := errors.Is(err, backup.ErrOtherPerson) || errors.Is(err, errRestoreOverlaps)
	if err != nil && !isRefusal && !strings.Contains(err.Error(), "no record") {
		m.t.Fatal(err)
	}
	if errors.Is(err, errRestoreOverlaps) {
		m.counts["overlapping restores"]++
	} else {
		m.counts["restores"]++
	}
	m.dropAbsentShards()
}

// checkCharts expects the imported entries of each chart to be about one person. It compares those of a patient
// with lacksResource only with the entries of the same source.
func (m *bindingModel) checkCharts() {
	for chart := range personChartCount {
		persons := map[string]string{} // by source, and under "" for all sources
		for _, key := range []string{formatKey(chart), formatListKey(chart, patientType)} {
			for _, entry := range parseEntries(m.Memory.Records[key].Value) {
				person := getResourceName(entry.GetCode())
				for _, scope := range m.listScopes(entry) {
					if previous, isFound := persons[scope]; isFound && previous != person {
						m.t.Fatalf("chart %d has the allergies %v and the Patients %v, expected one person's",
							chart, m.ListCodes(formatKey(chart)), m.ListCodes(formatListKey(chart, patientType)))
					}
					persons[scope] = person
				}
			}
		}
	}
}

// listScopes returns the keys under which checkCharts compares entry.
func (m *bindingModel) listScopes(entry clientEntry) []string {
	if strings.HasSuffix(entry.GetCode(), "@client") {
		return nil
	}
	isUnidentified := func(patient modelPatient) bool {
		return patient.lacksResource && slices.Contains(patient.allergies, entry.GetCode())
	}
	for _, source := range m.sources {
		if slices.ContainsFunc(source.patients[:], isUnidentified) {
			return []string{source.name}
		}
		if strings.HasPrefix(entry.FullURL, fhir.FormatFullURL(source.name, "")) {
			return []string{"", source.name}
		}
	}
	return []string{""}
}

// runOrdinaryStep is an import, a repeated import, an undo, a backup or a restore.
func (m *bindingModel) runOrdinaryStep(source *bindingSource) {
	switch choice := m.random.IntN(10); {
	case choice < 2:
		m.undoRecentRun(source)
	case choice < 4:
		m.restoreBackup(source)
	case choice < 5 && len(source.exports) > 0:
		index := m.random.IntN(len(source.exports))
		m.t.Log("replay of export", index)
		m.runImportCommand(source, "replay", m.addCurrentMap(source, source.exports[index]))
	default:
		m.importExport(source, "import", m.createExport(source, m.random.IntN(4) == 0))
	}
}

func (m *bindingModel) resolveOpenConflicts(source *bindingSource) {
	resolution := []merge.Resolution{merge.KeepStored, merge.TakeSource}[m.random.IntN(2)]
	if resolution == merge.KeepStored {
		m.reviewedChartIDs = modelChartIDs
	}
	next := m.newImport(source.name).resolveConflicts(resolution, m.listOpenConflicts(source.name)...)
	m.runImportCommand(source, "resolution", next)
}

func (m *bindingModel) unbindPatient(source *bindingSource, id int) {
	sourceIDs := []string{fmt.Sprint(id)}
	m.t.Log("unbinding of", sourceIDs)
	m.runCommand(source, "unbinding", func() (ImportResult, error) {
		return m.Unbind(m.t.Context(), source.name, sourceIDs, "", ImportOptions{Options: bulk.Options{Concurrency: 1}})
	})
}

func (m *bindingModel) runFaultyStep(source *bindingSource) {
	switch m.random.IntN(16) {
	case 0:
		m.writePatientRecord()
	case 1, 2:
		m.drawPatientMap(source)
		m.importExport(source, "import", m.createExport(source, m.random.IntN(4) == 0))
	case 3:
		m.reusePatientID(source)
		m.importExport(source, "import", m.createExport(source, m.random.IntN(4) == 0))
	case 4:
		m.resolveOpenConflicts(source)
	case 5, 6:
		m.confirmIdentities(source)
	case 7:
		m.unbindPatient(source, m.random.IntN(patientsPerSource))
	default:
		m.runOrdinaryStep(source)
	}
}

func checkStepCounts(t *testing.T, counts map[string]int, names ...string) {
	t.Log(counts)
	for _, name := range names {
		if counts[name] < int(*seedCount)/10 && !t.Failed() {
			t.Errorf("%d seeds had %d %s, expected at least one in ten seeds", *seedCount, counts[name], name)
		}
	}
}

func runFaultyModel(c *testCluster, random *rand.Rand, counts map[string]int) {
	m := newBindingModel(c.t, random, true, counts)
	for range bindingStepCount {
		m.runFaultyStep(m.sources[random.IntN(len(m.sources))])
		m.checkCharts()
	}
	for chart := range personChartCount {
		counts["stored allergies"] += len(m.ListCodes(formatKey(chart)))
	}
}

func TestNoChartMixesTwoPersons(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	counts := map[string]int{}
	runSeeds(t, func(c *testCluster, random *rand.Rand) { runFaultyModel(c, random, counts) })
	checkStepCounts(t, counts, "kills", "undos", "restores", "replays", "confirmations", "unbindings", "stored allergies")
}

func runModelWithoutResources(c *testCluster, random *rand.Rand, counts map[string]int) {
	m := newBindingModel(c.t, random, true, counts)
	for _, source := range m.sources {
		source.patients[0].lacksResource = true
	}
	for range bindingStepCount {
		source := m.sources[random.IntN(len(m.sources))]
		if random.IntN(3) == 0 {
			m.retirePatient(source)
		}
		m.runFaultyStep(source)
		m.checkCharts()
	}
}

func TestNoSourceMixesItsPatientsWithoutResources(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	counts := map[string]int{}
	runSeeds(t, func(c *testCluster, random *rand.Rand) { runModelWithoutResources(c, random, counts) })
	checkStepCounts(t, counts, "kills", "undos", "restores", "replays", "confirmations", "unbindings")
}

func TestSeedsThatOnceMixedTwoPersons(t *testing.T) {
	t.Parallel()
	for seed, runModel := range map[uint64]func(*testCluster, *rand.Rand, map[string]int){
		2320979: runModelWithoutResources, 2326091: runModelWithoutResources, 2336908: runModelWithoutResources,
		2322412: runFaultyModel, 2342870: runFaultyModel,
		15160: runBiasedModel, 15678: runBiasedModel, 30051: runBiasedModel, 302273: runBiasedModel, 303532: runBiasedModel,
		106429: runBiasedModel, 400944: runBiasedModel, 403675: runBiasedModel, 608764: runBiasedModel,
		800479: runBiasedModel,
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runModel(newMemoryCluster(t), rand.New(rand.NewPCG(seed, 0)), map[string]int{})
		})
	}
}

func TestCorrectMapsNeedNoConfirmation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	counts := map[string]int{}
	runSeeds(t, func(c *testCluster, random *rand.Rand) {
		m := newBindingModel(c.t, random, false, counts)
		checkSource := func(source *bindingSource) {
			for _, conflict := range m.listOpenConflicts(source.name) {
				if conflict.Reason == identityReason || isGap(conflict) {
					m.t.Fatalf("unexpected conflict %+v", conflict)
				}
			}
		}
		for range bindingStepCount {
			source := m.sources[random.IntN(len(m.sources))]
			m.runOrdinaryStep(source)
			checkSource(source)
		}
		var expected [personChartCount][]string
		for _, source := range m.sources {
			m.importExport(source, "import", m.createExport(source, true))
			checkSource(source)
			for _, patient := range source.patients {
				expected[patient.person] = append(expected[patient.person], patient.allergies...)
			}
		}
		for chart, codes := range expected {
			m.checkCodes(formatKey(chart), slices.Sorted(slices.Values(codes))...)
		}
	})
	checkStepCounts(t, counts, "kills", "undos", "restores", "replays")
}
