package fhirimport

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// chartNoteKey is no FHIR list, so only a scan finds it.
const chartNoteKey = "Patient/0/note"

// noteCluster has only the record with chartNoteKey, and an administrator's log.
type noteCluster struct {
	*testCluster
	eraser *erasure.Eraser
}

// newNoteCluster returns a cluster whose erasures are those of release 0.7.0.
func newNoteCluster(t *testing.T, clusterID string) noteCluster {
	c := newSigningNoteCluster(t, clusterID)
	c.useUnsignedTombstones()
	return c
}

func newSigningNoteCluster(t *testing.T, clusterID string) noteCluster {
	c := newNamedCluster(t, clusterID)
	c.Connection.Keyring = bulktest.GenerateKeyring(t)
	c.setRecovery(0, false)
	return noteCluster{c, c.newEraser(filepath.Join(t.TempDir(), "erasures.json"))}
}

func (c noteCluster) editChartNote(text string) records.Record {
	c.Memory.EditValue(chartNoteKey, false, func([]byte) []byte { return []byte(text) })
	return c.Memory.Records[chartNoteKey]
}

func (c noteCluster) eraseChart() {
	c.t.Helper()
	_, err := c.eraser.Erase(c.t.Context(), erasure.Request{PatientIDs: []string{"0"}, AllowsUnknown: true})
	requireNoError(c.t, err)
}

func (c noteCluster) exportNotes() *backup.Backup {
	time.Sleep(time.Millisecond) // This export, like one of release 0.6.0, is ordered with an erasure by its time.
	header := archive.Header{ClusterID: c.ClusterID, StartedAt: time.Now(), Epoch: c.Store.Map().Epoch}
	return bulktest.BeginExport(c.Fixture, c.Cluster, header, backup.OpenBackup).Finish()
}

func (c noteCluster) restoreNotes(source *backup.Backup, sourceLogPath string) error {
	restorer := &backup.Cluster{Cluster: c.Connection, Ledgers: c.Cluster, ErasureLogPath: c.eraser.LogPath, SourceLogPath: sourceLogPath}
	_, err := restorer.Restore(c.t.Context(), source, backup.RestoreOptions{})
	return err
}

// loseDisks begins the suspension of the first recovery.
func (c noteCluster) loseDisks() {
	clear(c.Memory.Records)
	c.setRecovery(1, true)
}

// chooseSurvivor imitates settle.
func (c noteCluster) chooseSurvivor(survivor records.Record) {
	choice := wire.Version{Counter: 100, UnixNano: time.Now().UnixNano()}
	survivor.Provenance = provenance.AppendSourceVersion(nil, choice, survivor.Version)
	survivor.Version = choice
	c.Memory.Records[chartNoteKey] = survivor
}

func (c noteCluster) checkChartNote(expected string) {
	c.t.Helper()
	if actual := string(c.Memory.Records[chartNoteKey].Value); actual != expected {
		c.t.Errorf("the note is %q, expected %q", actual, expected)
	}
}

func newBlindNote(text string, writtenAt time.Time) records.Record {
	return records.Record{
		Version:   wire.Version{Counter: 2, UnixNano: writtenAt.UnixNano()},
		Plaintext: envelope.Plaintext{Key: chartNoteKey, Writer: "clinician", Value: []byte(text)},
	}
}

func requireErrorNamingNote(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) || !strings.Contains(err.Error(), chartNoteKey) {
		t.Fatalf("error = %v, expected the key %s and %q", err, chartNoteKey, expected)
	}
}

// s3ops-3
func TestMoveAdoptsAChartsSecondErasure(t *testing.T) {
	source, target := newNoteCluster(t, "source"), newNoteCluster(t, "target")
	source.eraseChart()
	source.editChartNote("erased")
	saved := source.exportNotes()
	firstLog, err := os.ReadFile(source.eraser.LogPath)
	requireNoError(t, err)
	source.eraseChart()
	requireNoError(t, os.WriteFile(target.eraser.LogPath, firstLog, 0o600))
	requireNoError(t, target.restoreNotes(saved, ""))
	target.checkChartNote("erased")
	requireNoError(t, target.restoreNotes(saved, source.eraser.LogPath))
	target.checkChartNote("")
}

// s3ops-4
func TestMoveNamesAValueThatOnlyTheNewClustersErasureSkips(t *testing.T) {
	for _, isErasedInBoth := range []bool{true, false} {
		source, target := newNoteCluster(t, "source"), newNoteCluster(t, "target")
		source.editChartNote("erased")
		first := source.exportNotes()
		requireNoError(t, target.restoreNotes(first, source.eraser.LogPath))
		if isErasedInBoth {
			source.eraseChart()
		}
		target.eraseChart()
		source.editChartNote("new")
		requireErrorNamingNote(t, target.restoreNotes(source.exportNotes(), source.eraser.LogPath), erasure.ErrUnorderedErasure)
		requireNoError(t, target.restoreNotes(first, source.eraser.LogPath))
		target.checkChartNote("")
	}
}

