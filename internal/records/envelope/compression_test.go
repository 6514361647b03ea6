package envelope

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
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

func TestOpenDecompressesBesideAnExtension(t *testing.T) {
	keyring := newFixedKeyring(t)
	for _, valueBytes := range []int{1, 300, 70_000, wire.MaxValueBytes} {
		expected := Plaintext{Key: "k", Writer: "w", Provenance: []byte("p"), Extension: []byte("extra"), Value: bytes.Repeat([]byte("a"), valueBytes)}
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

func generateList(random *rand.Rand, valueBytes int) []byte {
	list := []byte("[")
	for len(list) < valueBytes {
		list = fmt.Appendf(list, `{"resourceType":"AllergyIntolerance","criticality":"high","id":"%x"},`, random.Uint64())
	}
	return list[:valueBytes]
}

func TestListsOfEverySizeAreCompressedIntoFewSizes(t *testing.T) {
	keyring, random := newFixedKeyring(t), rand.New(rand.NewPCG(1, 1))
	storedSizes := map[int]bool{}
	for valueBytes := wire.MaxValueBytes; valueBytes >= minCompressedValueBytes; valueBytes = valueBytes * 15 / 16 {
		expected := Plaintext{Key: "k", Writer: "w", Provenance: []byte("p"), Value: generateList(random, valueBytes)}
		version, stored := keyring.Seal(wire.RecordID{}, 7, 9, expected)
		actual, err := keyring.Open(wire.RecordID{}, version, stored)
		if err != nil || !reflect.DeepEqual(actual, expected) || len(stored) > valueBytes/2+64 {
			t.Fatalf("%d bytes were stored in %d, and Open returned %d bytes and %v", valueBytes, len(stored), len(actual.Value), err)
		}
		if valueBytes <= 4096 {
			storedSizes[len(stored)] = true
		}
	}
	if len(storedSizes) > 16 {
		t.Errorf("lists of up to 4096 bytes have %d stored sizes, expected at most 16", len(storedSizes))
	}
}

func TestOtherValuesAreStoredUncompressed(t *testing.T) {
	keyring, data := newFixedKeyring(t), make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	attachment := fmt.Appendf(nil, `{"data":"%s"}`, base64.StdEncoding.EncodeToString(data))
	for name, value := range map[string][]byte{
		"small":            slices.Concat([]byte("["), make([]byte, minCompressedValueBytes-2)),
		"not JSON":         make([]byte, 100_000),
		"attachment":       attachment,
		"small attachment": attachment[:2000],
	} {
		plaintext := Plaintext{Value: value}
		if _, stored := keyring.Seal(wire.RecordID{}, 7, 9, plaintext); len(stored) != plaintext.GetSealedBytes() {
			t.Errorf("%s value has %d stored bytes, expected %d", name, len(stored), plaintext.GetSealedBytes())
		}
	}
}
