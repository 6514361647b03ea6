package wire

import "crypto/sha256"

// ListDigest is the SHA-256 of the encoded entries of a List reply.
type ListDigest [sha256.Size]byte

// typicalEntryBytes is the encoded size of a ListEntry without pending versions.
const typicalEntryBytes = 80

// ComputeListDigest returns the digest of entries.
func ComputeListDigest(entries []ListEntry) ListDigest {
	c := codec{buffer: make([]byte, 0, 4+len(entries)*typicalEntryBytes)}
	c.codeEntries(&entries)
	return sha256.Sum256(c.buffer)
}
