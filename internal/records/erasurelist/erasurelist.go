// Package erasurelist defines the cluster's list of erasures, which import, restore and every reader of a history obey.
package erasurelist

import (
	"cmp"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Erasure has the times of the last attempt to erase a target, in Unix microseconds. The erasing
// command raises them above all that it knows, so they also order the erasures under wrong clocks.
type Erasure struct {
	StartedAt  int64 `json:"startedAt"`
	FinishedAt int64 `json:"finishedAt"`
}

// IsFinished reports whether the last attempt has succeeded.
func (e Erasure) IsFinished() bool { return e.FinishedAt >= e.StartedAt }

// Erasures has the erased keys, and the erased charts by the IDs of their patients. The zero Erasures is empty.
type Erasures struct {
	Keys     map[string]Erasure `json:"keys,omitempty"`
	Patients map[string]Erasure `json:"patients,omitempty"`
	// SourcePatients has the patients that were bound to each erased chart, by its ID. Release 0.6.0 recorded none.
	SourcePatients map[string][]SourcePatient `json:"sourcePatients,omitempty"`
	// PrecedesBackup says, in a backup, that each finished erasure had finished before the export read its first record.
	PrecedesBackup bool `json:"-"`
	// FinalKeys and FinalPatients, in a backup, are the targets whose signed tombstones the export has read.
	FinalKeys     []string `json:"-"`
	FinalPatients []string `json:"-"`
}

// storedErasures is the frozen type of the record. The arrays are StartedAt and FinishedAt.
type storedErasures struct {
	Keys, Patients map[string][2]int64
	PrecedesBackup bool
	SourcePatients map[string][]SourcePatient

	FinalKeys, FinalPatients []string
}

// ConvertToStored implements bulk.StoredState.
func (e *Erasures) ConvertToStored() any {
	encode := func(erasures map[string]Erasure) map[string][2]int64 {
		stored := make(map[string][2]int64, len(erasures))
		for target, erasure := range erasures {
			stored[target] = [2]int64{erasure.StartedAt, erasure.FinishedAt}
		}
		return stored
	}
	return storedErasures{
		Keys: encode(e.Keys), Patients: encode(e.Patients), PrecedesBackup: e.PrecedesBackup, SourcePatients: e.SourcePatients,
		FinalKeys: e.FinalKeys, FinalPatients: e.FinalPatients,
	}
}

// DecodeStored implements bulk.StoredState.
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
	*e = Erasures{
		Keys: decode(stored.Keys), Patients: decode(stored.Patients),
		PrecedesBackup: stored.PrecedesBackup, SourcePatients: stored.SourcePatients,
		FinalKeys: stored.FinalKeys, FinalPatients: stored.FinalPatients,
	}
	return err
}

// Merge returns the union of e and other, with the later attempt of each target. It modifies neither.
// A finish time belongs to its start, because another cluster can finish an earlier attempt after a later one has begun.
func (e Erasures) Merge(other Erasures) Erasures {
	merge := func(first, second map[string]Erasure) map[string]Erasure {
		union := make(map[string]Erasure, len(first)+len(second))
		maps.Copy(union, first)
		for target, next := range second {
			known := union[target]
			if cmp.Or(cmp.Compare(next.StartedAt, known.StartedAt), cmp.Compare(next.FinishedAt, known.FinishedAt)) >= 0 {
				union[target] = next
			}
		}
		return union
	}
	return Erasures{
		Keys: merge(e.Keys, other.Keys), Patients: merge(e.Patients, other.Patients),
		SourcePatients: mergeSourcePatients(e.SourcePatients, other.SourcePatients),
	}
}

// mergeSourcePatients returns nil, or a new map with sorted slices.
func mergeSourcePatients(first, second map[string][]SourcePatient) map[string][]SourcePatient {
	if len(first)+len(second) == 0 {
		return nil
	}
	union := map[string][]SourcePatient{}
	for _, charts := range []map[string][]SourcePatient{first, second} {
		for chartID, patients := range charts {
			joined := slices.Concat(union[chartID], patients)
			slices.SortFunc(joined, func(a, b SourcePatient) int {
				return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.IDHash, b.IDHash))
			})
			union[chartID] = slices.Compact(joined)
		}
	}
	return union
}

// CollectSourcePatients returns the set of the patients that were bound to the charts of e.Patients.
func (e Erasures) CollectSourcePatients() map[SourcePatient]bool {
	patients := map[SourcePatient]bool{}
	for chartID := range e.Patients {
		for _, patient := range e.SourcePatients[chartID] {
			patients[patient] = true
		}
	}
	return patients
}

