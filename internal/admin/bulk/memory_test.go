package bulk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// memoryStore is a recordStore with the versions of a cluster.
type memoryStore struct {
	recordStore // nil; for the methods that only export uses
	// interceptWrite, if not nil, runs in place of each conditional write. It may call write at any later time, or never.
	interceptWrite func(key string, write func() error) error

	mutex     sync.Mutex
	records   map[string]records.Record
	lastSlots map[string]wire.Version // of each record's conditional writes
}

func newMemoryCluster(t *testing.T) *testCluster {
	store := &memoryStore{records: map[string]records.Record{}, lastSlots: map[string]wire.Version{}}
	return &testCluster{Cluster: &Cluster{records: store, scanRecords: store.visitRecords}, t: t, memory: store}
}

func (s *memoryStore) visitRecords(_ context.Context, _ Options, visit func(envelope.Plaintext) error) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range s.records {
		err = errors.Join(err, visit(getPlaintext(record)))
	}
	return err
}

func (s *memoryStore) Read(ctx context.Context, key string) (records.Record, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.records[key], ctx.Err()
}

func (s *memoryStore) Replace(_ context.Context, base wire.Version, plaintext envelope.Plaintext) (wire.Version, error) {
	successor := conditional.GetSuccessor(base)
	write := func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.records[plaintext.Key].Version != base {
			return conditional.ErrConflict
		}
		s.records[plaintext.Key], s.lastSlots[plaintext.Key] = records.Record{Version: successor, Plaintext: plaintext}, successor
		return nil
	}
	if s.interceptWrite != nil {
		return successor, s.interceptWrite(plaintext.Key, write)
	}
	return successor, write()
}

func (s *memoryStore) IsSlotUnused(_ context.Context, key string, slot wire.Version) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastSlots[key].Less(slot), nil
}

func (s *memoryStore) Update(ctx context.Context, key string, change func(records.Record) (envelope.Plaintext, error)) (records.Record, error) {
	return updateByReplace(ctx, s, key, change)
}

func updateByReplace(ctx context.Context, s recordStore, key string, change func(records.Record) (envelope.Plaintext, error)) (records.Record, error) {
	for {
		record, err := s.Read(ctx, key)
		if err == nil {
			record.Plaintext, err = change(record)
		}
		if record.Key = key; err == nil {
			record.Version, err = s.Replace(ctx, record.Version, record.Plaintext)
		}
		if !errors.Is(err, conditional.ErrConflict) {
			return record, err
		}
	}
}

// editValue is a client's read and write, with no other write between them. A nil value means an absent or deleted record.
func (s *memoryStore) editValue(key string, isBlind bool, change func(value []byte) []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.records[key]
	next := records.Record{Version: wire.Version{Counter: current.Version.Counter + 1, UnixNano: 1}}
	if !isBlind {
		next.Version, next.Provenance = conditional.GetSuccessor(current.Version), current.Provenance
		s.lastSlots[key] = next.Version
	}
	next.Key, next.Writer, next.Value = key, "clinician", change(current.Value)
	if next.Deleted = next.Value == nil; current.Exists() || !next.Deleted {
		s.records[key] = next
	}
}

// clientEntry is an entry as a client's program sees it.
type clientEntry struct {
	FullURL  string         `json:"fullUrl,omitempty"`
	Resource map[string]any `json:"resource"`
}

func (e clientEntry) getCode() string { return e.Resource["code"].(string) }

func parseEntries(value []byte) []clientEntry {
	var bundle struct{ Entry []clientEntry }
	_ = json.Unmarshal(value, &bundle) // an absent record has no entries
	return bundle.Entry
}

// encodeEntries changes the whitespace, the order of members, the escapes and the notation of numbers.
func encodeEntries(entries []clientEntry, dropsFields bool) []byte {
	for index := range entries {
		if dropsFields {
			entries[index].FullURL = ""
			delete(entries[index].Resource, "meta")
		}
	}
	value, _ := json.MarshalIndent(map[string]any{"resourceType": "Bundle", "entry": entries}, "", "\t")
	return value
}

func newClientEntry(id, code string) clientEntry {
	return clientEntry{Resource: map[string]any{"resourceType": "AllergyIntolerance", "id": id, "code": code}}
}

func formatAllergy(id string, patient int, code string) string {
	return fmt.Sprintf(`{"resourceType":"AllergyIntolerance","id":%q,"patient":{"reference":"Patient/%d"},"code":%q,"note":"<é>","dose":1.0}`, id, patient, code)
}

func getDay(day int) time.Time { return time.Date(2026, time.January, day, 0, 0, 0, 0, time.UTC) }

func addLastUpdated(resource string, day int) string {
	return fmt.Sprintf(`{"meta":{"lastUpdated":%q},%s`, getDay(day).Format(time.RFC3339), resource[1:])
}

