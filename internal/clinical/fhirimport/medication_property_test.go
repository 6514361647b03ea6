package fhirimport

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirapi"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/records/jsonpatch"
	"pickett.example/maskstore/internal/util/rawjson"
)

const redactedMeta = `"meta":{"security":[{"code":"REDACTED"}]}`

// ingredientIDs has the ingredient of each Medication that has one.
var ingredientIDs = map[string]string{"c": "b"}

// drugStatement is one run's statement about a prescription or a Medication.
type drugStatement struct {
	runID        string
	label        string // empty after a deletion
	medicationID string // the target of a prescription, or the ingredient of a Medication
	version      string // that a Medication states or that a prescription references; a Medication's label, or empty
}

// drugSource has the statements of each resource that no undo has reverted, oldest first.
type drugSource struct {
	name       string
	statements map[fhir.Name][]drugStatement
	runIDs     []string // that can be undone
	keptOrders []string // the names of the prescriptions that an operator has declared newer than an unordered one
}

func (s *drugSource) getStatement(name fhir.Name) (last drugStatement) {
	if statements := s.statements[name]; len(statements) > 0 {
		last = statements[len(statements)-1]
	}
	return last
}

// formatDrug returns the labels of a Medication and its ingredient. It omits a missing one.
func (s *drugSource) formatDrug(medicationID string) string {
	medication := s.getStatement(fhir.Name("Medication/" + medicationID))
	if medication.label == "" {
		return ""
	}
	return "/" + medication.label + s.formatDrug(medication.medicationID)
}

// drugModel checks that each served dose has a Medication that an author of that dose has seen.
// Each version of a prescription or a Medication has a unique label in its member language.
type drugModel struct {
	*testCluster
	random     *rand.Rand
	sources    []*drugSource
	seenDrugs  map[string][]string // by the label of a dose
	labelCount int
	// hasIrregularExports adds versioned references, undated exports, and killed imports that nobody repeats.
	hasIrregularExports bool
}

// s1fhir-1, s1fhir-3, s1fhir-4, s1fhir-9
func TestEachDoseIsServedWithAMedicationThatItsAuthorSaw(t *testing.T) {
	t.Parallel()
	runDrugModel(t, false)
}

// s2client-2, s2client-5, s2client-7, s2client-14
func TestEachDoseKeepsItsMedicationDespiteIrregularExports(t *testing.T) {
	t.Parallel()
	runDrugModel(t, true)
}

func runDrugModel(t *testing.T, hasIrregularExports bool) {
	runSeeds(t, func(c *testCluster, random *rand.Rand) {
		m := &drugModel{testCluster: c, random: random, seenDrugs: map[string][]string{}, hasIrregularExports: hasIrregularExports}
		for _, name := range []string{"north", "south"} {
			source := &drugSource{name: name, statements: map[fhir.Name][]drugStatement{}}
			m.sources = append(m.sources, source)
			m.importResources(source, true)
		}
		steps := []func(){
			m.importChanges, m.importChanges, m.importChanges, m.undoRun, m.resolveConflicts, m.resolveConflicts,
			m.updateDose, m.patchLabel, m.patchInOrder,
		}
		if hasIrregularExports {
			steps = append(steps, m.importChanges, m.importChanges, m.undoRun, m.undoRun)
		}
		for range 16 {
			steps[random.IntN(len(steps))]()
			m.checkDrugs()
		}
		for _, source := range m.sources { // so that the last state is served
			m.runCommand(source, m.newImport(source.name).resolveConflicts(merge.KeepStored, m.listOpenConflicts(source.name)...))
		}
		m.checkDrugs()
	})
}

func (m *drugModel) newLabel() string {
	m.labelCount++
	return "n" + strconv.Itoa(m.labelCount)
}

// drawIrregularity is true once in count calls, and only with hasIrregularExports.
func (m *drugModel) drawIrregularity(count int) bool {
	return m.hasIrregularExports && m.random.IntN(count) == 0
}

