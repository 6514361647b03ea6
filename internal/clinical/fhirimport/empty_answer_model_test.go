package fhirimport

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

const answerModelDayCount = 16 // above maxRunCount, so that runs expire

// truePatient is a patient of a server whose history the model knows. Its index is its ID.
type truePatient struct {
	createdDay int
	joinedDay  [2]int // of each Group
	allergyDay int    // of the one allergy, to latex, or 0
	leftDay    int    // on which it leaves every Group, or 0
	isRedacted bool   // a Group's later exports still have a Patient without content
}

// modelRequest is a request to that server.
type modelRequest struct {
	day, sinceDay int
	group         int      // from 1, or 0 for the whole server
	types         []string // nil for all
	selectsFood   bool     // a _typeFilter excludes every allergy
	omitsAllergy  bool     // the server leaves out the allergies, with a warning
	isIrregular   bool     // the export has only the Patients that a POST request has named
	allowsGap     bool
	hasHistory    bool // the server adds the earlier resources of a Group's members, and the operator states that
}

// answerModel checks every empty answer against the true server.
type answerModel struct {
	*testCluster
	random         *rand.Rand
	patients       []truePatient
	hasLastUpdated bool
	history        []string
}

func newAnswerModel(c *testCluster, random *rand.Rand) *answerModel {
	m := &answerModel{testCluster: c, random: random, hasLastUpdated: random.IntN(2) == 0}
	for id := range 8 {
		patient := truePatient{createdDay: 1 + min(id, 1)*random.IntN(answerModelDayCount)}
		for group := range patient.joinedDay {
			patient.joinedDay[group] = patient.createdDay + random.IntN(2)*random.IntN(answerModelDayCount)
		}
		if id%4 != 0 {
			patient.allergyDay = patient.createdDay + random.IntN(2)*random.IntN(6)
		}
		m.patients = append(m.patients, patient)
	}
	return m
}

func (r modelRequest) hasType(resourceType string) bool {
	return r.types == nil || slices.Contains(r.types, resourceType)
}

func (r modelRequest) formatURL() string {
	query := url.Values{"_format": {"json"}}
	if r.types != nil {
		query.Set("_type", strings.Join(r.types, ","))
	}
	if r.sinceDay != 0 {
		query.Set("_since", getDay(r.sinceDay).Format(time.RFC3339))
	}
	if r.selectsFood {
		query.Set("_typeFilter", "AllergyIntolerance?category=food")
	}
	if r.group != 0 {
		return fmt.Sprintf("Group/%d/$export?%s", r.group, query.Encode())
	}
	return "$export?" + query.Encode()
}

func (m *answerModel) exportRequest(request modelRequest) testImport {
	// Without a line, the manifest would list no file, and so have no warning.
	lines := []string{`{"resourceType":"Organization","id":"o","name":"North"}`}
	for id, patient := range m.patients {
		joinedDay := patient.createdDay
		if request.group != 0 {
			joinedDay = patient.joinedDay[request.group-1]
		}
		if joinedDay > request.day {
			continue
		}
		if request.group != 0 && patient.leftDay != 0 && patient.leftDay <= request.day {
			if patient.isRedacted && request.hasType(patientType) {
				lines = append(lines, formatRedactedPatient(id))
			}
			continue
		}
		isNew := joinedDay > request.sinceDay
		if request.hasType(patientType) && (isNew || m.random.IntN(4) == 0) {
			line := formatPatient(id, fmt.Sprint("Name", id), 1940+id)
			if m.hasLastUpdated {
				line = addLastUpdated(line, patient.createdDay)
			}
			lines = append(lines, line)
		}
		isInPeriod := patient.allergyDay > request.sinceDay || (request.group != 0 && request.hasHistory)
		isSelected := request.hasType(allergyType) && !request.selectsFood && !request.omitsAllergy
		if isSelected && patient.allergyDay != 0 && patient.allergyDay <= request.day && isInPeriod {
			lines = append(lines, formatAllergy(fmt.Sprint("a", id), id, "latex"))
		}
	}
	if request.omitsAllergy {
		lines = append(lines, formatUnsupportedWarning("a type was left out"))
	}
	next := m.newRequestImport(request.day, request.formatURL(), lines...)
	next.AllowsGap, next.HasConstantFilter = request.allowsGap, request.selectsFood
	next.HasMemberHistory = request.group != 0 && request.hasHistory
	next.input.IsComplete = next.input.IsComplete && !request.isIrregular
	return next
}

// readsAsEmpty reports whether the FHIR API would answer that the patient with id has no imported allergies.
func (m *answerModel) readsAsEmpty(id int) bool {
	patient, err := m.Records.Read(m.t.Context(), formatListKey(id, patientType))
	requireNoError(m.t, err)
	list, err := m.Records.Read(m.t.Context(), formatKey(id))
	requireNoError(m.t, err)
	isKnown := chart.HasEntries(patient.Value) || chart.HasEntries(list.Value)
	if !isKnown || m.hasImportedAllergy(id) || list.IsIncomplete() {
		return false
	}
	return m.readAllergyEvidence(id).CheckList(formatKey(id), provenance.Decode(list.Plaintext)) == nil
}

