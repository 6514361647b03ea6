package fhirimport

import (
	"errors"
	"flag"
	"fmt"
	"maps"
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
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

var erasureSeedCount = flag.Int("erasure-seeds", 120, "the number of seeds of TestNoSequenceOfCommandsReturnsAnErasedValue")

// erasureTargets are the keys of erasureModel, and the requests that erase them.
var erasureTargets = map[string]erasure.Request{
	"note":                {Keys: []string{"note"}, AllowsUnknown: true},
	"Patient/1/note":      {PatientIDs: []string{"1"}, AllowsUnknown: true},
	"Patient/1/Condition": {PatientIDs: []string{"1"}, AllowsUnknown: true},
}

// erasureModel mixes unique values with erasures, killed commands, restores, recoveries and moves to new clusters.
// It has no archives, whose volumes TestNoSequenceOfErasuresAndOldVolumesServesAnErasedValue of test/e2e replaces.
type erasureModel struct {
	*testCluster
	random        *rand.Rand
	logPath       string
	recoveryCount int
	backups       []*backup.Backup            // of the current cluster
	states        []map[string]records.Record // since its last recovery; a recovery can return a record to each
	writtenValues map[string][]string         // by key
	isErased      map[string]bool             // by value
	steps         []string
	isSigning     bool // otherwise the erasures are those of release 0.7.0
}

func (m *erasureModel) selectKey() string {
	keys := slices.Sorted(maps.Keys(erasureTargets))
	return keys[m.random.IntN(len(keys))]
}

func (m *erasureModel) logStep(format string, arguments ...any) {
	m.steps = append(m.steps, fmt.Sprintf(format, arguments...))
}

// runWithKill runs command, sometimes after an attempt that is killed before or after a random write.
func (m *erasureModel) runWithKill(command func() error) {
	if remaining := m.random.IntN(24); remaining < 12 {
		isApplied := m.random.IntN(2) == 0
		m.logStep("kill at write %d, applied %t", remaining, isApplied)
		m.Memory.InterceptWrite = func(_ string, write func() error) error {
			remaining--
			if remaining >= 0 {
				return write()
			}
			if remaining == -1 && isApplied {
				_ = write() // The command does not learn its outcome.
			}
			return bulktest.ErrKilled
		}
		_ = command() // The repetition has to succeed.
		m.Memory.InterceptWrite = nil
	}
	if err := command(); err != nil && !errors.Is(err, backup.ErrUnknownHistory) {
		m.t.Fatalf("%v\n%s", err, strings.Join(m.steps, "\n"))
	}
}

func (m *erasureModel) writeValue() {
	key, value := m.selectKey(), fmt.Sprint("value-", len(m.steps))
	isBlind := m.random.IntN(2) == 0
	m.logStep("write %s to %s, blind %t", value, key, isBlind)
	m.Memory.EditValue(key, isBlind, func([]byte) []byte { return []byte(value) })
	if record := m.Memory.Records[key]; isBlind && !record.IsErased() { // A client dates its blind writes.
		record.Version.UnixNano = time.Now().Add(time.Millisecond).UnixNano()
		m.Memory.Records[key] = record
	}
	m.writtenValues[key] = append(m.writtenValues[key], value)
}

func (m *erasureModel) eraseTarget() {
	request := erasureTargets[m.selectKey()]
	m.logStep("erase %v %v", request.Keys, request.PatientIDs)
	m.runWithKill(func() error {
		_, err := m.newEraser(m.logPath).Erase(m.t.Context(), request)
		return err
	})
	for key, covering := range erasureTargets {
		for _, value := range m.writtenValues[key] {
			m.isErased[value] = m.isErased[value] || slices.Equal(covering.Keys, request.Keys)
		}
	}
}

func (m *erasureModel) exportBackup() {
	m.logStep("export backup %d", len(m.backups))
	time.Sleep(time.Millisecond) // This export, like one of release 0.6.0, is ordered with an erasure by its time.
	header := archive.Header{ClusterID: m.ClusterID, StartedAt: time.Now(), Epoch: m.Store.Map().Epoch}
	m.backups = append(m.backups, bulktest.BeginExport(m.Fixture, m.Cluster, header, backup.OpenBackup).Finish())
}

func (m *erasureModel) restoreBackup(sourceLogPath string) {
	index, overwrites := m.random.IntN(len(m.backups)), m.random.IntN(3) == 0
	m.logStep("restore backup %d, overwrite %t", index, overwrites)
	restorer := &backup.Cluster{Cluster: m.Connection, Ledgers: m.Cluster, ErasureLogPath: m.logPath, SourceLogPath: sourceLogPath}
	m.runWithKill(func() error {
		options := backup.RestoreOptions{Options: bulk.Options{Concurrency: 1}, Overwrite: overwrites}
		_, err := restorer.Restore(m.t.Context(), m.backups[index], options)
		return err
	})
}

func (m *erasureModel) recoverCluster() {
	m.logStep("recover")
	for _, key := range slices.Sorted(maps.Keys(m.Memory.Records)) {
		if key == commandlock.Key || m.random.IntN(3) == 0 {
			continue
		}
		survivor, isStored := m.states[m.random.IntN(len(m.states))][key]
		m.Memory.Records[key] = survivor
		if !isStored || m.random.IntN(3) == 0 {
			delete(m.Memory.Records, key)
		}
	}
	m.recoveryCount++
	m.setRecovery(m.recoveryCount, true)
	if m.isSigning && m.random.IntN(2) == 0 {
		m.chooseFailedWrite()
	}
	if m.random.IntN(2) == 0 {
		m.restoreBackup("")
	}
	m.runWithKill(func() error { return m.newEraser(m.logPath).RepeatBeforeResumption(m.t.Context()) })
	m.setRecovery(m.recoveryCount, false)
	m.states = nil
}

// chooseFailedWrite imitates settle for an erased key whose tombstone is lost. No version tells that value from new data.
func (m *erasureModel) chooseFailedWrite() {
	key := m.selectKey()
	values := m.writtenValues[key]
	if len(values) == 0 || !m.isErased[values[0]] || m.Memory.Records[key].IsErased() || !m.hasSignedTombstone(key) {
		return
	}
	m.logStep("settle %s with %s", key, values[0])
	choice := records.Record{Version: wire.Version{Counter: 1 << 62, UnixNano: time.Now().Add(time.Hour).UnixNano()}}
	choice.Key, choice.Writer, choice.Value = key, "admin", []byte(values[0])
	m.Memory.Records[key] = choice
}

func (m *erasureModel) hasSignedTombstone(key string) bool {
	return slices.ContainsFunc(m.states, func(state map[string]records.Record) bool { return state[key].IsErased() })
}

// moveCluster starts a new cluster, and restores one of the former cluster's backups, if there are any.
func (m *erasureModel) moveCluster() {
	m.logStep("move")
	sourceLogPath := m.logPath
	m.testCluster = newNamedCluster(m.t, fmt.Sprint("cluster-", len(m.steps)))
	m.logPath = filepath.Join(m.t.TempDir(), "erasures.json")
	if !m.isSigning {
		m.useUnsignedTombstones()
	}
	m.recoveryCount = 0
	m.setRecovery(0, false)
	if len(m.backups) > 0 {
		m.restoreBackup(sourceLogPath)
	}
	m.backups = nil
	m.states = nil
	m.exportBackup()
}

// repeatErasures must change no value, because no record has been lost since the last repetition.
func (m *erasureModel) repeatErasures() {
	m.logStep("repeat")
	before := maps.Clone(m.Memory.Records)
	m.runWithKill(func() error { return m.newEraser(m.logPath).RepeatAfterRecovery(m.t.Context()) })
	for key := range erasureTargets {
		if expected, actual := string(before[key].Value), string(m.Memory.Records[key].Value); actual != expected {
			m.t.Fatalf("%s is %q, expected %q\n%s", key, actual, expected, strings.Join(m.steps, "\n"))
		}
	}
}

func TestNoSequenceOfCommandsReturnsAnErasedValue(t *testing.T) {
	t.Parallel()
	for seed := range *erasureSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &erasureModel{
				testCluster: newNamedCluster(t, "first"), random: rand.New(rand.NewPCG(uint64(seed), 0)),
				writtenValues: map[string][]string{}, isErased: map[string]bool{}, isSigning: seed%2 == 0,
			}
			m.moveCluster()
			operations := []func(){
				m.writeValue, m.writeValue, m.writeValue, m.eraseTarget, m.exportBackup, m.repeatErasures,
				func() { m.restoreBackup("") }, m.recoverCluster, m.moveCluster,
			}
			for range 24 {
				m.states = append(m.states, maps.Clone(m.Memory.Records))
				operations[m.random.IntN(len(operations))]()
				for key := range erasureTargets {
					if value := string(m.Memory.Records[key].Value); m.isErased[value] {
						t.Fatalf("%s has the erased %s\n%s", key, value, strings.Join(m.steps, "\n"))
					}
				}
			}
		})
	}
}
