package byzantine

import (
	"crypto/sha256"
	"encoding/binary"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// maxForgeryCount bounds the cache of forgeries.
const maxForgeryCount = 1 << 16

// ForgedWriter is the writer that a forged value names.
const ForgedWriter = "forger"

// forgeryID holds everything from which a forgery is derived.
type forgeryID struct {
	record  wire.RecordID
	counter uint64
	salt    uint64
}

func (l *Liar) findForgery(id forgeryID) (forgery view, isCached bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	forgery, isCached = l.forgeries[id]
	return forgery, isCached
}

// createForgery returns a value that a client would accept for the record. The record's key is
// part of the plaintext, and the liar learns it by decrypting the genuine value. The nonce is
// derived, so that colluders produce the same bytes.
func (l *Liar) createForgery(id forgeryID, genuine view) view {
	plaintext, err := l.options.Keyring.Open(id.record, genuine.version, genuine.value)
	isKeyKnown := err == nil
	plaintext = envelope.Plaintext{Key: plaintext.Key, Writer: ForgedWriter, Value: l.options.ForgedValue}
	seed := deriveBytes(id.salt, id.counter, append(id.record[:], plaintext.Key...))

	var forgery view
	forgery.version, forgery.value = l.options.Keyring.SealWithNonce(id.record, id.counter, 0, plaintext, [24]byte(seed[:24]))
	if isKeyKnown {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if len(l.forgeries) >= maxForgeryCount {
			clear(l.forgeries)
		}
		l.forgeries[id] = forgery
	}
	return forgery
}

// inventVersion returns a version for which no value exists.
func inventVersion(salt uint64, record wire.RecordID, counter uint64) wire.Version {
	return wire.Version{Counter: counter, Digest: deriveBytes(salt, counter, record[:])}
}

// inventSuccessor returns an invented version in the ballot of genuine, whose counter is distance higher.
func inventSuccessor(salt uint64, record wire.RecordID, genuine wire.Version, distance uint64) wire.Version {
	invented := inventVersion(salt, record, genuine.Counter+distance)
	invented.RecordBallot = genuine.RecordBallot
	return invented
}

func deriveBytes(salt, number uint64, data []byte) [sha256.Size]byte {
	input := binary.BigEndian.AppendUint64(make([]byte, 0, 64), salt)
	return sha256.Sum256(append(binary.BigEndian.AppendUint64(input, number), data...))
}

func deriveNumber(salt, number uint64, data []byte) uint64 {
	digest := deriveBytes(salt, number, data)
	return binary.BigEndian.Uint64(digest[:])
}