// s3ops-7
func TestUnrelatedClustersErasureBarsNoOwnKeyOfAChart(t *testing.T) {
	other := newNoteCluster(t, "other")
	other.eraseChart()
	for _, isDeleted := range []bool{false, true} {
		own := newNoteCluster(t, "own")
		own.editChartNote("own")
		saved := own.exportNotes()
		if isDeleted {
			own.Memory.EditValue(chartNoteKey, false, func([]byte) []byte { return nil })
		}
		if err := own.restoreNotes(other.exportNotes(), other.eraser.LogPath); !errors.Is(err, erasure.ErrForeignErasures) {
			t.Errorf("deleted %t: error = %v, expected ErrForeignErasures", isDeleted, err)
		}
		own.loseDisks()
		requireNoError(t, own.restoreNotes(saved, ""))
		own.checkChartNote("own")
	}
}

// s3ops-7
func TestRestoreNamesAnOwnValueThatAnUnadoptedErasureSkips(t *testing.T) {
	source, target := newNoteCluster(t, "source"), newNoteCluster(t, "target")
	requireNoError(t, target.restoreNotes(source.exportNotes(), source.eraser.LogPath))
	target.editChartNote("own")
	source.eraseChart()
	if err := target.restoreNotes(source.exportNotes(), source.eraser.LogPath); !errors.Is(err, erasure.ErrUnadopted) {
		t.Fatalf("error = %v, expected ErrUnadopted", err)
	}
	saved := target.exportNotes()
	target.loseDisks()
	requireErrorNamingNote(t, target.restoreNotes(saved, ""), erasure.ErrUnorderedErasure)
}

// s3ops-5
func TestFailedWriteThatSettleHasChosenIsErasedOrNamed(t *testing.T) {
	for _, situation := range []string{"blind", "blind with a fast clock", "conditional"} {
		t.Run(situation, func(t *testing.T) {
			c := newNoteCluster(t, "own")
			base := c.editChartNote("first")
			saved := c.exportNotes()
			failed := newBlindNote("failed", time.Now())
			if situation == "conditional" {
				failed.Version = base.Version.NextSlot()
				failed.Version.Digest[0] = 0xff
			} else if situation != "blind" {
				failed = newBlindNote("failed", time.Now().Add(time.Hour))
			}
			c.eraseChart()
			c.loseDisks()
			c.chooseSurvivor(failed)
			err := c.restoreNotes(saved, "")
			if situation == "conditional" {
				requireNoError(t, err)
				c.checkChartNote("")
				return
			}
			requireErrorNamingNote(t, err, erasure.ErrPossiblyFailedWrite)
			knownbug.ExpectFailure(t, "s3ops-5", `the note is "failed"`, func(*testing.T) { c.checkChartNote("") })
		})
	}
}

// s3ops-5
func TestFailedWriteThatLiarsHaveVouchedForIsNamed(t *testing.T) {
	c := newNoteCluster(t, "own")
	c.editChartNote("first")
	saved := c.exportNotes()
	failed := newBlindNote("failed", time.Now())
	c.eraseChart()
	c.loseDisks()
	c.Memory.Records[chartNoteKey] = failed
	requireErrorNamingNote(t, c.restoreNotes(saved, ""), erasure.ErrPossiblyFailedWrite)
}

func TestChosenBlindWriteThatALaterBackupHasIsNewData(t *testing.T) {
	c := newNoteCluster(t, "own")
	c.editChartNote("erased")
	c.eraseChart()
	survivor := newBlindNote("new", time.Now().Add(-time.Hour)) // The writer's clock is slow.
	c.Memory.Records[chartNoteKey] = survivor
	saved := c.exportNotes()
	c.loseDisks()
	c.chooseSurvivor(survivor)
	requireNoError(t, c.restoreNotes(saved, ""))
	c.checkChartNote("new")
}

// s3ops-8
func TestDiskThatReturnsAfterARepetitionServesOnlyNewData(t *testing.T) {
	for text, expected := range map[string]string{"erased": "", "new": "new"} {
		c := newNoteCluster(t, "own")
		c.editChartNote("first")
		survivors := map[string]records.Record{"erased": c.editChartNote("erased")}
		saved := c.exportNotes()
		c.eraseChart()
		survivors["new"] = c.editChartNote("new")
		c.loseDisks()
		requireNoError(t, c.restoreNotes(saved, ""))
		c.chooseSurvivor(survivors[text])
		requireNoError(t, c.restoreNotes(saved, ""))
		c.checkChartNote(expected)
	}
}

