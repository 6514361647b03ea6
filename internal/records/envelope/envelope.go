package envelope

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/crypto/cryptobyte"

	"pickett.example/maskstore/internal/protocol/wire"
)

// MaxProvenanceBytes limits Plaintext.Provenance.
const MaxProvenanceBytes = 2048

// FirstFormatProvenance is the provenance that conditional writes inherit from a value of release 0.1.0.
const FirstFormatProvenance = "\x00"

const (
	firstFormat    = 1
	plainFormat    = 2
	extendedFormat = 3

	flagDeleted    = 1
	flagCompressed = 2

	nonceOffset          = 1 + 4
	headerBytes          = nonceOffset + chacha20poly1305.NonceSizeX
	plaintextHeaderBytes = 6
	extensionLengthBytes = 2
	minStoredBytes       = headerBytes + chacha20poly1305.Overhead
)

var (
	// ErrInvalid means that no holder of the value key wrote the bytes for this record and version.
	ErrInvalid = errors.New("value is not authentic")
	// ErrUnknownKey means that the envelope names a value key that the keyring lacks.
	ErrUnknownKey = errors.New("value key is not in the secrets file")
)

// Plaintext is the content of an envelope.
type Plaintext struct {
	Key     string // at most wire.MaxKeyBytes
	Writer  string // at most 255 bytes
	Deleted bool
	Value   []byte
	// Provenance says where imports and restores got the value. This package does not interpret it.
	Provenance []byte
	// Extension describes this one write, in at most 65,535 bytes. This package does not interpret it either.
	Extension []byte
}

// GetSealedBytes returns the size of p's envelope without compression, which is its maximum.
func (p Plaintext) GetSealedBytes() int {
	sealedBytes := minStoredBytes + plaintextHeaderBytes + len(p.Key) + len(p.Writer) + len(p.Provenance) + len(p.Value)
	if len(p.Extension) > 0 {
		sealedBytes += extensionLengthBytes + len(p.Extension)
	}
	return sealedBytes
}

// Seal encrypts p for a blind write, under the secrets file's active value key, and returns the version and the stored bytes.
func (k *Keyring) Seal(record wire.RecordID, counter uint64, unixNano int64, p Plaintext) (wire.Version, []byte) {
	return k.SealWithNonce(record, counter, unixNano, p, drawNonce())
}

// SealWithNonce is Seal for a caller that needs reproducible bytes. A nonce must never be used for two different inputs.
func (k *Keyring) SealWithNonce(record wire.RecordID, counter uint64, unixNano int64, p Plaintext, nonce [chacha20poly1305.NonceSizeX]byte) (wire.Version, []byte) {
	keys := k.valueKeys.Load()
	return k.sealPlaintext(keys.activeID, keys.active, record, wire.Version{Counter: counter, UnixNano: unixNano}, p, nonce)
}

// SealVersion encrypts p for version, and returns version with its digest, and the stored bytes.
// It uses the value key that keyID names or, if keyID is empty, the secrets file's active one. But see HostKeyPrefix.
func (k *Keyring) SealVersion(keyID []byte, record wire.RecordID, version wire.Version, p Plaintext) (wire.Version, []byte, error) {
	id := k.ActiveKeyID()
	copy(id[:], keyID)
	if IsHostKey(p.Key) {
		id = k.valueKeys.Load().secrets.ValueKeys[0].ID
	}
	aead, err := k.findValueKey(id)
	if err != nil {
		return wire.Version{}, nil, err
	}
	version, stored := k.sealPlaintext(id, aead, record, version, p, drawNonce())
	return version, stored, nil
}

func drawNonce() (nonce [chacha20poly1305.NonceSizeX]byte) {
	rand.Read(nonce[:])
	return nonce
}

func (k *Keyring) sealPlaintext(id KeyID, aead cipher.AEAD, record wire.RecordID, version wire.Version, p Plaintext, nonce [chacha20poly1305.NonceSizeX]byte) (wire.Version, []byte) {
	if len(p.Key) > wire.MaxKeyBytes || len(p.Writer) > math.MaxUint8 || len(p.Provenance) > MaxProvenanceBytes {
		panic(fmt.Sprintf("envelope: key, writer and provenance have %d, %d and %d bytes, expected at most %d, %d and %d",
			len(p.Key), len(p.Writer), len(p.Provenance), wire.MaxKeyBytes, math.MaxUint8, MaxProvenanceBytes))
	}
	var flags byte
	if p.Deleted {
		flags = flagDeleted
	}
	format := byte(plainFormat)
	if len(p.Extension) > 0 {
		format = extendedFormat
	}
	if frame := compressValue(p.Value); frame != nil {
		format = extendedFormat
		flags |= flagCompressed
		p.Value = frame
	}
	stored := make([]byte, 0, p.GetSealedBytes()+extensionLengthBytes)
	stored = append(append(append(stored, format), id[:]...), nonce[:]...)
	stored = append(binary.BigEndian.AppendUint16(append(stored, flags), uint16(len(p.Key))), byte(len(p.Writer)))
	stored = binary.BigEndian.AppendUint16(stored, uint16(len(p.Provenance)))
	if format == extendedFormat {
		stored = binary.BigEndian.AppendUint16(stored, uint16(len(p.Extension)))
	}
	stored = append(append(append(stored, p.Key...), p.Writer...), p.Provenance...)
	stored = append(append(stored, p.Extension...), p.Value...)

	scratch := k.getScratch()
	associatedData := appendAssociatedData(scratch.buffer[:0], stored, record, version)
	stored = aead.Seal(stored[:headerBytes], stored[nonceOffset:headerBytes], stored[headerBytes:], associatedData)
	k.scratchPool.Put(scratch)
	version.Digest = sha256.Sum256(stored)
	return version, stored
}

