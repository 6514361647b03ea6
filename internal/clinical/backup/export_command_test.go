package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

func TestExportEncryptsUnderTheKeyThatTheMapNames(t *testing.T) {
	t.Parallel()
	r := startCluster(t, 1).NewCommandRunner()
	adminConfig, err := config.LoadClient(r.ConfigPath)
	requireNoError(t, err)
	readSecrets := func() []byte {
		content, err := os.ReadFile(adminConfig.SecretsFile)
		requireNoError(t, err)
		return content
	}
	r.WriteFile("before-rotation.toml", string(readSecrets()))
	keyID := addValueKey(t, r.NewCommand("key add --json"))
	distributed := readSecrets()
	r.CheckCommand("key activate "+keyID, 0, "")
	requireNoError(t, os.WriteFile(adminConfig.SecretsFile, distributed, 0o600))

	r.CheckCommand("export backup", 0, "exported 0 records")
	r.CheckCommand("restore --verify backup", 0, "verified 0 records")
	r.CheckCommand("restore --verify --secrets before-rotation.toml backup", 1, "do not decrypt")
}

func addValueKey(t *testing.T, command *exec.Cmd) (keyID string) {
	t.Helper()
	output, err := command.Output()
	requireNoError(t, err)
	var key struct{ ID string }
	requireNoError(t, json.Unmarshal(output, &key))
	return key.ID
}

// unreadableStore fails every read by key without contact to a server.
type unreadableStore struct{ bulk.RecordStore }

func (unreadableStore) Read(context.Context, string) (records.Record, error) {
	return records.Record{}, register.ErrUnavailable
}

func TestExportLearnsTheMapAlthoughItsFirstReadsFail(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r, previousEpoch := c.NewCommandRunner(), c.Store.Map().Epoch
	r.CheckCommand("key activate "+addValueKey(t, r.NewCommand("key add --json")), 0, "")
	adminConfig, err := config.LoadClient(r.ConfigPath)
	requireNoError(t, err)
	c.Keyring, err = envelope.LoadKeyring(adminConfig.SecretsFile)
	requireNoError(t, err)
	exporter := *c.Cluster
	exporter.Records = unreadableStore{c.Records}
	result, err := exporter.Export(t.Context(), new(bytes.Buffer), bulk.Options{})
	if err != nil || result.Epoch <= previousEpoch {
		t.Errorf("the backup has epoch %d, error %v; expected an epoch above %d", result.Epoch, err, previousEpoch)
	}
}

func TestWriterRefusesAnUnknownValueKey(t *testing.T) {
	keyring, err := envelope.NewKeyring(envelope.GenerateSecrets())
	requireNoError(t, err)
	keyID := keyring.ActiveKeyID()
	keyID[0]++
	if _, err := archive.NewWriter(io.Discard, keyring, keyID[:], archive.Header{}); !errors.Is(err, envelope.ErrUnknownKey) {
		t.Errorf("error = %v, expected ErrUnknownKey", err)
	}
}
