package fhirimport

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

const (
	coverageDayCount     = 14 // above maxRunCount, so that runs expire
	coveragePatientCount = 5
	duplicateID          = 4 // north's patient map joins it with patient 3
	lastDay              = 1000
)

// trueAllergy is a resource of a server whose history the model knows. Its version is the day of its last change.
type trueAllergy struct {
	id         string
	isFood     bool
	changeDays []int
	deletedDay int
}

// getVersion returns 0 if the allergy does not exist on day.
func (a trueAllergy) getVersion(day int) (version int) {
	for _, changeDay := range a.changeDays {
		if changeDay <= day && day < a.deletedDay {
			version = changeDay
		}
	}
	return version
}

// truePatient has its index as its ID.
type truePatient struct {
	createdDay int
	isMember   []bool // of the Group, by day
	allergies  []trueAllergy
	dependent  int // whose Patient a Coverage of this patient references, or -1
}

// trueServer is one source.
type trueServer struct {
	name     string
	patients []truePatient
	runs     map[string]modelRun // by ID, those that have finished and were not undone
}

// modelRun is what a finished import obliges the lists to have.
type modelRun struct {
	allergyDay int // of an export of all allergies, or 0
	patientIDs []int
}

// modelRequest is a request to a trueServer.
type modelRequest struct {
	day, sinceDay, untilDay int
	types                   []string // nil for all
	patientIDs              []int    // of the parameter patient
	isGroup                 bool
	hasRoster               bool // the export has the Group resource
	selectsFood             bool
	allowsGap               bool
	hasHistory              bool // the server adds the earlier resources of new members, and the operator states that
	isUnusual               bool // the source changes its selection, so an increment may count only as a correction
	omitsRequest            bool // the files have no manifest
}

func (r modelRequest) hasType(resourceType string) bool {
	return r.types == nil || slices.Contains(r.types, resourceType)
}

// showsAllergyType reports whether import must take the export with lines for one of allergies. Without such a line it
// cannot if nobody states the request, and --allow-gap with --complete leaves out a type that _type does not name.
func (r modelRequest) showsAllergyType(lines []string, isExported bool) bool {
	isAllergy := func(line string) bool { return strings.Contains(line, allergyType) }
	isHidden := (r.omitsRequest && !isExported) || (r.types == nil && r.allowsGap && r.sinceDay == 0 && isExported)
	return r.hasType(allergyType) && (!isHidden || slices.ContainsFunc(lines, isAllergy))
}

func (r modelRequest) hasChange(day int) bool {
	return day > r.sinceDay && day <= r.day && (r.untilDay == 0 || day <= r.untilDay)
}

func (r modelRequest) formatURL() string {
	query := url.Values{"_format": {"json"}}
	if r.types != nil {
		query.Set("_type", strings.Join(r.types, ","))
	}
	if r.sinceDay != 0 || r.untilDay != 0 {
		query.Set("_since", getDay(r.sinceDay).Format(time.RFC3339))
	}
	if r.untilDay != 0 {
		query.Set("_until", getDay(r.untilDay).Format(time.RFC3339))
		if r.sinceDay == 0 {
			query.Set("_since", "1970-01-01T00:00:00Z")
		}
	}
	if r.selectsFood {
		query.Set("_typeFilter", "AllergyIntolerance?category=food")
	}
	for _, id := range r.patientIDs {
		query.Add("patient", fmt.Sprint("Patient/", id))
	}
	if r.isGroup {
		return "Group/1/$export?" + query.Encode()
	}
	return "$export?" + query.Encode()
}

func newTrueServer(name string, random *rand.Rand, dayCount int) *trueServer {
	server := &trueServer{name: name, runs: map[string]modelRun{}}
	for id := range coveragePatientCount {
		patient := truePatient{createdDay: 1, isMember: make([]bool, dayCount+1), dependent: -1}
		if id != 0 && id < duplicateID-1 {
			patient.createdDay += random.IntN(2) * random.IntN(dayCount)
		}
		isMember := random.IntN(4) != 0
		for day := patient.createdDay; day <= dayCount; day++ {
			isMember = isMember != (random.IntN(6) == 0)
			patient.isMember[day] = isMember || id == 0
		}
		for index := range random.IntN(4) {
			allergy := trueAllergy{id: fmt.Sprintf("%s%d-%d", name, id, index), isFood: random.IntN(2) == 0, deletedDay: lastDay}
			for day := patient.createdDay + min(index, 1)*random.IntN(dayCount); day <= dayCount; day += 1 + random.IntN(dayCount) {
				allergy.changeDays = append(allergy.changeDays, day)
			}
			if len(allergy.changeDays) > 0 && random.IntN(4) == 0 {
				allergy.deletedDay = allergy.changeDays[0] + 1 + random.IntN(dayCount)
			}
			patient.allergies = append(patient.allergies, allergy)
		}
		if random.IntN(5) == 0 {
			patient.dependent = random.IntN(coveragePatientCount)
		}
		server.patients = append(server.patients, patient)
	}
	return server
}

