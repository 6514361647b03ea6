package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pickett.example/maskstore"
)

// The marks that close a chart are no edits, so only a client's own list needs a review.
func TestMoveOutOfAClosedChartNamesOnlyEditedLists(t *testing.T) {
	c, _ := startArchivedCluster(t)
	c.importFixedPerson("soy", "2024-01-01T00:00:00Z")
	c.cli.putValue("Patient/1/Goal", `{"resourceType":"Bundle","type":"collection"}`)
	c.cli.requireExit(0, "close-chart", "1", "--yes")

	directory := t.TempDir()
	exportPath, mapPath := filepath.Join(directory, "export.ndjson"), filepath.Join(directory, "map.csv")
	conflictsPath := filepath.Join(directory, "conflicts.jsonl")
	requireNoError(t, os.WriteFile(exportPath, []byte(fixedPersonExport), 0o600))
	requireNoError(t, os.WriteFile(mapPath, []byte("source_id,patient_id\n1,2\n"), 0o600))
	arguments := []string{
		"import", "--source", "north", "--complete", "--exported-at", "2024-01-02T00:00:00Z", "--patient-map", mapPath, exportPath,
	}
	c.cli.requireExit(6, append(arguments, "--conflicts", conflictsPath)...)
	arguments = append(arguments, "--confirm-identity", conflictsPath)
	requireSubstrings(t, c.cli.requireExit(1, arguments...).stderr, "edited 1 lists", "Patient/1/Goal;")
	c.cli.requireExit(0, append(arguments, "--reviewed-chart", "1")...)

	requireSubstrings(t, c.cli.requireExit(0, "get", "--allow-incomplete", "Patient/2/AllergyIntolerance").stdout, "soy")
	if _, err := c.client.Get(t.Context(), "Patient/1/AllergyIntolerance"); !errors.Is(err, maskstore.ErrClosed) {
		t.Errorf("error = %v, expected ErrClosed", err)
	}
}
