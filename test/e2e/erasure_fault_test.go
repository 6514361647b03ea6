package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/server"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

// erasureFixture has the imported patients 1 to patientCount, each with an allergy and a note.
type erasureFixture struct {
	historyFixture
	cli   commandLine
	admin *bulk.Cluster
}

func newErasureFixture(f historyFixture, patientCount int) erasureFixture {
	configuration, err := config.LoadClient(f.cluster.AdminConfigPath())
	requireNoError(f, err)
	admin, err := bulk.Open(f.Context(), configuration, bulk.Options{}, coordinator.Options{})
	requireNoError(f, err)
	f.Cleanup(func() { _ = admin.Close() })
	f.waitUntilCovered()
	var export bytes.Buffer
	for patient := 1; patient <= patientCount; patient++ {
		fmt.Fprintf(&export, `{"resourceType":"Patient","id":"%d","birthDate":"1940-01-01"}
{"resourceType":"AllergyIntolerance","id":"a%[1]d","patient":{"reference":"Patient/%[1]d"},"code":{"text":"peanut"}}
`, patient)
		_, err := f.client.Put(f.Context(), fmt.Sprintf("Patient/%d/note", patient), []byte("first"))
		requireNoError(f, err)
	}
	exportPath := filepath.Join(f.TempDir(), "export.ndjson")
	requireNoError(f, os.WriteFile(exportPath, export.Bytes(), 0o600))
	cli := commandLine{f.T, f.cluster.AdminConfigPath()}
	cli.requireExit(0, "import", "--source", "north", "--complete", exportPath)
	return erasureFixture{f, cli, admin}
}

// readCiphertexts maps the end of each current value's envelope to its key.
func (f erasureFixture) readCiphertexts() map[string]string {
	var mutex sync.Mutex
	keys := map[string]string{}
	requireNoError(f, f.admin.ScanRecords(f.Context(), bulk.Options{}, func(record envelope.Plaintext) error {
		current, err := f.admin.Coordinator.Read(f.Context(), f.admin.Keyring.GetRecordID(record.Key), register.ReadOptions{})
		mutex.Lock()
		defer mutex.Unlock()
		keys[string(current.Value[max(len(current.Value)-24, 0):])] = record.Key
		return err
	}))
	return keys
}

// searchFiles returns the keys of the ciphertexts that a file under directory has.
func searchFiles(directory string, ciphertexts map[string]string) []string {
	isFound := map[string]bool{}
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		contents, _ := os.ReadFile(path) // It may be a directory, or a compaction may have deleted it.
		for ciphertext := range ciphertexts {
			if bytes.Contains(contents, []byte(ciphertext)) {
				isFound[ciphertext] = true
			}
		}
		return nil
	})
	var keys []string
	for ciphertext := range isFound {
		keys = append(keys, ciphertexts[ciphertext])
	}
	return keys
}

func (f erasureFixture) listArchiveDirectories() (directories []string) {
	for _, process := range f.cluster.RepairAgents {
		configuration, err := config.LoadRepair(process.ConfigPath)
		requireNoError(f, err)
		directories = append(directories, configuration.ArchiveDirectory)
	}
	return directories
}

// waitUntilFilesHave is also the positive control of searchFiles.
func (f erasureFixture) waitUntilFilesHave(ciphertexts map[string]string, directories []string) {
	for _, directory := range directories {
		waitUntil(f.T, directory+" has every value", func() bool { return len(searchFiles(directory, ciphertexts)) == len(ciphertexts) })
	}
}

// Only the servers' wall clock is simulated, because their compaction is due days after the erasure.
func TestNoFileHasAnErasedValueAfterCompaction(t *testing.T) {
	c, archived := startArchivedCluster(t)
	var isClockRunning atomic.Bool
	withFastClock := server.Options{ConfigureReplica: func(options *replica.Options) {
		now := time.Now()
		options.GetWallTime = func() time.Time { // The log calls it under a mutex.
			if isClockRunning.Load() {
				now = now.Add(3 * time.Hour)
			}
			return now
		}
	}}
	running, killed := c.Servers[:2], c.Servers[2:]
	for _, process := range running {
		restartInTestProcess(t, process, withFastClock)
	}
	f := newErasureFixture(archived, 2)
	directories := f.listArchiveDirectories()
	for _, process := range c.Servers {
		directories = append(directories, process.DataDirectory)
	}
	erased := f.readCiphertexts()
	f.waitUntilFilesHave(erased, directories)
	f.cli.putValue("Patient/1/note", "second")
	maps.Copy(erased, f.readCiphertexts())
	f.waitUntilFilesHave(erased, directories)

	f.cli.requireExit(0, "erase", "--patient", "1", "--yes")
	kept := f.readCiphertexts()
	maps.DeleteFunc(erased, func(ciphertext, _ string) bool { return kept[ciphertext] != "" })
	requireSubstrings(t, fmt.Sprint(slices.Sorted(maps.Values(erased))),
		"Patient/1/AllergyIntolerance Patient/1/Patient Patient/1/note Patient/1/note", "/ledger/", "/undo/", "/charts-")
	for _, process := range killed {
		requireNoError(t, process.Kill())
		restartInTestProcess(t, process, withFastClock)
	}
	isClockRunning.Store(true)
	waitUntil(t, "no file of the cluster has an erased value", func() bool { return len(searchFiles(c.Directory, erased)) == 0 })
	isClockRunning.Store(false)
	f.waitUntilFilesHave(kept, directories)
	if keys := searchFiles(c.Directory, erased); len(keys) > 0 {
		t.Errorf("the files have erased values of %v again", keys)
	}
}

