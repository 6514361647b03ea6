package fhirimport

import (
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// erasure-model-3
func TestRestoredBindingAddsNoEntryToAnotherPersonsList(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		source, earlierImport string
		keepsStored           bool
	}{
		"another source":         {source: "south"},
		"the same source":        {source: "north"},
		"second restored source": {source: "south", earlierImport: "east map=5:0 5=A 5:nut complete"},
		"after --keep-stored":    {source: "south", keepsStored: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := &historyRunner{testCluster: newNamedChartOfA(t), imports: map[string]testImport{}}
			if test.earlierImport != "" {
				r.runImportCommand(test.earlierImport)
			}
			if test.keepsStored { // An edited Patient gets the restore's own mark.
				r.Memory.EditValue(patientKey, false, func(value []byte) []byte { return append(value, ' ') })
			}
			saved := r.beginBackup().Finish()
			requireNoError(t, r.unbindUnderLock())
			if test.earlierImport != "" {
				_, _, err := r.parseCommand("east", []string{"unbind", "5"})(ImportOptions{})
				requireNoError(t, err)
			}
			r.runImportCommand(test.source + " map=9:0 9=C 9:egg complete confirm=dry-run")
			r.losePersonRecords(formatShardKey("east", plan.GetPatientShard(fhir.HashPatientID("5"))))
			r.restoreUnlessOtherPerson(saved)
			if test.keepsStored {
				_, err := r.Restore(t.Context(), saved, backup.RestoreOptions{KeepsStored: true, Prefixes: []string{"Patient/0/"}})
				requireNoError(t, err)
			}
			r.dropAbsentShards()
			for range 2 {
				r.runImportCommand("north map=0:0 0=A 0:latex complete")
				if test.earlierImport != "" {
					r.runImportCommand(test.earlierImport)
				}
				r.CheckLists("egg")
			}
			isIdentity := func(conflict merge.Conflict) bool { return conflict.Reason == identityReason }
			if conflicts := r.listOpenConflicts("north"); !slices.ContainsFunc(conflicts, isIdentity) {
				t.Errorf("conflicts = %v, expected one with the reason %s", conflicts, identityReason)
			}
			if test.source == "south" && test.earlierImport == "" {
				// The operator repeats the commands that have followed the backup.
				isOther := func(conflict merge.Conflict) bool { return conflict.Reason != merge.ReasonRestored }
				restored := slices.DeleteFunc(r.listOpenConflicts("north"), isOther)
				r.checkError(r.parseImport("north", []string{"map=0:0"}).resolveConflicts(merge.KeepStored, restored...), nil)
				requireNoError(t, r.unbindUnderLock())
				r.runImportCommand("south map=9:0 9=C 9:egg complete confirm=dry-run")
				r.checkCodes(patientKey, "C")
				r.CheckLists("egg")
			}
		})
	}
}

// restored-member: the next person's Patient survives, and the chart's shard does not.
func TestRestoredBindingAddsNothingBesideAnotherPersonsPatient(t *testing.T) {
	t.Parallel()
	const north, south, east = "north map=0:0 0=A 0:latex complete", "south map=9:0 9=C 9:egg complete", "east map=5:0 5=A complete"
	for name, test := range map[string]struct {
		beforeBackup, next string
		afterRestore       []string
	}{
		"former source first":       {"", south, []string{north, south, north}},
		"present source first":      {"", south, []string{south, north}},
		"source with both patients": {east, "east map=9:0 9=C 9:egg complete", []string{north}},
		"one source":                {"", "north map=9:0 9=C 9:egg complete", []string{north}},
	} {
		t.Run(name, func(t *testing.T) {
			r := &historyRunner{testCluster: newNamedChartOfA(t), imports: map[string]testImport{}}
			if test.beforeBackup != "" {
				r.runImportCommand(test.beforeBackup)
			}
			saved := r.beginBackup().Finish()
			requireNoError(t, r.unbindUnderLock())
			if test.beforeBackup != "" {
				_, _, err := r.parseCommand("east", []string{"unbind", "5"})(ImportOptions{})
				requireNoError(t, err)
			}
			r.runImportCommand(test.next + " confirm=dry-run")
			for key := range r.Memory.Records {
				if isChartShardKey(key) || strings.HasPrefix(key, formatShardPrefix("north")) {
					r.loseRecords(key)
				}
			}
			r.restoreUnlessOtherPerson(saved)
			r.dropAbsentShards()
			for _, command := range test.afterRestore {
				r.runImportCommand(command)
				r.checkCodes(patientKey, "C")
				r.CheckLists("egg")
			}
		})
	}
}

// runImportCommand takes a source's name and the words of parseImport.
func (r *historyRunner) runImportCommand(command string) {
	words := strings.Fields(command)
	_, err := r.importUnderLock(r.parseImport(words[0], words[1:]))
	requireNoError(r.t, err)
}
