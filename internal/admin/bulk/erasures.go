package bulk

import (
	"context"
	"encoding/gob"
	"maps"
	"strings"

	"pickett.example/maskstore/internal/chart"
)

// ErasuresKey is that of the record which lists the erasures, for import and restore. A restore merges it.
const ErasuresKey = StatePrefix + "erasures"

// Erasure has the times of the last attempt to erase a target, in Unix microseconds.
type Erasure struct {
	StartedAt  int64 `json:"startedAt"`
	FinishedAt int64 `json:"finishedAt"`
}

// IsFinished reports whether the last attempt has succeeded.
func (e Erasure) IsFinished() bool { return e.FinishedAt >= e.StartedAt }

// FollowsBackup reports whether a backup that began at backupTime, in Unix microseconds, may have the erased data.
func (e Erasure) FollowsBackup(backupTime int64) bool {
	return !e.IsFinished() || backupTime <= e.FinishedAt
}

// Erasures has the erased keys, and the erased charts by the IDs of their patients. The zero Erasures is empty.
type Erasures struct {
	Keys     map[string]Erasure `json:"keys,omitempty"`
	Patients map[string]Erasure `json:"patients,omitempty"`
}

// storedErasures is the frozen type of the record. The arrays are StartedAt and FinishedAt.
type storedErasures struct{ Keys, Patients map[string][2]int64 }

// ConvertToStored implements StoredState.
func (e *Erasures) ConvertToStored() any {
	encode := func(erasures map[string]Erasure) map[string][2]int64 {
		stored := make(map[string][2]int64, len(erasures))
		for target, erasure := range erasures {
			stored[target] = [2]int64{erasure.StartedAt, erasure.FinishedAt}
		}
		return stored
	}
	return storedErasures{Keys: encode(e.Keys), Patients: encode(e.Patients)}
}

// DecodeStored implements StoredState.
func (e *Erasures) DecodeStored(_ byte, decoder *gob.Decoder) error {
	decode := func(stored map[string][2]int64) map[string]Erasure {
		erasures := make(map[string]Erasure, len(stored))
		for target, times := range stored {
			erasures[target] = Erasure{StartedAt: times[0], FinishedAt: times[1]}
		}
		return erasures
	}
	var stored storedErasures
	err := decoder.Decode(&stored)
	*e = Erasures{Keys: decode(stored.Keys), Patients: decode(stored.Patients)}
	return err
}

// Merge returns the union of e and other, with the later times of each target. It modifies neither.
func (e Erasures) Merge(other Erasures) Erasures {
	merge := func(first, second map[string]Erasure) map[string]Erasure {
		union := make(map[string]Erasure, len(first)+len(second))
		maps.Copy(union, first)
		for target, next := range second {
			known := union[target]
			union[target] = Erasure{StartedAt: max(known.StartedAt, next.StartedAt), FinishedAt: max(known.FinishedAt, next.FinishedAt)}
		}
		return union
	}
	return Erasures{Keys: merge(e.Keys, other.Keys), Patients: merge(e.Patients, other.Patients)}
}

// Select returns the erasures for which isSelected is true.
func (e Erasures) Select(isSelected func(Erasure) bool) Erasures {
	selected := e.Merge(Erasures{})
	maps.DeleteFunc(selected.Keys, func(_ string, erasure Erasure) bool { return !isSelected(erasure) })
	maps.DeleteFunc(selected.Patients, func(_ string, erasure Erasure) bool { return !isSelected(erasure) })
	return selected
}

// Equal reports whether e and other have the same targets and times.
func (e Erasures) Equal(other Erasures) bool {
	return maps.Equal(e.Keys, other.Keys) && maps.Equal(e.Patients, other.Patients)
}

// IsEmpty reports whether e has no target.
func (e Erasures) IsEmpty() bool { return len(e.Keys)+len(e.Patients) == 0 }

// HasPatient reports whether the chart with patientID is erased.
func (e Erasures) HasPatient(patientID string) bool {
	_, isErased := e.Patients[patientID]
	return isErased
}

// HasChartKey reports whether key belongs to an erased chart.
func (e Erasures) HasChartKey(key string) bool {
	patientID := chart.ParsePatientID(key)
	return e.HasPatient(patientID) && strings.HasPrefix(key, chart.FormatKey(patientID, ""))
}

// HasKey reports whether the record with key is erased, by itself or with its chart.
func (e Erasures) HasKey(key string) bool {
	_, isErased := e.Keys[key]
	return isErased || e.HasChartKey(key)
}

// ReadErasures returns the cluster's list of erasures.
func (s *StateStore) ReadErasures(ctx context.Context) (Erasures, error) {
	erasures, _, err := ReadState[Erasures](ctx, s, ErasuresKey)
	return erasures, err
}

// MergeErasures adds added to the cluster's list, and returns the result. A dry run only returns it.
func (s *StateStore) MergeErasures(ctx context.Context, added Erasures) (Erasures, error) {
	stored, err := s.ReadErasures(ctx)
	union := stored.Merge(added)
	if err != nil || union.Equal(stored) {
		return union, err
	}
	err = UpdateState(ctx, s, ErasuresKey, func(stored *Erasures) error {
		union = stored.Merge(added)
		*stored = union
		return nil
	})
	return union, err
}