// stepCounter calls a function when the first member receives a chosen write of the administrator.
type stepCounter struct {
	mutex          sync.Mutex
	isIgnored      map[wire.RecordID]bool
	isSeen         map[wire.Version]bool
	remainingCount int
	onLastStep     func()
}

func (s *stepCounter) wrapHandler(next transportserver.Handler) transportserver.Handler {
	return func(client transportserver.Responder, request *wire.Request) {
		if request.Kind == wire.KindStore && request.IsOriginal {
			s.countWrite(request)
		}
		next(client, request)
	}
}

func (s *stepCounter) countWrite(request *wire.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.onLastStep == nil || s.isIgnored[request.Record] || s.isSeen[request.Version.ETag()] {
		return
	}
	s.isSeen[request.Version.ETag()] = true
	if s.remainingCount--; s.remainingCount == 0 {
		s.onLastStep()
	}
}

// runKilledErasure reports whether the command has reached its write with the number step.
// The tombstones of the lists that never had a value are all alike, and only one of them is a step.
func (f erasureFixture) runKilledErasure(steps *stepCounter, patientID string, step int) (isKilled bool) {
	listKeys, err := chart.ListKeys(patientID)
	requireNoError(f, err)
	command := f.cli.newCommand("erase", "--patient", patientID, "--yes")
	steps.mutex.Lock()
	steps.isIgnored, steps.isSeen = map[wire.RecordID]bool{}, map[wire.Version]bool{}
	for _, key := range listKeys {
		isStep := slices.Contains([]string{"Patient", "AllergyIntolerance", "Condition"}, filepath.Base(key))
		steps.isIgnored[f.admin.Keyring.GetRecordID(key)] = !isStep
	}
	steps.remainingCount = step
	steps.onLastStep = func() { _ = command.Process.Kill() }
	err = command.Start()
	steps.mutex.Unlock()
	requireNoError(f, err)
	err = command.Wait()
	steps.mutex.Lock()
	defer steps.mutex.Unlock()
	steps.onLastStep = nil
	if isKilled = steps.remainingCount <= 0; !isKilled {
		requireNoError(f, err)
	}
	return isKilled
}

func TestErasureThatIsKilledAtAnyWriteCanBeRepeated(t *testing.T) {
	const patientCount = 18
	c, archived := startArchivedCluster(t)
	var steps stepCounter
	restartInTestProcess(t, c.Servers[0], server.Options{WrapHandler: steps.wrapHandler})
	f := newErasureFixture(archived, patientCount)
	f.waitUntilFilesHave(f.readCiphertexts(), f.listArchiveDirectories())
	step := 1
	for isKilled := true; isKilled; step++ {
		patientID := fmt.Sprint(step)
		before := f.readCiphertexts()
		if isKilled = f.runKilledErasure(&steps, patientID, step); isKilled {
			f.cli.requireExit(0, "erase", "--patient", patientID, "--yes")
		}
		f.cli.requireExit(0, "erase", "status")
		after := f.readCiphertexts()
		maps.DeleteFunc(before, func(ciphertext, _ string) bool { return after[ciphertext] != "" })
		requireSubstrings(t, fmt.Sprint(slices.Sorted(maps.Values(before))),
			fmt.Sprintf("[Patient/%s/AllergyIntolerance Patient/%[1]s/Patient Patient/%[1]s/note maskstore/", patientID), "/ledger/", "/undo/", "/charts-")
		for _, key := range after {
			if strings.HasPrefix(key, chart.FormatKey(patientID, "")) {
				t.Errorf("after a kill at write %d, %s still has a value", step, key)
			}
		}
		for _, directory := range f.listArchiveDirectories() {
			waitUntil(t, "no archive has an erased value", func() bool { return len(searchFiles(directory, before)) == 0 })
		}
	}
	if step < 10 || step > patientCount {
		t.Errorf("an erasure has %d writes, expected at least 8, and a patient that is not erased", step-2)
	}
	f.cli.requireValue(fmt.Sprintf("Patient/%d/note", patientCount), "first")
}
