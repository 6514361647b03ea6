package backup

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/clinical/backup/archive"
)

// ExportHistory orders the exports of one state directory by number, because the clock may be set back between them.
type ExportHistory struct {
	// Header and Number belong to the successful export that started last.
	archive.Header
	Number uint64 `json:"number"`
	// StartedCount is the last number that an export has reserved.
	StartedCount uint64 `json:"startedCount"`
	// MaxStartedAt is the highest StartedAt of the cluster's successful exports.
	MaxStartedAt time.Time `json:"maxStartedAt"`
	// Required lists the cluster's successful exports that no later one supersedes.
	Required []exportEntry `json:"required,omitempty"`

	Restores RestoreHistory `json:"restores,omitzero"`
}

type exportEntry struct {
	Order  backupOrder `json:"order"`
	Number uint64      `json:"number"`
	// OmissionDigest is the hash of the omitted record IDs, or empty for a complete export.
	OmissionDigest string `json:"omissionDigest,omitempty"`
}

// supersedesExport reports whether e is later than other, and is complete or omits the same records.
func (e exportEntry) supersedesExport(other exportEntry) bool {
	return e.Number > other.Number && (e.OmissionDigest == "" || e.OmissionDigest == other.OmissionDigest)
}

// ReserveNumber returns the number of an export that starts now.
func (h *ExportHistory) ReserveNumber() uint64 {
	h.StartedCount = max(h.StartedCount, h.Number) + 1
	return h.StartedCount
}

// AddExport records a successful export, which lacks the records omittedIDs.
func (h *ExportHistory) AddExport(header archive.Header, number uint64, omittedIDs ...string) {
	isOtherCluster := header.ClusterID != h.ClusterID
	if isOtherCluster || header.StartedAt.After(h.MaxStartedAt) {
		h.MaxStartedAt = header.StartedAt
	}
	if isOtherCluster || number > h.Number {
		h.Header, h.Number = header, number
	}
	if isOtherCluster {
		h.Required = nil
	}
	added := exportEntry{Order: getHeaderOrder(header), Number: number}
	if len(omittedIDs) > 0 {
		added.OmissionDigest = fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(omittedIDs)), ","))))
	}
	if !slices.ContainsFunc(h.Required, func(entry exportEntry) bool { return entry.supersedesExport(added) }) {
		h.Required = append(slices.DeleteFunc(h.Required, added.supersedesExport), added)
	}
}

// checkRequiredExports returns an error if an entry of h.Required is not among restores.Finished.
func (h *ExportHistory) checkRequiredExports(restores RestoreHistory) error {
	if !slices.Contains(restores.Finished, getHeaderOrder(h.Header)) {
		return fmt.Errorf("a later backup was exported at %s; restore that one too", h.StartedAt.Format(time.RFC3339))
	}
	for _, entry := range slices.Backward(h.Required) {
		if !slices.Contains(restores.Finished, entry.Order) {
			return fmt.Errorf("the backup exported at %s may have records that the last export omits; restore that one, and then this one again",
				entry.Order.getHeader().StartedAt.UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// hasLaterExport is false for the last export, and for one of another state directory that is dated after all of h.
func (h *ExportHistory) hasLaterExport(header archive.Header) bool {
	return header.ClusterID == h.ClusterID && !header.StartedAt.Equal(h.StartedAt) && !header.StartedAt.After(h.MaxStartedAt)
}
