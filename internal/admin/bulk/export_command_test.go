package bulk

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/envelope"
)

func TestExportEncryptsUnderTheKeyThatTheMapNames(t *testing.T) {
	t.Parallel()
	r := startCluster(t, 1).newCommandRunner()
	adminConfig, err := config.LoadClient(r.configPath)
	requireNoError(t, err)
	readSecrets := func() []byte {
		content, err := os.ReadFile(adminConfig.SecretsFile)
		requireNoError(t, err)
		return content
	}
	r.writeFile("before-rotation.toml", string(readSecrets()))
	output, err := r.newCommand("key add --json").Output()
	requireNoError(t, err)
	var key struct{ ID string }
	requireNoError(t, json.Unmarshal(output, &key))
	distributed := readSecrets()
	r.checkCommand("key activate "+key.ID, 0, "")
	requireNoError(t, os.WriteFile(adminConfig.SecretsFile, distributed, 0o600))

	r.checkCommand("export backup", 0, "exported 0 records")
	r.checkCommand("restore --verify backup", 0, "verified 0 records")
	r.checkCommand("restore --verify --secrets before-rotation.toml backup", 1, "do not decrypt")
}

func TestWriterRefusesAnUnknownValueKey(t *testing.T) {
	keyring, err := envelope.NewKeyring(envelope.GenerateSecrets())
	requireNoError(t, err)
	keyID := keyring.ActiveKeyID()
	keyID[0]++
	if _, err := backup.NewWriter(io.Discard, keyring, keyID[:], backup.Header{}); !errors.Is(err, envelope.ErrUnknownKey) {
		t.Errorf("error = %v, expected ErrUnknownKey", err)
	}
}
