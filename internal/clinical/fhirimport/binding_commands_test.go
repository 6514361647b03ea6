package fhirimport

import (
	"fmt"
	"testing"
)

func TestCommandsConfirmMoveAndUnbindAPatient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r := c.NewCommandRunner()
	r.WriteFile("north", formatPatient(0, "A", 1940), formatAllergy("a", 0, "penicillin"))
	r.WriteFile("south", formatPatient(7, "B", 1990), formatAllergy("b", 7, "latex"))
	for chart := range 3 {
		r.WriteFile(fmt.Sprint("map", chart), "source_id,patient_id", fmt.Sprint("7,", chart))
	}
	const importSouth = "import --source south --complete --exported-at 2026-01-01T00:00:00Z south --patient-map "
	r.CheckCommand("import --source north --complete north", 0, "stored 2")
	r.CheckCommand(importSouth+"map0", 6, "conflict (identity): Patient/0/Patient Patient/7: the chart has or had a person")
	r.CheckCommand(importSouth+"map1", 0, "entries: 2 added")
	c.CheckLists("penicillin", "latex")

	r.CheckCommand(importSouth+"map2 --conflicts moved", 6, "a confirmation moves its entries out of Patient/1")
	r.CheckCommand("import --source south --confirm-identity moved", 1, "only an export can move")
	r.CheckCommand(importSouth+"map2 --confirm-identity moved", 0, "entries: 2 added, 0 updated, 2 removed")
	c.CheckLists("penicillin", "", "latex")

	r.CheckCommand("import unbind 7", 2, "--source is missing")
	r.CheckCommand("import unbind --source west 7", 1, `no source "west"`)
	r.CheckCommand("import unbind --source south 2", 1, `no patient with the ID "2"`)
	r.CheckCommand("import unbind --source south --dry-run 7", 0, "would remove Patient/2/AllergyIntolerance")
	r.CheckCommand("import unbind --source South Patient/7", 0, "2 removed\nstored 2, skipped 0\nrun south-4")
	c.CheckLists("penicillin", "", "")
	r.CheckCommand("import undo south-4", 0, "entries: 2 added")
	c.CheckLists("penicillin", "", "latex")
}
