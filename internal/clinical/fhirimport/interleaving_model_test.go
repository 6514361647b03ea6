package fhirimport

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// interleavingModel has the patients 7 and 8 of north and 9 of south. The first letter of each code names its person.
// Unlike bindingModel, it draws only the commands that can change bindings, and checks the charts after every write.
type interleavingModel struct {
	*historyRunner
	random      *rand.Rand
	hasPatients bool
	hasSouth    bool // north then confirms nothing, because that would join it with another person
	codes       map[string][]string
	lastRun     string // the number of north's last run
	violation   string
	counts      map[string]int
	isErased    map[string]bool // by person; exports omit those

	afterWrite func()
	restore    func()
	onKill     func(key string, write func() error) // gets the write at which a command is killed; may be nil
}

func (m *interleavingModel) formatExport(patientMap string, isComplete bool) []string {
	words := []string{"map=" + patientMap}
	for row := range strings.SplitSeq(patientMap, ",") {
		id := row[:1]
		person := map[string]string{"7": "A", "8": "B", "9": "C"}[id]
		if m.isErased[person] {
			continue
		}
		m.codes[id] = append(m.codes[id], fmt.Sprint(id, ":", person, len(m.codes[id])))
		if !isComplete {
			words = append(words, m.codes[id][len(m.codes[id])-1])
			continue
		}
		words = append(words, m.codes[id]...)
		if m.hasPatients {
			words = append(words, id+"="+person)
		}
	}
	if isComplete {
		words = append(words, "complete")
	}
	return words
}

func (m *interleavingModel) runChecked(action string, command func() (ImportResult, error)) (runNumber string) {
	remainingCount := -1
	if m.random.IntN(2) == 0 {
		remainingCount = m.random.IntN(24)
	}
	onKill := m.onKill
	m.Memory.InterceptWrite = func(key string, write func() error) error {
		if remainingCount == 0 {
			if onKill != nil {
				onKill(key, write)
				onKill = nil
			}
			return errKilled
		}
		remainingCount--
		err := write()
		m.afterWrite()
		return err
	}
	result, err := command()
	m.Memory.InterceptWrite = nil
	m.t.Logf("%s: run %s, error %v", action, result.RunID, err)
	if m.violation != "" {
		m.t.Fatal(m.violation)
	}
	if err == nil {
		m.counts[strings.Fields(action)[0]]++
	} else if errors.Is(err, errKilled) {
		m.counts["kill"]++
	}
	return strings.TrimPrefix(result.RunID, "north-")
}

func (m *interleavingModel) checkPersons() {
	for chart := range 3 {
		if codes := m.listChartCodes(chart); slices.ContainsFunc(codes, func(code string) bool { return code[0] != codes[0][0] }) {
			m.violation = fmt.Sprintf("a chart had %q, expected one person's", codes)
		}
		m.checkListIsNamed(chart)
	}
}

func (m *interleavingModel) restoreFirstBackup() {
	m.runChecked("restore", func() (ImportResult, error) {
		options := backup.RestoreOptions{Overwrite: true}
		options.Concurrency = 1
		_, err := m.Restore(m.t.Context(), m.savedBackup, options)
		return ImportResult{}, err
	})
	m.dropAbsentShards()
}

// checkListIsNamed expects that a known patient's allergies would not read as empty if their record were lost.
func (m *interleavingModel) checkListIsNamed(chart int) {
	hasPatient := len(m.ListCodes(formatListKey(chart, patientType))) > 0
	if hasPatient && len(m.ListCodes(formatKey(chart))) > 0 && !slices.Contains(m.listNamedTypes(chart), allergyType) {
		m.t.Errorf("the Patient of chart %d names %q, expected %s", chart, m.listNamedTypes(chart), allergyType)
	}
}

func (m *interleavingModel) runExport(source string, words []string, confirms bool) (runNumber string) {
	next, action := m.parseImport(source, words), "import"
	next.Concurrency = 1
	if dryRun := next; confirms {
		dryRun.IsDryRun = true
		_, conflicts, _ := m.runImport(m.t.Context(), dryRun) // the import itself reports a refusal
		conflicts = slices.DeleteFunc(conflicts, func(conflict merge.Conflict) bool { return conflict.Reason != identityReason })
		if len(conflicts) > 0 {
			next, action = next.resolveConflicts(merge.ConfirmIdentity, conflicts...), "confirmation"
		}
	}
	return m.runChecked(fmt.Sprint(action, " ", source, words), func() (ImportResult, error) {
		result, _, err := m.runImport(m.t.Context(), next)
		return result, err
	})
}

func (m *interleavingModel) runWords(words ...string) (runNumber string) {
	return m.runChecked(strings.Join(words, " "), func() (ImportResult, error) {
		result, _, err := m.parseCommand("north", words)(ImportOptions{})
		return result, err
	})
}

func (m *interleavingModel) runStep() {
	patientMap, runNumber := []string{"7:0,8:1", "7:1,8:0", "7:1,8:0", "7:0", "8:0", "7:2,8:0"}[m.random.IntN(6)], ""
	switch choice := m.random.IntN(14); {
	case choice < 3:
		runNumber = m.runExport("north", m.formatExport(patientMap, m.random.IntN(2) == 0), false)
	case choice < 6:
		if m.random.IntN(2) == 0 { // a swap needs this step
			m.lastRun = cmp.Or(m.runWords("unbind", "7", "8"), m.lastRun)
		}
		runNumber = m.runExport("north", m.formatExport(patientMap, true), !m.hasSouth)
	case choice < 9:
		runNumber = m.runWords(strings.Fields([]string{"unbind 7", "unbind 8", "unbind 7 8"}[m.random.IntN(3)])...)
	case choice < 12:
		m.runWords("undo", m.lastRun)
	case choice < 13:
		m.restore()
	case m.hasPatients && len(m.listChartCodes(0)) == 0:
		m.hasSouth = true
		m.runExport("south", m.formatExport("9:0", true), true)
	}
	if runNumber != "" {
		m.lastRun = runNumber
	}
}

// TestNoInterleavingMixesTwoPersons continues after a failed seed, so that a campaign gives a failure rate.
func TestNoInterleavingMixesTwoPersons(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &interleavingModel{
				historyRunner: &historyRunner{testCluster: newNamedCluster(t, "first"), imports: map[string]testImport{}},
				random:        rand.New(rand.NewPCG(seed, 0)), hasPatients: seed%2 == 0, codes: map[string][]string{}, lastRun: "1", counts: counts,
			}
			m.afterWrite = m.checkPersons
			m.restore = m.restoreFirstBackup
			_, _, err := m.runImport(t.Context(), m.parseImport("north", m.formatExport("7:0,8:1", true)))
			requireNoError(t, err)
			m.savedBackup = m.beginBackup().Finish()
			for range 7 {
				m.runStep()
			}
		})
	}
	checkStepCounts(t, counts, "import", "confirmation", "unbind", "undo", "restore", "kill")
}