func (s *trueServer) getChartID(id int) int {
	if s.name == "north" && id == duplicateID {
		return duplicateID - 1
	}
	return id
}

// listLines returns the resources and the deletions of an export, and the patients that it names.
func (s *trueServer) listLines(request modelRequest) (lines, deletions []string, patientIDs []int) {
	var memberIDs []int
	addPatient := func(id int) {
		lines, patientIDs = append(lines, formatPatient(id, fmt.Sprint("Name", s.getChartID(id)), 1940)), append(patientIDs, id)
	}
	for id, patient := range s.patients {
		if patient.createdDay > request.day || (request.isGroup && !patient.isMember[request.day]) {
			continue
		}
		memberIDs = append(memberIDs, id)
		if request.patientIDs != nil && !slices.Contains(request.patientIDs, id) {
			continue
		}
		own := request
		if request.isGroup && request.hasHistory && slices.Contains(patient.isMember[request.sinceDay:request.day], false) {
			own.sinceDay = 0
		}
		if own.hasType(patientType) && own.hasChange(patient.createdDay) {
			addPatient(id)
			if patient.dependent >= 0 && request.types == nil && s.patients[patient.dependent].createdDay <= request.day {
				lines = append(lines, fmt.Sprintf(`{"resourceType":"Coverage","id":"%d","subscriber":{"reference":"Patient/%[1]d"},`+
					`"beneficiary":{"reference":"Patient/%d"}}`, id, patient.dependent))
				addPatient(patient.dependent)
			}
		}
		for _, allergy := range patient.allergies {
			switch version := allergy.getVersion(request.day); {
			case !own.hasType(allergyType) || (own.selectsFood && !allergy.isFood):
			case own.hasChange(version):
				lines, patientIDs = append(lines, formatAllergy(allergy.id, id, fmt.Sprint(allergy.id, "@", version))), append(patientIDs, id)
			case request.sinceDay+request.untilDay != 0 && own.hasChange(allergy.deletedDay):
				deletions = append(deletions, fmt.Sprintf(
					`{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"AllergyIntolerance/%s"}}]}`, allergy.id))
			}
		}
	}
	if request.isGroup && request.hasRoster {
		lines = append(lines, formatGroup(memberIDs...))
	}
	return append(lines, `{"resourceType":"Organization","id":"o"}`), deletions, patientIDs
}

// coverageModel compares each list that a read calls complete with the true servers.
type coverageModel struct {
	*testCluster
	random    *rand.Rand
	servers   []*trueServer
	history   []string
	violation string
}

func newCoverageModel(t *testing.T, seed uint64, dayCount int) *coverageModel {
	m := &coverageModel{testCluster: newMemoryCluster(t), random: rand.New(rand.NewPCG(seed, 0))}
	m.Memory.KeepsMarks = true
	m.servers = []*trueServer{newTrueServer("north", m.random, dayCount), newTrueServer("south", m.random, dayCount)}
	return m
}

// interceptWrites checks the lists after each write, and fails all writes after writeLimit.
func (m *coverageModel) interceptWrites(writeLimit int) {
	m.Memory.InterceptWrite = func(key string, write func() error) error {
		if writeLimit--; writeLimit < 0 {
			return errKilled
		}
		err := write()
		if !bulk.IsStateKey(key) {
			m.checkLists()
		}
		return err
	}
}

func (m *coverageModel) importRequest(server *trueServer, request modelRequest, writeLimit int) (ImportResult, error) {
	lines, deletions, patientIDs := server.listLines(request)
	next := m.newExactImport(request.day, request.formatURL(), lines...)
	if len(deletions) > 0 {
		next.input.DeletedPaths = m.writeLines(deletions...)
	}
	if request.omitsRequest {
		next.Request, next.input.ManifestFiles, next.input.IsWholeServer, next.omitsRequest = nil, nil, false, true
	}
	next.input.Source, next.Concurrency = server.name, 1
	next.AllowsGap, next.HasConstantFilter, next.HasMemberHistory = request.allowsGap, true, request.hasHistory
	if next = m.setDay(next.sharePatientIDs(), request.day); server.name == "north" {
		next = m.addPatientMap(next, "0,0,", "1,1,", "2,2,", "3,3,", "4,3,3")
	}
	m.interceptWrites(writeLimit)
	result, _, err := m.runImport(m.t.Context(), next)
	m.history = append(m.history, fmt.Sprintf("%s %s: %+v: %.90v", server.name, result.RunID, request, err))
	if err == nil {
		finished := modelRun{patientIDs: slices.DeleteFunc(patientIDs, func(id int) bool { return !m.isBound(server, id) })}
		isExported := slices.ContainsFunc(slices.Collect(maps.Values(server.runs)), func(r modelRun) bool { return r.allergyDay != 0 })
		if request.showsAllergyType(lines, isExported) && request.untilDay == 0 && request.patientIDs == nil && (request.sinceDay == 0 || !request.isUnusual) {
			finished.allergyDay = request.day
		}
		server.runs[result.RunID] = finished
	}
	m.checkLists()
	return result, err
}