func (m *drugModel) drawSource() *drugSource { return m.sources[m.random.IntN(4)/3] }

func formatLabeledOrder(id, label, reference string) string {
	return fmt.Sprintf(`{"resourceType":"MedicationRequest","id":%q,"language":%q,"status":"active","intent":"order",`+
		`"subject":{"reference":"Patient/0"},"medicationReference":{"reference":%q}}`, id, label, reference)
}

func formatLabeledMedication(id string, statement drugStatement, isRedacted bool) string {
	members := ""
	if statement.medicationID != "" {
		members = `,"ingredient":[{"itemReference":{"reference":"Medication/` + statement.medicationID + `"}}]`
	}
	if isRedacted {
		members += `,` + redactedMeta
	} else if statement.version != "" {
		members += `,"meta":{"versionId":"` + statement.version + `"}`
	}
	return fmt.Sprintf(`{"resourceType":"Medication","id":%q,"language":%q,"code":{"text":"drug"}%s}`, id, statement.label, members)
}

func (m *drugModel) importChanges() { m.importResources(m.drawSource(), false) }

// importResources changes, restates, redacts or deletes some resources. The first export has all of them.
func (m *drugModel) importResources(source *drugSource, isFirst bool) {
	var lines, deletions []string
	stated := map[fhir.Name]drugStatement{}
	for _, name := range []fhir.Name{"Medication/a", "Medication/b", "Medication/c", "MedicationRequest/1", "MedicationRequest/2"} {
		if !isFirst && m.random.IntN(3) > 0 {
			continue
		}
		statement, id := source.getStatement(name), fhir.Reference{Name: name}.GetID()
		if statement.label == "" || m.random.IntN(4) > 0 {
			statement = drugStatement{label: m.newLabel(), medicationID: ingredientIDs[id]}
			if !name.IsMedication() {
				statement.medicationID = []string{"a", "a", "b", "c"}[m.random.IntN(4)]
			}
			if m.hasIrregularExports {
				m.addVersion(source, name, &statement)
			}
		}
		switch {
		case !isFirst && m.random.IntN(6) == 0:
			statement = drugStatement{}
			deletions = append(deletions, fmt.Sprintf(`{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":%q}}]}`, name))
		case name.IsMedication():
			lines = append(lines, formatLabeledMedication(id, statement, !isFirst && m.random.IntN(5) == 0))
		default:
			reference := strings.TrimSuffix("Medication/"+statement.medicationID+"/_history/"+statement.version, "/_history/")
			lines = append(lines, formatLabeledOrder(id, statement.label, reference))
		}
		stated[name] = statement
	}
	if len(stated) == 0 {
		return
	}
	next := m.newImport(source.name, lines...).sharePatientIDs()
	if len(deletions) > 0 {
		next.input.DeletedPaths = m.writeLines(deletions...)
	}
	m.t.Logf("%s imports %v, of which %d are redacted", source.name, stated, strings.Count(strings.Join(lines, ""), redactedMeta))
	if !isFirst && m.drawIrregularity(5) {
		m.t.Log("the export is undated")
		next = next.omitExportTime()
	}
	var runID string
	if !isFirst && m.drawIrregularity(8) {
		if runID = m.abandonImport(source, next); runID == "" {
			return // the source's state has no trace of the export
		}
	} else {
		runID = m.runCommand(source, next)
	}
	for name, statement := range stated {
		statement.runID = runID
		source.statements[name] = append(source.statements[name], statement)
	}
	m.recordSourceDrugs(source, false)
}

// addVersion makes a Medication state its version, and some prescriptions reference the last exported one.
func (m *drugModel) addVersion(source *drugSource, name fhir.Name, statement *drugStatement) {
	if name.IsMedication() {
		statement.version = statement.label
	} else if m.drawIrregularity(3) {
		statement.version = source.getStatement(fhir.Name("Medication/" + statement.medicationID)).label
	}
}

