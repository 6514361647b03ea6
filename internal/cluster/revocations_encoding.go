package cluster

import (
	"bytes"
	"compress/flate"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
)

const (
	// compressionEntry revokes nothing. A stored list that has it is signed in the compressed form at any size.
	compressionEntry = "format/compressed"
	// MaxRevocationsBytes bounds a compressed document, and a union. One frame carries that and a map.
	MaxRevocationsBytes = 9 << 19
)

// ErrListFull means that a revocation list has no capacity for more entries.
var ErrListFull = errors.New("the revocation list is full")

// revocationsContents is the JSON line of a signed list.
type revocationsContents struct {
	Revocations
	CompressedSerials []byte `json:"compressed_serials,omitempty"` // Serials as JSON, in the DEFLATE format
}

// encodeMessage returns the document without its signature. It compresses a list that exceeds MaxDocumentBytes.
// Servers reconstruct a document from a delta with this function, so its result is a part of the wire protocol.
func (r *Revocations) encodeMessage() (message []byte, err error) {
	contents := revocationsContents{Revocations: Revocations{Version: r.Version, Serials: r.Serials, Sites: r.Sites}}
	if !r.hasEntry(compressionEntry) {
		if message, err = encodeDocument(revocationsHeader, contents); err != nil || len(message)+signatureLineBytes <= MaxDocumentBytes {
			return message, err
		}
	}
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.DefaultCompression)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(json.NewEncoder(writer).Encode(r.Serials), writer.Close()); err != nil {
		return nil, err
	}
	contents.Serials, contents.CompressedSerials = nil, compressed.Bytes()
	message, err = encodeDocument(revocationsHeader, contents)
	return message, err
}

// decodeRevocations verifies one signed document, and returns its exported fields.
func decodeRevocations(signed []byte, key ed25519.PublicKey) (Revocations, error) {
	var contents revocationsContents
	err := parseDocument(revocationsHeader, signed, key, &contents)
	if err == nil && contents.CompressedSerials != nil {
		err = json.NewDecoder(flate.NewReader(bytes.NewReader(contents.CompressedSerials))).Decode(&contents.Serials)
	}
	return contents.Revocations, err
}

// CheckCapacity fails with ErrListFull if some of the entries are new, and the list with them would have under reservedBytes left.
func (r *Revocations) CheckCapacity(serials []string, sites []SiteRevocation, reservedBytes int) error {
	var union Revocations
	if union.addEntries(serials, sites); union.CountMissing(r) == 0 {
		return nil
	}
	union.addEntries(r.Subtract(nil))
	message, err := union.encodeMessage()
	maxBytes := MaxRevocationsBytes - reservedBytes
	if err == nil && len(message) > maxBytes {
		return fmt.Errorf("%w: it would exceed %d bytes, and the rest is reserved for the revocation of sites", ErrListFull, maxBytes)
	}
	return err
}
