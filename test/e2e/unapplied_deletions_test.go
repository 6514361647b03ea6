package e2e

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records/envelope"
)

func TestOlderBackupEndsNoSuspensionAfterUnappliedDeletions(t *testing.T) {
	t.Parallel()
	source, target := startEditedCluster(t, 1), startEditedCluster(t, 1)
	source.cli.putValue("deleted", "warfarin")
	olderPath, secretsPath := source.exportBackup(), filepath.Join(source.Directory, "secrets.toml")

	// The later backup omits the record that lists its cluster's keyless deletions.
	keyring, err := envelope.LoadKeyring(secretsPath)
	requireNoError(t, err)
	var encoded bytes.Buffer
	writer, err := archive.NewWriter(&encoded, keyring, nil, archive.Header{ClusterID: "intermediate", StartedAt: time.Now(), Epoch: 1})
	requireNoError(t, err)
	omittedID := keyring.GetRecordID("maskstore/import/keyless-deletions").String()
	requireNoError(t, errors.Join(writer.WriteRecord(bulk.Record{Plaintext: envelope.Plaintext{Key: omittedID}, IsOmitted: true}), writer.Finish()))
	laterPath := filepath.Join(t.TempDir(), "later.backup")
	requireNoError(t, os.WriteFile(laterPath, encoded.Bytes(), 0o600))

	requireSubstrings(t, target.cli.requireExit(1, "restore", laterPath, "--secrets", secretsPath, "--allow-incomplete").stderr, "not all of its deletions")
	requireSubstrings(t, target.cli.requireExit(1, "restore", olderPath, "--secrets", secretsPath).stderr, "unapplied deletions")
	target.requireSuspended("deleted")
	target.cli.requireExit(0, "recover", "--accept-data-loss")
	target.cli.requireValue("deleted", "warfarin")
}
