// Package backup exports the records of a cluster to an encrypted file, and restores them with conditional writes.
package backup

import (
	"pickett.example/maskstore/internal/admin/survivors"
	"pickett.example/maskstore/internal/clinical/bulk"
)

// Cluster is a connection for exports and restores.
type Cluster struct {
	*bulk.Cluster
	Ledgers bulk.Ledgers
	// ErasureLogPath is erasure.Eraser.LogPath.
	ErasureLogPath string
	// Survivors may be nil.
	Survivors *survivors.Ballots
	// SourceLogPath is erasure.Backup.LogPath.
	SourceLogPath string
	// CheckAgents is erasure.Eraser.CheckAgents.
	CheckAgents func() error
}
