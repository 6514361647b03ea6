// Package revocation defines the signed list of revoked certificates, and how two lists merge.
package revocation

import (
	"encoding/hex"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"pickett.example/maskstore/internal/pki"
)

// The prefixes of the elements of List.Serials that are not serial numbers.
const (
	keyEntryPrefix  = "key/"
	idEntryPrefix   = "id/"
	siteEntryPrefix = "site/" // only in stored lists: site/SECONDS/NAME means the same as a Site
	// clientsEntryPrefix begins clients/SECONDS/NAME, which is a Site that spares the servers.
	clientsEntryPrefix = "clients/"
	stoppedEntryPrefix = "stopped/"
)

// PermanentCutoff follows the time of issuance of every certificate, so it revokes an ID or a site for good.
// Stored lists may have earlier cutoffs, after which the name was certified again.
var PermanentCutoff = time.Date(9000, time.January, 1, 0, 0, 0, 0, time.UTC)

// List is a signed list of revoked certificates. It is versioned apart from the map, so that
// a revocation never waits for a migration. A list that SignList, ParseList or Merge
// returned is immutable. A nil *List is the empty list, with version 0.
type List struct {
	Version uint64 `json:"version"` // at least 1; see computeVersion
	// Serials holds serial numbers, and the results of NewKeyEntry, NewIDEntry, NewClientsEntry and NewStoppedEntry.
	Serials []string `json:"serials,omitempty"`
	Sites   []Site   `json:"sites,omitempty"`

	signed        []byte
	documents     []*List // the signed documents whose union this list is, in the order of signed
	keyHashes     map[pki.KeyHash]bool
	cutoffByID    map[string]time.Time
	siteCutoffs   []Site // Sites and the site entries
	clientCutoffs []Site
	// entryVersion is computeVersion(0), or 0 for a list without key and ID entries, whose Version may be a counter.
	entryVersion uint64
}

// Site revokes every certificate of Site that was issued at or before IssuedBefore.
type Site struct {
	Site         string    `json:"site"`
	IssuedBefore time.Time `json:"issued_before"`
}

// NewKeyEntry returns the entry that revokes every certificate of a public key, later ones included.
func NewKeyEntry(hash pki.KeyHash) string { return keyEntryPrefix + hex.EncodeToString(hash[:]) }

// NewIDEntry returns the entry that revokes every certificate of id that was issued at or before issuedBefore.
func NewIDEntry(id string, issuedBefore time.Time) string {
	return fmt.Sprintf("%s%s/%d", idEntryPrefix, id, issuedBefore.Unix())
}

// NewClientsEntry returns the entry that revokes every certificate of site
// that was issued at or before issuedBefore, except those of its servers.
func NewClientsEntry(site string, issuedBefore time.Time) string {
	return fmt.Sprintf("%s%d/%s", clientsEntryPrefix, issuedBefore.Unix(), site)
}

// NewStoppedEntry returns the administrator's statement that a permanently revoked server never answers again.
// It revokes nothing. It names the site too, because the ID of a revoked site's server may be used again elsewhere.
func NewStoppedEntry(id, site string) string { return stoppedEntryPrefix + id + "/" + site }

// IsStopped reports whether the list has the result of NewStoppedEntry.
func (r *List) IsStopped(id, site string) bool {
	return r != nil && r.hasEntry(NewStoppedEntry(id, site))
}

// IsRevokedPermanently reports whether no certificate for id at site can ever be valid.
func (r *List) IsRevokedPermanently(id, site string) bool {
	return r.GetCutoff(pki.Identity{ID: id, Site: site}).Equal(PermanentCutoff)
}

// appendSiteEntry decodes SECONDS/NAME, and ignores other text.
func appendSiteEntry(sites []Site, text string) []Site {
	secondsText, site, _ := strings.Cut(text, "/")
	seconds, err := strconv.ParseInt(secondsText, 10, 64)
	if err != nil {
		return sites
	}
	return append(sites, Site{Site: site, IssuedBefore: time.Unix(seconds, 0).UTC()})
}