// testImport has the arguments of one import.
type testImport struct {
	ImportOptions
	input plan.Options
}

func (c *testCluster) writeLines(lines ...string) []string {
	path := filepath.Join(c.t.TempDir(), "export.ndjson")
	requireNoError(c.t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	requireNoError(c.t, os.Chtimes(path, time.Time{}, time.Now())) // a file system's own clock is too coarse to tell exports apart
	return []string{path}
}

func (c *testCluster) newImport(source string, lines ...string) (next testImport) {
	next.input.Source, next.Concurrency = source, 16
	if len(lines) > 0 {
		next.input.Paths = c.writeLines(lines...)
	}
	next.ExportedAt, next.MaxRemovals = time.Now(), new(int64(patientCount))
	return next
}

// newDatedImport returns an import of north whose only date is the meta.lastUpdated of its one resource.
func (c *testCluster) newDatedImport(resource string, day int) testImport {
	return c.newImport("north", addLastUpdated(resource, day)).omitExportTime()
}

func (i testImport) omitExportTime() testImport {
	i.ExportedAt = time.Time{}
	return i
}

func (i testImport) limitRemovals() testImport {
	i.MaxRemovals = nil
	return i
}

func (c *testCluster) addDeletions(next *testImport, ids ...string) {
	for _, id := range ids {
		line := fmt.Sprintf(`{"resourceType":"Bundle","type":"transaction","entry":[{"request":{"method":"DELETE","url":"AllergyIntolerance/%s"}}]}`, id)
		next.input.DeletedPaths = append(next.input.DeletedPaths, c.writeLines(line)...)
	}
}

func (i testImport) markComplete() testImport {
	i.input.IsComplete = true
	return i
}

func (i testImport) sharePatientIDs() testImport {
	i.SharesPatientIDs = true
	return i
}

func (i testImport) resolveConflicts(resolution merge.Resolution, conflicts ...merge.Conflict) testImport {
	i.Resolutions = map[merge.Conflict]merge.Resolution{}
	for _, conflict := range conflicts {
		i.Resolutions[conflict] = resolution
	}
	return i
}

// runImport returns the conflicts sorted by key and resource.
func (c *testCluster) runImport(ctx context.Context, next testImport) (result ImportResult, conflicts []merge.Conflict, err error) {
	source, err := plan.Load(ctx, next.input)
	if err != nil {
		return result, nil, err
	}
	defer source.Close()
	next.OnConflict = func(conflict merge.Conflict) error {
		conflicts = append(conflicts, conflict)
		return nil
	}
	result, err = c.Import(ctx, source, next.ImportOptions)
	sortConflicts(conflicts)
	return result, conflicts, err
}

func sortConflicts(conflicts []merge.Conflict) {
	slices.SortFunc(conflicts, func(a, b merge.Conflict) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
}

func (c *testCluster) checkConflicts(next testImport, expected ...merge.Reason) []merge.Conflict {
	c.t.Helper()
	_, conflicts, err := c.runImport(c.t.Context(), next)
	if err != nil || !slices.EqualFunc(conflicts, expected, func(conflict merge.Conflict, reason merge.Reason) bool { return conflict.Reason == reason }) {
		c.t.Fatalf("conflicts = %+v, error %v; expected the reasons %q", conflicts, err, expected)
	}
	return conflicts
}

// listCodes returns the sorted codes of the entries of a list.
func (c *testCluster) listCodes(key string) (codes []string) {
	c.t.Helper()
	record, err := c.records.Read(c.t.Context(), key)
	requireNoError(c.t, err)
	for _, entry := range parseEntries(record.Value) {
		codes = append(codes, entry.getCode())
	}
	slices.Sort(codes)
	return codes
}

// checkLists expects the sorted codes of patient 0, 1 and so on, each separated by spaces.
func (c *testCluster) checkLists(expected ...string) {
	c.t.Helper()
	for patient, codes := range expected {
		if actual := strings.Join(c.listCodes(formatKey(patient)), " "); actual != codes {
			c.t.Fatalf("patient %d has %q, expected %q", patient, actual, codes)
		}
	}
}

// replaceCode is a conditional write of patient 0's list by a program that drops fields.
// An empty newCode deletes the entry.
func (c *testCluster) replaceCode(oldCode, newCode string) {
	c.memory.editValue(formatKey(0), false, func(value []byte) []byte {
		entries := parseEntries(value)
		index := slices.IndexFunc(entries, func(entry clientEntry) bool { return entry.getCode() == oldCode })
		if entries[index].Resource["code"] = newCode; newCode == "" {
			entries = slices.Delete(entries, index, index+1)
		}
		return encodeEntries(entries, true)
	})
}
