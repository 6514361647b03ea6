package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/util/progress"
)

// Backup is a backup file that has been verified from start to end.
type Backup struct {
	Summary Summary

	file                *os.File
	keyring             *envelope.Keyring
	sourceStates        map[string]bulk.Record // by source
	idleSources         []string               // see archive.Reader
	keylessTombstones   []bulk.Record
	savedDeletions      keylessDeletions // the value of keylessDeletionsKey, unless it is damaged
	hasDamagedDeletions bool
	hasLegacyHistory    bool          // see bulk.ShowsLegacyHistory
	hasClientsList      bool          // a chart has a record that shows no import
	erasures            bulk.Erasures // the value of bulk.ErasuresKey
	lacksErasures       bool          // that value is damaged, or the export has omitted it
	hasPhase            [chart.PhaseCount]bool
}

// OpenBackup verifies the backup at path with the secrets of the cluster that wrote it.
// It contacts no server. progressOutput may be nil. The caller must close the Backup.
func OpenBackup(ctx context.Context, path string, keyring *envelope.Keyring, progressOutput io.Writer) (*Backup, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		err = fmt.Errorf("%s is a pipe or a device, and a restore reads the backup more than once; copy it to a regular file", path)
		return nil, errors.Join(err, file.Close())
	}
	b, err := readBackup(ctx, file, keyring, progressOutput)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return b, nil
}

// VerifyBackup is OpenBackup for a caller that needs only the Summary. It reads path once, so that may be a pipe.
func VerifyBackup(ctx context.Context, path string, keyring *envelope.Keyring, progressOutput io.Writer) (Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	b, err := readBackup(ctx, file, keyring, progressOutput)
	if err != nil {
		return Summary{}, err
	}
	return b.Summary, nil
}

func readBackup(ctx context.Context, file *os.File, keyring *envelope.Keyring, progressOutput io.Writer) (*Backup, error) {
	bar := progress.NewBar(progressOutput, "verifying", -1, "records")
	defer bar.Exit() //nolint:errcheck // a progress bar's output is optional
	b := &Backup{file: file, keyring: keyring, sourceStates: map[string]bulk.Record{}}
	reader, err := b.readRecords(func(record bulk.Record) error {
		b.Summary.addRecord(record)
		b.hasPhase[chart.GetWritePhase(record.Key, record.Value)] = true
		b.hasLegacyHistory = b.hasLegacyHistory || bulk.ShowsLegacyHistory(record.Plaintext)
		b.hasClientsList = b.hasClientsList || (chart.ParsePatientID(record.Key) != "" && len(record.Provenance) == 0)
		if source, path := bulk.ParseStateKey(record.Key); path == bulk.SourceStatePath {
			b.sourceStates[source] = record
		}
		if record.Key == bulk.ErasuresKey { // the administrator's log makes up for a damaged list
			var err error
			b.erasures, _, err = bulk.DecodeState[bulk.Erasures](record.Plaintext)
			b.lacksErasures = err != nil
		}
		if record.Key == keylessDeletionsKey {
			deletions, err := decodeKeylessDeletions(record.Plaintext, keyring)
			b.savedDeletions, b.hasDamagedDeletions = deletions, err != nil
		}
		_ = bar.Add(1)
		return ctx.Err()
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	b.Summary.Header, b.idleSources, b.keylessTombstones = reader.Header, reader.IdleSources, reader.KeylessTombstones
	b.lacksErasures = b.lacksErasures || slices.Contains(b.Summary.OmittedRecordIDs, keyring.GetRecordID(bulk.ErasuresKey).String())
	if reader.Header.Epoch != 0 { // Earlier formats list no idle source.
		b.Summary.setOverlappedSources(slices.Collect(maps.Keys(b.sourceStates)), b.idleSources)
	}
	return b, nil
}

// mayHideLegacyLists reports whether the backup may be of a cluster in which blind writes have replaced every list that
// release 0.1.0 imported. Only that cluster's map would show it.
func (b *Backup) mayHideLegacyLists() bool { return b.hasClientsList && len(b.sourceStates) == 0 }

// formatID returns a text that distinguishes b from other backups. The cluster stores it, so its format must not change.
func (b *Backup) formatID() string {
	return fmt.Sprint(b.Summary.ClusterID, " ", b.Summary.StartedAt.UnixNano(), " ", b.Summary.Checksum)
}

// Close closes the file.
func (b *Backup) Close() error { return b.file.Close() }

// VisitRecords calls visit for each record of the file, and returns the reader at its end.
func (b *Backup) VisitRecords(visit func(bulk.Record) error) (*archive.Reader, error) {
	if _, err := b.file.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	return b.readRecords(visit)
}

// readRecords is VisitRecords for a file that is at its start.
func (b *Backup) readRecords(visit func(bulk.Record) error) (*archive.Reader, error) {
	reader, err := archive.NewReader(b.file, b.keyring)
	if err != nil {
		return nil, err
	}
	for {
		record, err := reader.ReadRecord()
		if errors.Is(err, io.EOF) {
			return reader, nil
		}
		if reader.FormatVersion == 1 {
			record.Plaintext = provenance.DeriveLegacy(record.Slot.Counter, record.Slot.UnixNano).AttachTo(record.Plaintext)
		}
		if err == nil {
			err = visit(record)
		}
		if err != nil {
			return nil, err
		}
	}
}
