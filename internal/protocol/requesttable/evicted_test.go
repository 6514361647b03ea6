package requesttable

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func (t *Table) findAnyOutcome(id uint64, now time.Time) (Outcome, bool) {
	if entry, isFound := t.FindEntry(id); isFound {
		return entry.Outcome, true
	}
	return t.Evicted.FindOutcome(id, now)
}

func TestOutcomeOfAnUnanchoredRequestOutlastsItsEntry(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 1)), startTime
	var added []Entry
	var encoded []byte
	for range 1000 {
		now = now.Add(time.Duration(random.IntN(8000)) * time.Millisecond)
		original := bytes.Clone(encoded)
		table, err := Decode(encoded)
		entry := NewEntry(random.Uint64(), now, Outcome(random.IntN(3)), wire.Version{})
		entry.IsAnchored = random.IntN(4) == 0
		added = append(added, entry)
		table.Entries = append(table.Entries, entry)
		table.EvictEntries(now, 1+random.IntN(8))
		if err != nil || !bytes.Equal(encoded, original) {
			t.Fatalf("Decode returned %v, or EvictEntries modified its input", err)
		}
		for _, entry := range added {
			age := computeAge(entry.UnixSeconds, now)
			if outcome, isFound := table.findAnyOutcome(entry.ID, now); !entry.IsAnchored && age <= Retention && (!isFound || outcome != entry.Outcome) {
				t.Fatalf("%+v has the outcome %d after %v; found: %t", entry, outcome, age, isFound)
			}
			// startTime also finds the expired groups that remain in the table.
			if _, isFound := table.Evicted.FindOutcome(entry.ID, startTime); isFound && (entry.IsAnchored || age > Retention+time.Minute) {
				t.Fatalf("%+v still occupies the table after %v", entry, age)
			}
		}
		encoded = table.Encode()
	}
}

func TestRepeatedRestoreKeepsEveryRequest(t *testing.T) {
	const requestCount = 3 * MaxEntryCount
	exported, restored := makeTable(requestCount, 0), Table{}
	exported.EvictEntries(startTime, MaxEntryCount)
	for range 2 {
		restored.AddUnknownRequests(exported.ListRequests(), wire.Version{Counter: 1}, startTime)
		restored.EvictEntries(startTime, MaxEntryCount)
	}
	for index := range uint64(requestCount) {
		if outcome, isFound := restored.findAnyOutcome(index+1, startTime.Add(Retention)); !isFound || outcome != Unknown {
			t.Fatalf("request %d has the outcome %d, expected %d; found: %t", index+1, outcome, Unknown, isFound)
		}
	}
	if actual, expected := restored.CountRetainedRequests(startTime), exported.CountRetainedRequests(startTime); actual != expected {
		t.Errorf("the restored table retains %d requests, expected %d", actual, expected)
	}
}

func TestOversizedMergeMakesEveryOutcomeUnknownForOneRetention(t *testing.T) {
	forged := makeTable(MaxRetainedCount, time.Second)
	var merged, restored Table
	merged.Evicted.MergeEntries(forged.Entries, startTime)
	restored.AddUnknownRequests(merged.ListRequests(), wire.Version{Counter: 1}, startTime)
	for _, table := range []Table{merged, restored} {
		for age, expected := range map[time.Duration]bool{0: true, Retention: true, Retention + time.Minute: false} {
			if outcome, isFound := table.Evicted.FindOutcome(1<<63, startTime.Add(age)); isFound != expected || outcome != Unknown {
				t.Errorf("FindOutcome returned %d and %t after %v, expected %d and %t", outcome, isFound, age, Unknown, expected)
			}
		}
	}
}
