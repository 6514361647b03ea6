package bulk

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"pickett.example/maskstore/internal/records/envelope"
)

// Checksum identifies a set of keys with their values or tombstones, whatever their order,
// versions and writers. It is the XOR of their SHA-256 hashes, so it shows accidental
// differences between two data sets; it does not authenticate them.
type Checksum [sha256.Size]byte

// AddRecord adds one record. No key may be added twice.
func (c *Checksum) AddRecord(record envelope.Plaintext) {
	hash := sha256.New()
	prefix := binary.BigEndian.AppendUint32(nil, uint32(len(record.Key)))
	prefix = append(prefix, record.Key...)
	if record.Deleted {
		prefix = append(prefix, 1)
	} else {
		prefix = append(prefix, 0)
	}
	hash.Write(prefix)
	hash.Write(record.Value)
	for index, value := range hash.Sum(nil) {
		c[index] ^= value
	}
}

func (c Checksum) String() string { return hex.EncodeToString(c[:]) }

// MarshalText makes a Checksum a hexadecimal string in JSON.
func (c Checksum) MarshalText() ([]byte, error) { return []byte(c.String()), nil }
