package envelope

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

var examplePlaintext = Plaintext{Key: "Patient/1/allergies", Writer: "ward-7", Value: []byte("penicillin")}

func newFixedKeyring(t testing.TB) *Keyring {
	key := ValueKey{Secret: secret{2}, ID: secret{2}.getKeyID()}
	keyring, err := NewKeyring(&Secrets{Format: secretsFormat, RecordIDSecret: secret{1}, ActiveValueKey: key.ID, ValueKeys: []ValueKey{key}})
	if err != nil {
		t.Fatal(err)
	}
	return keyring
}

func TestOpenReturnsWhatWasSealed(t *testing.T) {
	keyring := newFixedKeyring(t)
	for _, expected := range []Plaintext{
		examplePlaintext,
		{Key: "k", Deleted: true, Value: []byte{}, Provenance: []byte("source")},
		{Key: strings.Repeat("k", wire.MaxKeyBytes), Writer: strings.Repeat("w", 255), Value: make([]byte, wire.MaxValueBytes), Provenance: make([]byte, MaxProvenanceBytes)},
	} {
		record := keyring.GetRecordID(expected.Key)
		version, stored := keyring.Seal(record, 7, 9, expected)
		actual, err := keyring.Open(record, version, stored)
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("Open of %d bytes returned another plaintext, with error %v", len(stored), err)
		}
		if version != (wire.Version{Counter: 7, UnixNano: 9, Digest: sha256.Sum256(stored)}) || len(stored) > wire.MaxStoredBytes {
			t.Errorf("version is %s for %d bytes, expected the digest of at most %d", version, len(stored), wire.MaxStoredBytes)
		}
		if again, _ := keyring.Seal(record, 7, 9, expected); again == version {
			t.Error("two calls of Seal used one nonce")
		}
	}
}

// Stored values and record IDs must stay readable in every release.
func TestFormatIsStable(t *testing.T) {
	keyring := newFixedKeyring(t)
	record := keyring.GetRecordID(examplePlaintext.Key)
	version, stored := keyring.SealWithNonce(record, 7, 9, examplePlaintext, [24]byte{3})
	actual := []string{record.String(), hex.EncodeToString(keyring.RecordIDCheck()), version.String()}
	if expected := []string{"0ae52e1283c08bab8f55aece59729e05", "1b4fd63739b00076d751940c821e0d75", "7-9-934e1dc19a85791f"}; !slices.Equal(actual, expected) {
		t.Errorf("record ID, check value and version are %q, expected %q", actual, expected)
	}
	for _, text := range []string{examplePlaintext.Key, examplePlaintext.Writer, string(examplePlaintext.Value)} {
		if bytes.Contains(stored, []byte(text)) {
			t.Errorf("stored bytes contain %q", text)
		}
	}
}

func TestOpenReadsFirstFormat(t *testing.T) {
	keyring := newFixedKeyring(t)
	record := keyring.GetRecordID(examplePlaintext.Key)
	stored, _ := hex.DecodeString("0198a8b1ee0300000000000000000000000000000000000000000000001d33fb7d23c14b63e25733a838dbf1ede6" +
		"24953b70042ad25ddb7d76f5dd26c9ff99b9e6ea7314a7cafce41b607b5ad67717d1759dd6cc")
	if actual, err := keyring.Open(record, wire.Version{Counter: 7, UnixNano: 9}, stored); err != nil || !reflect.DeepEqual(actual, examplePlaintext) {
		t.Errorf("Open returned %+v and %v, expected %+v", actual, err, examplePlaintext)
	}
	if _, err := keyring.Open(record, wire.Version{Counter: 7, UnixNano: 9, Sequence: 1}, stored); !errors.Is(err, ErrInvalid) {
		t.Errorf("Open under a later version of the chain returned %v, expected %v", err, ErrInvalid)
	}
}

