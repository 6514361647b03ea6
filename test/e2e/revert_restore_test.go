package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// s3ops-1
func TestRevertedValueIsNoCopyFromABackup(t *testing.T) {
	c, f := startArchivedCluster(t)
	bundleDirectory := filepath.Join(t.TempDir(), "stolen")
	c.cli.requireExit(0, "bundle", "client", "--id", "stolen", "--site", f.cluster.Servers[0].Site, "--dir", bundleDirectory)
	store := c.openAdminCluster().Records
	origin := provenance.Provenance{Origin: provenance.Origin{BackupTime: time.Now().UnixMicro()}}
	restored := origin.AttachToSuccessor(envelope.Plaintext{Key: "note", Writer: "clinician", Value: []byte("penicillin")}, wire.Version{})
	_, err := store.Replace(t.Context(), wire.Version{}, restored)
	requireNoError(t, err)
	f.readWholeHistory("note")
	since := time.Now().Format(time.RFC3339Nano)
	commandLine{t, filepath.Join(bundleDirectory, "client.toml")}.putValue("note", "forged")
	f.readWholeHistory("note")
	c.cli.requireExit(0, "cert", "revoke", "stolen")
	c.cli.requireExit(0, "revert", "--client", "stolen", "--since", since)
	reverted, err := store.Read(t.Context(), "note")
	requireNoError(t, err)
	if backupTime := provenance.Decode(bulk.GetPlaintext(reverted)).BackupTime; string(reverted.Value) != "penicillin" || backupTime != 0 {
		t.Errorf("the value is %q with BackupTime %d, expected penicillin with 0", reverted.Value, backupTime)
	}
}
