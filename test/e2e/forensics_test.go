package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/forensics"
)

func decodeOutput[T any](t *testing.T, output result) (decoded T) {
	t.Helper()
	requireNoError(t, json.Unmarshal([]byte(output.stdout), &decoded))
	return decoded
}

// listRows returns "client action key" for each row of a command's report, sorted and without repetitions.
func listRows(admin commandLine, arguments ...string) (rows []string) {
	admin.t.Helper()
	for _, row := range decodeOutput[forensics.Report](admin.t, admin.requireExit(0, append(arguments, "--json")...)).Rows {
		if row.Client == "framed" && row.Action == forensics.ActionUnconfirmedRead {
			continue // The liars have reported it while a correct member was slow.
		}
		rows = append(rows, fmt.Sprint(row.Client, " ", row.Action, " ", row.Key))
	}
	slices.Sort(rows)
	return slices.Compact(rows)
}

func requireRows(t *testing.T, actual []string, expected ...string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("the rows are %q, expected %q", actual, expected)
	}
}

func TestStolenWorkstationIsListedAndReverted(t *testing.T) {
	f := startHistoryCluster(t, 10)
	admin, clinician := commandLine{t, f.cluster.AdminConfigPath()}, commandLine{t, f.cluster.ClientConfigPath()}
	bundleDirectory := filepath.Join(t.TempDir(), "stolen")
	admin.requireExit(0, "bundle", "client", "--id", "stolen", "--site", f.cluster.Servers[4].Site, "--dir", bundleDirectory)
	thief := commandLine{t, filepath.Join(bundleDirectory, "client.toml")}
	for _, key := range []string{"edited", "deleted", "edited-last", "edited-first", "edited-earlier"} {
		clinician.putValue(key, "original")
	}
	var readKeys []string
	for patientID := range 5 {
		readKeys = append(readKeys, fmt.Sprintf("Patient/%d/Condition", patientID))
		clinician.putValue(readKeys[patientID], "asthma")
	}
	waitUntil(t, "the archives cover all reads", func() bool {
		return admin.run(nil, "audit", "--client", "stolen", "--since", "1s").exitCode == 0
	})
	earlierSince := time.Now().Format(time.RFC3339Nano)
	thief.putValue("edited-earlier", "wrong already")
	f.waitUntilCovered()
	since := time.Now().Format(time.RFC3339Nano)

	for _, key := range readKeys {
		thief.requireValue(key, "asthma")
	}
	requireRows(t, listRows(admin, "audit", "--client", "stolen", "--since", since),
		"stolen read "+readKeys[0], "stolen read "+readKeys[1], "stolen read "+readKeys[2], "stolen read "+readKeys[3], "stolen read "+readKeys[4])
	clinician.requireExit(3, "get", "Patient/3/AllergyIntolerance")
	requireRows(t, listRows(admin, "audit", "--patient", "3", "--since", since),
		"admin read Patient/3/Condition", "client read Patient/3/AllergyIntolerance", "stolen read Patient/3/Condition")

	// 0.6 user-14
	clinician.putValue("Patient/7/note", "confidential")
	thief.requireValue("Patient/7/note", "confidential")
	if rows := listRows(admin, "audit", "--patient", "7", "--all-keys", "--since", since); !slices.Contains(rows, "stolen read Patient/7/note") {
		t.Errorf("the rows are %q, expected the read of the note", rows)
	}

	clinician.putValue("edited-last", "the clinician's")
	for _, key := range []string{"edited", "edited", "edited-last", "edited-first", "edited-earlier", "overwritten"} {
		thief.putValue(key, "wrong")
	}
	thief.requireExit(0, "delete", "deleted")
	thief.requireExit(0, "put", "--if-absent", "--allow-empty", "created", "--actor", "client")
	clinician.putValue("edited-first", "the clinician's")
	requireRows(t, listRows(admin, "changes", "--client", "stolen", "--since", since), "stolen write created", "stolen write deleted",
		"stolen write edited", "stolen write edited-earlier", "stolen write edited-first", "stolen write edited-last", "stolen write overwritten")

	clinician.requireExit(1, "changes", "--client", "stolen", "--since", since)
	for command, misspelledID := range map[string]string{"audit": "stolem", "changes": "Stolen", "revert": "stolen-1"} {
		requireSubstrings(t, admin.requireExit(1, command, "--client", misspelledID, "--since", since).stderr, "no issued certificate")
	}
	admin.requireExit(2, "changes", "--client", "stolen", "--since", "yesterday")
	requireSubstrings(t, admin.requireExit(6, "changes", "--client", "stolen", "--since", "240h").stdout, "Gap: ")
	requireSubstrings(t, admin.requireExit(1, "revert", "--client", "stolen", "--since", since).stderr, "cert revoke stolen")
	expected := map[string]forensics.Outcome{
		"created": forensics.OutcomeDeleted, "deleted": forensics.OutcomeRestored, "edited": forensics.OutcomeRestored,
		"edited-last": forensics.OutcomeRestored, "edited-earlier": forensics.OutcomeRestored,
		"edited-first": forensics.OutcomeConflict, "overwritten": forensics.OutcomeConflict,
	}
	runRevert := func(arguments ...string) {
		t.Helper()
		output, actual := admin.requireExit(6, append([]string{"revert", "--client", "stolen", "--json"}, arguments...)...), map[string]forensics.Outcome{}
		for _, record := range decodeOutput[forensics.RevertReport](t, output).Records {
			actual[record.Key] = record.Outcome
			if record.Outcome != expected[record.Key] {
				t.Errorf("the outcome of %q is %q (%s), expected %q", record.Key, record.Outcome, record.Detail, expected[record.Key])
			}
		}
		if !maps.Equal(actual, expected) {
			t.Fatalf("revert %q has the outcomes %v, expected %v", arguments, actual, expected)
		}
	}
	runRevert("--since", since, "--dry-run")
	clinician.requireValue("edited", "wrong")

	admin.requireExit(0, "cert", "revoke", "stolen")
	runRevert("--since", since)
	for key, value := range map[string]string{
		"edited": "original", "deleted": "original", "edited-last": "the clinician's", "edited-first": "the clinician's",
	} {
		clinician.requireValue(key, value)
	}
	if _, err := f.client.Get(t.Context(), "created"); !errors.Is(err, maskstore.ErrNotFound) {
		t.Errorf("the record that the thief created reads with %v, expected %v", err, maskstore.ErrNotFound)
	}

	// A repetition keeps a later edit. An earlier --since shows that one restored value was the thief's too.
	clinician.putValue("edited", "after the revert")
	for key, outcome := range expected {
		if outcome != forensics.OutcomeConflict && key != "edited-earlier" {
			expected[key] = forensics.OutcomeAlreadyReverted
		}
	}
	expected["edited-earlier"] = forensics.OutcomeConflict
	runRevert("--since", earlierSince)
	clinician.requireValue("edited", "after the revert")
}

// 0.6 user-14
func TestAuditAddsNoReadToAChartThatDoesNotExist(t *testing.T) {
	c, f := startArchivedCluster(t)
	since := time.Now().Format(time.RFC3339Nano)
	commandLine{t, f.cluster.ClientConfigPath()}.requireExit(3, "get", "Patient/1/Condition")
	listReaders := func(patientID string) (clientIDs []string) {
		for _, row := range decodeOutput[forensics.Report](t, c.cli.run(nil, "audit", "--patient", patientID, "--all-keys", "--since", since, "--json")).Rows {
			clientIDs = append(clientIDs, row.Client)
		}
		return clientIDs
	}
	waitUntil(t, "the audit lists the read", func() bool { return len(listReaders("1")) > 0 })
	listReaders("2")
	f.putArchivedValue("marker", "follows the audit's reads")
	if clientIDs := listReaders("1"); slices.Contains(clientIDs, "admin") {
		t.Errorf("the readers are %q, expected no administrator", clientIDs)
	}
}
