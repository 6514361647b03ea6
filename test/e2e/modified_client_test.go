package e2e

import (
	"crypto/sha256"
	"path/filepath"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/forensics"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/hostupdate"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/testutil/knownbug"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// startModifiedClient returns a cluster with b=1, and a workstation with the ID "stolen" that sends its own requests.
func startModifiedClient(t *testing.T) (cluster *devcluster.Cluster, thief protocolClient, thiefConfigPath string) {
	cluster = clustertest.Start(t, devcluster.Options{Faults: new(1), PartitionCount: 1, RepairAgentCount: 1, ArchiveCount: 1})
	directory := filepath.Join(t.TempDir(), "stolen")
	commandLine{t, cluster.AdminConfigPath()}.requireExit(0, "bundle", "client", "--id", "stolen", "--site", cluster.Servers[0].Site, "--dir", directory)
	thiefConfigPath = filepath.Join(directory, "client.toml")
	return cluster, openProtocolClient(t, thiefConfigPath), thiefConfigPath
}

// 0.6 listed-14
func TestClientCannotOverwriteTheFleetUpdateOfAnotherHost(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster, thief, _ := startModifiedClient(t)
	commandLine{t, cluster.AdminConfigPath()}.requireExit(0, "fleet", "publish")
	admin := openProtocolClient(t, cluster.AdminConfigPath())
	key := envelope.ReserveHostKey(hostupdate.FormatKey(openProtocolClient(t, cluster.ClientConfigPath()).coordinator.Identity()))
	record, prepared := thief.keyring.GetRecordID(key), admin.prepareBallot(key)
	if prepared.Base.Version.IsZero() {
		t.Fatalf("fleet publish has not written %s", key)
	}
	value := []byte("no update")
	version := wire.Version{RecordBallot: prepared.Ballot, Counter: prepared.Base.Version.Counter + 1, Digest: sha256.Sum256(value)}
	_, storeErr := thief.coordinator.Store(t.Context(), record, register.StoreOptions{Version: version, Value: value})
	current, err := admin.coordinator.Read(t.Context(), record, register.ReadOptions{})
	requireNoError(t, err)
	if storeErr == nil || current.Version.Digest != prepared.Base.Version.Digest {
		t.Errorf("Store returned %v and the version is %v, expected a refusal and %v", storeErr, current.Version, prepared.Base.Version)
	}
}

// What remains of 0.6 listed-14.
func TestAuditListsAReadFromASingleServer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "listed-14", "expected one for the read from a single server", func(t *testing.T) {
		cluster, thief, thiefConfigPath := startModifiedClient(t)
		admin := commandLine{t, cluster.AdminConfigPath()}
		admin.putValue("single", "asthma")
		admin.putValue("quorum", "asthma")
		clusterMap := thief.coordinator.Map()
		var rows []forensics.Row
		hasRow := func(key string) bool {
			return slices.ContainsFunc(rows, func(row forensics.Row) bool {
				return row.Key == key && row.Action == forensics.ActionRead // It can be unconfirmed while journals are missing.
			})
		}
		waitUntil(t, "audit lists the ordinary read that follows", func() bool {
			read := wire.Request{Kind: wire.KindRead, Map: clusterMap.ID(), Record: thief.keyring.GetRecordID("single"), ValueChoice: wire.ValueHighest}
			if reply, err := thief.coordinator.Call(t.Context(), clusterMap.Servers[0], &read); err != nil || len(reply.Value) == 0 {
				return false
			}
			commandLine{t, thiefConfigPath}.requireValue("quorum", "asthma")
			// The command also fails for the gap before the cluster's start.
			if output := admin.run(nil, "audit", "--client", "stolen", "--since", "1h", "--json"); output.stdout != "" {
				rows = decodeOutput[forensics.Report](t, output).Rows
			}
			return hasRow("quorum")
		})
		if !hasRow("single") {
			t.Errorf("the rows are %v, expected one for the read from a single server", rows)
		}
	})
}
