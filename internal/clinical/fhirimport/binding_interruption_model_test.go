package fhirimport

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// This file biases bindingModel toward changes of bindings, and toward commands that follow an interrupted one.

// dismissUnfinishedRuns returns next with a KeepStored for each unfinished run of its source.
func (c *testCluster) dismissUnfinishedRuns(next testImport) testImport {
	resolutions := map[merge.Conflict]merge.Resolution{}
	maps.Copy(resolutions, next.Resolutions)
	_ = c.VisitConflicts(c.t.Context(), next.Options, next.input.Source, func(_ string, conflict merge.Conflict) error {
		if conflict.Reason == merge.ReasonUnfinishedRun {
			resolutions[conflict] = merge.KeepStored
		}
		return nil
	}) // a source that is not registered has no runs
	next.Resolutions = resolutions
	return next
}

// repeatKilledCommand runs the source's last killed command again, whatever has happened since.
func (m *bindingModel) repeatKilledCommand(source *bindingSource) {
	command := source.killedCommand
	source.killedCommand = nil
	source.forgetImports() // the command may be an undo
	m.runCommand(source, "repetition", command)
}

func (m *bindingModel) runBiasedStep(source *bindingSource) {
	switch choice := m.random.IntN(16); {
	case choice < 4 && source.killedCommand != nil:
		m.repeatKilledCommand(source)
	case choice < 5:
		if m.random.IntN(2) == 0 {
			slices.Reverse(source.charts)
		} else {
			m.drawPatientMap(source)
		}
		m.confirmIdentities(source)
	case choice < 8:
		m.undoRecentRun(source)
	case choice < 9:
		m.unbindPatient(source, m.random.IntN(patientsPerSource))
	case choice < 10:
		m.restoreBackup(source)
	case choice < 11:
		m.resolveOpenConflicts(source)
	case choice < 13:
		m.importExport(source, "dismissal", m.dismissUnfinishedRuns(m.createExport(source, true)))
	default:
		m.runFaultyStep(source)
	}
}

func runBiasedModel(c *testCluster, random *rand.Rand, counts map[string]int) {
	m := newBindingModel(c.t, random, true, counts)
	m.sources = m.sources[:1+random.IntN(2)]
	lacksResources := random.IntN(2) == 0
	for _, source := range m.sources {
		source.patients[0].lacksResource = lacksResources
		m.importExport(source, "import", m.createExport(source, true))
	}
	m.killPeriod = 2
	for range bindingStepCount {
		source := m.sources[random.IntN(len(m.sources))]
		if lacksResources && random.IntN(5) == 0 {
			m.retirePatient(source)
		}
		m.runBiasedStep(source)
		m.checkCharts()
	}
	m.checkRecovery()
}

// checkRecovery expects that the documented remedies let each source import again.
func (m *bindingModel) checkRecovery() {
	m.killPeriod = math.MaxInt
	stoppedSources := slices.Clone(m.sources)
	for attempt := 0; len(stoppedSources) > 0; attempt++ {
		if attempt == 3 {
			m.t.Fatalf("source %s refuses imports after %d attempts, expected a remedy", stoppedSources[0].name, attempt)
		}
		if attempt == 2 {
			m.unbindOtherSources(stoppedSources[0])
		}
		stoppedSources = slices.DeleteFunc(stoppedSources, m.recoverSource)
	}
}

// unbindOtherSources is the remedy if another source has taken a chart to which an undo of source returns a patient.
func (m *bindingModel) unbindOtherSources(source *bindingSource) {
	for _, other := range m.sources {
		for id := 0; id < patientsPerSource && other != source; id++ {
			m.unbindPatient(other, id)
		}
	}
}

// recoverSource reports whether source has imported a complete export.
func (m *bindingModel) recoverSource(source *bindingSource) bool {
	defer m.checkCharts()
	for _, conflict := range m.listOpenConflicts(source.name) {
		switch getCause(conflict) {
		case causeInterruptedUndo:
			source.forgetImports()
			m.runCommand(source, "undo", func() (ImportResult, error) { return m.undoRun(conflict.Resource) })
		case causeRestoredLedger:
			m.runImportCommand(source, "resolution", m.newImport(source.name).resolveConflicts(merge.KeepStored, conflict))
		}
		m.checkCharts()
	}
	source.forgetImports()
	source.patients[1].isRetired = false // now the export has a Patient
	next := m.dismissUnfinishedRuns(m.createExport(source, true))
	return m.runImportCommand(source, "dismissal", m.addCurrentMap(source, next))
}

func TestNoInterruptedCommandMixesTwoPersons(t *testing.T) {
	slowtest.SkipIfShort(t)

	t.Parallel()
	counts := map[string]int{}
	runSeeds(t, func(c *testCluster, random *rand.Rand) { runBiasedModel(c, random, counts) })
	checkStepCounts(t, counts, "kills", "undos", "repetitions", "dismissals", "confirmations", "unbindings")
}

func TestRestoreDuringAKilledSwapMixesNoPersons(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	// Import refuses the swap of the first seed. In the others, a restore overlaps an interrupted change of bindings.
	for _, seed := range []uint64{1003313, 88, 93, 120, 142} {
		runBiasedModel(newMemoryCluster(t), rand.New(rand.NewPCG(seed, 0)), counts)
	}
	if counts["overlapping restores"] == 0 {
		t.Errorf("the step counts are %v, expected a restore that overlaps a change of bindings", counts)
	}

	c := newInterruptedUnbinding(t)
	_, err := c.Restore(t.Context(), newChartOfA(t).beginBackup().Finish(), backup.RestoreOptions{Overwrite: true})
	if !errors.Is(err, errRestoreOverlaps) {
		t.Errorf("error = %v, expected %v", err, errRestoreOverlaps)
	}
}
