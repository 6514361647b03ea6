package durability

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pickett.example/maskstore"
)

// This file opens what release 0.6.0 was the first to store: request tables, archives, erasures, tokens and fleet records.

func startReleaseWithArchive(t *testing.T, r release) (f *fixture, root string) {
	f, root = unpackRelease(t, r)
	for _, server := range f.Servers {
		if recordCount, incompleteCount := f.startServer(server); recordCount < len(f.expected) || incompleteCount > 0 {
			t.Fatalf("%s has %d records and %d incomplete partitions, expected at least %d and 0",
				server.ID, recordCount, incompleteCount, len(f.expected))
		}
	}
	requireNoError(t, errors.Join(f.Start(f.ctx), f.WaitUntilActive(f.ctx)))
	return f, root
}

// requireOutput runs an administrator's command, and fails unless that succeeds and prints expected.
func (f *fixture) requireOutput(expected string, arguments ...string) {
	f.t.Helper()
	if output, err := f.newCommand(arguments...).CombinedOutput(); err != nil || !strings.Contains(string(output), expected) {
		f.t.Errorf("%q printed %q with error %v, expected %q", arguments, output, err, expected)
	}
}

func readText(t *testing.T, pathElements ...string) string {
	return strings.TrimSpace(string(readFile(t, filepath.Join(pathElements...))))
}

func TestReleasedRecordsTokensAndHistoryOpenWhole(t *testing.T) {
	runForEachRelease(t, releasesWithArchives, testReleasedRecordsTokensAndHistoryOpenWhole)
}

func testReleasedRecordsTokensAndHistoryOpenWhole(t *testing.T, r release) {
	f, root := startReleaseWithArchive(t, r)
	f.requireReleasedRecords(filepath.Join(root, "bundles", "ward", "client.toml"))
	for name, isAccepted := range map[string]bool{"scoped": true, "revoked": false} {
		if body := f.fetchURL(f.GatewayURL()+"/v1/records/edited", readText(t, root, "tokens", name)); (body == "second") != isAccepted {
			t.Errorf("the token %q reads %q, expected access: %t", name, body, isAccepted)
		}
	}
	for _, listing := range []struct{ command, row string }{{"audit", `admin +read +edited`}, {"changes", `gateway +write +edited`}} {
		// The time before the archive's first start is a gap, so the command fails.
		clientID, _, _ := strings.Cut(listing.row, " ")
		output, _ := f.newCommand(listing.command, "--client", clientID, "--since", "2020-01-01T00:00:00Z").Output()
		if !regexp.MustCompile(listing.row).Match(output) {
			t.Errorf("%s printed %q, expected the released row %q", listing.command, output, listing.row)
		}
	}
	f.requireOutput("first", "get", "edited", "--version", readText(t, root, "versions", "first"))
	if output, err := f.newCommand("get", "erased", "--version", readText(t, root, "versions", "erased")).Output(); err == nil {
		t.Errorf("the erased version reads as %q", output)
	}

	client := f.openClient(f.ClientConfigPath())
	defer client.Close()
	version, err := maskstore.ParseVersion(readText(t, root, "versions", "second"))
	requireNoError(t, err)
	_, err = client.PutIf(f.ctx, "edited", version, []byte("third"))
	requireNoError(t, err)
	f.requireOutput("Records written: 0.", "fleet", "publish")

	f.runCommand("import", "convert")
	// The first publication after the upgrade moves the three hosts' updates to reserved records.
	f.finishUpgrade()
	f.requireOutput("Records written: 3.", "fleet", "publish")
	f.requireOutput("Records written: 0.", "fleet", "publish")
}

func TestReleasedChartsKeepTheirIDsAndLedgers(t *testing.T) {
	runForEachRelease(t, releasesWithArchives, testReleasedChartsKeepTheirIDsAndLedgers)
}

func testReleasedChartsKeepTheirIDsAndLedgers(t *testing.T, r release) {
	f, root := startReleaseWithArchive(t, r)
	token, err := f.ReadGatewayToken()
	requireNoError(t, err)
	served := regexp.MustCompile(`/fhir/(AllergyIntolerance/[^"]+)".*?"text":"(\w+)"`).FindAllStringSubmatch(readText(t, root, "allergy-search.json"), -1)
	if len(served) != 2 {
		t.Fatalf("the released search has the resources %q, expected two", served)
	}
	for _, match := range served {
		if body := f.fetchURL(f.GatewayURL()+"/fhir/"+match[1], token); !strings.Contains(body, match[2]) {
			t.Errorf("%s is %q, expected the allergy to %s", match[1], body, match[2])
		}
	}
	f.requireOutput("", "import", "undo", "north-2")
	get := []string{"get"}
	if r.name == "0.6.0" { // Its ledger does not show whether an operator has accepted a gap.
		f.requireRefusal("no export covers it", "get", "Patient/42/MedicationRequest")
		get = append(get, "--allow-incomplete")
	}
	f.requireOutput(readText(t, root, "prescriptions-before-import.json"), append(get, "Patient/42/MedicationRequest")...)
	manifest := filepath.Join(root, "exports", "incremental", "manifest.json")
	f.requireOutput("run north-", "import", "--source", "north", "--shared-patient-ids", "--manifest", manifest)
	f.requireOutput("shellfish", append(get, "Patient/42/AllergyIntolerance")...)
}

func TestReleasedListOfErasuresOpensWhole(t *testing.T) {
	runForEachRelease(t, releasesWithArchives, testReleasedListOfErasuresOpensWhole)
}

func testReleasedListOfErasuresOpensWhole(t *testing.T, r release) {
	f, root := startReleaseWithArchive(t, r)
	requireNoError(t, os.Remove(filepath.Join(f.Directory, "admin", "erasures.json"))) // The cluster's own list must suffice.
	f.requireReleasedErasures()
	f.requireOutput("", "restore", filepath.Join(root, "records.backup"))
	f.requireReleasedErasures()
	for _, key := range []string{"erased", "Patient/erased/note"} {
		f.requireRefusal("not found", "get", key)
	}
}

func (f *fixture) requireReleasedErasures() {
	f.t.Helper()
	// The exit code depends on whether the archive has confirmed the list yet.
	output, _ := f.newCommand("erase", "status").CombinedOutput()
	if !regexp.MustCompile(`patient +"erased".*\n *key +"erased"`).Match(output) {
		f.t.Errorf("erase status printed %q, expected the erased patient and key", output)
	}
}
