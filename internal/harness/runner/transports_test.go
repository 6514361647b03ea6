package runner

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func requireBothTransports(t *testing.T, r *report.Report) {
	t.Helper()
	if r.Requests.Datagram == 0 || r.Requests.TLS == 0 {
		t.Errorf("requests are %+v, expected some on each transport", r.Requests)
	}
}

// These faults affect every server at once, so the transport must mask them without help from the quorums.
func TestPacketFaultsAreMasked(t *testing.T) {
	t.Parallel()
	overrides := []string{"duration=3s", "workloads.0.clients=8", "clients.tls_only=0.5", "workloads.0.rate=200"}
	for index, kind := range []string{"duplicate", "reorder", "loss"} {
		overrides = append(overrides, fmt.Sprintf(`faults.%d={kind=%q, target="all", at="%ds", duration="900ms"}`, index, kind, index))
	}
	r := runScenario(t, "open-loop", overrides...)
	requirePass(t, r)
	requireBothTransports(t, r)
}

func TestWorkstations(t *testing.T) {
	t.Parallel()
	options := newOptions(t)
	options.ClientConfigPath = clustertest.Start(t, devcluster.Options{PartitionCount: 64}).ClientConfigPath()
	runWithOverride := func(t *testing.T, options Options, override string) *report.Report {
		r, err := Run(t.Context(), loadScenario(t, "open-loop", "duration=1s", "workloads.0.clients=8", "workloads.0.rate=100", override), options)
		if err != nil {
			t.Fatal(err)
		}
		t.Log(r.FormatHeadline(), r.Requests, r.ErrorSamples)
		requirePass(t, r)
		return r
	}
	for name, override := range map[string]string{
		"firewall":         "clients.udp_blocked=0.5",
		"blocked":          `faults.0={kind="block-udp", target="all", at="300ms"}`,
		"blocked requests": `faults.0={kind="block-udp-requests", target="all", at="300ms"}`,
		"blocked replies":  `faults.0={kind="block-udp-replies", target="all", at="300ms"}`,
		"small MTU":        `faults.0={kind="block-udp", above_bytes=600, target="all", at="300ms"}`,
	} {
		t.Run("fall back to TLS/"+name, func(t *testing.T) { requireBothTransports(t, runWithOverride(t, options, override)) })
	}
	t.Run("restart from their directories", func(t *testing.T) {
		options.ClientDirectory = t.TempDir()
		certificates := map[string]bool{}
		addCertificates := func() {
			for index := range 8 {
				certificate, err := os.ReadFile(filepath.Join(options.ClientDirectory, fmt.Sprint("workstation-", index), "client.crt"))
				if err != nil {
					t.Fatal(err)
				}
				certificates[string(certificate)] = true
			}
		}
		if err := Enroll(t.Context(), loadScenario(t, "open-loop", "workloads.0.clients=8"), options, Machine{Count: 1}); err != nil {
			t.Fatal(err)
		}
		addCertificates()
		r := runWithOverride(t, options, `faults.0={kind="restart-clients", duration="800ms"}`)
		if addCertificates(); len(certificates) != 8 || r.Requests.Datagram == 0 {
			t.Errorf("%d certificates were issued and requests are %+v, expected 8 and some datagrams", len(certificates), r.Requests)
		}
	})
}
