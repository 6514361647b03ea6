package fhirimport

import (
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// ImportOptions configure Import. The callbacks may be nil, and are called one at a time.
type ImportOptions struct {
	bulk.Options
	Start             CommandStart  // zero means the call of Import
	ExportedAt        time.Time     // may be zero
	Since             time.Time     // the export has the changes after this time; zero if that is unknown or the export is complete
	Request           *fhir.Request // of the manifest; nil without one
	RequestURL        string        // for ApplyManifest, if the manifest has no request
	AllowsGap         bool          // import the export although earlier changes of the source may be missing
	HasMemberHistory  bool          // the export has all resources of its types of each patient who has joined or returned
	HasConstantFilter bool          // the source never changes the elements that the request's _typeFilter tests
	HasPatientMap     bool          // the plan was loaded with a patient map
	SharesPatientIDs  bool          // the source's patient IDs are the cluster's
	MaxRemovals       *int64        // nil means the default limits
	IsDryRun          bool          // only read the cluster
	Resolutions       map[merge.Conflict]merge.Resolution
	// ReviewedChartIDs are charts that may lose or change their person although clients have edited them.
	ReviewedChartIDs []string

	OnConflict    func(merge.Conflict) error // for each open conflict of the source, old or new
	OnEntryChange func(merge.EntryChange) error
}

// getNamedPatients returns nil unless the export has only the patients that its request names.
func (o ImportOptions) getNamedPatients() map[fhir.SourcePatient]bool {
	if o.Request == nil {
		return nil
	}
	return o.Request.Patients
}

// RefusalError means that an export is valid, but does not fit the source's earlier imports. No list was written.
type RefusalError struct{ error }

func (e RefusalError) Unwrap() error { return e.error }
