package signing

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/pki"
)

// Signature is a result of a Signer.
type Signature struct {
	Certificate []byte `json:"certificate,omitempty"` // empty for the authority's key
	Signature   []byte `json:"signature"`
}

// Delegation is the last line of a delegated document, which a repair agent may sign too.
type Delegation struct {
	Signature
	Endorsements []Signature `json:"endorsements,omitempty"` // ParseDelegated does not verify them
	// Agent is the signer, or nil for the authority. Its certificate may be expired or revoked.
	Agent *pki.Identity `json:"-"`
}

// Signer signs delegated documents. An agent passes its pki.Credentials.SignStatement.
type Signer func(message []byte) (certificate, signature []byte)

// NewAuthoritySigner returns the Signer of the authority's key.
func NewAuthoritySigner(key ed25519.PrivateKey) Signer {
	return func(message []byte) (certificate, signature []byte) { return nil, ed25519.Sign(key, message) }
}

// AppendDelegatedSignature completes a result of Encode.
func AppendDelegatedSignature(message []byte, sign Signer, endorsements ...Signature) []byte {
	last := Delegation{Endorsements: endorsements}
	last.Certificate, last.Signature.Signature = sign(message)
	encoded, err := json.Marshal(last)
	if err != nil {
		panic(err) // It has only bytes.
	}
	return slices.Concat(message, encoded, []byte("\n"))
}

// RemoveSignature returns the lines of a valid document that its signature covers.
func RemoveSignature(signed []byte) []byte {
	return signed[:bytes.LastIndexByte(bytes.TrimSuffix(signed, []byte("\n")), '\n')+1]
}

// ParseDelegated is Parse for a delegated document.
func (f Format) ParseDelegated(signed []byte, key ed25519.PublicKey, contents any) (last Delegation, err error) {
	message := RemoveSignature(signed)
	if !bytes.HasPrefix(message, []byte(f.Header)) || len(signed) > f.MaxBytes {
		return last, fmt.Errorf("document has %d bytes, expected at most %d and the header %q", len(signed), f.MaxBytes, f.Header)
	}
	if json.Unmarshal(signed[len(message):], &last) != nil || len(key) != ed25519.PublicKeySize {
		return last, ErrSignature
	}
	if last.Agent, err = last.verify(key, message); err != nil {
		return last, err
	}
	decoder := json.NewDecoder(bytes.NewReader(message[len(f.Header):]))
	decoder.DisallowUnknownFields()
	return last, decoder.Decode(contents)
}

// verify returns nil for the authority's signature.
func (s Signature) verify(key ed25519.PublicKey, message []byte) (agent *pki.Identity, err error) {
	if len(s.Certificate) == 0 {
		if !ed25519.Verify(key, message, s.Signature) {
			return nil, ErrSignature
		}
		return nil, nil
	}
	signer, err := pki.VerifyStoredStatement(key, message, s.Certificate, s.Signature)
	if err == nil && signer.Role != pki.RoleRepair {
		err = fmt.Errorf("the signer %s has the role %v, expected %v", signer.ID, signer.Role, pki.RoleRepair)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrSignature, err)
	}
	return &signer, nil
}