func TestSealVersionUsesOnlyTheNamedKey(t *testing.T) {
	first, second := ValueKey{Secret: secret{2}, ID: secret{2}.getKeyID()}, ValueKey{Secret: secret{3}, ID: secret{3}.getKeyID()}
	keyring, err := NewKeyring(&Secrets{Format: secretsFormat, RecordIDSecret: secret{1}, ActiveValueKey: first.ID, ValueKeys: []ValueKey{first, second}})
	if err != nil {
		t.Fatal(err)
	}
	for expected, keyID := range map[KeyID][]byte{first.ID: nil, second.ID: second.ID[:]} {
		_, stored, err := keyring.SealVersion(keyID, wire.RecordID{}, wire.Version{Counter: 1}, examplePlaintext)
		if err != nil || KeyID(stored[1:nonceOffset]) != expected {
			t.Errorf("SealVersion with keyID %x returned %x and %v, expected key %s", keyID, stored, err, expected)
		}
	}
	if _, _, err := newFixedKeyring(t).SealVersion(second.ID[:], wire.RecordID{}, wire.Version{Counter: 1}, examplePlaintext); !errors.Is(err, ErrUnknownKey) {
		t.Errorf("SealVersion with a missing key returned %v, expected %v", err, ErrUnknownKey)
	}
}

func TestOpenRejectsAlteredAndMovedValues(t *testing.T) {
	keyring := newFixedKeyring(t)
	record := keyring.GetRecordID(examplePlaintext.Key)
	version, stored := keyring.Seal(record, 7, 9, examplePlaintext)
	expectRejection := func(record wire.RecordID, version wire.Version, stored []byte) {
		t.Helper()
		if _, err := keyring.Open(record, version, stored); !errors.Is(err, ErrInvalid) && !errors.Is(err, ErrUnknownKey) {
			t.Errorf("Open(%s, %s, %x) returned %v, expected a rejection", record, version, stored, err)
		}
	}
	expectRejection(keyring.GetRecordID("Patient/2/allergies"), version, stored)
	expectRejection(record, wire.Version{Counter: 8, UnixNano: 9}, stored)
	expectRejection(record, wire.Version{Counter: 7, UnixNano: 10}, stored)
	expectRejection(record, wire.Version{Counter: 7, UnixNano: 9, Sequence: 1}, stored)
	expectRejection(record, wire.Version{Counter: 7, UnixNano: 9, Origin: 1}, stored)
	for offset := range stored {
		altered := slices.Clone(stored)
		altered[offset] ^= 1
		expectRejection(record, version, altered)
		expectRejection(record, version, stored[:offset])
	}
}

func FuzzOpen(f *testing.F) {
	keyring, record := newFixedKeyring(f), wire.RecordID{1}
	version, authentic := keyring.SealWithNonce(record, 7, 9, examplePlaintext, [24]byte{3})
	f.Add(authentic)
	f.Add([]byte("\x01\x00\x01\x01\x00\x01kwpvalue"))
	f.Add(append([]byte("\x01\x00\x01\x01\x00\x01kwp["), make([]byte, 2*minCompressedValueBytes)...))
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, err := keyring.Open(record, version, input); (err == nil) != bytes.Equal(input, authentic) {
			t.Fatalf("Open of %x returned %v", input, err)
		}
		// Encrypt the input, to reach the decoder behind the authentication.
		header := slices.Clone(authentic[:headerBytes])
		stored := keyring.valueKeys.Load().active.Seal(header, authentic[nonceOffset:headerBytes], input, appendAssociatedData(nil, header, record, version))
		if plaintext, err := keyring.Open(record, version, stored); err == nil {
			resealedVersion, resealed := keyring.SealWithNonce(record, 7, 9, plaintext, [24]byte{3})
			if resealed[0] == plainFormat && !bytes.Equal(resealed, stored) {
				t.Fatalf("plaintext %x decodes to %+v, which encodes differently", input, plaintext)
			}
			if reopened, err := keyring.Open(record, resealedVersion, resealed); err != nil || !reflect.DeepEqual(reopened, plaintext) {
				t.Fatalf("plaintext %x decodes to %+v, and after another Seal to %+v, %v", input, plaintext, reopened, err)
			}
		}
	})
}

func BenchmarkEnvelope(b *testing.B) {
	keyring, plaintext := newFixedKeyring(b), examplePlaintext
	plaintext.Value = make([]byte, 2048)
	record := keyring.GetRecordID(plaintext.Key)
	version, stored := keyring.Seal(record, 7, 9, plaintext)
	for name, operation := range map[string]func(){
		"GetRecordID": func() { keyring.GetRecordID(plaintext.Key) },
		"Seal":        func() { keyring.Seal(record, 7, 9, plaintext) },
		"Open":        func() { _, _ = keyring.Open(record, version, stored) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				operation()
			}
		})
	}
}
