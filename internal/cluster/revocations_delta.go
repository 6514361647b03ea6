package cluster

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
)

// revocationsDelta lets a server that has one list reconstruct the signed document of a later one.
// It is signed itself, so that no other host can cause that work.
type revocationsDelta struct {
	BaseVersion   uint64      `json:"base_version"`   // GetVersion of the earlier list
	TargetVersion uint64      `json:"target_version"` // GetVersion of the later list
	Added         Revocations `json:"added"`          // with the Version of the later list
	SignatureLine string      `json:"signature_line"`
}

// HasContentVersion reports whether GetVersion identifies the entries: it is the sum of their hashes, plus
// at most the 2 that PublishRevocations adds. A stored list may have a counter instead, which identifies nothing.
func (r *Revocations) HasContentVersion() bool {
	return r != nil && r.entryVersion > 0 && r.Version <= r.entryVersion+2
}

// SignDelta returns the input with which base.ParseUpdate returns r, which must be a single document.
func (r *Revocations) SignDelta(base *Revocations, key ed25519.PrivateKey) ([]byte, error) {
	serials, sites := r.Subtract(base)
	return signDocument(revocationsDeltaHeader, revocationsDelta{
		BaseVersion: base.GetVersion(), TargetVersion: r.GetVersion(),
		Added:         Revocations{Version: r.Version, Serials: serials, Sites: sites},
		SignatureLine: string(r.signed[len(r.signed)-signatureLineBytes:]),
	}, key)
}

// ParseUpdate is ParseRevocations, but also accepts a result of SignDelta. It returns r for a delta that is for other versions.
func (r *Revocations) ParseUpdate(signed []byte, key ed25519.PublicKey) (*Revocations, error) {
	if !bytes.HasPrefix(signed, []byte(revocationsDeltaHeader)) {
		return ParseRevocations(signed, key)
	}
	var delta revocationsDelta
	if err := parseDocument(revocationsDeltaHeader, signed, key, &delta); err != nil {
		return nil, fmt.Errorf("revocation delta: %w", err)
	}
	if r.GetVersion() < delta.BaseVersion || r.GetVersion() >= delta.TargetVersion {
		return r, nil
	}
	delta.Added.addEntries(r.Subtract(nil))
	message, err := delta.Added.encodeMessage()
	if err != nil {
		return nil, err
	}
	return ParseRevocations(append(message, delta.SignatureLine...), key)
}
