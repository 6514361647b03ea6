package records

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/records/stateformat"
)

// This file keeps an archive that has missed an erasure from serving the erased values (journal/erasure-digest.md).

// ErasuresKey is the key of the record that holds an erasurelist.Erasures.
const ErasuresKey = ReservedKeyPrefix + "erasures"

// errMayBeErased means that an archive has a value, which may be erased data.
var errMayBeErased = fmt.Errorf(`%w: the key was erased, and no archive with that value has applied every erasure; `+
	`the administrator finds the cause with "maskstore erase status"`, register.ErrUnavailable)

// decodedErasures is one version of the list of erasures.
type decodedErasures struct {
	erasurelist.Erasures
	version wire.Version // or NeverWritten
	digest  wire.RecordID
}

// erasureLoader returns the same list at each call. It reads the list when the first archived value needs it.
type erasureLoader func() (*decodedErasures, error)

func (s *Store) newErasureLoader(ctx context.Context, limit *MemoryLimit) erasureLoader {
	return sync.OnceValues(func() (*decodedErasures, error) { return s.readErasures(ctx, limit) })
}

func (s *Store) readErasures(ctx context.Context, limit *MemoryLimit) (*decodedErasures, error) {
	if cached := s.erasures.Load(); cached != nil {
		if version, err := s.ReadVersion(ctx, ErasuresKey, limit); err != nil || version == cached.version {
			return cached, err
		}
	}
	record, err := s.ReadWithLimit(ctx, ErasuresKey, limit)
	if err != nil && !errors.Is(err, ErrUndecryptable) {
		return nil, err
	}
	list := &decodedErasures{version: record.GetMetadata().Version}
	if err == nil && record.Exists() {
		_, err = stateformat.DecodeValue(record.Value, list.DecodeStored)
	}
	if err != nil { // The result must not wrap ErrUndecryptable, which would describe the caller's record.
		return nil, fmt.Errorf(`%w: the list of erasures is damaged (%s); the administrator replaces it with "maskstore erase repeat"`,
			register.ErrUnavailable, err.Error())
	}
	list.digest = list.ComputeDigest(s.keyring.GetRecordID)
	s.erasures.Store(list)
	return list, nil
}

// IsChartErased reports whether the list of erasures has the chart with patientID.
func (s *Store) IsChartErased(ctx context.Context, patientID string) (bool, error) {
	list, err := s.readErasures(ctx, nil)
	return err == nil && list.HasPatient(patientID), err
}

// allowsValue reports whether an earlier value of key may be served that archives with archiveDigests have.
func (l *decodedErasures) allowsValue(key string, archiveDigests []wire.RecordID) bool {
	covering := l.SelectKey(key)
	if strings.HasPrefix(key, ReservedKeyPrefix) { // Import's own records may mention any patient.
		covering.Patients = l.Patients
	}
	return covering.IsEmpty() || (covering.SelectUnfinished().IsEmpty() && slices.Contains(archiveDigests, l.digest))
}