// Select returns the erasures for which isSelected is true.
func (e Erasures) Select(isSelected func(Erasure) bool) Erasures {
	return e.SelectAgainst(Erasures{}, func(erasure, _ Erasure) bool { return isSelected(erasure) })
}

// SelectAgainst is Select for a condition that also gets the erasure of the same target in other, which may be zero.
func (e Erasures) SelectAgainst(other Erasures, isSelected func(erasure, other Erasure) bool) Erasures {
	selected := e.Merge(Erasures{})
	maps.DeleteFunc(selected.Keys, func(key string, erasure Erasure) bool { return !isSelected(erasure, other.Keys[key]) })
	maps.DeleteFunc(selected.Patients, func(id string, erasure Erasure) bool { return !isSelected(erasure, other.Patients[id]) })
	return selected
}

// SelectKey returns the erasures that cover key.
func (e Erasures) SelectKey(key string) (selected Erasures) {
	if erasure, isErased := e.Keys[key]; isErased {
		selected.Keys = map[string]Erasure{key: erasure}
	}
	if e.HasChartKey(key) {
		selected.Patients = map[string]Erasure{ParseChartID(key): e.Patients[ParseChartID(key)]}
	}
	return selected
}

// SelectFinal returns the erasures that FinalKeys and FinalPatients name.
func (e Erasures) SelectFinal() Erasures {
	final := Erasures{Keys: map[string]Erasure{}, Patients: map[string]Erasure{}}
	for _, key := range e.FinalKeys {
		final.Keys[key] = e.Keys[key]
	}
	for _, patientID := range e.FinalPatients {
		final.Patients[patientID] = e.Patients[patientID]
	}
	return final
}

// SelectUnfinished returns the erasures that have to be repeated.
func (e Erasures) SelectUnfinished() Erasures {
	return e.Select(func(erasure Erasure) bool { return !erasure.IsFinished() })
}

// SelectAfterBackup returns the erasures whose data a backup may have, given the backup's own list. backupTime,
// in Unix microseconds, matters only for an older backup, whose list may have been read after the erased data.
func (e Erasures) SelectAfterBackup(backup Erasures, backupTime int64) Erasures {
	return e.SelectAgainst(backup, func(erasure, saved Erasure) bool {
		precedesRecords := backup.PrecedesBackup || saved.FinishedAt < backupTime
		return saved.StartedAt < erasure.StartedAt || !saved.IsFinished() || !precedesRecords
	})
}

// WithFinishTime returns a copy in which each erasure has finishedAt. The time 0 makes them unfinished.
func (e Erasures) WithFinishTime(finishedAt int64) Erasures {
	changed := e.Merge(Erasures{})
	for _, targets := range []map[string]Erasure{changed.Keys, changed.Patients} {
		for target, erasure := range targets {
			targets[target] = Erasure{StartedAt: erasure.StartedAt, FinishedAt: finishedAt}
		}
	}
	return changed
}

// ListErasures returns the erasures of all targets, in any order.
func (e Erasures) ListErasures() []Erasure {
	return slices.AppendSeq(slices.Collect(maps.Values(e.Keys)), maps.Values(e.Patients))
}

// ComputeDigest identifies the finished erasures, and is zero if there are none. An archive stores it once it has
// applied them all. hashText is keyed, so that the archive cannot guess the targets.
func (e Erasures) ComputeDigest(hashText func(string) wire.RecordID) wire.RecordID {
	finished := e.Select(Erasure.IsFinished)
	if finished.IsEmpty() {
		return wire.RecordID{}
	}
	finished.SourcePatients = nil
	encoded, _ := json.Marshal(finished.WithFinishTime(0)) // It has only strings and numbers, and sorts the targets.
	return hashText(fmt.Sprintf("\x00erasures %x", sha256.Sum256(encoded)))
}

// Equal reports whether e and other have the same targets, times and patients.
func (e Erasures) Equal(other Erasures) bool {
	hasSameTargets := maps.Equal(e.Keys, other.Keys) && maps.Equal(e.Patients, other.Patients)
	return hasSameTargets && maps.EqualFunc(e.SourcePatients, other.SourcePatients, slices.Equal)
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
	patientID := ParseChartID(key)
	return patientID != "" && e.HasPatient(patientID)
}

// ParseChartID returns the ID of a key that begins with Patient/ID/, and otherwise "".
func ParseChartID(key string) string {
	rest, isPatientKey := strings.CutPrefix(key, "Patient/")
	if patientID, _, hasSuffix := strings.Cut(rest, "/"); isPatientKey && hasSuffix {
		return patientID
	}
	return ""
}

// HasKey reports whether the record with key is erased, by itself or with its chart.
func (e Erasures) HasKey(key string) bool {
	_, isErased := e.Keys[key]
	return isErased || e.HasChartKey(key)
}
