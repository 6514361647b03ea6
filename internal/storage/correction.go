package storage

import (
	"crypto/sha256"
	"hash/crc32"
)

// This file corrects a flipped bit in memory. Compaction then replaces the segment that has it.
// CRC-32C gives every single-bit error its own syndrome at all the lengths that occur here.

// correctHeader flips the one bit of header after which isValid holds, and reports whether there is one.
func correctHeader(header []byte, isValid func() bool) bool {
	for bitIndex := range 8 * len(header) {
		if flipBitIfValid(header, bitIndex, isValid) {
			return true
		}
	}
	return false
}

func flipBitIfValid(data []byte, bitIndex int, isValid func() bool) bool {
	data[bitIndex/8] ^= 1 << (bitIndex % 8)
	if isValid() {
		return true
	}
	data[bitIndex/8] ^= 1 << (bitIndex % 8)
	return false
}

// correctValue reports whether value has digest, if necessary after it flips one bit. The checksum only locates
// the bit: in a value of 4 MiB, one random corruption in 128 has the syndrome of a single-bit error.
func correctValue(value []byte, checksum uint32, digest [32]byte) bool {
	hasDigest := func() bool { return sha256.Sum256(value) == digest }
	if hasDigest() {
		return true
	}
	// An error in the last bit changes the checksum by one step of the shift register, and each earlier bit by one more.
	syndrome, register := checksum^computeChecksum(value), uint32(1)
	for bitIndex := 8*len(value) - 1; bitIndex >= 0; bitIndex-- {
		if register = register>>1 ^ (register&1)*crc32.Castagnoli; register == syndrome {
			return flipBitIfValid(value, bitIndex, hasDigest)
		}
	}
	return false
}
