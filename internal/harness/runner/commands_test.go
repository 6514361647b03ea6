package runner

import (
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/harness/report"
)

// runReducedContract runs a contract scenario with 11 servers, which lets one of them be quarantined.
func runReducedContract(t *testing.T, name string, overrides ...string) *report.Report {
	reductions := []string{"cluster.servers=11", "cluster.sites=11", "preload=none", "workloads.0.clients=24",
		"workloads.0.rate=200", "workloads.1.clients=2"}
	return runScenario(t, name, append(reductions, overrides...)...)
}

func TestQuarantineFailsOnlyTheSitesWorkstations(t *testing.T) {
	t.Parallel()
	r := runReducedContract(t, "contract-quarantine", "duration=12s", "timeout=3s", "faults.0.at=0s", "faults.1.at=1s")
	requirePass(t, r)
	if !slices.ContainsFunc(r.Notes, func(note string) bool { return strings.HasPrefix(note, "revoked clients") }) {
		t.Errorf("notes are %q, expected the count of the revoked clients' operations", r.Notes)
	}
}

func TestKeyActivationUnderLoad(t *testing.T) {
	t.Parallel()
	requirePass(t, runReducedContract(t, "contract-key-activate", "duration=7s", "faults.0.at=4s",
		`faults.1={kind="admin-command", command="maskstore key add"}`))
}

func TestCertificateRenewalUnderLoad(t *testing.T) {
	t.Parallel()
	const waitForReload = `until grep -q "certificate reloaded" $SERVER_IDS/server.log; do sleep 0.1; done`
	requirePass(t, runReducedContract(t, "contract-renew", "duration=6s", "faults.0.at=500ms",
		`faults.1={kind="server-command", sites=[3], command='`+waitForReload+`'}`))
}

func TestFailedAndUnfinishedCommandsFailTheRun(t *testing.T) {
	t.Parallel()
	for command, expected := range map[string]string{"echo refused; false": "refused", "exec sleep 60": "outlasted"} {
		r := runScenario(t, "open-loop", "duration=1s", "workloads.0.clients=1", "workloads.0.rate=50",
			`faults.0={kind="agent-command", command="`+command+`"}`)
		if len(r.Problems) != 1 || !strings.Contains(r.Problems[0], expected) {
			t.Errorf("problems of %q are %q, expected one with %q", command, r.Problems, expected)
		}
	}
}

func TestWorkstationsStartWithAndWithoutCookies(t *testing.T) {
	t.Parallel()
	for name, needsCookies := range map[string]bool{"contract-start": false, "contract-start-no-cookies": true} {
		r := runReducedContract(t, name, "duration=3s", "faults.0.duration=1s")
		requirePass(t, r)
		if r.Series[0].Reads.Count > 0 || (r.Requests.Dials >= uint64(r.ClientCount)) != needsCookies {
			t.Errorf("%s: %d reads arrived before the start, and %d clients dialed %d times",
				name, r.Series[0].Reads.Count, r.ClientCount, r.Requests.Dials)
		}
	}
}