// findDifference describes an allergy of patient whose entry in codes is older than day, or returns "".
func findDifference(patient truePatient, codes []string, day int, selectsFood bool) string {
	day = max(day, patient.createdDay)
	for _, allergy := range patient.allergies {
		version := 0
		for _, code := range codes {
			_, _ = fmt.Sscanf(code, allergy.id+"@%d", &version) // Another allergy's code leaves version as it is.
		}
		isCurrent := version >= allergy.getVersion(day) && day < allergy.deletedDay
		if !isCurrent && (version != 0 || allergy.deletedDay == lastDay) && (allergy.isFood || !selectsFood) {
			return fmt.Sprintf("%+v has the version %d, expected that of day %d or later", allergy, version, day)
		}
	}
	return ""
}

// checkList requires that a read has called the list of chartID complete. isAnswer means that some source must cover it.
func (m *coverageModel) checkList(reader string, chartID int, selectsFood, isAnswer bool) {
	codes := m.ListCodes(formatKey(chartID))
	hasSource := false
	for _, server := range m.servers {
		day, knownIDs := 0, []int(nil)
		for _, finished := range server.runs {
			day, knownIDs = max(day, finished.allergyDay), append(knownIDs, finished.patientIDs...)
		}
		for id, patient := range server.patients {
			if server.getChartID(id) != chartID {
				continue
			}
			difference := findDifference(patient, codes, day, selectsFood)
			hasSource = hasSource || findDifference(patient, codes, 0, selectsFood) == ""
			if difference != "" && day != 0 && slices.Contains(knownIDs, id) && m.violation == "" {
				m.violation = fmt.Sprintf("the %s of chart %d is complete with %q, but %s; %+v", reader, chartID, codes, difference, patient)
			}
		}
	}
	if isAnswer && !hasSource && m.violation == "" {
		m.violation = fmt.Sprintf("the %s of chart %d is complete with %q, which is the list of no source", reader, chartID, codes)
	}
}

// isBound is false while import blocks a patient that no chart has admitted.
func (m *coverageModel) isBound(server *trueServer, id int) bool {
	patient := fhir.HashPatientID(fmt.Sprint(id))
	shard, _, err := bulk.DecodeState[ledgerShard](m.Memory.Records[formatShardKey(server.name, plan.GetPatientShard(patient))].Plaintext)
	requireNoError(m.t, err)
	return shard.Bindings[patient].ChartID != ""
}

func (m *coverageModel) checkLists() {
	for chartID := range coveragePatientCount {
		if record := m.Memory.Records[formatKey(chartID)]; record.Exists() && !record.IsIncomplete() {
			m.checkList("record", chartID, false, false)
		}
		if m.isServed(chartID) {
			m.checkList("search", chartID, false, true)
		} else if m.searchList(chartID, "category=food") != nil {
			m.checkList("search for food", chartID, true, true)
		}
	}
}

func (m *coverageModel) requireNoViolation() {
	if m.violation != "" {
		m.t.Fatalf("%s, after\n%s", m.violation, strings.Join(m.history, "\n"))
	}
}

func (m *coverageModel) isDrawn(inverseProbability int) bool {
	return m.random.IntN(inverseProbability) == 0
}

// drawRequest varies usual, the source's regular request. lastDay is that of its last export.
func (m *coverageModel) drawRequest(usual modelRequest, day, lastDay int, changesSelection bool) modelRequest {
	request := usual
	request.day, request.allowsGap, request.hasRoster = day, m.isDrawn(4), !m.isDrawn(4)
	if m.isDrawn(8) {
		request.day = 1 + m.random.IntN(day)
	}
	if !m.isDrawn(3) {
		request.sinceDay = max(0, min(lastDay, request.day-1)-m.random.IntN(2)*m.random.IntN(3))
	}
	if m.isDrawn(10) {
		request.sinceDay = request.day - 1
	}
	request.types = [][]string{nil, nil, nil, {patientType, allergyType}, {patientType}, {allergyType}}[m.random.IntN(6)]
	request.isUnusual = changesSelection
	if changesSelection && !usual.omitsRequest && m.isDrawn(4) {
		request.isGroup, request.selectsFood = m.isDrawn(2), m.isDrawn(3)
	}
	switch {
	case usual.omitsRequest:
		request.selectsFood = false // Nothing can show a filter that nobody states.
	case m.isDrawn(8) && request.sinceDay < request.day-1:
		request.untilDay = request.day - 1
	case m.isDrawn(8):
		request.sinceDay, request.patientIDs = 0, []int{m.random.IntN(coveragePatientCount)}
	}
	return request
}

