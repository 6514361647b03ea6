package storage

import "hash/crc32"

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

// correctData reports whether matchesDigest accepts data, if necessary after it flips one bit. The checksum only
// locates the bit: in a value of 4 MiB, one random corruption in 128 has the syndrome of a single-bit error.
func correctData(data []byte, checksum uint32, matchesDigest func([]byte) bool) bool {
	if matchesDigest(data) {
		return true
	}
	bitIndex, isLocated := locateFlippedBit(data, checksum)
	return isLocated && flipBitIfValid(data, bitIndex, func() bool { return matchesDigest(data) })
}

// correctManifest flips the one bit that makes the checksum at the end of data valid, if there is one.
// Two flipped bits never look like one, and heavier damage does with a probability of 2^-19 for each KiB.
func correctManifest(data []byte) {
	if len(data) < checksumBytes {
		return
	}
	body, checksum := data[:len(data)-checksumBytes], data[len(data)-checksumBytes:]
	expected := computeChecksum(body)
	if correctHeader(checksum, func() bool { return byteOrder.Uint32(checksum) == expected }) {
		return
	}
	if bitIndex, isLocated := locateFlippedBit(body, byteOrder.Uint32(checksum)); isLocated {
		body[bitIndex/8] ^= 1 << (bitIndex % 8)
	}
}

// locateFlippedBit returns the one bit of data whose inversion gives checksum.
func locateFlippedBit(data []byte, checksum uint32) (bitIndex int, isLocated bool) {
	// An error in the last bit changes the checksum by one step of the shift register, and each earlier bit by one more.
	syndrome, register := checksum^computeChecksum(data), uint32(1)
	for bitIndex := 8*len(data) - 1; bitIndex >= 0; bitIndex-- {
		register = register>>1 ^ (register&1)*crc32.Castagnoli
		if register == syndrome {
			return bitIndex, true
		}
	}
	return 0, false
}
