package durability

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestBlindWriteHidesADeletionOnlyInAClusterOfTheFirstRelease(t *testing.T) {
	runForEachRelease(t, allReleases, func(t *testing.T, r release) {
		f, _ := unpackRelease(t, r)
		requireNoError(t, f.Start(f.ctx))
		f.finishUpgrade()
		client := f.openClient(f.ClientConfigPath())
		defer client.Close()
		for patient, entries := range map[string]string{"empty": "", "edited": `,"entry":[{"resource":{"id":"x"}}]`} {
			key, path := "Patient/"+patient+"/AllergyIntolerance", filepath.Join(t.TempDir(), "export.ndjson")
			_, err := client.Put(f.ctx, key, []byte(`{"resourceType":"Bundle"`+entries+`}`))
			requireNoError(t, err)
			line := `{"resourceType":"AllergyIntolerance","id":"` + patient + `","patient":{"reference":"Patient/` + patient + `"}}`
			requireNoError(t, os.WriteFile(path, []byte(line), 0o600))
			expected := "entries: 1 added"
			if r.name == "0.1.0" {
				expected = "conflict (unknown-history): " + key
			}
			output, err := f.newCommand("import", "--source", patient, "--shared-patient-ids", "--allow-gap", path).CombinedOutput()
			if !bytes.Contains(output, []byte(expected)) {
				t.Errorf("import printed %q, error %v; expected %q", output, err, expected)
			}
		}
	})
}
