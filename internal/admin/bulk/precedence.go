package bulk

import (
	"time"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Imports and restores write with counter 0, below every ordinary write. Among themselves they
// are ordered by the version's time field, which holds a precedence instead of a time:
//
//	an import         restoredBase - its start time    the earlier import wins
//	a restored edit   restoredBase + the backup's time the later backup wins
//
// If the later import won, importing the files of one export in separate commands would
// silently replace whole lists with parts of them. See journal/import-precedence.md.
const restoredBase int64 = 1 << 62

func getImportPrecedence(startedAt time.Time) int64 { return restoredBase - startedAt.UnixNano() }

// getRestorePrecedence keeps a record that was never edited in the source cluster at its precedence there.
func getRestorePrecedence(header backup.Header, record backup.Record) int64 {
	if record.Counter == 0 {
		return record.UnixNano
	}
	return restoredBase + header.StartedAt.UnixNano()
}

func isImported(version wire.Version) bool {
	return version.Counter == 0 && version.UnixNano < restoredBase
}

// isBelow reports whether a counter 0 write with precedence would replace version.
func isBelow(version wire.Version, precedence int64) bool {
	return version.Counter == 0 && version.UnixNano < precedence
}