// s3ops-8
func TestLaterBackupReplacesARepeatedTombstone(t *testing.T) {
	c := newNoteCluster(t, "own")
	survivor := c.editChartNote("erased")
	earlier := c.exportNotes()
	c.eraseChart()
	c.editChartNote("new")
	latest := c.exportNotes()
	c.loseDisks()
	c.chooseSurvivor(survivor)
	requireNoError(t, c.restoreNotes(earlier, ""))
	c.checkChartNote("")
	requireNoError(t, c.restoreNotes(latest, ""))
	c.checkChartNote("new")
}

// restoreErasedNoteWithoutArchive returns the result of a restore after settle has chosen an erased value.
func restoreErasedNoteWithoutArchive(t *testing.T) error {
	t.Helper()
	c := newNoteCluster(t, "own")
	survivor := c.editChartNote("erased")
	saved := c.exportNotes()
	c.eraseChart()
	c.loseDisks()
	c.chooseSurvivor(survivor)
	c.Connection.Archives = newFailingArchiveClient
	err := c.restoreNotes(saved, "")
	c.checkChartNote("")
	if err := c.eraser.CheckArchives(t.Context()); err == nil || !strings.Contains(err.Error(), "erase repeat") {
		t.Errorf("the status is %v, expected a request for erase repeat", err)
	}
	return err
}

// s3move-3
func TestRestoreKeepsTheSuspensionWhileAnArchiveHasAReturnedValue(t *testing.T) {
	if err := restoreErasedNoteWithoutArchive(t); err == nil || erasure.NeedsOperator(err) {
		t.Errorf("error = %v, expected one that prolongs the suspension", err)
	}
}

// recover-archives
func TestRecoverKeepsTheSuspensionWhileAnArchiveHasAReturnedValue(t *testing.T) {
	c := newNoteCluster(t, "own")
	survivor := c.editChartNote("erased")
	c.eraseChart()
	c.loseDisks()
	c.chooseSurvivor(survivor)
	c.Connection.Archives = newFailingArchiveClient
	for attempt := range 2 { // The second finds only the tombstone of the first.
		if err := c.eraser.RepeatBeforeResumption(t.Context()); err == nil || !strings.Contains(err.Error(), "an archive may keep") {
			t.Errorf("attempt %d: error = %v, expected one that names the archives", attempt, err)
		}
		c.checkChartNote("")
	}
	c.Connection.Archives = nil
	requireNoError(t, c.eraser.RepeatBeforeResumption(t.Context()))
}

func TestRestoreAfterLostDisksFinishesWithoutAnArchive(t *testing.T) {
	knownbug.ExpectFailure(t, "s3ops-6", "expected none that prolongs the suspension", func(t *testing.T) {
		if err := restoreErasedNoteWithoutArchive(t); err != nil && !erasure.NeedsOperator(err) {
			t.Errorf("error = %v, expected none that prolongs the suspension", err)
		}
	})
}

// newOversizedKeys returns keys that no list of erasures can take, even compressed.
func newOversizedKeys() (keys []string) {
	for range 11000 {
		key := make([]byte, 500)
		_, _ = rand.Read(key) // It never fails.
		for index := range key {
			key[index] = '#' + key[index]%92
		}
		keys = append(keys, string(key))
	}
	return keys
}

// s3ops-2
func TestFullListOfErasuresBlocksNoRestore(t *testing.T) {
	t.Parallel()
	c := newNoteCluster(t, "own")
	c.Connection.Records = limitedStore{c.Memory}
	c.editChartNote("kept")
	saved := c.exportNotes()
	keys := newOversizedKeys()
	if _, err := c.eraser.Erase(t.Context(), erasure.Request{Keys: keys, AllowsUnknown: true}); !errors.Is(err, erasure.ErrListFull) {
		t.Errorf("error = %v, expected ErrListFull", err)
	}
	if statuses, err := c.eraser.ListStatuses(t.Context()); err != nil || len(statuses) > 0 {
		t.Errorf("%d erasures are logged, error %v; expected none", len(statuses), err)
	}

	refused := bulk.Erasures{Keys: map[string]bulk.Erasure{}} // Release 0.6.0 has logged them.
	for _, key := range keys {
		refused.Keys[key] = bulk.Erasure{StartedAt: 1}
	}
	log, err := json.Marshal(map[string]any{"format": 1, "clusterId": c.ClusterID, "erasures": refused})
	requireNoError(t, errors.Join(err, os.WriteFile(c.eraser.LogPath, log, 0o600)))
	c.loseDisks()
	requireNoError(t, c.restoreNotes(saved, ""))
	c.checkChartNote("kept")
}

