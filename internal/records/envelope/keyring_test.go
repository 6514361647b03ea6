package envelope

import (
	"bytes"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

func writeSecrets(t testing.TB, path string, secrets *Secrets, replacements ...string) {
	t.Helper()
	text, err := secrets.Encode()
	if err == nil {
		err = os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(text))), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func loadNewKeyring(t testing.TB, secrets *Secrets) *Keyring {
	t.Helper()
	path := filepath.Join(t.TempDir(), "secrets.toml")
	writeSecrets(t, path, secrets)
	keyring, err := LoadKeyring(path)
	if err != nil {
		t.Fatal(err)
	}
	return keyring
}

func TestRotationKeepsEveryValueReadable(t *testing.T) {
	secrets, record := GenerateSecrets(), wire.RecordID{1}
	writer, reader := loadNewKeyring(t, secrets), loadNewKeyring(t, secrets)
	oldID := writer.ActiveKeyID()
	oldVersion, oldStored := writer.Seal(record, 1, 1, examplePlaintext)
	reloadWriter := func(expectedID KeyID) {
		t.Helper()
		writeSecrets(t, writer.file.Path, secrets)
		if changed, err := writer.Reload(); !changed || err != nil || writer.ActiveKeyID() != expectedID {
			t.Fatalf("Reload returned %t and %v with key %s active, expected true and %s", changed, err, writer.ActiveKeyID(), expectedID)
		}
	}
	newID := secrets.AddValueKey()
	reloadWriter(oldID)
	if err := secrets.ActivateValueKey(newID); err != nil {
		t.Fatal(err)
	}
	reloadWriter(newID)

	newVersion, newStored := writer.Seal(record, 2, 2, examplePlaintext)
	if _, err := reader.Open(record, newVersion, newStored); !errors.Is(err, ErrUnknownKey) {
		t.Errorf("Open without the new key returned %v, expected ErrUnknownKey", err)
	}
	writeSecrets(t, reader.file.Path, secrets) // Open finds the new file without a call of Reload.
	for version, stored := range map[wire.Version][]byte{oldVersion: oldStored, newVersion: newStored} {
		if plaintext, err := reader.Open(record, version, stored); err != nil || !bytes.Equal(plaintext.Value, examplePlaintext.Value) {
			t.Errorf("Open of version %s returned %q and %v", version, plaintext.Value, err)
		}
	}
}

func TestReloadRejectsDamagedFilesWithoutQuotingSecrets(t *testing.T) {
	secrets := GenerateSecrets()
	keyring := loadNewKeyring(t, secrets)
	recordIDSecret, valueSecret := hex.EncodeToString(secrets.RecordIDSecret[:]), hex.EncodeToString(secrets.ValueKeys[0].Secret[:])
	other := secret{9}
	otherText, activeID := hex.EncodeToString(other[:]), secrets.ActiveValueKey.String()
	for expectedText, replacements := range map[string][]string{
		"another cluster":       {recordIDSecret, otherText},
		"is damaged":            {valueSecret, otherText},
		"was removed":           {valueSecret, otherText, activeID, other.getKeyID().String()},
		"64 hexadecimal digits": {valueSecret, valueSecret + "00"},
		"not in value_keys":     {"active_value_key = '" + activeID, "active_value_key = '00000000"},
		"format is 2":           {"format = 1", "format = 2"},
		"secrets.toml:":         {valueSecret + "'", valueSecret},
	} {
		writeSecrets(t, keyring.file.Path, secrets, replacements...)
		_, err := keyring.Reload()
		if err == nil || !strings.Contains(err.Error(), expectedText) || strings.Contains(err.Error(), valueSecret[:16]) {
			t.Errorf("error is %v, expected %q and no secret", err, expectedText)
		}
		if keyring.ActiveKeyID() != secrets.ActiveValueKey {
			t.Fatalf("active key is %s, expected %s", keyring.ActiveKeyID(), secrets.ActiveValueKey)
		}
	}
}

func BenchmarkReloadOfAnUnchangedFile(b *testing.B) {
	secrets := GenerateSecrets()
	for range 16 {
		secrets.AddValueKey()
	}
	keyring := loadNewKeyring(b, secrets)
	b.ReportAllocs()
	for b.Loop() {
		if changed, err := keyring.Reload(); changed || err != nil {
			b.Fatalf("Reload returned %v and %v, expected no change", changed, err)
		}
	}
}
