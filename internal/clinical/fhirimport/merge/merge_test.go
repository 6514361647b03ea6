package merge

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// testList is a record with the ledgers of its sources.
type testList struct {
	version wire.Version
	record  envelope.Plaintext
	ledgers map[string]Ledger
}

func newTestList() *testList { return &testList{ledgers: map[string]Ledger{}} }

func formatResource(id, revision int) string {
	return fmt.Sprintf(`{"resourceType":"Goal","id":"%d","revision":%d}`, id, revision)
}

// newChange returns a deletion if revision is 0.
func newChange(id, revision int) Change {
	entry := fhir.ParseBundle([]byte(`{"resourceType":"Bundle","entry":[{"resource":` + formatResource(id, revision) + `}]}`)).Entries[0]
	if revision == 0 {
		return Change{
			Description: fhir.Description{Name: entry.GetDescription().Name},
			State:       order.SourceState{Presence: order.Deleted},
		}
	}
	return Change{Description: entry.GetDescription(), Text: entry.GetResource(), State: order.SourceState{Presence: order.Present}}
}

// applyChanges also checks that the merge is deterministic, leaves its input unchanged, and is idempotent.
func (l *testList) applyChanges(t *testing.T, source string, changes ...Change) Result {
	t.Helper()
	getInput := func() Input {
		return Input{
			Source: Source{
				Name: source,
			}, Key: "Patient/1/Goal", Version: l.version, Record: l.record, Ledger: l.ledgers[source], Changes: changes,
			GetOtherLedgers: func() map[string]Ledger { return nil },
		}
	}
	original := fmt.Sprint(*l, changes)
	result := ApplyChanges(getInput())
	if fmt.Sprint(*l, changes) != original || !reflect.DeepEqual(result, ApplyChanges(getInput())) {
		t.Fatal("the merge changed its input, or gave two results")
	}
	if l.ledgers[source] = result.Ledger; result.Record != nil {
		l.version, l.record, l.ledgers[source] = l.version.NextSlot(), *result.Record, result.Ledger.CommitIntent()
	}
	if repeated := ApplyChanges(getInput()); repeated.Record != nil ||
		!reflect.DeepEqual(repeated.Ledger.Conflicts, result.Ledger.Conflicts) {
		t.Fatalf(
			"a second merge returned %+v, expected no write and the conflicts %+v",
			repeated,
			result.Ledger.Conflicts,
		)
	}
	return result
}

func TestEveryCombinationOfBaseListAndSource(t *testing.T) {
	const revisionCount = 4
	for combination := range revisionCount * revisionCount * revisionCount {
		base, stored, source := combination%revisionCount, combination/revisionCount%revisionCount, combination/revisionCount/revisionCount
		list := newTestList()
		list.applyChanges(t, "north", newChange(1, base))
		const prefix = `{"note":[1.0, "é"],"resourceType":"Bundle","entry":[{"search":{ },"resource":{"id": "1"}}`
		value := prefix
		if stored != 0 {
			value += `,{"resource":` + formatResource(1, stored) + "}"
		}
		list.version, list.record = wire.Version{
			Counter: 2,
		}, envelope.Plaintext{
			Value:      []byte(value + "]}"),
			Provenance: list.record.Provenance,
		}

		result := list.applyChanges(t, "north", newChange(1, source))
		expected, isConflict := stored, stored != base && source != base && source != stored
		if stored == base {
			expected = source
		}
		value = string(list.record.Value)
		if !strings.HasPrefix(value, prefix) || strings.Count(value, "revision") != min(expected, 1) ||
			expected != 0 &&
				!strings.Contains(
					value,
					formatResource(1, expected),
				) || (len(result.Ledger.Conflicts) > 0) != isConflict {
			t.Errorf(
				"base %d, stored %d, source %d: value %s with conflicts %+v, expected revision %d",
				base,
				stored,
				source,
				value,
				result.Ledger.Conflicts,
				expected,
			)
		}
	}
}

func TestInterleavingOfSourcesMakesNoDifference(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var imports [3][3][]Change
		var order []int
		for source := range imports {
			for index := range imports[source] {
				order = append(order, source)
				for _, id := range random.Perm(4)[:1+random.IntN(4)] {
					imports[source][index] = append(imports[source][index], newChange(id, random.IntN(3)))
				}
			}
		}
		lists := []*testList{newTestList(), newTestList()}
		for _, list := range lists {
			random.Shuffle(len(order), reflect.Swapper(order))
			var importCounts [len(imports)]int
			for _, source := range order {
				list.applyChanges(t, fmt.Sprint(source), imports[source][importCounts[source]]...)
				importCounts[source]++
			}
		}
		if !bytes.Equal(lists[0].record.Value, lists[1].record.Value) {
			t.Fatalf(
				"seed %d: the values are %s and %s, expected equal ones",
				seed,
				lists[0].record.Value,
				lists[1].record.Value,
			)
		}
	}
}

func TestRestoreBeyondTheHistoryIsAConflict(t *testing.T) {
	for _, laterCount := range []int{maxRevisionCount - 1, maxRevisionCount + 2} {
		list := newTestList()
		list.applyChanges(t, "north", newChange(1, 1))
		list.record.Value = append(list.record.Value, ' ') // a conditional edit
		saved := list.record
		for index := range laterCount {
			list.applyChanges(t, "north", newChange(1, 2+index))
		}
		list.record = saved
		if result := list.applyChanges(t, "north", newChange(1, 99)); (len(result.Ledger.Conflicts) == 0) != (laterCount < maxRevisionCount) {
			t.Errorf("after %d later revisions, the conflicts are %+v", laterCount, result.Ledger.Conflicts)
		}
	}
}

func TestProvenanceOfManySourcesFitsTheEnvelope(t *testing.T) {
	list := newTestList()
	for source := range provenance.MaxMarkCount + 2 {
		list.applyChanges(t, fmt.Sprint(source), newChange(1, 1))
	}
	result := list.applyChanges(t, "0", newChange(1, 2))
	if length := len(list.record.Provenance); length > envelope.MaxProvenanceBytes || len(result.EntryChanges) != 1 ||
		result.EntryChanges[0].Action != ActionUpdate {
		t.Errorf(
			"the provenance has %d bytes and the changes are %+v, expected at most %d and one update",
			length,
			result.EntryChanges,
			envelope.MaxProvenanceBytes,
		)
	}
}
