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
// Integers are big-endian. That is format 2. Format 1, which is only read, has no provenance or provenance
// length, and its associated data ends with the time. Format 3 adds an extension, which a reader may ignore:
//
//	... | provenance length (2) | extension length (2) | key | writer | provenance | extension | value
//
// If it has flagCompressed, its value is a Zstandard frame that states its size, followed by skippable frames.
//
// # Compression
//
// Before it encrypts a value of 512 bytes or more that starts with { or [, a client compresses it with Zstandard, if
// that at least halves it. FHIR lists typically shrink to a fifth. Callers always get their own bytes back, and the
// limit of 4 MiB applies before compression.
//
// A compressed size depends on the content, and servers see it. The client therefore rounds it up to one of eight
// sizes between two powers of two, and to at least a multiple of 64 bytes. That hides more than the exact size of an
// uncompressed value does.
package envelope
