package fhirimport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// proposingStore kills a command during one write, whose proposal the record's next write completes.
type proposingStore struct {
	*bulktest.MemoryStore
	isProposed bool // otherwise the killed write has only its promise

	proposalMutex       sync.Mutex
	remainingWriteCount int
	proposal            records.Record
	proposalBase        wire.Version
}

func (s *proposingStore) Replace(ctx context.Context, base wire.Version, plaintext envelope.Plaintext) (wire.Version, error) {
	s.proposalMutex.Lock()
	defer s.proposalMutex.Unlock()
	if s.remainingWriteCount--; s.remainingWriteCount == 0 && s.isProposed {
		s.proposal, s.proposalBase = records.Record{Version: base.NextSlot(), Plaintext: plaintext}, base
	}
	if s.remainingWriteCount <= 0 {
		return wire.Version{}, errKilled
	}
	if s.proposal.Key == plaintext.Key && s.proposalBase == base {
		_, err := s.MemoryStore.Replace(ctx, base, s.proposal.Plaintext)
		return wire.Version{}, errors.Join(err, records.ErrConflict)
	}
	return s.MemoryStore.Replace(ctx, base, plaintext)
}

func (s *proposingStore) Update(ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error)) (records.Record, error) {
	return bulktest.UpdateByReplace(ctx, s, key, change)
}

func (s *proposingStore) FenceRecord(ctx context.Context, key string) (wire.Version, error) {
	s.proposalMutex.Lock()
	defer s.proposalMutex.Unlock()
	if s.proposal.Key == key {
		_, _ = s.MemoryStore.Replace(ctx, s.proposalBase, s.proposal.Plaintext) // it fails once the proposal is decided
	}
	return s.MemoryStore.FenceRecord(ctx, key)
}

// readCodes returns the codes of the allergies of patients 0 and 1, by key and resource.
func (c *testCluster) readCodes() map[string]string {
	codes := map[string]string{}
	for patient := range 2 {
		for _, entry := range parseEntries(c.Memory.Records[formatKey(patient)].Value) {
			codes[fmt.Sprint(formatKey(patient), " AllergyIntolerance/", entry.Resource["id"])] = entry.GetCode()
		}
	}
	return codes
}

// checkDryRun expects that the dry run of next and its import both report exactly what that import does.
func (c *testCluster) checkDryRun(next testImport) {
	runCommand := func(isDryRun bool) (map[string]merge.Action, []merge.Conflict) {
		actions := map[string]merge.Action{}
		next.IsDryRun, next.OnEntryChange = isDryRun, func(change merge.EntryChange) error {
			actions[fmt.Sprint(change.Key, " ", change.Resource)] += change.Action
			return nil
		}
		_, conflicts, err := c.runImport(c.t.Context(), next)
		requireNoError(c.t, err)
		return actions, conflicts
	}
	beforeDryRun := c.readCodes()
	predictedActions, predictedConflicts := runCommand(true)
	beforeImport := c.readCodes() // The dry run has completed the interrupted write.
	reportedActions, conflicts := runCommand(false)
	if expected := compareEntries(beforeDryRun, c.readCodes()); !maps.Equal(predictedActions, expected) {
		c.t.Fatalf("the dry run reported %v, expected %v", predictedActions, expected)
	}
	if expected := compareEntries(beforeImport, c.readCodes()); !maps.Equal(reportedActions, expected) {
		c.t.Fatalf("the import reported %v, expected %v", reportedActions, expected)
	}
	if !slices.Equal(predictedConflicts, conflicts) {
		c.t.Fatalf("the dry run reported %v, expected %v", predictedConflicts, conflicts)
	}
}

func TestDryRunAfterAKilledImportIsExact(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, isProposed := range []bool{false, true} {
		for _, nextLine := range []string{formatAllergy("z", 1, "unrelated"), formatAllergy("a", 0, "latex")} {
			for writeCount, isKilled := 1, true; isKilled; writeCount++ {
				c := newMemoryCluster(t)
				c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("b", 0, "soy")))
				store := &proposingStore{MemoryStore: c.Memory, isProposed: isProposed}
				store.remainingWriteCount = writeCount
				killed := c.newImport("north", formatAllergy("b", 0, "egg"), formatAllergy("c", 1, "dust")).markComplete()
				c.Records, killed.Concurrency = store, 1
				_, _, err := c.runImport(t.Context(), killed)
				isKilled, store.remainingWriteCount = errors.Is(err, errKilled), 1000
				c.checkDryRun(c.newImport("north", nextLine))
			}
		}
	}
}

func TestDryRunListsAnotherSourcesPendingWrite(t *testing.T) {
	pendingCount := 0
	for writeCount, isKilled := 1, true; isKilled; writeCount++ {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "latex")))
		c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "rubber")))
		store := &proposingStore{MemoryStore: c.Memory, isProposed: true, remainingWriteCount: writeCount}
		c.Records = store
		_, err := c.undoRun("south-2")
		isKilled = errors.Is(err, errKilled)
		store.remainingWriteCount = 1000

		next, before := c.newSharedImport(formatAllergy("b", 0, "soy")), c.readAllEntries()
		dryRun, predicted := next, map[string]merge.Action{}
		dryRun.IsDryRun = true
		dryRun.OnEntryChange = func(change merge.EntryChange) error {
			predicted[fmt.Sprint(change.Key, " ", change.Resource)] += change.Action
			return nil
		}
		c.checkConflicts(dryRun)
		c.checkConflicts(next)
		if actual := compareEntries(before, c.readAllEntries()); !maps.Equal(predicted, actual) {
			t.Fatalf("the dry run listed %v, expected %v", predicted, actual)
		}
		pendingCount += len(predicted) - 1
	}
	if pendingCount != 1 {
		t.Errorf("%d imports have completed a write of the undo, expected 1", pendingCount)
	}
}

func TestDryRunOfTwoMovesAndOfTheirUndoCountsASharedMedication(t *testing.T) {
	c := newMemoryCluster(t)
	lines := []string{formatRequest("r", 7, "m"), formatRequest("s", 8, "m"), formatMedication("m", "warfarin")}
	c.checkConflicts(c.addPatientMap(c.newImport("north", lines...), "7,0", "8,1"))
	move := c.addPatientMap(c.newImport("north", lines...).markComplete(), "7,2", "8,3")
	move = move.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(move, identityReason, identityReason)...)
	expected := EntryCounts{Added: 4, Removed: 4}
	for _, isDryRun := range []bool{true, false} {
		move.IsDryRun = isDryRun
		if result, _, err := c.runImport(t.Context(), move); err != nil || result.Entries != expected {
			t.Errorf("the moves with IsDryRun=%t counted %+v, expected %+v; error %v", isDryRun, result.Entries, expected, err)
		}
	}
	for _, isDryRun := range []bool{true, false} {
		result, err := c.Undo(t.Context(), "north-2", "", ImportOptions{IsDryRun: isDryRun})
		if err != nil || result.Entries != expected {
			t.Errorf("the undo with IsDryRun=%t counted %+v, expected %+v; error %v", isDryRun, result.Entries, expected, err)
		}
	}
}
