package backup

import (
	"context"
	"fmt"
	"io"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/atomicfile"
)

// incompleteSuffix keeps a backup that lacks records from replacing a complete one, or being mistaken for one.
const incompleteSuffix = ".incomplete"

// FileOptions configure ExportFile.
type FileOptions struct {
	bulk.Options
	Destination atomicfile.Destination
	// StateDirectory records each successful export, so that a restore can tell whether it has the latest.
	StateDirectory     string
	OmitsUndecryptable bool // a backup is successful although it lacks records that do not decrypt
}

// FileResult describes the file that ExportFile has written, or has tried to write.
type FileResult struct {
	Summary Summary
	Path    string
	// IncompleteErr says why the export was unsuccessful although Path has the readable records, or is nil.
	IncompleteErr error
	// HistoryErr says why a successful export is not recorded in FileOptions.StateDirectory, or is nil.
	HistoryErr error
}

// ExportFile is Export to a file that appears only when it has been written to its end.
func (c *Cluster) ExportFile(ctx context.Context, options FileOptions) (result FileResult, err error) {
	number := reserveExportNumber(options.StateDirectory)
	err = atomicfile.WriteToDestination(&options.Destination, 0o600, func(output io.Writer) error {
		exported, err := c.Export(ctx, output, options.Options)
		result.Summary = exported.Summary
		cause := exported.UnavailableErr
		if cause == nil && exported.UndecryptableErr != nil && !options.OmitsUndecryptable {
			cause = fmt.Errorf("%w\nIf the secrets file is current, --omit-undecryptable accepts this", exported.UndecryptableErr)
		}
		if cause != nil {
			options.Destination.Path += incompleteSuffix
		}
		result.IncompleteErr = cause
		return err
	})
	result.Path = options.Destination.Path
	if err == nil && result.IncompleteErr == nil {
		result.HistoryErr = saveLastExport(options.StateDirectory, result.Summary.Header, number, result.Summary.OmittedRecordIDs)
	}
	return result, err
}
