package revocation

import (
	"bytes"
	"crypto/ed25519"
	"fmt"

	"pickett.example/maskstore/internal/cluster/signing"
)

// listDelta lets a server that has one list reconstruct the signed document of a later one.
// It is signed itself, so that no other host can cause that work.
type listDelta struct {
	BaseVersion   uint64 `json:"base_version"`   // GetVersion of the earlier list
	TargetVersion uint64 `json:"target_version"` // GetVersion of the later list
	Added         List   `json:"added"`          // with the Version of the later list
	SignatureLine string `json:"signature_line"`
}

// HasContentVersion reports whether GetVersion identifies the entries: it is the sum of their hashes, plus
// at most the 2 that SignUnion adds. A stored list may have a counter instead, which identifies nothing.
func (r *List) HasContentVersion() bool {
	return r != nil && r.entryVersion > 0 && r.Version <= r.entryVersion+2
}

// SignDelta returns the input with which base.ParseUpdate returns r, which must be a single document.
func (r *List) SignDelta(base *List, key ed25519.PrivateKey) ([]byte, error) {
	serials, sites := r.Subtract(base)
	return deltaFormat.Sign(listDelta{
		BaseVersion: base.GetVersion(), TargetVersion: r.GetVersion(),
		Added:         List{Version: r.Version, Serials: serials, Sites: sites},
		SignatureLine: string(r.signed[len(r.signed)-signing.SignatureLineBytes:]),
	}, key)
}

// ParseUpdate is ParseList, but also accepts a result of SignDelta. It returns r for a delta that is for other versions.
func (r *List) ParseUpdate(signed []byte, key ed25519.PublicKey) (*List, error) {
	if !bytes.HasPrefix(signed, []byte(deltaFormat.Header)) {
		return ParseList(signed, key)
	}
	var delta listDelta
	if err := deltaFormat.Parse(signed, key, &delta); err != nil {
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
	return ParseList(append(message, delta.SignatureLine...), key)
}
