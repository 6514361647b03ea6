// Package envelope derives record IDs and encrypts values, so that servers see neither keys nor values.
//
// A stored value is
//
//	format (1) | value key ID (4) | nonce (24) | ciphertext | tag (16)
//
// under XChaCha20-Poly1305. The associated data is the format, the key ID, the record ID, and the
// version's counter, time, origin and sequence, so a value cannot be moved to another record or
// version. The plaintext is
//
//	flags (1) | key length (2) | writer length (1) | provenance length (2) | key | writer | provenance | value
//
// Integers are big-endian. Format 1, which is only read, has no provenance or provenance length,
// and its associated data ends with the time.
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

	"pickett.example/maskstore/internal/protocol/wire"
)

// MaxProvenanceBytes limits Plaintext.Provenance.
const MaxProvenanceBytes = 2048

// FirstFormatProvenance is the provenance that conditional writes inherit from a value of release 0.1.0.
const FirstFormatProvenance = "\x00"

// ErasedProvenance replaces the provenance in a conditional write whose author has not seen the replaced value.
const ErasedProvenance = "\xff"

// IncompleteTag occurs in the provenance of a list that lacks resources which an import could not store.
const IncompleteTag = "\xfelacking"

const (
	firstFormat   = 1
	currentFormat = 2
	flagDeleted   = 1

	nonceOffset               = 1 + 4
	headerBytes               = nonceOffset + chacha20poly1305.NonceSizeX
	firstPlaintextHeaderBytes = 4
	plaintextHeaderBytes      = firstPlaintextHeaderBytes + 2
	minStoredBytes            = headerBytes + chacha20poly1305.Overhead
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
}

// GetSealedBytes returns the size of p's envelope.
func (p Plaintext) GetSealedBytes() int {
	return minStoredBytes + plaintextHeaderBytes + len(p.Key) + len(p.Writer) + len(p.Provenance) + len(p.Value)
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
	stored := make([]byte, 0, p.GetSealedBytes())
	stored = append(append(append(stored, currentFormat), id[:]...), nonce[:]...)
	stored = append(binary.BigEndian.AppendUint16(append(stored, flags), uint16(len(p.Key))), byte(len(p.Writer)))
	stored = binary.BigEndian.AppendUint16(stored, uint16(len(p.Provenance)))
	stored = append(append(append(append(stored, p.Key...), p.Writer...), p.Provenance...), p.Value...)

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
	return k.OpenInPlace(record, version, bytes.Clone(stored))
}

// OpenInPlace is Open without the copy: it overwrites stored, which the result's Value aliases.
func (k *Keyring) OpenInPlace(record wire.RecordID, version wire.Version, stored []byte) (Plaintext, error) {
	if len(stored) < minStoredBytes {
		return Plaintext{}, fmt.Errorf("%w: envelope has %d bytes, expected at least %d", ErrInvalid, len(stored), minStoredBytes)
	}
	// The first format does not authenticate a sequence, and no conditional write has used it.
	if stored[0] != currentFormat && (!IsFirstFormat(stored) || version.Sequence != 0) {
		return Plaintext{}, fmt.Errorf("%w: envelope format is %d, expected %d", ErrInvalid, stored[0], currentFormat)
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
	return decodePlaintext(plaintext, IsFirstFormat(stored))
}

func appendAssociatedData(dst, stored []byte, record wire.RecordID, version wire.Version) []byte {
	dst = append(append(dst, stored[:nonceOffset]...), record[:]...)
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, version.Counter), uint64(version.UnixNano))
	if IsFirstFormat(stored) {
		return dst
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, version.Origin), version.Sequence)
}

func decodePlaintext(plaintext []byte, isFirstFormat bool) (Plaintext, error) {
	bodyOffset, provenanceBytes := plaintextHeaderBytes, 0
	if isFirstFormat {
		bodyOffset = firstPlaintextHeaderBytes
	}
	if len(plaintext) < bodyOffset {
		return Plaintext{}, fmt.Errorf("%w: plaintext has %d bytes, expected at least %d", ErrInvalid, len(plaintext), bodyOffset)
	}
	flags, keyBytes, writerBytes := plaintext[0], int(binary.BigEndian.Uint16(plaintext[1:])), int(plaintext[3])
	if !isFirstFormat {
		provenanceBytes = int(binary.BigEndian.Uint16(plaintext[firstPlaintextHeaderBytes:]))
	}
	body, valueOffset := plaintext[bodyOffset:], keyBytes+writerBytes+provenanceBytes
	if flags&^flagDeleted != 0 || keyBytes > wire.MaxKeyBytes || provenanceBytes > MaxProvenanceBytes || valueOffset > len(body) {
		return Plaintext{}, fmt.Errorf("%w: plaintext of %d bytes has flags %#x, and key, writer and provenance lengths %d, %d and %d",
			ErrInvalid, len(plaintext), flags, keyBytes, writerBytes, provenanceBytes)
	}
	names := string(body[:keyBytes+writerBytes])
	p := Plaintext{Key: names[:keyBytes], Writer: names[keyBytes:], Deleted: flags == flagDeleted, Value: body[valueOffset:]}
	if provenanceBytes > 0 {
		p.Provenance = slices.Clip(body[len(names):valueOffset])
	}
	return p, nil
}