// abandonImport kills an import before it writes the list's ledger, and does not repeat it.
func (m *drugModel) abandonImport(source *drugSource, next testImport) (runID string) {
	m.runBeforeWrite(formatShardKey(source.name, plan.GetShard(requestKey)), func(func() error) error { return errKilled })
	result, _, err := m.runImport(m.t.Context(), next)
	m.Memory.InterceptWrite = nil
	m.t.Logf("run %s returns %v", result.RunID, err)
	if !errors.Is(err, errKilled) {
		requireNoError(m.t, err)
	}
	return source.addRun(result.RunID)
}

// runCommand kills some runs before they write the list, and repeats them.
func (m *drugModel) runCommand(source *drugSource, next testImport) (runID string) {
	next = next.sharePatientIDs()
	if m.random.IntN(8) == 0 {
		m.runBeforeWrite(requestKey, func(func() error) error { return errKilled })
		if _, _, err := m.runImport(m.t.Context(), next); !errors.Is(err, errKilled) {
			requireNoError(m.t, err)
		}
		m.Memory.InterceptWrite = nil
	}
	result, conflicts, err := m.runImport(m.t.Context(), next)
	requireNoError(m.t, err)
	for _, conflict := range conflicts {
		m.t.Logf("run %s leaves %s of %s in %s", result.RunID, conflict.Reason, conflict.Resource, conflict.Key)
	}
	return source.addRun(result.RunID)
}

// addRun returns runID, which may be empty or known.
func (s *drugSource) addRun(runID string) string {
	if runID != "" && !slices.Contains(s.runIDs, runID) {
		s.runIDs = append(s.runIDs, runID)
	}
	return runID
}

// recordSourceDrugs makes the source an author of each of its doses with its current Medication, or with the
// version that it references. isApproved means that an operator has asked for the current one.
func (m *drugModel) recordSourceDrugs(source *drugSource, isApproved bool) {
	for name := range source.statements {
		switch order := source.getStatement(name); {
		case name.IsMedication():
		case order.version != "" && !isApproved:
			m.seenDrugs[order.label] = append(m.seenDrugs[order.label], "/"+order.version)
		default:
			m.seenDrugs[order.label] = append(m.seenDrugs[order.label], source.formatDrug(order.medicationID))
		}
	}
}

// undoRun reverts one of the last three runs, apart from the first. An undo is the author of nothing.
func (m *drugModel) undoRun() {
	source := m.drawSource()
	if len(source.runIDs) < 2 {
		return
	}
	index := len(source.runIDs) - 1 - m.random.IntN(min(3, len(source.runIDs)-1))
	runID := source.runIDs[index]
	_, err := m.testCluster.undoRun(runID)
	m.t.Logf("the undo of %s returns %v", runID, err)
	if err != nil {
		return // an undo may refuse
	}
	source.runIDs = slices.Delete(source.runIDs, index, index+1)
	for name, statements := range source.statements {
		source.statements[name] = slices.DeleteFunc(statements, func(s drugStatement) bool { return s.runID == runID })
	}
}

func (m *drugModel) resolveConflicts() {
	source := m.drawSource()
	next, conflicts := m.newImport(source.name), m.listOpenConflicts(source.name)
	if len(conflicts) == 0 {
		return
	}
	next.Resolutions = map[merge.Conflict]merge.Resolution{}
	for _, conflict := range conflicts {
		if m.drawIrregularity(3) {
			continue
		}
		resolution := []merge.Resolution{merge.KeepStored, merge.TakeSource}[m.random.IntN(2)]
		m.t.Logf("%s resolves %s in %s with %d", source.name, conflict.Resource, conflict.Key, resolution)
		next.Resolutions[conflict.WithoutDetail()] = resolution
		if resolution == merge.TakeSource {
			m.recordSourceDrugs(source, true) // the operator asks for the source's state, which an undo may have made
			m.recordApprovedVersion(source, conflict)
		} else if conflict.Reason == merge.ReasonUnknownOrder {
			source.keptOrders = append(source.keptOrders, conflict.Resource)
		}
	}
	runID := m.runCommand(source, next)
	for conflict := range next.Resolutions {
		if conflict.Reason == merge.ReasonUnknownOrder && fhir.Name(conflict.Resource).IsMedication() {
			m.recordDecidedMedication(source, conflict, runID)
		}
	}
}

