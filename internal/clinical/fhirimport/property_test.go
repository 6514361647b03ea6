package fhirimport

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

var (
	seedCount = flag.Uint64("seeds", 60, "number of seeds of each property test")
	firstSeed = flag.Uint64("first-seed", 0, "first seed of each property test")
)

const modelPatientCount = 3

// modelSource is a hospital's system. Sources use the same ids, and each version of a resource has its own code.
type modelSource struct {
	name        string
	isDated     bool // its resources have meta.lastUpdated
	isExact     bool // its imports have an export time
	isAbandoned bool // its last export was not imported to the end
	day         int
	resources   map[string]modelResource
	conflicts   []merge.Conflict // reported by its last complete import and since
	idCount     int
	deletedIDs  []string // on this day
}

type modelResource struct{ patient, day int }

func newModelSource(name string, random *rand.Rand) *modelSource {
	return &modelSource{
		name:      name,
		isDated:   random.IntN(2) == 0,
		isExact:   random.IntN(2) == 0,
		resources: map[string]modelResource{},
	}
}

func (s *modelSource) formatCode(id string) string {
	return fmt.Sprintf("%s/%s@%d", s.name, id, s.resources[id].day)
}

// advanceDay creates a resource, and changes others. None returns to an earlier patient.
func (s *modelSource) advanceDay(random *rand.Rand) {
	s.day, s.deletedIDs = s.day+1, nil
	for _, id := range slices.Sorted(maps.Keys(s.resources)) {
		switch patient := s.resources[id].patient; random.IntN(7) {
		case 0:
			s.resources[id] = modelResource{patient, s.day}
		case 1:
			s.resources[id] = modelResource{min(patient+1, modelPatientCount-1), s.day}
		case 2:
			delete(s.resources, id)
			s.deletedIDs = append(s.deletedIDs, id)
		}
	}
	for range 1 + random.IntN(2) {
		s.idCount++
		s.resources[fmt.Sprint(s.idCount)] = modelResource{random.IntN(modelPatientCount), s.day}
	}
}

// exportResources returns a complete export, or the changes of the last day.
func (s *modelSource) exportResources(c *testCluster, isComplete bool) testImport {
	var lines []string
	for id, resource := range s.resources {
		line := formatAllergy(id, resource.patient, s.formatCode(id))
		if s.isDated {
			line = addLastUpdated(line, resource.day)
		}
		if isComplete || resource.day == s.day {
			lines = append(lines, line)
		}
	}
	next := c.newImport(s.name, lines...).sharePatientIDs()
	if next.input.IsComplete = isComplete; !isComplete {
		c.addDeletions(&next, s.deletedIDs...)
	}
	if s.isExact {
		next.ExportedAt = getDay(s.day)
	} else if s.isDated {
		next = next.omitExportTime()
	}
	return next
}

func (s *modelSource) ListCodes(patient int) (codes []string) {
	for id, resource := range s.resources {
		if resource.patient == patient {
			codes = append(codes, s.formatCode(id))
		}
	}
	slices.Sort(codes)
	return codes
}

func runSeeds(t *testing.T, run func(*testCluster, *rand.Rand)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		if !t.Run(
			fmt.Sprint("seed=", seed),
			func(t *testing.T) { run(newMemoryCluster(t), rand.New(rand.NewPCG(seed, 0))) },
		) {
			return
		}
	}
}

func TestOrderOfImportsMakesNoDifference(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, func(c *testCluster, random *rand.Rand) {
		source := newModelSource("north", random)
		source.isExact = source.isExact || !source.isDated
		var imports []testImport
		for range 4 {
			source.advanceDay(random)
			imports = append(imports, source.exportResources(c, random.IntN(2) == 0))
		}
		imports = append(imports, imports[random.IntN(len(imports))])
		hasConflict := map[string]bool{}
		for _, index := range random.Perm(len(imports)) {
			_, conflicts, err := c.runImport(c.t.Context(), imports[index])
			c.t.Logf("export %d, complete %t: conflicts %+v", index, imports[index].input.IsComplete, conflicts)
			if err != nil || source.isExact && len(conflicts) > 0 {
				c.t.Fatalf("error = %v, expected none and no conflict", err)
			}
			for _, conflict := range conflicts {
				if conflict.Reason != merge.ReasonUnknownOrder { // meta.lastUpdated cannot order every removal
					c.t.Fatalf("unexpected conflict %+v", conflict)
				}
				hasConflict[conflict.Key+strings.Replace(conflict.Resource, "AllergyIntolerance", source.name, 1)] = true
			}
		}
		for patient := range modelPatientCount {
			isReported := func(code string) bool { return hasConflict[formatKey(patient)+getResourceName(code)] }
			actual, expected := slices.DeleteFunc(
				c.ListCodes(formatKey(patient)),
				isReported,
			), slices.DeleteFunc(
				source.ListCodes(patient),
				isReported,
			)
			if !slices.Equal(actual, expected) {
				c.t.Errorf("patient %d has %q, expected %q of %+v", patient, actual, expected, source)
			}
		}
	})
}

