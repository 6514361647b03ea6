package fhirimport

import (
	"time"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// ImportOptions configure Import. The callbacks may be nil, and are called one at a time.
type ImportOptions struct {
	bulk.Options
	Start            CommandStart // zero means the call of Import
	ExportedAt       time.Time    // may be zero
	HasPatientMap    bool         // the plan was loaded with a patient map
	SharesPatientIDs bool         // the source's patient IDs are the cluster's
	MaxRemovals      *int64       // nil means the default limits
	IsDryRun         bool         // only read the cluster
	Resolutions      map[merge.Conflict]merge.Resolution

	OnConflict    func(merge.Conflict) error // for each open conflict of the source, old or new
	OnEntryChange func(merge.EntryChange) error
}
