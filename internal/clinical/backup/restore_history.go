package backup

import (
	"slices"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/cluster"
)

// RestoreHistory lists the whole restores of one state directory during the latest suspension.
// During that of a recovery, Started also has the restores of a selection from another cluster's backup.
type RestoreHistory struct {
	Suspension suspensionID  `json:"suspension"`
	Started    []backupOrder `json:"started"`
	Finished   []backupOrder `json:"finished"`
}

type suspensionID struct {
	ClusterID                    string
	RecoveredEpoch, ResumedEpoch uint64
}

func getHeaderOrder(header archive.Header) backupOrder {
	return backupOrder{ClusterID: header.ClusterID, Epoch: header.Epoch, BackupTime: header.StartedAt.UnixMicro()}
}

// selectSuspension returns h if it belongs to the suspension of clusterMap, and otherwise a new history that does.
// That keeps the foreign restores if a recovery has only renewed the suspension, because their values may have survived.
func (h *RestoreHistory) selectSuspension(clusterMap *cluster.Map) RestoreHistory {
	id := suspensionID{clusterMap.ClusterID, clusterMap.Recovery.RecoveredEpoch, clusterMap.Recovery.ResumedEpoch}
	if id == h.Suspension {
		return *h
	}
	next := RestoreHistory{Suspension: id}
	if id.ClusterID == h.Suspension.ClusterID && id.ResumedEpoch == h.Suspension.ResumedEpoch {
		next.Started = slices.DeleteFunc(slices.Clone(h.Started), func(order backupOrder) bool { return order.ClusterID == id.ClusterID })
	}
	return next
}

// AddRestore records the start or the end of a restore that began under clusterMap.
func (h *RestoreHistory) AddRestore(clusterMap *cluster.Map, header archive.Header, isFinished bool) {
	*h = h.selectSuspension(clusterMap)
	orders := &h.Started
	if isFinished {
		orders = &h.Finished
	}
	if order := getHeaderOrder(header); !slices.Contains(*orders, order) {
		*orders = append(*orders, order)
	}
}

// findUnfinishedRestore returns a later backup than header whose restore has started, but not finished.
func (h *RestoreHistory) findUnfinishedRestore(header archive.Header, requiresSameCluster bool) (archive.Header, bool) {
	for _, order := range h.Started {
		if requiresSameCluster && order.ClusterID != header.ClusterID {
			continue
		}
		if getHeaderOrder(header).isBefore(order) && !slices.Contains(h.Finished, order) {
			return order.getHeader(), true
		}
	}
	return archive.Header{}, false
}

// findForeignCluster returns the ID of another cluster than the suspended one if the restore of one of its backups has started.
func (h *RestoreHistory) findForeignCluster() (string, bool) {
	for _, order := range h.Started {
		if order.ClusterID != h.Suspension.ClusterID {
			return order.ClusterID, true
		}
	}
	return "", false
}
