package envelope

import (
	"bytes"
	"errors"
	"testing"
)

func TestSealedRecordIDSecretOpensOnlyWithItsKeyring(t *testing.T) {
	source, sourceErr := NewKeyring(GenerateSecrets())
	target, targetErr := NewKeyring(GenerateSecrets())
	if err := errors.Join(sourceErr, targetErr); err != nil {
		t.Fatal(err)
	}
	sealed, err := target.SealRecordIDSecret(nil, source)
	if err != nil || bytes.Contains(sealed, source.recordIDSecret[:]) {
		t.Fatalf("SealRecordIDSecret returned %x, %v; expected ciphertext", sealed, err)
	}
	if opened, err := target.OpenRecordIDSecret(sealed); err != nil || opened.GetRecordID("list") != source.GetRecordID("list") {
		t.Errorf("OpenRecordIDSecret returned the error %v, expected a keyring with the source's record IDs", err)
	}
	if _, err := source.OpenRecordIDSecret(sealed); !errors.Is(err, ErrUnknownKey) {
		t.Errorf("error with another keyring = %v, expected ErrUnknownKey", err)
	}
}
