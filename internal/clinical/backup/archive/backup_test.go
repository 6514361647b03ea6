package archive

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

var testHeader = Header{ClusterID: "cluster", StartedAt: time.Unix(1_800_000_000, 5).UTC(), Epoch: 9}

func newKeyring(t *testing.T) *envelope.Keyring {
	t.Helper()
	keyring, err := envelope.NewKeyring(envelope.GenerateSecrets())
	if err != nil {
		t.Fatal(err)
	}
	return keyring
}

// generateRecords returns a value of valueBytes that does not compress, an empty value, a tombstone and an omission.
func generateRecords(valueBytes int) []bulk.Record {
	value := make([]byte, valueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return []bulk.Record{
		{Plaintext: envelope.Plaintext{Key: "Patient/1/AllergyIntolerance", Writer: "clinic", Value: value, Provenance: []byte("marks")}, Slot: wire.Version{Counter: 7, UnixNano: 11, Origin: 3, Sequence: 4}},
		{Plaintext: envelope.Plaintext{Key: strings.Repeat("é", wire.MaxKeyBytes/2), Value: []byte{}, Provenance: []byte{}}, Slot: wire.Version{UnixNano: 1 << 62}},
		{Plaintext: envelope.Plaintext{Key: "deleted\n", Writer: "ward", Deleted: true, Value: []byte{}, Provenance: []byte{1}}, Slot: wire.Version{Counter: 2, UnixNano: 13}, Ballot: wire.RecordBallot{Term: 1, Round: 2, Nonce: 3}},
		{Plaintext: envelope.Plaintext{Key: "0a1b", Value: []byte{}, Provenance: []byte{}}, Slot: wire.Version{}, IsOmitted: true},
	}
}

func encodeBackup(t *testing.T, keyring *envelope.Keyring, records []bulk.Record) []byte {
	t.Helper()
	var output bytes.Buffer
	writer, err := NewWriter(&output, keyring, nil, testHeader)
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range records {
		err = errors.Join(err, writer.WriteRecord(record))
	}
	if err := errors.Join(err, writer.Finish()); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func decodeBackup(content []byte, keyring *envelope.Keyring) (Header, []bulk.Record, error) {
	reader, err := NewReader(bytes.NewReader(content), keyring)
	if err != nil {
		return Header{}, nil, err
	}
	var records []bulk.Record
	for {
		record, err := reader.ReadRecord()
		if errors.Is(err, io.EOF) {
			return reader.Header, records, nil
		} else if err != nil {
			return reader.Header, records, err
		}
		records = append(records, record)
	}
}

func TestRecordsSurviveARoundTrip(t *testing.T) {
	keyring := newKeyring(t)
	for _, expected := range [][]bulk.Record{nil, generateRecords(wire.MaxValueBytes)} {
		content := encodeBackup(t, keyring, expected)
		header, records, err := decodeBackup(content, keyring)
		if err != nil || header != testHeader || !reflect.DeepEqual(records, expected) {
			t.Errorf("header %+v, %d records, error %v; expected %+v and the %d records written", header, len(records), err, testHeader, len(expected))
		}
		if len(expected) > 0 && bytes.Contains(content, expected[0].Value[:16]) {
			t.Error("the backup contains a value in plain text")
		}
	}
}

func TestEveryTruncationAndChangeIsDetected(t *testing.T) {
	keyring := newKeyring(t)
	content := encodeBackup(t, keyring, generateRecords(100))
	for offset := range content {
		if _, _, err := decodeBackup(content[:offset], keyring); err == nil {
			t.Errorf("truncation to %d of %d bytes was accepted", offset, len(content))
		}
		changed := bytes.Clone(content)
		changed[offset] ^= 1
		if _, _, err := decodeBackup(changed, keyring); err == nil {
			t.Errorf("a change at offset %d was accepted", offset)
		}
	}
	if _, _, err := decodeBackup(append(content, 0), keyring); !errors.Is(err, ErrDamaged) {
		t.Errorf("with an appended byte, error = %v, expected ErrDamaged", err)
	}
}

func TestMissingChunkIsDetected(t *testing.T) {
	const nonceBytes, chunkBytes = 16, 64<<10 + 16
	keyring := newKeyring(t)
	content := encodeBackup(t, keyring, generateRecords(3*chunkBytes))
	macLine := bytes.Index(content, []byte("\n--- ")) + 1
	payloadOffset := macLine + bytes.IndexByte(content[macLine:], '\n') + 1 + nonceBytes
	for offset := payloadOffset; offset < len(content); offset += chunkBytes {
		withoutChunk := slices.Concat(content[:offset], content[min(offset+chunkBytes, len(content)):])
		for _, damaged := range [][]byte{content[:offset], withoutChunk} {
			if _, _, err := decodeBackup(damaged, keyring); !errors.Is(err, ErrDamaged) {
				t.Errorf("without the chunk at offset %d, error = %v, expected ErrDamaged", offset, err)
			}
		}
	}
}

func TestUnreadableHeaderNamesTheCause(t *testing.T) {
	keyring := newKeyring(t)
	content := encodeBackup(t, keyring, nil)
	if _, _, err := decodeBackup(content, newKeyring(t)); !errors.Is(err, ErrWrongSecrets) {
		t.Errorf("with other secrets, error = %v, expected ErrWrongSecrets", err)
	}
	laterFormat := bytes.Replace(content, []byte(stanzaType+" 5"), []byte(stanzaType+" 6"), 1)
	if _, _, err := decodeBackup(laterFormat, keyring); err == nil || !strings.Contains(err.Error(), "format version") {
		t.Errorf("with format version 6, error = %v, expected it to name the format version", err)
	}
}
