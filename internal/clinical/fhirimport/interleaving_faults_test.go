package fhirimport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// recoveryModel adds backups, restores, lost partitions, moves, erasures, late writes and clients' writes to the steps of
// interleavingModel. Each of the sources' persons has an allergy whenever it has a Patient. D is a client's patient.
// See journal/vacated-lists.md.
type recoveryModel struct {
	*interleavingModel
	logPath       string
	backups       []*backup.Backup // of the current cluster, since its last recovery
	recoveryCount int
	isSuspended   bool
	erasedCharts  []int
	lateKey       string
	lateWrite     func() error   // of a killed command; nil once a fence has decided it
	archive       *memoryArchive // nil in a model without reverts
	thefts
	stateVersions map[string]wire.Version // by source; those that limitShards has seen
}

// lateWriteStore discards the model's late write when a fence decides it.
type lateWriteStore struct {
	*bulktest.MemoryStore
	model *recoveryModel
}

func (s lateWriteStore) FenceRecord(ctx context.Context, key string) (wire.Version, error) {
	if key == s.model.lateKey {
		s.model.lateWrite = nil
	}
	return s.MemoryStore.FenceRecord(ctx, key)
}

func (s lateWriteStore) FenceSkippedRecord(ctx context.Context, key string, _ []requesttable.Request) (wire.Version, error) {
	return s.FenceRecord(ctx, key)
}

// checkCharts examines what the FHIR API would answer.
func (m *recoveryModel) checkCharts() {
	for chartID := 0; chartID < 3 && !m.isSuspended; chartID++ {
		patient, list := m.Memory.Records[formatListKey(chartID, patientType)], m.Memory.Records[formatKey(chartID)]
		persons, codes := m.ListCodes(patient.Key), m.listChartCodes(chartID)
		if slices.ContainsFunc(codes, func(code string) bool { return m.isErased[code[:1]] }) {
			m.violation = fmt.Sprintf("chart %d has %q, expected no erased person", chartID, codes)
		}
		isErased := slices.Contains(m.erasedCharts, chartID) && !list.Exists() // The gateway reads the list of erasures.
		isNamed := chart.HasListType(envelope.FindListTypes(patient.Provenance), allergyType)
		switch {
		case m.isSpoiled[chartID] || list.IsIncomplete() || isErased || (!list.Exists() && isNamed):
		case len(codes) == len(persons) && !m.isServed(chartID):
		case len(codes) == len(persons) && slices.ContainsFunc(persons, func(person string) bool { return person != "D" }):
			m.reportChart(chartID, fmt.Sprintf("%q without allergies, expected one, or no answer", persons))
		case !patient.IsIncomplete() && slices.ContainsFunc(codes, func(code string) bool { return code[0] != codes[0][0] }):
			m.reportChart(chartID, fmt.Sprintf("%q, expected one person's", codes))
		}
	}
}

func (m *recoveryModel) useNewCluster() {
	m.testCluster = newNamedCluster(m.t, fmt.Sprint("cluster-", m.random.Uint32()))
	m.Connection.Keyring = bulktest.GenerateKeyring(m.t)
	m.Connection.Records = lateWriteStore{m.Memory, m}
	m.logPath = filepath.Join(m.t.TempDir(), "erasures.json")
	m.recoveryCount = 0
	clear(m.stateVersions)
	m.lateWrite = nil
	m.setRecovery(0, false)
	if m.archive != nil {
		m.archive = newMemoryArchive(m)
	}
}

// limitShards is dropAbsentShards for a restore in progress, which may repeat an erasure and then writes every named shard.
// It leaves the shards that the model's charts and patients can have, and keeps each state's version and provenance.
func (m *recoveryModel) limitShards() {
	for _, source := range []string{"north", "south"} {
		record := m.Memory.Records[formatSourceKey(source)]
		if record.Version == m.stateVersions[source] {
			continue
		}
		m.stateVersions[source] = record.Version
		state, _, err := bulk.DecodeState[sourceState](record.Plaintext)
		if err != nil || slices.Min(state.Shards[:]) != math.MaxUint8 {
			continue
		}
		state.Shards = plan.ShardSet{}
		for index := range 3 {
			state.Shards.AddShard(plan.GetShard(formatKey(index)))
			state.Shards.AddShard(plan.GetShard(formatListKey(index, patientType)))
			state.Shards.AddShard(plan.GetPatientShard(fhir.HashPatientID(fmt.Sprint(7 + index))))
		}
		value, err := bulk.EncodeState(&state)
		requireNoError(m.t, err)
		limited := provenance.Rebind(record.Plaintext, record.Version, record.IsFirstFormat, value, record.Version)
		record.Value, record.Provenance = limited.Value, limited.Provenance
		m.Memory.Records[record.Key] = record
	}
}

