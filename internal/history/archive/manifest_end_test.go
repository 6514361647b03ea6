package archive

import (
	"os"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

// An interrupted append cannot explain these zeros, because they begin before the last record.
func TestZerosAtTheEndOfTheManifestDeleteNoTable(t *testing.T) {
	knownbug.ExpectFailure(t, "s2access-2", `opening returned <nil>, expected a refusal`, func(t *testing.T) {
		f := newManifestFixture(t)
		damaged := slices.Clone(f.manifest)
		clear(damaged[f.lastRecordOffset-10:])
		f.check(os.WriteFile(f.manifestPath, damaged, 0o600))
		f.expectRefusal("zeros in the last two records")
	})
}
