package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/progress"
)

// Backup is a backup file that has been verified from start to end.
type Backup struct {
	Summary BackupSummary

	file    *os.File
	keyring *envelope.Keyring
}

// OpenBackup verifies the backup at path with the secrets of the cluster that wrote it.
// It contacts no server. progressOutput may be nil. The caller must close the Backup.
func OpenBackup(ctx context.Context, path string, keyring *envelope.Keyring, progressOutput io.Writer) (*Backup, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	bar := progress.NewBar(progressOutput, "verifying", -1, "records")
	defer bar.Exit() //nolint:errcheck // a progress bar's output is optional
	b := &Backup{file: file, keyring: keyring}
	b.Summary.Header, err = b.visitRecords(func(record backup.Record) error {
		b.Summary.addRecord(record)
		_ = bar.Add(1)
		return ctx.Err()
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), b.Close())
	}
	return b, nil
}

// Close closes the file.
func (b *Backup) Close() error { return b.file.Close() }

func (b *Backup) visitRecords(visit func(backup.Record) error) (backup.Header, error) {
	if _, err := b.file.Seek(0, io.SeekStart); err != nil {
		return backup.Header{}, err
	}
	reader, err := backup.NewReader(b.file, b.keyring)
	if err != nil {
		return backup.Header{}, err
	}
	for {
		record, err := reader.ReadRecord()
		if errors.Is(err, io.EOF) {
			return reader.Header, nil
		}
		if err == nil {
			err = visit(record)
		}
		if err != nil {
			return reader.Header, err
		}
	}
}

// Restore writes the values and tombstones of source under this cluster's secrets. They get
// counter 0, not their original counters, which could exceed those of newer edits here.
func (c *Cluster) Restore(ctx context.Context, source *Backup, options WriteOptions) (Counts, error) {
	return c.writeRecords(ctx, options, source.Summary.RecordCount, func(_ context.Context, submit func(envelope.Plaintext, conditionalWrite) error) error {
		_, err := source.visitRecords(func(record backup.Record) error {
			return submit(record.Plaintext, func(ctx context.Context) (Outcome, error) {
				return c.restoreRecord(ctx, record.Plaintext, getRestorePrecedence(source.Summary.Header, record))
			})
		})
		return err
	})
}

// restoreRecord reads first, so that a resumed restore rewrites nothing: two writes with one
// precedence would be ordered by their random digests. The write is conditional all the same.
func (c *Cluster) restoreRecord(ctx context.Context, record envelope.Plaintext, precedence int64) (Outcome, error) {
	current, err := c.readRecord(ctx, c.keyring.GetRecordID(record.Key))
	if err != nil {
		return "", err
	}
	if !current.version.IsZero() && !isBelow(current.version, precedence) {
		return current.explainSkip(record), nil
	}
	return c.insertRecord(ctx, record, precedence, false)
}
