package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/forensics"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

var archiveSharePattern = regexp.MustCompile(`(?m)^maskstore_repair_archive_share_ratio (.*)$`)

// waitUntilEveryArchiveCovers asks each archive alone, because the others would hide its gap.
func (f historyFixture) waitUntilEveryArchiveCovers() {
	admin, err := config.LoadClient(f.cluster.AdminConfigPath())
	requireNoError(f, err)
	archives, _ := openProtocolClient(f.T, f.cluster.AdminConfigPath()).coordinator.GetAgentClient()
	for _, agent := range admin.RepairAgents {
		waitUntil(f.T, agent.ID+" covers the present", func() bool {
			query, _ := json.Marshal(history.ActivityQuery{Subjects: []history.Subject{{Index: history.ReadsByClient}}, Since: time.Now()})
			body, err := archives.SendRequest(f.Context(), agent, http.MethodPost, history.ActivityPath, query)
			var activity history.Activity
			return err == nil && json.Unmarshal(body, &activity) == nil &&
				slices.ContainsFunc(activity.Ranges, func(coverage history.RangeCoverage) bool { return coverage.IsCurrent })
		})
	}
}

// startDividedArchives returns a cluster whose four archives each follow about half of the records.
func startDividedArchives(t *testing.T) historyFixture {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{RepairAgentCount: 4, ArchiveCount: 4})
	f := historyFixture{T: t, cluster: cluster}
	f.client = f.openClient()
	// The archives' periodic tasks divide the records too, but a new archive that knows the others needs no handover.
	time.Sleep(time.Second)
	for _, process := range cluster.RepairAgents {
		configuration, err := config.LoadRepair(process.ConfigPath)
		requireNoError(t, err)
		requireNoError(t, errors.Join(process.Kill(), os.RemoveAll(configuration.ArchiveDirectory), process.Start()))
	}
	requireNoError(t, cluster.WaitUntilActive(t.Context()))
	waitUntil(t, "each record has exactly two archives", func() bool {
		var shares []float64
		for _, process := range cluster.RepairAgents {
			requireNoError(t, process.WaitUntilReady(t.Context()))
			share, err := strconv.ParseFloat(archiveSharePattern.FindStringSubmatch(readMetrics(t, process))[1], 64)
			requireNoError(t, err)
			shares = append(shares, share)
		}
		return slices.Min(shares) > 0 && shares[0]+shares[1]+shares[2]+shares[3] == 2
	})
	f.waitUntilEveryArchiveCovers()
	return f
}

func TestInvestigationsAndErasureSpanTheDividedArchives(t *testing.T) {
	f := startDividedArchives(t)
	admin, agents := commandLine{t, f.cluster.AdminConfigPath()}, f.cluster.RepairAgents
	bundleDirectory := filepath.Join(t.TempDir(), "stolen")
	admin.requireExit(0, "bundle", "client", "--id", "stolen", "--site", f.cluster.Servers[4].Site, "--dir", bundleDirectory)
	configuration, err := maskstore.LoadConfig(filepath.Join(bundleDirectory, "client.toml"))
	requireNoError(t, err)
	thief, err := maskstore.Open(t.Context(), configuration)
	requireNoError(t, err)
	defer thief.Close()

	originals, since := map[string]maskstore.Version{}, time.Now().Format(time.RFC3339Nano)
	var expectedReads, expectedWrites []string
	for index := range 32 {
		key := fmt.Sprintf("Patient/%02d/note", index)
		originals[key], err = f.client.Put(t.Context(), key, []byte("original"))
		requireNoError(t, err)
		_, err = thief.Update(t.Context(), key, func([]byte, bool) ([]byte, error) { return []byte("wrong"), nil })
		requireNoError(t, err)
		expectedReads = append(expectedReads, "stolen read "+key)
		expectedWrites = append(expectedWrites, "stolen write "+key)
	}
	listChanges := []string{"changes", "--client", "stolen", "--since", since}
	requireRows(t, listRows(admin, listChanges...), expectedWrites...)

	admin.requireExit(0, "cert", "revoke", "stolen")

	// With two archives lost, some records have none.
	requireNoError(t, errors.Join(agents[0].Stop(), agents[1].Stop()))
	requireSubstrings(t, admin.requireExit(6, listChanges...).stdout, "Gap: ")
	requireNoError(t, errors.Join(agents[0].Start(), agents[0].WaitUntilReady(t.Context())))

	// One archive and one server stay down.
	requireNoError(t, f.cluster.Servers[3].Kill())
	waitUntil(t, "the three archives cover all records", func() bool { return admin.run(nil, listChanges...).exitCode == 0 })
	requireRows(t, listRows(admin, listChanges...), expectedWrites...)
	waitUntil(t, "the audit has no gap beside the dead server", func() bool {
		return admin.run(nil, "audit", "--patient", "07", "--since", "1s").exitCode == 0
	})
	reads := decodeOutput[forensics.Report](t, admin.run(nil, "audit", "--client", "stolen", "--since", since, "--json")).Rows
	for _, expected := range expectedReads {
		if !slices.ContainsFunc(reads, func(row forensics.Row) bool { return fmt.Sprint(row.Client, " ", row.Action, " ", row.Key) == expected }) {
			t.Errorf("the audit lacks %q", expected)
		}
	}
	admin.requireExit(0, "revert", "--client", "stolen", "--since", since)
	for key := range originals {
		if record, err := f.client.Get(t.Context(), key); err != nil || string(record.Value) != "original" {
			t.Errorf("%s has %q with error %v after the revert, expected the original", key, record.Value, err)
		}
	}

	requireNoError(t, errors.Join(agents[1].Start(), f.cluster.Servers[3].Start(), f.cluster.WaitUntilActive(t.Context())))
	requireNoError(t, agents[1].WaitUntilReady(t.Context()))
	admin.requireExit(0, "erase", "--patient", "00", "--patient", "01", "--patient", "02", "--patient", "03", "--yes")
	for key, version := range originals {
		record, err := f.client.GetVersion(t.Context(), key, version)
		if isErased := key < "Patient/04"; isErased != errors.Is(err, maskstore.ErrVersionNotKept) || isErased == (string(record.Value) == "original") {
			t.Errorf("the first version of %s is %q with error %v, and isErased is %t", key, record.Value, err, isErased)
		}
	}
}
