package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const importedListKey = "Patient/1/AllergyIntolerance"

// importingHosts are the administrator, and the workstation ward-7 at the site of the source north.
type importingHosts struct {
	t                  *testing.T
	admin, workstation commandLine
}

func startImportingHosts(t *testing.T) importingHosts {
	c, _ := startArchivedCluster(t)
	directory := filepath.Join(t.TempDir(), "host")
	c.cli.requireExit(0, "bundle", "client", "--id", "ward-7", "--site", c.Servers[0].Site, "--dir", directory)
	return importingHosts{t, c.cli, commandLine{t, filepath.Join(directory, "client.toml")}}
}

// importAllergy imports a complete export with one allergy of the source's patient with patientID, which it maps to chart 1.
func (h importingHosts) importAllergy(cli commandLine, expectedExitCode int, patientID, code string) {
	h.t.Helper()
	const format = `{"resourceType":"AllergyIntolerance","id":"a%s","patient":{"reference":"Patient/%[1]s"},"code":{"text":%q}}`
	mapPath, exportPath := filepath.Join(h.t.TempDir(), "map.csv"), filepath.Join(h.t.TempDir(), "export.ndjson")
	requireNoError(h.t, os.WriteFile(mapPath, []byte("source_id,patient_id\n"+patientID+",1\n"), 0o600))
	requireNoError(h.t, os.WriteFile(exportPath, fmt.Appendf(nil, format, patientID, code), 0o600))
	cli.requireExit(expectedExitCode, "import", "--source", "north", "--complete", "--max-removals", "9",
		"--exported-at", time.Now().Format(time.RFC3339Nano), "--patient-map", mapPath, exportPath)
}

func (h importingHosts) editList() {
	h.admin.requireExitWithInput(0, strings.NewReader(`[{"op":"add","path":"/language","value":"en"}]`), "patch", importedListKey)
}

// revertWorkstation expects conflicts, because the workstation has written import's own records.
func (h importingHosts) revertWorkstation(since time.Time) {
	h.t.Helper()
	h.admin.requireExit(0, "cert", "revoke", "ward-7")
	output := h.admin.requireExit(6, "revert", "--client", "ward-7", "--since", since.Format(time.RFC3339Nano)).stdout
	for line := range strings.Lines(output) {
		if strings.HasPrefix(line, "maskstore/import/") && !strings.Contains(line, "conflict") {
			h.t.Errorf("revert printed %q, expected a conflict", line)
		}
	}
}

func (h importingHosts) checkList(expected, unexpected string) {
	h.t.Helper()
	list := h.admin.run(nil, "get", "--allow-incomplete", importedListKey).stdout
	if !strings.Contains(list, expected) || strings.Contains(list, unexpected) {
		h.t.Errorf("the list is %q, expected %s without %s", list, expected, unexpected)
	}
}

// 0.6 review-5
func TestRevertOfAnImportingHostKeepsTheBindings(t *testing.T) {
	h, since := startImportingHosts(t), time.Now()
	h.importAllergy(h.workstation, 0, "7", "latex")
	h.editList()
	h.revertWorkstation(since)
	h.importAllergy(h.admin, 6, "8", "egg")
	if conflicts := h.admin.run(nil, "import", "conflicts").stdout; !strings.Contains(conflicts, "identity") {
		t.Errorf("the conflicts are %q, expected one of identity", conflicts)
	}
}

// 0.6 user-1
func TestImportCorrectsAForgedEntryThatRevertHasLeft(t *testing.T) {
	h := startImportingHosts(t)
	h.importAllergy(h.admin, 0, "7", "penicillin")
	since := time.Now()
	h.importAllergy(h.workstation, 0, "7", "forged")
	h.editList()
	h.revertWorkstation(since)
	h.importAllergy(h.admin, 0, "7", "penicillin")
	h.checkList("penicillin", "forged")
}
