package erasurelist

import (
	"encoding/gob"

	"pickett.example/maskstore/internal/protocol/wire"
)

// SourcePatient identifies a patient of one source. It is a frozen type.
type SourcePatient struct {
	Source string
	IDHash uint64 // see fhir.HashPatientID
}

// ETag has the fields of a record's wire.Version that order its values. It is a frozen type.
type ETag struct {
	Counter, Sequence, Origin uint64
	UnixNano                  int64
	Digest                    [32]byte
}

// NewETag converts the version of a record.
func NewETag(version wire.Version) ETag {
	return ETag{Counter: version.Counter, Sequence: version.Sequence, Origin: version.Origin, UnixNano: version.UnixNano, Digest: version.Digest}
}

// ConvertToVersion reverses NewETag.
func (e ETag) ConvertToVersion() wire.Version {
	return wire.Version{Counter: e.Counter, Sequence: e.Sequence, Origin: e.Origin, UnixNano: e.UnixNano, Digest: e.Digest}
}

// Departure says that the earlier values of a list may be about patients who have left its chart. It is a frozen type.
type Departure struct {
	// ETag is the list's first without their entries, in the cluster with ClusterID.
	ClusterID string
	ETag      ETag
	Patients  []SourcePatient // without those that are erased
	// Generation is that of the list when it had ETag. A version from an earlier one can have a higher ETag.
	Generation uint64
	// KeepsEntries means that a conflict may have kept an entry of the patients in the version with ETag.
	KeepsEntries bool
	// SparesImports means that no source of the patients has written the list, so only a client's values can be about them.
	SparesImports bool
}

// Departures is the content of one chart's record.
type Departures struct {
	Lists map[string]Departure // by key
}

// ConvertToStored implements bulk.StoredState.
func (d *Departures) ConvertToStored() any { return *d }

// DecodeStored implements bulk.StoredState.
func (d *Departures) DecodeStored(_ byte, decoder *gob.Decoder) error { return decoder.Decode(d) }