// recordApprovedVersion makes the operator an author of the pair that a conflict about a Medication's version shows,
// and of a kept prescription with the current Medication.
func (m *drugModel) recordApprovedVersion(source *drugSource, conflict merge.Conflict) {
	for _, entry := range fhir.ParseBundle(m.Memory.Records[requestKey].Value).Entries {
		isNamed := entry.GetFullURL() == fhir.FormatFullURL(source.name, fhir.Name(conflict.Resource))
		dose := rawjson.SplitObject(entry.GetResource()).GetString("language")
		if isNamed && conflict.Detail == merge.DetailMedicationVersion {
			m.seenDrugs[dose] = append(m.seenDrugs[dose], m.readDrugs()[dose])
		}
		for _, order := range source.statements[fhir.Name(conflict.Resource)] {
			if isNamed && order.label == dose && slices.Contains(source.keptOrders, conflict.Resource) {
				m.seenDrugs[dose] = append(m.seenDrugs[dose], source.formatDrug(order.medicationID))
			}
		}
	}
}

// recordDecidedMedication makes the version of a Medication that an operator has declared the newest the source's.
func (m *drugModel) recordDecidedMedication(source *drugSource, conflict merge.Conflict, runID string) {
	name, statement := fhir.Name(conflict.Resource), drugStatement{runID: runID}
	for _, resource := range rawjson.SplitObject(m.Memory.Records[conflict.Key].Value).CollectValues("entry.resource") {
		statement.label = rawjson.SplitObject(resource).GetString("language")
		statement.version, statement.medicationID = statement.label, ingredientIDs[fhir.Reference{Name: name}.GetID()]
	}
	source.statements[name] = append(source.statements[name], statement)
	m.recordSourceDrugs(source, false)
}

// readDrugs returns the served drug of each dose, in the form of formatDrug.
func (m *drugModel) readDrugs() map[string]string {
	list, drugs := m.readServedList(), map[string]string{}
	for _, order := range searchServedList(m.t, list) {
		drug := ""
		for _, medication := range followDrug(list, order) {
			if medication.GetString("language") == "" {
				break
			}
			drug += "/" + medication.GetString("language")
		}
		drugs[order.GetString("language")] = drug
	}
	return drugs
}

// followDrug returns the served or contained Medication of order, and then each first ingredient.
func followDrug(list *fhirapi.List, order rawjson.Object) (medications []rawjson.Object) {
	owner, references := order, order.CollectValues("medicationReference")
	for len(references) > 0 {
		target, isFound := followReference(list, rawjson.Object{{Name: "drug", Value: references[0]}}, "drug")
		if isFound {
			owner = target
		}
		for _, value := range owner.CollectValues("contained") {
			if "#"+rawjson.SplitObject(value).GetString("id") == rawjson.SplitObject(references[0]).GetString("reference") {
				target, isFound = rawjson.SplitObject(value), true
			}
		}
		if !isFound {
			break
		}
		medications = append(medications, target)
		references = target.CollectValues("ingredient.itemReference")
	}
	return medications
}

// storeEdit makes a client the author of each dose that edit changes, or whose drug it changes.
func (m *drugModel) storeEdit(edit func(value []byte) []byte) {
	previous := m.readDrugs()
	m.Memory.EditValue(requestKey, false, edit)
	for dose, drug := range m.readDrugs() {
		if previousDrug, hadDose := previous[dose]; !hadDose || drug != previousDrug {
			m.t.Logf("a client writes %s with %q", dose, drug)
			m.seenDrugs[dose] = append(m.seenDrugs[dose], drug)
		}
	}
}