func (m *answerModel) hasImportedAllergy(id int) bool {
	return slices.Contains(m.ListCodes(formatKey(id)), "latex")
}

// addClientEntry gives a chart that has its imported allergy a client's allergy, or a client's copy of its Patient.
func (m *answerModel) addClientEntry() {
	id := m.random.IntN(len(m.patients))
	key, resource := formatKey(id), formatAllergy("own", id, "egg")
	if m.random.IntN(2) == 0 {
		key, resource = formatListKey(id, patientType), formatPatient(id, fmt.Sprint("Name", id), 1940+id)
	}
	if !m.hasImportedAllergy(id) || len(m.ListCodes(formatListKey(id, patientType))) == 0 {
		return
	}
	m.history = append(m.history, "a client adds an entry to "+key)
	m.Memory.EditValue(key, false, func(value []byte) []byte {
		entry := fmt.Sprintf(`"entry":[{"fullUrl":"urn:client:%d","resource":%s},`, len(m.history), resource)
		return bytes.Replace(value, []byte(`"entry":[`), []byte(entry), 1)
	})
}

// checkAnswers fails if a patient reads as having no allergies despite one that is as old as the patient, or as currentDay.
func (m *answerModel) checkAnswers(currentDay int) {
	for id, patient := range m.patients {
		isDue := patient.allergyDay != 0 && patient.allergyDay <= max(patient.createdDay, currentDay)
		if isDue && m.readsAsEmpty(id) {
			m.t.Fatalf("patient %d, %+v, reads as having no allergies after\n%s", id, patient, strings.Join(m.history, "\n"))
		}
	}
}

func (m *answerModel) drawRequest(day, group int, changesScope bool) modelRequest {
	isDrawn := func(inverseProbability int) bool { return m.random.IntN(inverseProbability) == 0 }
	request := modelRequest{day: day, group: group, omitsAllergy: isDrawn(8), allowsGap: isDrawn(3)}
	request.hasHistory = request.allowsGap != (day%5 == 0) // Each flag also occurs without the other.
	if isDrawn(6) {
		request.day = 1 + m.random.IntN(day)
	}
	if !isDrawn(3) {
		request.sinceDay = max(0, request.day-1-m.random.IntN(2)*m.random.IntN(4))
	}
	request.types = [][]string{nil, nil, {patientType, allergyType}, {patientType}, {allergyType}}[m.random.IntN(5)]
	if changesScope && isDrawn(4) {
		request.group, request.selectsFood = m.random.IntN(3), isDrawn(3)
	}
	if isDrawn(12) {
		return modelRequest{day: day, types: []string{patientType}, isIrregular: true, allowsGap: true}
	}
	return request
}

// s2import-2, s2import-7, s2import-8, s2import-9, s2chart-4
func TestNoSequenceOfExportsGivesAFalseEmptyAnswer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	seeds := []uint64{7000404}                                       // has failed
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ { // A seed has many imports.
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runAnswerModel(newMemoryCluster(t), rand.New(rand.NewPCG(seed, 0)), false)
		})
	}
}

// s3client-9, s3client-11, s3client-12, s3client-16
func TestNoDepartureFromAGroupGivesAFalseEmptyAnswer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	seeds := []uint64{9054, 9089} // have failed
	for seed := *firstSeed; seed < *firstSeed+*seedCount/8; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runAnswerModel(newMemoryCluster(t), rand.New(rand.NewPCG(seed, 0)), true)
		})
	}
}

// runAnswerModel also lets patients leave their Group, and clients add entries, if hasDepartures.
func runAnswerModel(c *testCluster, random *rand.Rand, hasDepartures bool) {
	m := newAnswerModel(c, random)
	group, changesScope := random.IntN(2), random.IntN(2) == 0
	if hasDepartures {
		group = 1
		for id, patient := range m.patients {
			m.patients[id].leftDay, m.patients[id].isRedacted = patient.joinedDay[0]+2+random.IntN(8), random.IntN(3) == 0
		}
	}
	allergyDays := map[string]int{} // by run ID, of the finished exports of all allergies that were not undone
	for day := 1; day <= answerModelDayCount; day++ {
		if hasDepartures {
			m.addClientEntry()
		}
		request := m.drawRequest(day, group, changesScope)
		if random.IntN(6) == 0 {
			c.limitWrites(random.IntN(30))
		}
		next := m.exportRequest(request)
		next.Concurrency = 1
		result, _, err := c.runImport(c.t.Context(), next)
		c.Memory.InterceptWrite = nil
		m.history = append(m.history, fmt.Sprintf("%s: %+v: %.60v", result.RunID, request, err))
		if err == nil && group == 0 && !changesScope && request.hasType(allergyType) && !request.omitsAllergy {
			allergyDays[result.RunID] = request.day
		}
		if runID := fmt.Sprint("north-", 1+random.IntN(day)); random.IntN(4) == 0 {
			if _, err := c.undoRun(runID); err == nil {
				m.history = append(m.history, "undo "+runID)
				delete(allergyDays, runID)
			}
		}
		currentDay := 0
		for _, allergyDay := range allergyDays {
			currentDay = max(currentDay, allergyDay)
		}
		m.checkAnswers(currentDay)
	}
}

