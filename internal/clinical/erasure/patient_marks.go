package erasure

import (
	"context"
	"errors"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// markErasedPatients adds the list types of chart.NewErasedProvenance to the Patient of each chart of finished, and
// keeps its value. A Patient lacks them if a restore has skipped it, or if release 0.6.0 has erased it.
func (e *Eraser) markErasedPatients(ctx context.Context, finished bulk.Erasures) error {
	var keys []string
	for patientID := range finished.Patients {
		if key := chart.FormatKey(patientID, "Patient"); chart.IsPatientKey(key) { // Any client can add a target.
			keys = append(keys, key)
		}
	}
	return e.visitRecords(ctx, keys, e.markErasedPatient)
}

func (e *Eraser) markErasedPatient(ctx context.Context, key string, current records.Record) error {
	allTypes := envelope.FindListTypes(chart.NewErasedProvenance())
	for !isUndecryptable(current) && !current.IsErased() && provenance.Decode(current.Plaintext).ListTypes != allTypes {
		next := provenance.Rebind(current.Plaintext, current.Version, current.IsFirstFormat, current.Value, current.Version.NextSlot())
		if current.Version.IsZero() { // A backup with new data under the key replaces this tombstone.
			oldest := provenance.Provenance{Origin: provenance.Origin{BackupTime: bulk.PlaceholderBackupTime}}
			next = oldest.AttachToSuccessor(envelope.Plaintext{Deleted: true}, current.Version)
		}
		next = provenance.InheritMarks(next, provenance.Provenance{ListTypes: allTypes})
		if next.Key = key; !isFence(next) {
			next.Writer = e.Identity.ID
		}
		_, err := e.Records.Replace(ctx, current.Version, next)
		if !errors.Is(err, records.ErrConflict) {
			return err
		}
		if current, err = e.ReadIfDecryptable(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// isUndecryptable takes a result of ReadIfDecryptable.
func isUndecryptable(current records.Record) bool {
	return !current.Version.IsZero() && current.Key == "" && !current.Deleted
}
