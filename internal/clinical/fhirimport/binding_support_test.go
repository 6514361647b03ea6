package fhirimport

import (
	"errors"
	"flag"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

const (
	patientKey     = "Patient/0/Patient"
	identityReason = merge.ReasonIdentity
	clientNote     = "allergic to penicillin"
)

// modelChartIDs has every chart of the models. If all are declared reviewed, no move is refused for a client's edit.
var modelChartIDs = []string{"0", "1", "2", "3"}

func (c *testCluster) undoReviewedRun(runID string, chartIDs []string) (ImportResult, error) {
	return c.Undo(c.t.Context(), runID, "", ImportOptions{Options: bulk.Options{Concurrency: 1}, ReviewedChartIDs: chartIDs})
}

func isGap(conflict merge.Conflict) bool {
	return conflict.Reason == merge.ReasonOutOfDate && conflict.Digests == ""
}

// dropBindings leaves the ledgers as a release without bindings and without recorded persons has stored them.
func (c *testCluster) dropBindings() {
	store := &bulk.StateStore{Cluster: c.Connection}
	for _, key := range slices.Sorted(maps.Keys(c.Memory.Records)) {
		switch source, path := bulk.ParseStateKey(key); {
		case strings.HasPrefix(key, chartShardPrefix):
			delete(c.Memory.Records, key)
		case strings.HasPrefix(key, formatShardPrefix(source)):
			requireNoError(c.t, bulk.UpdateState(c.t.Context(), store, key, func(shard *ledgerShard) error {
				shard.Bindings = nil
				return nil
			}))
		case path == bulk.SourceStatePath:
			requireNoError(c.t, bulk.UpdateState(c.t.Context(), store, key, func(state *sourceState) error {
				state.HasCheckedBindings = false
				return nil
			}))
		}
	}
}

// dropAbsentShards removes the shards that do not exist from the sources' states. A restore names all 4,096,
// and fencing them would take most of a test's time.
func (c *testCluster) dropAbsentShards() {
	store := &bulk.StateStore{Cluster: c.Connection}
	for _, key := range slices.Sorted(maps.Keys(c.Memory.Records)) {
		source, path := bulk.ParseStateKey(key)
		if path != bulk.SourceStatePath {
			continue
		}
		requireNoError(c.t, bulk.UpdateState(c.t.Context(), store, key, func(state *sourceState) error {
			if slices.Min(state.Shards[:]) != math.MaxUint8 {
				return bulk.ErrUnchanged
			}
			state.Shards = plan.ShardSet{}
			for shard := range plan.ShardCount {
				if c.Memory.Records[formatShardKey(source, shard)].Exists() {
					state.Shards.AddShard(shard)
				}
			}
			return nil
		}))
	}
}

// limitWrites makes every write after the next writeCount fail with errKilled.
func (c *testCluster) limitWrites(writeCount int) {
	var attemptCount atomic.Int64
	c.Memory.InterceptWrite = func(_ string, write func() error) error {
		if attemptCount.Add(1) > int64(writeCount) {
			return errKilled
		}
		return write()
	}
}

// With several workers the point of a kill depends on the scheduler, so a failure may not repeat.
var killedWorkerCount = flag.Int("killed-workers", 1, "the highest concurrency of an import that killAfterWrites kills")

// killAfterWrites runs next for writeCount writes, and reports whether it needed more.
func (c *testCluster) killAfterWrites(next testImport, writeCount int) bool {
	c.limitWrites(writeCount)
	next.Concurrency = min(next.Concurrency, *killedWorkerCount)
	_, _, err := c.runImport(c.t.Context(), next)
	c.Memory.InterceptWrite = nil
	return errors.Is(err, errKilled)
}

// newChartOfA returns a cluster in which north-1 has given A an allergy to penicillin and a prescription of warfarin.
func newChartOfA(t *testing.T) *testCluster {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north",
		formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin"),
		formatRequest("r", 0, "m"), formatMedication("m", "warfarin")))
	return c
}

func blankFirstPatient(entries []clientEntry) []clientEntry {
	delete(entries[0].Resource, "name")
	delete(entries[0].Resource, "birthDate")
	return entries
}

func renamePatients(name, birthDate string) func([]clientEntry) []clientEntry {
	return func(entries []clientEntry) []clientEntry {
		for _, entry := range entries {
			entry.Resource["name"], entry.Resource["birthDate"] = []any{map[string]any{"text": name, "given": []any{name}}}, birthDate
		}
		return entries
	}
}

func (c *testCluster) newSharedImport(lines ...string) testImport {
	return c.newImport("north", lines...).sharePatientIDs()
}

func (c *testCluster) checkCodes(key string, expected ...string) {
	c.t.Helper()
	if actual := c.ListCodes(key); !slices.Equal(actual, expected) {
		c.t.Fatalf("%s has %q, expected %q", key, actual, expected)
	}
}

// listEmptyLists returns the keys of the allergy and prescription lists that the FHIR API would serve as empty.
func (c *testCluster) listEmptyLists() (keys []string) {
	for chartID := range 3 {
		for _, resourceType := range []string{allergyType, requestType} {
			key := formatListKey(chartID, resourceType)
			record, err := c.Records.Read(c.t.Context(), key)
			requireNoError(c.t, err)
			isKnown := len(c.ListCodes(formatListKey(chartID, patientType))) > 0
			if isKnown && len(c.ListCodes(key)) == 0 && !record.IsIncomplete() {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// watchEmptyLists observes the state after each write of one command. Call the result after that command. It fails
// the test if a known patient had an empty list that the patient has neither before nor after the command.
func (c *testCluster) watchEmptyLists() (check func()) {
	before := c.listEmptyLists()
	var observed []string
	var mutex sync.Mutex
	c.Memory.InterceptWrite = func(_ string, write func() error) error {
		mutex.Lock()
		defer mutex.Unlock()
		err := write()
		observed = append(observed, c.listEmptyLists()...)
		return err
	}
	return func() {
		c.t.Helper()
		c.Memory.InterceptWrite = nil
		expected := slices.Concat(before, c.listEmptyLists())
		for _, key := range observed {
			if !slices.Contains(expected, key) {
				c.t.Fatalf("%s read as empty during the command, expected that only of %q", key, expected)
			}
		}
	}
}
