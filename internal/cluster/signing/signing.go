// Package signing encodes and verifies the documents that the cluster's authority signs. A signed document is text:
//
//	maskstore-map/2     the type and format version
//	{...}               the contents, as JSON
//	{...}               optionally an extension
//	base64              the Ed25519 signature of the lines above
//
// The first line separates the document types from each other and from certificates, which the same key signs.
package signing

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
)

// SignatureLineBytes is the size of a document's last line.
const SignatureLineBytes = 88 + 1

// LineCount is the number of lines in a document without an extension.
const LineCount = 3

// Format is one type of document.
type Format struct {
	Header   string // the first line, with its line feed
	MaxBytes int
}

// ErrSignature means that a document was altered or that another cluster's authority signed it.
var ErrSignature = errors.New("signature is not from this cluster's authority")

var signatureEncoding = base64.StdEncoding.Strict()

// Encode returns the lines that the signature covers.
func (f Format) Encode(contents any, extensions ...any) ([]byte, error) {
	message := []byte(f.Header)
	for _, line := range append([]any{contents}, extensions...) {
		encoded, err := json.Marshal(line)
		if err != nil {
			return nil, err
		}
		message = append(append(message, encoded...), '\n')
	}
	return message, nil
}

// Sign returns the signed document.
func (f Format) Sign(contents any, key ed25519.PrivateKey, extensions ...any) ([]byte, error) {
	message, err := f.Encode(contents, extensions...)
	if err != nil {
		return nil, err
	}
	return f.AppendSignature(message, key)
}

// AppendSignature completes a result of Encode.
func (f Format) AppendSignature(message []byte, key ed25519.PrivateKey) ([]byte, error) {
	if size := len(message) + SignatureLineBytes; size > f.MaxBytes {
		return nil, fmt.Errorf("document has %d bytes, expected at most %d", size, f.MaxBytes)
	}
	return append(signatureEncoding.AppendEncode(message, ed25519.Sign(key, message)), '\n'), nil
}

// Parse verifies the signature before it decodes anything. No two byte strings carry the
// same signature, so a document cannot be given a second hash without the key.
func (f Format) Parse(signed []byte, key ed25519.PublicKey, contents any, extensions ...any) error {
	if len(key) != ed25519.PublicKeySize {
		return fmt.Errorf("public key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
	}
	if minBytes := len(f.Header) + SignatureLineBytes; len(signed) < minBytes || len(signed) > f.MaxBytes {
		return fmt.Errorf("document has %d bytes, expected %d to %d", len(signed), minBytes, f.MaxBytes)
	}
	if !bytes.HasPrefix(signed, []byte(f.Header)) {
		return fmt.Errorf("document starts with %q, expected %q", signed[:len(f.Header)], f.Header)
	}
	message, signatureLine := signed[:len(signed)-SignatureLineBytes], signed[len(signed)-SignatureLineBytes:]
	signature, err := signatureEncoding.AppendDecode(nil, signatureLine[:SignatureLineBytes-1])
	if err != nil || signatureLine[SignatureLineBytes-1] != '\n' || !ed25519.Verify(key, message, signature) {
		return ErrSignature
	}
	decoder := json.NewDecoder(bytes.NewReader(message[len(f.Header):]))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(contents)
	for _, extension := range extensions {
		if err == nil && decoder.More() {
			err = decoder.Decode(extension)
		}
	}
	return err
}
