package revocation

import (
	"bytes"
	"compress/flate"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/cluster/signing"
)

const (
	// compressionEntry revokes nothing. A stored list that has it is signed in the compressed form at any size.
	compressionEntry = "format/compressed"
	// MaxListBytes bounds a compressed document, and a union. One frame carries that and a map.
	MaxListBytes = 9 << 19
	// maxPlainBytes bounds a document that is not compressed.
	maxPlainBytes = 3 << 20
)

var (
	listFormat  = signing.Format{Header: "maskstore-revocations/1\n", MaxBytes: MaxListBytes}
	deltaFormat = signing.Format{Header: "maskstore-revocations-delta/1\n", MaxBytes: maxPlainBytes}
)

// ErrListFull means that a revocation list has no capacity for more entries.
var ErrListFull = errors.New("the revocation list is full")

// listContents is the JSON line of a signed list.
type listContents struct {
	List
	CompressedSerials []byte `json:"compressed_serials,omitempty"` // Serials as JSON, in the DEFLATE format
}

// encodeMessage returns the document without its signature. It compresses a list that exceeds maxPlainBytes.
// Servers reconstruct a document from a delta with this function, so its result is a part of the wire protocol.
func (r *List) encodeMessage() (message []byte, err error) {
	contents := listContents{List: List{Version: r.Version, Serials: r.Serials, Sites: r.Sites}}
	if !r.hasEntry(compressionEntry) {
		if message, err = listFormat.Encode(contents); err != nil || len(message)+signing.SignatureLineBytes <= maxPlainBytes {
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
	return listFormat.Encode(contents)
}

// decodeList verifies one signed document, and returns its exported fields.
func decodeList(signed []byte, key ed25519.PublicKey) (List, error) {
	var contents listContents
	err := listFormat.Parse(signed, key, &contents)
	if err == nil && contents.CompressedSerials != nil {
		err = json.NewDecoder(flate.NewReader(bytes.NewReader(contents.CompressedSerials))).Decode(&contents.Serials)
	}
	return contents.List, err
}

// CheckCapacity fails with ErrListFull if some of the entries are new, and the list with them would have under reservedBytes left.
func (r *List) CheckCapacity(serials []string, sites []Site, reservedBytes int) error {
	var union List
	if union.addEntries(serials, sites); union.CountMissing(r) == 0 {
		return nil
	}
	union.addEntries(r.Subtract(nil))
	message, err := union.encodeMessage()
	maxBytes := MaxListBytes - reservedBytes
	if err == nil && len(message) > maxBytes {
		return fmt.Errorf("%w: it would exceed %d bytes, and the rest is reserved for the revocation of sites", ErrListFull, maxBytes)
	}
	return err
}
