package fhirimport

import (
	"math"
	"path"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
)

// typeSet has a bit for each of blockedCharts.types. An export with more types shares the bits, which only adds gaps.
type typeSet uint64

const (
	typeBitCount         = 64
	allTypes     typeSet = math.MaxUint64
)

// blockedCharts are the charts that one command may not change, and the types of the changes that it has skipped.
// A wrong patient map can block millions, so each takes only a few integers. It is safe for concurrent use.
type blockedCharts struct {
	types []string // of the export; sorted

	mutex      sync.Mutex
	charts     map[uint64]typeSet             // by the hash of the ID; the changes that may concern any patient of the chart
	patients   map[fhir.SourcePatient]typeSet // the changes that concern only one patient
	hasSkipped bool                           // any of these sets is not empty
	// isBound has each blocked patient, and is true if that is bound to the chart that it claims.
	isBound map[fhir.SourcePatient]bool
}

func newBlockedCharts(types []string) *blockedCharts {
	return &blockedCharts{
		types: types, charts: map[uint64]typeSet{}, patients: map[fhir.SourcePatient]typeSet{}, isBound: map[fhir.SourcePatient]bool{},
	}
}

func (b *blockedCharts) addPatient(patient fhir.SourcePatient, isBound bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isBound[patient] = isBound
}

// HasPatients implements plan.BlockedLists.
func (b *blockedCharts) HasPatients() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.isBound) > 0
}

// FindPatient implements plan.BlockedLists.
func (b *blockedCharts) FindPatient(patient fhir.SourcePatient) (isBlocked, isBound bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isBound, isBlocked = b.isBound[patient]
	return isBlocked, isBound
}

// addCharts blocks the charts with chartIDs, which miss changes of skippedTypes.
func (b *blockedCharts) addCharts(chartIDs []string, skippedTypes typeSet) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, chartID := range chartIDs {
		b.charts[xxh3.HashString(chartID)] |= skippedTypes
	}
	b.hasSkipped = b.hasSkipped || skippedTypes != 0
}

func (b *blockedCharts) hasChart(chartID string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_, isBlocked := b.charts[xxh3.HashString(chartID)]
	return isBlocked
}

// HasList implements plan.BlockedLists.
func (b *blockedCharts) HasList(key string) bool { return b.hasChart(chart.ParsePatientID(key)) }

// SkipChange implements plan.BlockedLists.
func (b *blockedCharts) SkipChange(key string, patient fhir.SourcePatient) {
	index, _ := slices.BinarySearch(b.types, path.Base(key))
	skippedTypes := typeSet(1) << (index % typeBitCount)
	if patient == 0 {
		b.addCharts([]string{chart.ParsePatientID(key)}, skippedTypes)
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.patients[patient] |= skippedTypes
	b.hasSkipped = true
}

// listSkippedTypes returns the sorted types of which a patient of the charts with chartIDs may miss a change.
func (b *blockedCharts) listSkippedTypes(patient fhir.SourcePatient, chartIDs []string) (types []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	skippedTypes := b.patients[patient]
	for _, chartID := range chartIDs {
		skippedTypes |= b.charts[xxh3.HashString(chartID)]
	}
	for index, resourceType := range b.types {
		// No export is complete for Medication. A list whose copy differs from the source's has its own conflict.
		if skippedTypes&(1<<(index%typeBitCount)) != 0 && resourceType != "Medication" {
			types = append(types, resourceType)
		}
	}
	return types
}
