package envelope

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"pickett.example/maskstore/internal/protocol/wire"
)

var compressedVersion = wire.Version{Counter: 7, UnixNano: 9}

// sealFrame returns an envelope of format 3 with the key "k", the writer "w", the provenance "p" and an extension.
func sealFrame(keyring *Keyring, frame []byte) []byte {
	keys := keyring.valueKeys.Load()
	header := slices.Concat([]byte{3}, keys.activeID[:], make([]byte, 24))
	plaintext := slices.Concat([]byte("\x02\x00\x01\x01\x00\x01\x00\x05kwpextra"), frame)
	associatedData := appendAssociatedData(nil, header, wire.RecordID{}, compressedVersion)
	return keys.active.Seal(header, header[nonceOffset:], plaintext, associatedData)
}

func encodeFrame(t *testing.T, value []byte) []byte {
	encoder, err := zstd.NewWriter(nil, zstd.WithSingleSegment(true), zstd.WithEncoderPadding(256))
	if err != nil {
		t.Fatal(err)
	}
	return encoder.EncodeAll(value, nil)
}

func TestOpenDecompressesAndSkipsTheExtension(t *testing.T) {
	keyring := newFixedKeyring(t)
	for _, valueBytes := range []int{1, 300, 70_000, wire.MaxValueBytes} {
		expected := Plaintext{Key: "k", Writer: "w", Provenance: []byte("p"), Value: bytes.Repeat([]byte("a"), valueBytes)}
		actual, err := keyring.Open(wire.RecordID{}, compressedVersion, sealFrame(keyring, encodeFrame(t, expected.Value)))
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("Open returned %d bytes and %v, expected %d bytes", len(actual.Value), err, valueBytes)
		}
	}
}

func TestOpenRejectsInvalidFrames(t *testing.T) {
	keyring := newFixedKeyring(t)
	valid := encodeFrame(t, bytes.Repeat([]byte("allergy"), 100))
	for name, frame := range map[string][]byte{
		"empty":        nil,
		"truncated":    valid[:12],
		"oversized":    encodeFrame(t, make([]byte, wire.MaxValueBytes+1)),
		"second value": slices.Concat(valid, valid),
	} {
		if _, err := keyring.Open(wire.RecordID{}, compressedVersion, sealFrame(keyring, frame)); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s frame: Open returned %v, expected %v", name, err, ErrInvalid)
		}
	}
}

func TestOpenRequiresMemoryForTheDecompressedSize(t *testing.T) {
	keyring := newFixedKeyring(t)
	errRefused, requestedBytes := errors.New("refused"), 0
	stored := sealFrame(keyring, encodeFrame(t, make([]byte, 1<<20)))
	_, err := keyring.OpenInPlace(wire.RecordID{}, compressedVersion, stored, func(valueBytes int) error {
		requestedBytes = valueBytes
		return errRefused
	})
	if !errors.Is(err, errRefused) || requestedBytes != 1<<20 {
		t.Errorf("OpenInPlace requested %d bytes and returned %v, expected %d and %v", requestedBytes, err, 1<<20, errRefused)
	}
}
