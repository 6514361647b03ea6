package cluster

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
)

// A signed document is text:
//
//	maskstore-map/2     the type and format version
//	{...}               the contents, as JSON
//	{...}               optionally an extension, which release 0.3.0 verifies, preserves and does not decode
//	base64              the Ed25519 signature of the lines above
//
// The first line separates the document types from each other and from certificates, which the same key signs.
const (
	mapHeader         = "maskstore-map/2\n"
	version1MapHeader = "maskstore-map/1\n" // lacks only optional fields
	revocationsHeader = "maskstore-revocations/1\n"

	revocationsDeltaHeader = "maskstore-revocations-delta/1\n"

	signatureLineBytes = 88 + 1
	// MaxDocumentBytes lets one frame carry both a map and a revocation list.
	MaxDocumentBytes = 3 << 20
)

// ErrSignature means that a document was altered or that another cluster's authority signed it.
var ErrSignature = errors.New("signature is not from this cluster's authority")

var signatureEncoding = base64.StdEncoding.Strict()

func getMaxDocumentBytes(signed []byte) int {
	if bytes.HasPrefix(signed, []byte(revocationsHeader)) {
		return MaxRevocationsBytes
	}
	return MaxDocumentBytes
}

// encodeDocument returns the lines that the signature covers.
func encodeDocument(header string, contents any, extensions ...any) ([]byte, error) {
	message := []byte(header)
	for _, line := range append([]any{contents}, extensions...) {
		encoded, err := json.Marshal(line)
		if err != nil {
			return nil, err
		}
		message = append(append(message, encoded...), '\n')
	}
	return message, nil
}

func signDocument(header string, contents any, key ed25519.PrivateKey, extensions ...any) ([]byte, error) {
	message, err := encodeDocument(header, contents, extensions...)
	if err != nil {
		return nil, err
	}
	return appendSignature(message, key)
}

func appendSignature(message []byte, key ed25519.PrivateKey) ([]byte, error) {
	if size, maxBytes := len(message)+signatureLineBytes, getMaxDocumentBytes(message); size > maxBytes {
		return nil, fmt.Errorf("document has %d bytes, expected at most %d", size, maxBytes)
	}
	return append(signatureEncoding.AppendEncode(message, ed25519.Sign(key, message)), '\n'), nil
}

// parseDocument verifies the signature before it decodes anything. No two byte strings carry the
// same signature, so a document cannot be given a second hash without the key.
func parseDocument(header string, signed []byte, key ed25519.PublicKey, contents any, extensions ...any) error {
	if len(key) != ed25519.PublicKeySize {
		return fmt.Errorf("public key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
	}
	if minBytes, maxBytes := len(header)+signatureLineBytes, getMaxDocumentBytes(signed); len(signed) < minBytes || len(signed) > maxBytes {
		return fmt.Errorf("document has %d bytes, expected %d to %d", len(signed), minBytes, maxBytes)
	}
	if !bytes.HasPrefix(signed, []byte(header)) {
		return fmt.Errorf("document starts with %q, expected %q", signed[:len(header)], header)
	}
	message, signatureLine := signed[:len(signed)-signatureLineBytes], signed[len(signed)-signatureLineBytes:]
	signature, err := signatureEncoding.AppendDecode(nil, signatureLine[:signatureLineBytes-1])
	if err != nil || signatureLine[signatureLineBytes-1] != '\n' || !ed25519.Verify(key, message, signature) {
		return ErrSignature
	}
	decoder := json.NewDecoder(bytes.NewReader(message[len(header):]))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(contents)
	for _, extension := range extensions {
		if err == nil && decoder.More() {
			err = decoder.Decode(extension)
		}
	}
	return err
}