func TestRegularExportsAnswerForEveryPatient(t *testing.T) {
	t.Parallel()
	for name, requestsOfDay := range map[string][]modelRequest{
		"all types":          {{}},
		"_type":              {{types: []string{patientType, allergyType}}},
		"allergies first":    {{types: []string{allergyType}}, {types: []string{patientType}}},
		"Patients first":     {{types: []string{patientType}}, {types: []string{allergyType}}},
		"Group with history": {{group: 1, hasHistory: true}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newAnswerModel(newMemoryCluster(t), rand.New(rand.NewPCG(1, 0)))
			for day := 1; day <= answerModelDayCount; day++ {
				for _, request := range requestsOfDay {
					request.day, request.sinceDay = day, day-1
					m.checkConflicts(m.exportRequest(request))
				}
				for id, patient := range m.patients {
					isKnown := patient.createdDay <= day && (requestsOfDay[0].group == 0 || patient.joinedDay[0] <= day)
					expected := isKnown && (patient.allergyDay == 0 || patient.allergyDay > day)
					if actual := m.readsAsEmpty(id); actual != expected {
						t.Fatalf("on day %d, patient %d, %+v, reads as empty: %t, expected %t", day, id, patient, actual, expected)
					}
				}
			}
		})
	}
}

func TestRunningImportKeepsTheAnswersOfEarlierPatients(t *testing.T) {
	for _, isLegacy := range []bool{false, true} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newRequestImport(1, "$export?_format=json", formatPatient(0, "A", 1940), formatAllergy("a", 2, "soy")))
		if isLegacy {
			c.dropEvidence()
		}
		next := c.newRequestImport(2, "$export?_since=2026-01-01T00:00:00Z", formatPatient(1, "B", 1950), formatAllergy("b", 1, "egg"))
		c.killBeforeWrite(next, formatKey(1))
		c.checkExported(true)
	}
}

func TestEverySourceThatExportsATypeMustCoverThePatient(t *testing.T) {
	c := newMemoryCluster(t)
	patient := formatPatient(0, "A", 1940)
	c.checkConflicts(c.newRequestImport(1, "$export?_type=AllergyIntolerance", formatAllergy("a", 1, "soy")))
	c.checkConflicts(c.newRequestImport(2, "$export?_type=Patient", patient))
	c.checkConflicts(c.newImport("south", patient).markComplete().addManifest().sharePatientIDs())
	c.checkExported(false)
	c.checkConflicts(c.newRequestImport(3, "$export?_type=AllergyIntolerance&_since=2026-01-01T00:00:00Z"))
	c.checkExported(true)
}

func TestEmptyTypeHoldsForLaterPatients(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.setDay(c.newImport("north", formatPatient(1, "B", 1950)), 1).markComplete())
	statement := c.newImport("north").omitExportTime()
	statement.input.EmptyTypes = []string{allergyType}
	c.checkConflicts(statement)
	for day := 2; day < answerModelDayCount; day++ {
		c.checkConflicts(c.newIncrement(day-1, day, formatPatient(0, "A", 1940)))
		c.checkExported(true)
	}
}

func TestPatientIsCoveredAfterItsSourceHasChangedToAGroup(t *testing.T) {
	c := newMemoryCluster(t)
	patient := formatPatient(0, "A", 1940)
	c.checkConflicts(c.newRequestImport(1, "$export?_format=json", patient))
	first := c.newRequestImport(2, "Group/1/$export?_format=json", patient)
	first.AllowsGap = true
	c.checkConflicts(first)
	c.checkConflicts(c.newRequestImport(3, "Group/1/$export?_since=2026-01-02T00:00:00Z", patient))
	c.checkExported(true)
}

// s2import-2
func TestMemberWhoJoinsInACompleteExportOfPatientsLacksItsHistory(t *testing.T) {
	c := newMemoryCluster(t)
	const request = "Group/1/$export?_type="
	first, second := formatPatient(1, "B", 1950), formatPatient(0, "A", 1940)
	c.checkConflicts(c.newRequestImport(2, request+"Patient,AllergyIntolerance", first))
	c.checkConflicts(c.newRequestImport(3, request+"Patient", first, second), merge.ReasonOutOfDate)
	egg := formatAllergy("b", 0, "egg")
	c.checkConflicts(c.newRequestImport(4, request+"AllergyIntolerance&_since=2026-01-02T00:00:00Z", egg), merge.ReasonOutOfDate)
	c.checkMark(formatKey(0), true)
	c.checkConflicts(c.newRequestImport(5, request+"AllergyIntolerance", egg, formatAllergy("a", 0, "latex")))
	c.checkMark(formatKey(0), false)
}
