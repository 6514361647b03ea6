package fhirimport

import (
	"fmt"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

func formatLabelledAllergy(meta, code string) string {
	return fmt.Sprintf(`{"resourceType":"AllergyIntolerance","id":"a","meta":{%s},"patient":{"reference":"Patient/0"},"code":%q}`, meta, code)
}

// newClusterWithNote imports an allergy with baseMeta, and appends a note with labels as an update of the FHIR API does.
func newClusterWithNote(t *testing.T, baseMeta, labels string) *testCluster {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatLabelledAllergy(baseMeta, "latex")))
	c.replaceText(baseMeta+"}", labels+`,"lastUpdated":"2026-02-01T00:00:00.000Z"},"note":[{"text":"rash"}]`)
	return c
}

const nextLabelledMeta = `"versionId":"8","lastUpdated":"2025-12-02T09:00:00+01:00","source":"#2"`

// s3client-7
func TestAppendedNoteMergesWithTheSourcesNewLabels(t *testing.T) {
	t.Parallel()
	for _, version := range []string{
		``,
		`"versionId":"7",`,
		`"lastUpdated":"2025-12-01T08:00:00Z",`,
		`"versionId":"7","lastUpdated":"2025-12-01T08:00:00.120+00:00",`,
		`"lastUpdated":"2025-12-01T08:00:00.12+01:00","versionId":"7",`,
		`"versionId":"7","lastUpdated":"2025-07-01T08:00:00.123450+02:00",`,
	} {
		c := newClusterWithNote(t, version+`"source":"#1"`, `"source":"#1"`)
		c.checkConflicts(c.newImport("north", formatLabelledAllergy(nextLabelledMeta, "soy")))
		c.CheckLists("soy")
		if list := string(c.Memory.Records[formatKey(0)].Value); !strings.Contains(list, "rash") || !strings.Contains(list, "#2") {
			t.Errorf("after %s, the list is %s, expected the note and the label #2", version, list)
		}
		c.checkUndo("north-2", 0)
		c.CheckLists("latex")
		if list := string(c.Memory.Records[formatKey(0)].Value); !strings.Contains(list, "rash") {
			t.Errorf("after the undo, the list is %s, expected the note", list)
		}
	}
}

// s3client-7
func TestClientsLabelConflictsWithTheSourcesNewLabels(t *testing.T) {
	t.Parallel()
	const tag = `"tag":[{"code":"a"}]`
	for _, labels := range []string{`"source":"#3",` + tag, `"source":"#1"`, `"source":"#1","security":[{"code":"R"}],` + tag} {
		c := newClusterWithNote(t, `"versionId":"7","lastUpdated":"2025-12-01T08:00:00Z","source":"#1",`+tag, labels)
		c.checkConflicts(c.newImport("north", formatLabelledAllergy(nextLabelledMeta, "soy")), merge.ReasonBothChanged)
		c.CheckLists("latex")
	}
}

// s3client-7: the update has removed the versionId, which the ledger has only if it is a number.
func TestKnownBugNoteConflictsWithNewLabelsAfterAnOpaqueVersionID(t *testing.T) {
	t.Parallel()
	c := newClusterWithNote(t, `"versionId":"c0ffee","source":"#1"`, `"source":"#1"`)
	knownbug.ExpectFailure(t, "s3client-7", "both-changed", func(t *testing.T) {
		_, conflicts, err := c.runImport(t.Context(), c.newImport("north", formatLabelledAllergy(nextLabelledMeta, "soy")))
		if err != nil || len(conflicts) > 0 {
			t.Errorf("the conflicts are %v, error %v; expected none", conflicts, err)
		}
	})
}