// indexEntries decodes the entries that are not serial numbers.
func (r *List) indexEntries() {
	r.keyHashes, r.cutoffByID = map[pki.KeyHash]bool{}, map[string]time.Time{}
	r.siteCutoffs = slices.Clone(r.Sites)
	for _, entry := range r.Serials {
		if text, isKeyEntry := strings.CutPrefix(entry, keyEntryPrefix); isKeyEntry {
			if hash, err := hex.DecodeString(text); err == nil && len(hash) == len(pki.KeyHash{}) {
				r.keyHashes[pki.KeyHash(hash)] = true
			}
		} else if text, isSiteEntry := strings.CutPrefix(entry, siteEntryPrefix); isSiteEntry {
			r.siteCutoffs = appendSiteEntry(r.siteCutoffs, text)
		} else if text, isClientsEntry := strings.CutPrefix(entry, clientsEntryPrefix); isClientsEntry {
			r.clientCutoffs = appendSiteEntry(r.clientCutoffs, text)
		} else if text, isIDEntry := strings.CutPrefix(entry, idEntryPrefix); isIDEntry {
			id, secondsText, _ := strings.Cut(text, "/")
			if seconds, err := strconv.ParseInt(secondsText, 10, 64); err == nil && seconds > r.cutoffByID[id].Unix() {
				r.cutoffByID[id] = time.Unix(seconds, 0).UTC()
			}
		}
	}
	if len(r.keyHashes)+len(r.cutoffByID) > 0 {
		r.entryVersion = r.computeVersion(0)
	}
}

// Signed returns the signed documents, or nil for a nil list. The caller must not modify the result.
func (r *List) Signed() []byte {
	if r == nil {
		return nil
	}
	return r.signed
}

// GetVersion returns the version that hosts compare in an exchange, or 0 for a nil list.
// A stored document may have a Version that is lower than its entries require.
func (r *List) GetVersion() uint64 {
	if r == nil {
		return 0
	}
	return max(r.Version, r.entryVersion)
}

// IsRevoked reports whether the list revokes the certificate.
func (r *List) IsRevoked(identity pki.Identity) bool {
	if r == nil {
		return false
	}
	cutoff, hasCutoff := r.cutoffByID[identity.ID]
	isRevokedByID := hasCutoff && !identity.IssuedAt().After(cutoff)
	isCaller := identity.Role == pki.RoleClient || identity.Role == pki.RoleRepair || identity.Role == pki.RoleAdmin
	isRevokedBySite := coversSite(r.siteCutoffs, identity) || (isCaller && coversSite(r.clientCutoffs, identity))
	return r.hasEntry(identity.Serial) || r.IsKeyRevoked(identity.KeyHash) || isRevokedByID || isRevokedBySite
}

// IsKeyRevoked reports whether the list revokes every certificate of the public key.
func (r *List) IsKeyRevoked(hash pki.KeyHash) bool { return r != nil && r.keyHashes[hash] }

// KeyHashes iterates over the revoked public keys of a list that is not nil.
func (r *List) KeyHashes() iter.Seq[pki.KeyHash] { return maps.Keys(r.keyHashes) }

// IDs iterates over the IDs with a cutoff in a list that is not nil.
func (r *List) IDs() iter.Seq[string] { return maps.Keys(r.cutoffByID) }

// GetCutoff returns the latest time of issuance that the list revokes for the ID or the site of identity, or the zero time.
func (r *List) GetCutoff(identity pki.Identity) time.Time {
	if r == nil {
		return time.Time{}
	}
	return raiseCutoff(r.cutoffByID[identity.ID], r.siteCutoffs, identity.Site)
}

// GetClientCutoff returns the latest time in the results of NewClientsEntry for site, or the zero time.
func (r *List) GetClientCutoff(site string) time.Time {
	if r == nil {
		return time.Time{}
	}
	return raiseCutoff(time.Time{}, r.clientCutoffs, site)
}

// raiseCutoff returns the latest of cutoff and the times of those entries that name site.
func raiseCutoff(cutoff time.Time, entries []Site, site string) time.Time {
	for _, entry := range entries {
		if entry.coversSite(site, cutoff) {
			cutoff = entry.IssuedBefore
		}
	}
	return cutoff
}

func (r *List) hasEntry(entry string) bool {
	_, isListed := slices.BinarySearch(r.Serials, entry)
	return isListed
}

func coversSite(entries []Site, identity pki.Identity) bool {
	return slices.ContainsFunc(entries, func(entry Site) bool { return entry.coversSite(identity.Site, identity.IssuedAt()) })
}

func (s Site) coversSite(site string, issuedAt time.Time) bool {
	return site != "" && !issuedAt.After(s.IssuedBefore) && pki.GetSiteKey(s.Site) == pki.GetSiteKey(site)
}