// faultModel interrupts imports, and lets a clinician edit the lists between their writes.
type faultModel struct {
	*testCluster
	hasBlindWrites, dropsFields bool
	editInterval                int // the mean number of writes between two edits

	mutex               sync.Mutex
	random              *rand.Rand
	remainingWriteCount int          // before the import is killed
	delayedWrite        func() error // of a killed import, which another proposer may complete
	editCount           int
	// clinicianCodes has, by patient and by the part of a code before '@', the clinician's last code, or "" after a deletion.
	clinicianCodes [modelPatientCount]map[string]string
}

func newFaultModel(c *testCluster, random *rand.Rand) *faultModel {
	m := &faultModel{
		testCluster:    c,
		random:         random,
		hasBlindWrites: random.IntN(2) == 0,
		dropsFields:    random.IntN(2) == 0,
		editInterval:   6,
	}
	c.t.Logf("hasBlindWrites = %t, dropsFields = %t", m.hasBlindWrites, m.dropsFields)
	for patient := range modelPatientCount {
		m.clinicianCodes[patient] = map[string]string{}
	}
	c.Memory.InterceptWrite = m.InterceptWrite
	return m
}

func (m *faultModel) InterceptWrite(_ string, write func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.delayedWrite != nil && m.random.IntN(4) == 0 {
		_, m.delayedWrite = m.delayedWrite(), nil
	}
	if m.random.IntN(m.editInterval) == 0 {
		patient := m.random.IntN(modelPatientCount)
		m.Memory.EditValue(
			formatKey(patient),
			m.hasBlindWrites && m.random.IntN(2) == 0,
			func(value []byte) []byte { return m.editList(patient, value) },
		)
	}
	if m.remainingWriteCount--; m.remainingWriteCount > 0 {
		return write()
	} else if m.remainingWriteCount == 0 && m.random.IntN(2) == 0 {
		m.delayedWrite = write
	}
	return errKilled
}

func getResourceName(code string) string { return strings.Split(code, "@")[0] }

func (m *faultModel) editList(patient int, value []byte) []byte {
	m.editCount++
	entries, codes := parseEntries(value), m.clinicianCodes[patient]
	switch action, index := m.random.IntN(10), m.random.IntN(max(1, len(entries))); {
	case action < 4 || len(entries) == 0:
		id := fmt.Sprint("clinician-", m.editCount)
		entries, codes[id] = append(entries, newClientEntry(id, id)), id
	case action < 7:
		code := entries[index].GetCode() + "@edited"
		entries[index].Resource["code"], codes[getResourceName(code)] = code, code
	case action < 9:
		codes[getResourceName(entries[index].GetCode())] = ""
		entries = slices.Delete(entries, index, index+1)
	default:
		for _, entry := range entries {
			codes[getResourceName(entry.GetCode())] = ""
		}
		return nil
	}
	return encodeEntries(entries, m.dropsFields)
}

// checkList expects the clinician's version of each resource that the clinician changed, and otherwise that of source.
func (m *faultModel) checkList(patient int, source *modelSource) {
	expected, actual := map[string]string{}, map[string]string{}
	for _, code := range source.ListCodes(patient) {
		expected[getResourceName(code)] = code
	}
	maps.Copy(expected, m.clinicianCodes[patient])
	for _, code := range m.ListCodes(formatKey(patient)) {
		if _, ok := expected[getResourceName(code)]; ok || strings.HasPrefix(code, source.name) {
			actual[getResourceName(code)] += code // a duplicate matches nothing
		}
	}
	for _, conflict := range source.conflicts {
		name := strings.Replace(conflict.Resource, "AllergyIntolerance", source.name, 1)
		if _, isEdited := m.clinicianCodes[patient][name]; conflict.Key != formatKey(patient) || isEdited {
			continue
		}
		// Only a blind write can hide whether the write of a killed import took effect. The import must then say so.
		if !m.hasBlindWrites || conflict.Reason != merge.ReasonUnknownHistory {
			m.t.Fatalf("day %d of %s: unexpected conflict %+v", source.day, source.name, conflict)
		}
		delete(expected, name)
		delete(actual, name)
	}
	if maps.DeleteFunc(expected, func(_, code string) bool { return code == "" }); !maps.Equal(actual, expected) {
		m.t.Fatalf("day %d of %s: patient %d has %q, expected %q", source.day, source.name, patient, actual, expected)
	}
}

func TestKilledImportsBesideEditsLoseNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, func(c *testCluster, random *rand.Rand) {
		m := newFaultModel(c, random)
		sources := []*modelSource{newModelSource("north", random), newModelSource("south", random)}
		for range 6 {
			source := sources[random.IntN(len(sources))]
			source.advanceDay(random)
			next := source.exportResources(c, source.isAbandoned || random.IntN(2) == 0)
			next.Concurrency = 1 // so that the seed determines the order of the writes
			for source.isAbandoned = true; source.isAbandoned && random.IntN(6) > 0; {
				m.remainingWriteCount = 1 + random.IntN(20)
				_, conflicts, err := c.runImport(c.t.Context(), next)
				if source.isAbandoned = errors.Is(err, errKilled); !source.isAbandoned {
					requireNoError(c.t, err)
					if next.input.IsComplete {
						source.conflicts = nil
					}
					source.conflicts = append(source.conflicts, conflicts...)
					for patient := range modelPatientCount {
						m.checkList(patient, source)
					}
				}
			}
		}
	})
}
