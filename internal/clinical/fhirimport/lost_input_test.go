package fhirimport

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pickett.example/maskstore/internal/testutil/knownbug"
)

// 0.6 listed-5
func TestFileBelowItsSizeInTheManifestIsRefused(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	latex, soy := formatAllergy("a", 0, "latex")+"\n", formatAllergy("b", 0, "soy")+"\n"
	newImport := func(text string) testImport {
		const format = `{"transactionTime":"2026-01-01T00:00:00Z","output":[{"url":"allergies.ndjson","fileSize":%d}]}`
		directory := t.TempDir()
		manifestPath := filepath.Join(directory, "manifest.json")
		requireNoError(t, os.WriteFile(filepath.Join(directory, "allergies.ndjson"), []byte(text), 0o600))
		requireNoError(t, os.WriteFile(manifestPath, fmt.Appendf(nil, format, len(latex+soy)), 0o600))
		next := c.newImport("north").markComplete()
		requireNoError(t, ApplyManifest(manifestPath, &next.input, &next.ImportOptions))
		return next
	}
	c.checkRefusal(newImport(latex), "fileSize")
	for _, text := range []string{latex + soy, "\ufeff" + latex + "\r\n" + soy} {
		c.checkConflicts(newImport(text))
		c.CheckLists("latex soy")
	}
}

// 0.6 listed-5: the source may as well have had only the file of latex.
func TestKnownBugLostFileWithoutAManifestIsNotNoticed(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "0.6 listed-5", `patient 0 has "latex", expected "latex soy"`, func(t *testing.T) {
		c := newMemoryCluster(t)
		paths := append(c.writeLines(formatAllergy("a", 0, "latex")), c.writeLines(formatAllergy("b", 0, "soy"))...)
		next := c.newImport("north").markComplete()
		next.input.Paths = paths[:1]
		c.checkListsUnlessReported(next, "latex soy")
	})
}