// IsFirstFormat reports whether release 0.1.0 wrote the envelope stored.
func IsFirstFormat(stored []byte) bool { return len(stored) > 0 && stored[0] == firstFormat }

// Open authenticates and decrypts stored, which it leaves unchanged. The result aliases nothing.
// It does not check version.Digest.
func (k *Keyring) Open(record wire.RecordID, version wire.Version, stored []byte) (Plaintext, error) {
	return k.OpenInPlace(record, version, bytes.Clone(stored), nil)
}

// OpenInPlace is Open without the copy: it overwrites stored, which the result's Value may alias.
// Unless requireMemory is nil, it is called with the size of a compressed value, and its error is returned unchanged.
func (k *Keyring) OpenInPlace(
	record wire.RecordID, version wire.Version, stored []byte, requireMemory func(valueBytes int) error,
) (Plaintext, error) {
	if len(stored) < minStoredBytes {
		return Plaintext{}, fmt.Errorf("%w: envelope has %d bytes, expected at least %d", ErrInvalid, len(stored), minStoredBytes)
	}
	// The first format does not authenticate a sequence, and no conditional write has used it.
	format := stored[0]
	if format < firstFormat || format > extendedFormat || (format == firstFormat && version.Sequence != 0) {
		return Plaintext{}, fmt.Errorf("%w: envelope format is %d, expected %d or %d", ErrInvalid, format, plainFormat, extendedFormat)
	}
	aead, err := k.findValueKey(KeyID(stored[1:nonceOffset]))
	if err != nil {
		return Plaintext{}, err
	}
	scratch := k.getScratch()
	associatedData := appendAssociatedData(scratch.buffer[:0], stored, record, version)
	plaintext, err := aead.Open(stored[headerBytes:headerBytes], stored[nonceOffset:headerBytes], stored[headerBytes:], associatedData)
	k.scratchPool.Put(scratch)
	if err != nil {
		return Plaintext{}, fmt.Errorf("%w: decryption of version %s failed", ErrInvalid, version)
	}
	p, isCompressed, err := decodePlaintext(plaintext, format)
	if isCompressed {
		if p.Value, err = decompressValue(p.Value, requireMemory); err != nil {
			return Plaintext{}, err
		}
	}
	return p, err
}

func appendAssociatedData(dst, stored []byte, record wire.RecordID, version wire.Version) []byte {
	dst = append(append(dst, stored[:nonceOffset]...), record[:]...)
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, version.Counter), uint64(version.UnixNano))
	if IsFirstFormat(stored) {
		return dst
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, version.Origin), version.Sequence)
}

func decodePlaintext(plaintext []byte, format byte) (p Plaintext, isCompressed bool, err error) {
	input := cryptobyte.String(plaintext)
	var flags, writerBytes uint8
	var keyBytes, provenanceBytes, extensionBytes uint16
	allowedFlags := uint8(flagDeleted)
	isValid := input.ReadUint8(&flags) && input.ReadUint16(&keyBytes) && input.ReadUint8(&writerBytes)
	if format >= plainFormat {
		isValid = isValid && input.ReadUint16(&provenanceBytes)
	}
	if format >= extendedFormat {
		isValid = isValid && input.ReadUint16(&extensionBytes)
		allowedFlags |= flagCompressed
	}
	var names, provenance, extension []byte
	isWithinLimits := flags&^allowedFlags == 0 && keyBytes <= wire.MaxKeyBytes && provenanceBytes <= MaxProvenanceBytes
	isValid = isValid && isWithinLimits && input.ReadBytes(&names, int(keyBytes)+int(writerBytes))
	isValid = isValid && input.ReadBytes(&provenance, int(provenanceBytes)) && input.ReadBytes(&extension, int(extensionBytes))
	if !isValid {
		return Plaintext{}, false, fmt.Errorf(
			"%w: plaintext of %d bytes has flags %#x, and key, writer, provenance and extension lengths %d, %d, %d and %d",
			ErrInvalid, len(plaintext), flags, keyBytes, writerBytes, provenanceBytes, extensionBytes)
	}
	nameText := string(names)
	p = Plaintext{Key: nameText[:keyBytes], Writer: nameText[keyBytes:], Deleted: flags&flagDeleted != 0, Value: input}
	if provenanceBytes > 0 {
		p.Provenance = slices.Clip(provenance)
	}
	if extensionBytes > 0 {
		p.Extension = slices.Clip(extension)
	}
	return p, flags&flagCompressed != 0, nil
}