// undoRandomRun releases the lists from the obligation of a run as soon as its undo writes.
func (m *coverageModel) undoRandomRun(server *trueServer, day int) {
	runID := fmt.Sprint(server.name, "-", 1+m.random.IntN(day))
	runs := maps.Clone(server.runs)
	delete(server.runs, runID)
	m.interceptWrites(lastDay)
	options := ImportOptions{Options: bulk.Options{Concurrency: 1}, ReviewedChartIDs: []string{"0", "1", "2", "3", "4"}}
	if _, err := m.Undo(m.t.Context(), runID, "", options); err != nil {
		server.runs = runs
		return
	}
	m.history = append(m.history, "undo "+runID)
	m.checkLists()
}

func runCoverageModel(t *testing.T, seed uint64) {
	m := newCoverageModel(t, seed, coverageDayCount)
	var usualRequests [2]modelRequest
	var lastDays [2]int
	for index := range usualRequests {
		usualRequests[index] = modelRequest{isGroup: !m.isDrawn(3), selectsFood: m.isDrawn(8), omitsRequest: m.isDrawn(8), hasHistory: m.isDrawn(5)}
	}
	changesSelection, sourceCount := m.isDrawn(3), 1+m.random.IntN(2)
	for day := 1; day <= coverageDayCount; day++ {
		index := m.random.IntN(sourceCount)
		request, writeLimit := m.drawRequest(usualRequests[index], day, lastDays[index], changesSelection), lastDay
		if m.isDrawn(8) {
			writeLimit = m.random.IntN(60)
		}
		if _, err := m.importRequest(m.servers[index], request, writeLimit); err == nil && request.patientIDs == nil {
			lastDays[index] = request.day
		}
		if m.isDrawn(5) {
			m.undoRandomRun(m.servers[index], day)
		}
		if key := formatKey(m.random.IntN(coveragePatientCount)); m.isDrawn(6) && m.Memory.Records[key].Exists() {
			m.Memory.InterceptWrite = nil
			m.history = append(m.history, "a client stores "+key+" again")
			m.Memory.EditValue(key, m.isDrawn(2), func(value []byte) []byte { return value })
			m.checkLists()
		}
		m.requireNoViolation()
	}
}

func TestNoSequenceOfExportsGivesAShortCompleteList(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	seeds := []uint64{1295, 1533} // These have shown coverage-seeds.
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCoverageModel(t, seed)
		})
	}
}

// North exports its whole server. South follows the Bulk Data guide's pattern for a Group: the changes with the
// roster, and then the new members. No night has a refusal, a conflict or a flag.
func TestThirtyNightsNeedNoOperator(t *testing.T) {
	t.Parallel()
	const nightCount = 30
	for seed := range uint64(2) {
		m := newCoverageModel(t, seed, nightCount)
		north, south := m.servers[0], m.servers[1]
		importRequest := func(server *trueServer, request modelRequest) {
			if result, err := m.importRequest(server, request, lastDay); err != nil || result.ConflictCount > 0 {
				t.Fatalf("%d conflicts, error %v, after\n%s", result.ConflictCount, err, strings.Join(m.history, "\n"))
			}
		}
		for day := 1; day <= nightCount; day++ {
			importRequest(north, modelRequest{day: day, sinceDay: day - 1})
			importRequest(south, modelRequest{day: day, sinceDay: day - 1, isGroup: true, hasRoster: true})
			var newIDs []int
			for id, patient := range south.patients {
				if day > 1 && patient.isMember[day] && !patient.isMember[day-1] {
					newIDs = append(newIDs, id)
				}
			}
			if newIDs != nil {
				importRequest(south, modelRequest{day: day, isGroup: true, patientIDs: newIDs})
			}
			m.requireNoViolation()
			for id, patient := range south.patients {
				if patient.isMember[day] && !m.isServed(id) {
					t.Fatalf("the list of member %d is not served after\n%s", id, strings.Join(m.history, "\n"))
				}
			}
		}
	}
}
