package e2e

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"
)

// revert-of-a-chart
func TestRevertJoinsNoPatientWithAnotherPersonsList(t *testing.T) {
	c, f := startArchivedCluster(t)
	formatPatient := func(name string, birthYear int) string {
		return fmt.Sprintf(`{"resourceType":"Bundle","entry":[{"resource":{"resourceType":"Patient","name":[{"family":%q}],"birthDate":"%d"}}]}`, name, birthYear)
	}
	const conditions = `{"resourceType":"Bundle","entry":[{"resource":{"resourceType":"Condition","id":"asthma"}}]}`
	bundleDirectory := filepath.Join(t.TempDir(), "stolen")
	c.cli.requireExit(0, "bundle", "client", "--id", "stolen", "--site", f.cluster.Servers[0].Site, "--dir", bundleDirectory)
	thief := commandLine{t, filepath.Join(bundleDirectory, "client.toml")}
	for _, chartID := range []string{"reused", "forged", "edited"} {
		c.cli.putValue("Patient/"+chartID+"/Condition", conditions)
		c.cli.putValue("Patient/"+chartID+"/Patient", formatPatient("Adams", 1940))
	}
	f.readWholeHistory("Patient/edited/Patient")
	since := time.Now().Format(time.RFC3339Nano)
	for _, chartID := range []string{"reused", "forged", "edited"} {
		thief.requireExit(0, "delete", "Patient/"+chartID+"/Condition")
	}
	thief.putCorrection("Patient/forged/Patient", formatPatient("Baker", 1990))
	c.cli.putCorrection("Patient/reused/Patient", formatPatient("Clark", 1970))
	c.cli.putValue("Patient/edited/Patient", formatPatient("Adams", 1940)+" ")
	f.readWholeHistory("Patient/edited/Patient")
	c.cli.requireExit(0, "cert", "revoke", "stolen")

	requireSubstrings(t, c.cli.requireExit(6, "revert", "--client", "stolen", "--since", since).stdout, "has named another person")
	c.cli.requireExit(3, "get", "Patient/reused/Condition")
	c.cli.requireValue("Patient/edited/Condition", conditions)
	c.cli.requireValue("Patient/forged/Condition", conditions)
	c.cli.requireValue("Patient/forged/Patient", formatPatient("Adams", 1940))
	if entries := f.readWholeHistory("Patient/forged/Patient").Entries; len(entries) != 4 || entries[1].Content != "deletion" {
		t.Errorf("the history is %+v, expected a deletion between the thief's Patient and the restored one", entries)
	}
	requireSubstrings(t, c.cli.requireExit(6, "revert", "--client", "stolen", "--since", since).stdout, "already reverted")
}