// drawEntry returns a nil entry if the list has none.
func (m *drugModel) drawEntry() (int, *fhir.Entry) {
	entries := fhir.ParseBundle(m.Memory.Records[requestKey].Value).Entries
	if len(entries) == 0 {
		return 0, nil
	}
	index := m.random.IntN(len(entries))
	return index, entries[index]
}

func (m *drugModel) updateDose() {
	list := m.readServedList()
	orders := searchServedList(m.t, list)
	if len(orders) == 0 {
		return
	}
	sent := orders[m.random.IntN(len(orders))]
	m.t.Logf("a client updates %s", sent.GetString("language"))
	sent.SetValue("language", rawjson.QuoteString(m.newLabel()))
	target := fhirapi.Target{List: servedListName, Type: servedListName.Type, ID: sent.GetString("id")}
	write, err := fhirapi.ParseUpdate(target, sent.Append(nil), nil, fhirapi.Sender{})
	requireNoError(m.t, err)
	value, _, err := write.Apply(list, getDay(1))
	requireNoError(m.t, err)
	m.storeEdit(func([]byte) []byte { return value })
}

func (m *drugModel) applyPatch(operations string) {
	m.t.Logf("a client patches %s", operations)
	patch, err := jsonpatch.Parse([]byte("[" + operations + "]"))
	requireNoError(m.t, err)
	m.storeEdit(func(previous []byte) []byte {
		document, _ := jsonpatch.NewDocument(previous, 1<<20)
		if refusal := document.Apply(patch); refusal != 0 {
			m.t.Fatalf("the patch %s got the refusal %v", operations, refusal)
		}
		return document.Encode()
	})
}

// patchLabel edits a dose or a Medication.
func (m *drugModel) patchLabel() {
	if index, entry := m.drawEntry(); entry != nil {
		const format = `{"op":"test","path":%[1]q,"value":%[2]q},{"op":"replace","path":%[1]q,"value":%[3]q}`
		label := rawjson.SplitObject(entry.GetResource()).GetString("language")
		m.applyPatch(fmt.Sprintf(format, fmt.Sprintf("/entry/%d/resource/language", index), label, m.newLabel()))
	}
}

// patchInOrder adds a prescription of an imported Medication, also in the forms of the FHIR API of release 0.6.0.
func (m *drugModel) patchInOrder() {
	_, entry := m.drawEntry()
	if entry == nil || !entry.GetDescription().Name.IsMedication() {
		return
	}
	label := m.newLabel()
	fullURL := []string{"", "urn:uuid:" + label, "https://gateway.maskstore.invalid/fhir/MedicationRequest/" + label}[m.random.IntN(3)]
	reference := []string{entry.GetFullURL(), string(entry.GetDescription().Name)}[m.random.IntN(2)]
	value := fmt.Sprintf(`{"fullUrl":%q,"resource":%s}`, fullURL, formatLabeledOrder(label, label, reference))
	m.applyPatch(`{"op":"add","path":"/entry/-","value":` + strings.Replace(value, `"fullUrl":"",`, "", 1) + "}")
}

// checkDrugs accepts a missing Medication or ingredient, and any that a list gets after the author has seen it missing.
func (m *drugModel) checkDrugs() {
	record, err := m.Records.Read(m.t.Context(), requestKey)
	requireNoError(m.t, err)
	if record.IsIncomplete() {
		return
	}
	drugs := m.readDrugs()
	for _, dose := range slices.Sorted(maps.Keys(drugs)) {
		isSeen := slices.ContainsFunc(m.seenDrugs[dose], func(seen string) bool {
			return strings.HasPrefix(seen+"/", drugs[dose]+"/") || strings.HasPrefix(drugs[dose]+"/", seen+"/")
		})
		if !isSeen {
			m.t.Fatalf("%s is served with %s, expected one of %q; the list is %s", dose, drugs[dose], m.seenDrugs[dose], record.Value)
		}
	}
}
