// Package envelope derives record IDs and encrypts values, so that servers see neither keys nor values.
//
// A stored value is
//
//	format (1) | value key ID (4) | nonce (24) | ciphertext | tag (16)
//
// under XChaCha20-Poly1305. The associated data is the format, the key ID, the record ID, the
// counter and the time, so a value cannot be moved to another record or version. The plaintext is
//
//	flags (1) | key length (2) | writer length (1) | key | writer | value
//
// Integers are big-endian.
package envelope

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"golang.org/x/crypto/chacha20poly1305"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	formatVersion = 1
	flagDeleted   = 1

	nonceOffset          = 1 + 4
	headerBytes          = nonceOffset + chacha20poly1305.NonceSizeX
	plaintextHeaderBytes = 4
	minStoredBytes       = headerBytes + plaintextHeaderBytes + chacha20poly1305.Overhead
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
}

// Seal encrypts p under the active value key and returns the version and the stored bytes.
func (k *Keyring) Seal(record wire.RecordID, counter uint64, unixNano int64, p Plaintext) (wire.Version, []byte) {
	var nonce [chacha20poly1305.NonceSizeX]byte
	rand.Read(nonce[:])
	return k.SealWithNonce(record, counter, unixNano, p, nonce)
}

// SealWithNonce is Seal for a caller that needs reproducible bytes. A nonce must never be used for two different inputs.
func (k *Keyring) SealWithNonce(record wire.RecordID, counter uint64, unixNano int64, p Plaintext, nonce [chacha20poly1305.NonceSizeX]byte) (wire.Version, []byte) {
	if len(p.Key) > wire.MaxKeyBytes || len(p.Writer) > math.MaxUint8 {
		panic(fmt.Sprintf("envelope: key has %d bytes and writer %d, expected at most %d and %d", len(p.Key), len(p.Writer), wire.MaxKeyBytes, math.MaxUint8))
	}
	var flags byte
	if p.Deleted {
		flags = flagDeleted
	}
	keys := k.valueKeys.Load()
	stored := make([]byte, 0, minStoredBytes+len(p.Key)+len(p.Writer)+len(p.Value))
	stored = append(append(append(stored, formatVersion), keys.activeID[:]...), nonce[:]...)
	stored = append(binary.BigEndian.AppendUint16(append(stored, flags), uint16(len(p.Key))), byte(len(p.Writer)))
	stored = append(append(append(stored, p.Key...), p.Writer...), p.Value...)

	version := wire.Version{Counter: counter, UnixNano: unixNano}
	scratch := k.getScratch()
	associatedData := appendAssociatedData(scratch.buffer[:0], stored, record, version)
	stored = keys.active.Seal(stored[:headerBytes], stored[nonceOffset:headerBytes], stored[headerBytes:], associatedData)
	k.scratchPool.Put(scratch)
	version.Digest = sha256.Sum256(stored)
	return version, stored
}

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
	if stored[0] != formatVersion {
		return Plaintext{}, fmt.Errorf("%w: envelope format is %d, expected %d", ErrInvalid, stored[0], formatVersion)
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
	return decodePlaintext(plaintext)
}

func appendAssociatedData(dst, stored []byte, record wire.RecordID, version wire.Version) []byte {
	dst = append(append(dst, stored[:nonceOffset]...), record[:]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, version.Counter), uint64(version.UnixNano))
}

// decodePlaintext requires at least plaintextHeaderBytes.
func decodePlaintext(plaintext []byte) (Plaintext, error) {
	flags, keyBytes, writerBytes := plaintext[0], int(binary.BigEndian.Uint16(plaintext[1:])), int(plaintext[3])
	body := plaintext[plaintextHeaderBytes:]
	if flags&^flagDeleted != 0 || keyBytes > wire.MaxKeyBytes || keyBytes+writerBytes > len(body) {
		return Plaintext{}, fmt.Errorf("%w: plaintext of %d bytes has flags %#x, key length %d and writer length %d", ErrInvalid, len(plaintext), flags, keyBytes, writerBytes)
	}
	names := string(body[:keyBytes+writerBytes])
	return Plaintext{Key: names[:keyBytes], Writer: names[keyBytes:], Deleted: flags == flagDeleted, Value: body[len(names):]}, nil
}