// exportBackup reads a random part of the records before duringExport.
func (m *recoveryModel) exportBackup(duringExport func()) {
	m.t.Log("export")
	time.Sleep(time.Millisecond) // This export, like one of release 0.6.0, is ordered with an erasure by its time.
	header := archive.Header{ClusterID: m.ClusterID, StartedAt: time.Now(), Epoch: m.Store.Map().Epoch}
	export := bulktest.BeginExport(m.Fixture, m.Cluster, header, backup.OpenBackup)
	for _, key := range m.selectKeys() {
		if !isChartShardKey(key) { // Export reads those last.
			export.AddRecords(key)
		}
	}
	duringExport()
	m.backups = append(m.backups, export.Finish())
	m.keepForgeries()
}

// selectKeys returns about half of the cluster's keys.
func (m *recoveryModel) selectKeys() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.Memory.Records)), func(string) bool { return m.random.IntN(2) == 0 })
}

// runUntilFinished repeats command until no kill has stopped it.
func (m *recoveryModel) runUntilFinished(action string, command func() error) (err error) {
	for err = errKilled; errors.Is(err, errKilled); {
		_, _, _ = commandlock.Abandon(m.t.Context(), &bulk.StateStore{Cluster: m.Connection}) // There may be no holder.
		m.runChecked(action, func() (ImportResult, error) {
			err = command()
			return ImportResult{}, err
		})
	}
	return err
}

func (m *recoveryModel) restoreBackup(saved *backup.Backup, options backup.RestoreOptions, sourceLogPath string) error {
	options.Concurrency = 1
	restorer := &backup.Cluster{Cluster: m.Connection, Ledgers: m.Cluster, ErasureLogPath: m.logPath, SourceLogPath: sourceLogPath}
	action := fmt.Sprint("restore ", slices.Index(m.backups, saved), " overwrite=", options.Overwrite, options.Keys, options.Prefixes)
	return m.runUntilFinished(action, func() error {
		_, err := restorer.Restore(m.t.Context(), saved, options)
		intercept := m.Memory.InterceptWrite
		m.Memory.InterceptWrite = nil
		m.dropAbsentShards()
		m.Memory.InterceptWrite = intercept
		return err
	})
}

func (m *recoveryModel) overwriteRecords() {
	options, chartID := backup.RestoreOptions{Overwrite: true}, m.random.IntN(3)
	switch m.random.IntN(4) {
	case 0:
		options.Keys = []string{formatKey(chartID)}
	case 1:
		options.Keys = []string{formatListKey(chartID, patientType)}
	case 2:
		options.Prefixes = []string{formatListKey(chartID, "")}
	}
	_ = m.restoreBackup(m.backups[m.random.IntN(len(m.backups))], options, "") // It may refuse, or skip records.
}

// losePartitions follows the runbook for lost disks. The cluster stays suspended if the restore does not end that.
func (m *recoveryModel) losePartitions() {
	lostKeys := m.selectKeys()
	m.t.Log("lose", lostKeys)
	for _, key := range lostKeys {
		delete(m.Memory.Records, key)
		delete(m.Memory.LastSlots, key)
	}
	m.lateWrite = nil
	m.isSuspended = true
	m.recoveryCount++
	m.setRecovery(m.recoveryCount, true)
	if err := m.restoreBackup(m.backups[len(m.backups)-1], backup.RestoreOptions{}, ""); err != nil && !errors.Is(err, backup.ErrMarkedLists) {
		return
	}
	m.counts["recovery"]++
	m.isSuspended = false
	m.setRecovery(m.recoveryCount, false)
	m.backups = nil
	m.exportBackup(func() {})
}

