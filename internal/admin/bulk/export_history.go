package bulk

import (
	"time"

	"pickett.example/maskstore/internal/admin/bulk/backup"
)

// ExportHistory orders the exports of one state directory by number, because the clock may be set back between them.
type ExportHistory struct {
	// Header and Number belong to the successful export that started last.
	backup.Header
	Number uint64 `json:"number"`
	// StartedCount is the last number that an export has reserved.
	StartedCount uint64 `json:"startedCount"`
	// MaxStartedAt is the highest StartedAt of the cluster's successful exports.
	MaxStartedAt time.Time `json:"maxStartedAt"`

	Restores RestoreHistory `json:"restores,omitzero"`
}

// ReserveNumber returns the number of an export that starts now.
func (h *ExportHistory) ReserveNumber() uint64 {
	h.StartedCount = max(h.StartedCount, h.Number) + 1
	return h.StartedCount
}

// AddExport records a successful export.
func (h *ExportHistory) AddExport(header backup.Header, number uint64) {
	isOtherCluster := header.ClusterID != h.ClusterID
	if isOtherCluster || header.StartedAt.After(h.MaxStartedAt) {
		h.MaxStartedAt = header.StartedAt
	}
	if isOtherCluster || number > h.Number {
		h.Header, h.Number = header, number
	}
}

// hasLaterExport is false for the last export, and for one of another state directory that is dated after all of h.
func (h *ExportHistory) hasLaterExport(header backup.Header) bool {
	return header.ClusterID == h.ClusterID && !header.StartedAt.Equal(h.StartedAt) && !header.StartedAt.After(h.MaxStartedAt)
}
