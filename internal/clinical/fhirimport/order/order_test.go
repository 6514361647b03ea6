package order

import (
	"testing"
	"time"
)

// newExport returns the export with sequence, which is dated on datedDay and whose files were written on modifiedDay.
func newExport(sequence, datedDay, modifiedDay int64) Export {
	day := (24 * time.Hour).Microseconds()
	return Export{Sequence: sequence, Time: datedDay * day, ModifiedAt: modifiedDay * day}
}

func TestRepeatedExportDoesNotOverrideARival(t *testing.T) {
	repeated := newExport(2, 5, 10)
	for name, test := range map[string]struct {
		rival    Export
		expected Order
	}{
		"older in every respect": {newExport(1, 4, 9), Newer},
		"imported later":         {newExport(3, 4, 9), Unordered},
		"dated later":            {newExport(1, 6, 9), Unordered},
		"modified later":         {newExport(1, 4, 11), Unordered},
	} {
		known := SourceState{Presence: Moved, Export: repeated.AddRival(test.rival)}
		if order := repeated.OrderResource(0, known, Export{}); order != test.expected {
			t.Errorf("with a rival that is %s, the order is %d, expected %d", name, order, test.expected)
		}
	}
}

func TestResumedExportIsNotSkippedAsItsOwnRival(t *testing.T) {
	resumed, misdated := newExport(1, 6, 6), newExport(2, 8, 5)
	for _, export := range []Export{misdated, misdated.AddRival(resumed)} {
		if order := resumed.OrderResource(0, SourceState{Presence: Present, Export: export}, Export{}); order != Unordered {
			t.Errorf("the order against %+v is %d, expected %d", export, order, Unordered)
		}
	}
}

func TestExportWithLaterResourcesIsNewerForAnUnchangedOne(t *testing.T) {
	known := SourceState{Presence: Present, UpdatedAt: 2, Export: Export{Sequence: 1, MinTime: 3}}
	for minTime, expected := range map[int64]Order{2: Unordered, 3: Unordered, 4: Newer} {
		if order := (Export{Sequence: 2, MinTime: minTime}).OrderResource(2, known, Export{}); order != expected {
			t.Errorf("with MinTime %d, the order is %d, expected %d", minTime, order, expected)
		}
	}
}
