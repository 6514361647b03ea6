package cluster

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/pki"
)

// Revocations is a signed list of revoked certificates. It is versioned apart from the map, so that
// a revocation never waits for a migration. A list that SignRevocations or ParseRevocations
// returned is immutable. A nil *Revocations is the empty list, with version 0.
type Revocations struct {
	Version uint64           `json:"version"` // starts at 1
	Serials []string         `json:"serials,omitempty"`
	Sites   []SiteRevocation `json:"sites,omitempty"`

	signed []byte
}

// SiteRevocation revokes every certificate of Site that was issued at or before IssuedBefore.
type SiteRevocation struct {
	Site         string    `json:"site"`
	IssuedBefore time.Time `json:"issued_before"`
}

// SignRevocations returns a signed list that aliases no field of spec.
func SignRevocations(spec Revocations, key ed25519.PrivateKey) (*Revocations, error) {
	spec.Serials = slices.Compact(slices.Sorted(slices.Values(spec.Serials)))
	signed, err := signDocument(revocationsHeader, spec, key)
	if err != nil {
		return nil, fmt.Errorf("revocation list: %w", err)
	}
	return ParseRevocations(signed, key.Public().(ed25519.PublicKey))
}

// ParseRevocations verifies and decodes a signed list. The result does not alias signed.
func ParseRevocations(signed []byte, key ed25519.PublicKey) (*Revocations, error) {
	r := &Revocations{}
	err := parseDocument(revocationsHeader, signed, key, r)
	if err == nil && r.Version == 0 {
		err = errors.New("version is 0, expected at least 1")
	}
	if err != nil {
		return nil, fmt.Errorf("revocation list: %w", err)
	}
	slices.Sort(r.Serials)
	r.signed = slices.Clone(signed)
	return r, nil
}

// Signed returns the signed document, or nil for a nil list. The caller must not modify it.
func (r *Revocations) Signed() []byte {
	if r == nil {
		return nil
	}
	return r.signed
}

// GetVersion returns Version, or 0 for a nil list.
func (r *Revocations) GetVersion() uint64 {
	if r == nil {
		return 0
	}
	return r.Version
}

// IsRevoked reports whether the list revokes the certificate.
func (r *Revocations) IsRevoked(identity pki.Identity) bool {
	if r == nil {
		return false
	}
	_, isListed := slices.BinarySearch(r.Serials, identity.Serial)
	return isListed || r.coversSite(identity.Site, identity.IssuedAt())
}

// Subtract returns the entries of r that other lacks.
func (r *Revocations) Subtract(other *Revocations) (serials []string, sites []SiteRevocation) {
	if r == nil {
		return nil, nil
	}
	serials = slices.DeleteFunc(slices.Clone(r.Serials), func(serial string) bool { return other.IsRevoked(pki.Identity{Serial: serial}) })
	sites = slices.DeleteFunc(slices.Clone(r.Sites), func(entry SiteRevocation) bool { return other.coversSite(entry.Site, entry.IssuedBefore) })
	return serials, sites
}

func (r *Revocations) coversSite(site string, issuedAt time.Time) bool {
	return r != nil && site != "" && slices.ContainsFunc(r.Sites, func(entry SiteRevocation) bool {
		return !issuedAt.After(entry.IssuedBefore) && GetSiteKey(entry.Site) == GetSiteKey(site)
	})
}