func (m *recoveryModel) moveCluster() {
	m.t.Log("move")
	sourceLogPath := m.logPath
	m.useNewCluster()
	_ = m.restoreBackup(m.backups[len(m.backups)-1], backup.RestoreOptions{}, sourceLogPath) // It may skip records.
	m.counts["move"]++
	m.backups = nil
	m.exportBackup(func() {})
}

// erasePatient erases a chart of a source's patient, whom the sources' later exports then omit.
func (m *recoveryModel) erasePatient() {
	chartID := m.random.IntN(3)
	patient := m.Memory.Records[formatListKey(chartID, patientType)]
	persons := m.ListCodes(patient.Key)
	if len(persons) != 1 || persons[0] == "D" || persons[0] == "T" || patient.IsIncomplete() {
		return
	}
	err := m.runUntilFinished(fmt.Sprint("erase ", chartID), func() error {
		_, err := m.newEraser(m.logPath).Erase(m.t.Context(), erasure.Request{PatientIDs: []string{fmt.Sprint(chartID)}})
		return err
	})
	m.erasedCharts = append(m.erasedCharts, chartID)
	if m.archive != nil && err == nil {
		m.archive.eraseChart(chartID)
	}
	hasOtherChart := slices.ContainsFunc([]int{0, 1, 2}, func(other int) bool {
		return slices.ContainsFunc(m.listChartCodes(other), func(code string) bool { return code[:1] == persons[0] })
	})
	m.isErased[persons[0]] = err == nil && !hasOtherChart // The operator has to erase that chart too.
}

// addMember changes the first resource of value.
func (m *recoveryModel) addMember(value []byte) []byte {
	return []byte(strings.Replace(string(value), `"code"`, fmt.Sprintf(`"x%d":1,"code"`, m.random.Uint32()), 1))
}

func (m *recoveryModel) hasLateWrite(chartID int) bool {
	return m.lateWrite != nil && chart.ParsePatientID(m.lateKey) == fmt.Sprint(chartID)
}

func formatPatientList(chartID int, person string) []byte {
	return []byte(`{"resourceType":"Bundle","entry":[{"resource":` + formatPerson(chartID, person) + `}]}`)
}

// replacePersonAsClient stores D without a declaration in any chart that has had a Patient, unless the guard refuses that.
func (m *recoveryModel) replacePersonAsClient(chartID int) {
	key, next := formatListKey(chartID, patientType), envelope.Plaintext{Value: formatPatientList(chartID, "D/1920")}
	current, guard := m.Memory.Records[key], chart.GuardWrite(records.WriteRequest{Key: key}, false).ValueGuard
	if !current.Version.IsZero() && !slices.Contains(m.ListCodes(key), "D") && guard.Allows(current, next) {
		m.Memory.EditValue(key, false, func([]byte) []byte { return next.Value })
	}
}

// writeAsClient registers D in a chart without entries, and otherwise edits the chart's allergies.
func (m *recoveryModel) writeAsClient() {
	chartID := m.random.IntN(3)
	m.t.Log("client", chartID)
	m.replacePersonAsClient(chartID)
	if len(m.ListCodes(formatKey(chartID))) > 0 {
		m.Memory.EditValue(formatKey(chartID), false, m.addMember)
		return
	}
	// Nothing stops a client that registers D beside another person's entries, which include those of a write in flight.
	if len(m.listChartCodes(chartID)) == 0 && !m.Memory.Records[formatKey(chartID)].IsIncomplete() && !m.hasLateWrite(chartID) {
		m.hasSouth = true // No operator would confirm that another patient is D.
		m.Memory.EditValue(formatListKey(chartID, patientType), false, func([]byte) []byte { return formatPatientList(chartID, "D/1920") })
	}
}

// acceptRestoredLedger resolves the conflict without which no patient can leave a chart after a recovery.
func (m *recoveryModel) acceptRestoredLedger() {
	isOther := func(conflict merge.Conflict) bool { return conflict.Reason != merge.ReasonRestored }
	next := m.parseImport("north", m.formatExport("7:0,8:1", true))
	if m.Memory.Records[registryKey].Exists() {
		next = next.resolveConflicts(merge.KeepStored, slices.DeleteFunc(m.listOpenConflicts("north"), isOther)...)
	}
	next.Concurrency = 1
	m.runChecked("keep-stored", func() (ImportResult, error) {
		result, _, err := m.runImport(m.t.Context(), next)
		return result, err
	})
}