// limitedStore refuses a state that exceeds a cluster's size of a value.
type limitedStore struct{ *bulktest.MemoryStore }

func (s limitedStore) Update(ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error)) (records.Record, error) {
	return s.UpdateWithGuard(ctx, key, change, func() error { return nil })
}

func (s limitedStore) UpdateWithGuard(
	ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error), guard func() error,
) (records.Record, error) {
	return s.MemoryStore.UpdateWithGuard(ctx, key, func(current records.Record) (envelope.Plaintext, error) {
		next, err := change(current)
		if len(next.Value) > wire.MaxValueBytes {
			err = records.ErrValueTooLarge
		}
		return next, err
	}, guard)
}

// s3ops-1
func TestRestoreKeepsAnEarlierReleasesRevertOfARestoredValue(t *testing.T) {
	c := newNoteCluster(t, "own")
	c.editChartNote("penicillin")
	first := c.exportNotes()
	c.loseDisks()
	requireNoError(t, c.restoreNotes(first, ""))
	c.setRecovery(1, false)
	restored := c.Memory.Records[chartNoteKey]
	forged := newBlindNote("forged", time.Now())
	forged.Version.Sequence = restored.Version.Sequence - 1
	c.Memory.Records[chartNoteKey] = forged
	second := c.exportNotes()
	_, err := c.Memory.Replace(t.Context(), forged.Version, restored.Plaintext)
	requireNoError(t, err)
	c.setRecovery(2, true)
	if err := c.restoreNotes(second, ""); !errors.Is(err, backup.ErrUnknownHistory) {
		t.Errorf("error = %v, expected ErrUnknownHistory", err)
	}
	c.checkChartNote("penicillin")
}

// s3ops-9
func TestMoveAppliesTheDeletionsOfAnUnfinishedErasure(t *testing.T) {
	source, target := newNoteCluster(t, "source"), newNoteCluster(t, "target")
	source.editChartNote("erased")
	requireNoError(t, target.restoreNotes(source.exportNotes(), source.eraser.LogPath))
	source.Connection.Archives = newFailingArchiveClient
	if _, err := source.eraser.Erase(t.Context(), erasure.Request{Keys: []string{chartNoteKey}}); err == nil {
		t.Fatal("the erasure has finished without its archive")
	}
	source.checkChartNote("")
	requireNoError(t, target.restoreNotes(source.exportNotes(), source.eraser.LogPath))
	target.checkChartNote("")
}

// s3ops-10
func TestRestoreKeepsTheRequestIDsOfAnErasedValue(t *testing.T) {
	c := newNoteCluster(t, "own")
	written := c.editChartNote("erased")
	written.Requests = []requesttable.Request{{}}
	c.Memory.Records[chartNoteKey] = written
	saved := c.exportNotes()
	c.eraseChart()
	c.loseDisks()
	store := &requestCountingStore{MemoryStore: c.Memory}
	c.Connection.Records = store
	requireNoError(t, c.restoreNotes(saved, ""))
	if count := store.requestCount.Load(); count != 1 {
		t.Errorf("the restore has stored %d request IDs, expected 1", count)
	}
}

type requestCountingStore struct {
	*bulktest.MemoryStore
	requestCount atomic.Int64
}

func (s *requestCountingStore) FenceSkippedRecord(ctx context.Context, key string, requests []requesttable.Request) (wire.Version, error) {
	s.requestCount.Add(int64(len(requests)))
	return s.MemoryStore.FenceSkippedRecord(ctx, key, requests)
}

func newFailingArchiveClient() history.Client {
	return history.Client{Agents: []cluster.Server{{ID: "repair-1", Address: "no address"}}}
}

// s3ops-11
func TestEmptyLogOfAMovedClusterServesTheNextMove(t *testing.T) {
	first, second := newNoteCluster(t, "first"), newNoteCluster(t, "second")
	requireNoError(t, first.eraser.UpdateArchives(t.Context())) // It saves an empty log.
	log, err := os.ReadFile(first.eraser.LogPath)
	requireNoError(t, errors.Join(err, os.WriteFile(second.eraser.LogPath, log, 0o600)))
	requireNoError(t, second.restoreNotes(first.exportNotes(), ""))
	_, err = erasure.FindSourceLog(second.ClusterID, filepath.Join(t.TempDir(), "secrets.toml"), second.eraser.LogPath)
	requireNoError(t, err)
}
