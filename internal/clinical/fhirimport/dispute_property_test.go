package fhirimport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// disputeModel has A in chart 0, and a source north that has B for it. No confirmation stays in force.
type disputeModel struct {
	*testCluster
	random     *rand.Rand
	backups    []*backup.Backup
	savedLists []envelope.Plaintext // the Patient list in each of backups
	values     [][]byte             // of the Patient list, which clients have read
}

func (m *disputeModel) addBackup() {
	m.backups = append(m.backups, m.beginBackup().Finish())
	m.savedLists = append(m.savedLists, m.Memory.Records[patientKey].Plaintext)
}

// disturbPatientList is a client's write of the Patient list, a backup or a restore.
func (m *disputeModel) disturbPatientList() {
	switch choice := m.random.IntN(7); choice {
	case 0:
		m.t.Log("backup")
		m.addBackup()
	case 1:
		index := m.random.IntN(len(m.backups))
		m.t.Log("restore of backup", index)
		options := backup.RestoreOptions{Options: bulk.Options{Concurrency: 1}, Overwrite: true, Keys: []string{patientKey}}
		_, err := m.Restore(m.t.Context(), m.backups[index], options)
		if errors.Is(err, backup.ErrOtherPerson) { // the dispute must outlast that list even without this refusal
			_, err = m.restoreRecord(m.t.Context(), m.savedLists[index], m.backups[index].Summary.StartedAt.UnixMicro())
		}
		requireNoError(m.t, err)
	default:
		isBlind, dropsFields := m.random.IntN(3) == 0, m.random.IntN(4) == 0
		m.Memory.EditValue(patientKey, isBlind, func(value []byte) []byte {
			if m.values = append(m.values, value); isBlind {
				value = m.values[m.random.IntN(len(m.values))]
			}
			entries := append([]clientEntry{}, parseEntries(value)...)
			switch index := m.random.IntN(max(1, len(entries))); {
			case len(entries) == 0:
			case choice == 2:
				entries = slices.Delete(entries, index, index+1)
			case choice == 3:
				blankFirstPatient(entries[index:])
			case choice == 4:
				renamePatients("A", "1940")(entries)
			case choice == 5:
				entries[index].Resource["gender"] = "female"
			}
			m.t.Logf("client writes %v, blind: %t, drops fields: %t", entries, isBlind, dropsFields)
			return encodeEntries(entries, dropsFields)
		})
	}
}

// runCommand may kill next, and then repeats it.
func (m *disputeModel) runCommand(action string, next testImport) (runID string) {
	next.Concurrency = 1
	isKilled := m.random.IntN(3) == 0 && m.killAfterWrites(next, m.random.IntN(10))
	result, conflicts, err := m.runImport(m.t.Context(), next)
	requireNoError(m.t, err)
	m.t.Logf("%s: %s, dated: %t, killed: %t: conflicts %v", result.RunID, action, !next.ExportedAt.IsZero(), isKilled, conflicts)
	return result.RunID
}

func (m *disputeModel) importPatient() {
	next := m.newSharedImport(fmt.Sprintf(`{"version":%d,%s`, m.random.IntN(2), formatPatient(0, "B", 1990)[1:]))
	if m.random.IntN(3) == 0 {
		next = next.omitExportTime()
	}
	m.runCommand("import of B", next)
}

func (m *disputeModel) resolveConflicts(resolution merge.Resolution) (runID string) {
	return m.runCommand(fmt.Sprint("resolution ", resolution), m.newImport("north").resolveConflicts(resolution, m.listOpenConflicts("north")...))
}

func TestChartNeverTakesAnAllergyOfAnotherPerson(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, func(c *testCluster, random *rand.Rand) {
		c = newNamedCluster(c.t, "first")
		firstSource := []string{"north", "south"}[random.IntN(2)]
		c.checkConflicts(c.newImport(firstSource, formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin")))
		m := &disputeModel{testCluster: c, random: random}
		m.addBackup()
		m.disturbPatientList()
		m.importPatient()
		for step := range 6 {
			switch random.IntN(5) {
			case 0:
				m.importPatient()
			case 1:
				m.resolveConflicts(merge.KeepStored)
			case 2:
				runID := m.resolveConflicts([]merge.Resolution{merge.TakeSource, merge.ConfirmIdentity}[random.IntN(2)])
				m.disturbPatientList()
				_, err := m.undoRun(runID)
				requireNoError(m.t, err)
				m.t.Log("undo of", runID)
			default:
				m.disturbPatientList()
			}
			if random.IntN(2) == 0 || step == 5 {
				m.runCommand("import of an allergy", m.newSharedImport(formatAllergy(fmt.Sprint(step), 0, "latex")))
				m.CheckLists("penicillin")
			}
		}
	})
}