func (m *recoveryModel) runFaultStep() {
	steps := []func(){
		m.runStep, m.runStep, m.runStep, m.runStep, m.runStep, m.overwriteRecords, m.overwriteRecords, m.losePartitions,
		m.moveCluster, m.erasePatient, m.writeAsClient, m.acceptRestoredLedger,
		func() { m.exportBackup(func() {}) }, func() { m.exportBackup(m.runStep) },
	}
	if m.archive != nil {
		steps = append(steps, m.writeAsThief, m.writeAsThief, m.writeAsClient, m.revertThief, m.revertThief, m.revertThief)
	}
	m.runWithLateWrite(steps[m.random.IntN(len(steps))])
}

// runWithLateWrite applies the pending write of a killed command after step, and then checks the charts.
func (m *recoveryModel) runWithLateWrite(step func()) {
	hadLateWrite := m.lateWrite != nil
	step()
	if hadLateWrite && m.lateWrite != nil && m.lateWrite() == nil {
		m.t.Log("late write of", m.lateKey)
		m.counts["late write"]++
	}
	if m.checkCharts(); m.violation != "" {
		m.t.Fatal(m.violation)
	}
}

// failedSeeds have shown erasure-model-1 to erasure-model-4, late-emptied-list, repeated-undo, restored-swap,
// revert-of-a-chart, revert-of-lost-version, unrecorded-stranger, unrepeated-patient and undo-beside-later-patient,
// and run in addition to those of the flags.
var failedSeeds = []uint64{
	6100121, 6100319, 6100508, 6100605, 6100804, 6101596, 6101974,
	6102575, 6102771, 6102775, 6103049, 6104328, 6104435, 6104640, 6104694, 6104764, 6105003, 6107321, 6107385,
	7101133, 7106452,
	7200042, 7200072, 7200090, 7200384, 7200619, 7200765, 7200811, 7202503, 7207399, 7220033, 7222254,
	33103992, 33105558, 33200941, 33204038, 33205097, 33206050, 33206981, 33304209, 33304274, 33305274,
}

// firstRevertSeed is the lowest seed whose model has a thief and reverts. The lower ones keep their sequences.
const firstRevertSeed = 7200000

// TestNoSequenceOfFaultsGivesAWrongChart continues after a failed seed, so that a campaign gives a failure rate.
func TestNoSequenceOfFaultsGivesAWrongChart(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	counts := map[string]int{}
	seeds := slices.Clone(failedSeeds)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		seeds = append(seeds, seed)
	}
	for seed := uint64(firstRevertSeed); seed < firstRevertSeed+min(*seedCount/3, 20) && *firstSeed == 0; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &recoveryModel{interleavingModel: &interleavingModel{
				historyRunner: &historyRunner{testCluster: &testCluster{t: t}, imports: map[string]testImport{}},
				random:        rand.New(rand.NewPCG(seed, 0)), hasPatients: true, codes: map[string][]string{}, lastRun: "1", counts: counts,
				isErased: map[string]bool{},
			}, stateVersions: map[string]wire.Version{}}
			m.afterWrite = m.checkCharts
			m.restore = m.overwriteRecords
			m.onKill = func(key string, write func() error) { m.lateKey, m.lateWrite = key, write }
			if seed >= firstRevertSeed {
				m.archive = &memoryArchive{}
				m.afterWrite = func() {
					m.limitShards()
					m.checkCharts()
				}
			}
			m.useNewCluster()
			_, _, err := m.runImport(t.Context(), m.parseImport("north", m.formatExport("7:0,8:1", true)))
			requireNoError(t, err)
			m.exportBackup(func() {})
			for step := 0; step < 8 && !m.isSuspended; step++ {
				if m.archive != nil && step == int(seed%6) {
					m.runWithLateWrite(m.writeAsThief)
				}
				m.runFaultStep()
			}
			if m.archive != nil && !m.isSuspended {
				m.runWithLateWrite(m.revertThief)
			}
		})
	}
	checkStepCounts(t, counts, "import", "unbind", "restore", "erase", "recovery", "move", "kill")
	if seeds[len(seeds)-1] >= firstRevertSeed {
		checkStepCounts(t, counts, "restored")
	}
}
