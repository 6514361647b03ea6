package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/util/atomicfile"
)

// incompleteSuffix keeps a backup that lacks records from replacing a complete one, or being mistaken for one.
const incompleteSuffix = ".incomplete"

// maxScanCount limits the repetitions of an export, so that it yields a backup even if charts keep changing their persons.
const maxScanCount = 3

var errReassignment = errors.New("a chart has changed its person during the export")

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
	// HasReassignment is that of the ExportResult.
	HasReassignment bool
}

// ExportFile is Export to a file that appears only when it has been written to its end.
// It starts again if a chart has changed its person meanwhile.
func (c *Cluster) ExportFile(ctx context.Context, options FileOptions) (FileResult, error) {
	for scanCount := 1; ; scanCount++ {
		result, err := c.attemptExport(ctx, options, scanCount == maxScanCount)
		if !errors.Is(err, errReassignment) {
			return result, err
		}
		if options.Progress != nil {
			fmt.Fprintf(options.Progress, "%v, so the export starts again\n", errReassignment)
		}
	}
}

func (c *Cluster) attemptExport(ctx context.Context, options FileOptions, isLast bool) (result FileResult, err error) {
	number := reserveExportNumber(options.StateDirectory)
	err = atomicfile.WriteToDestination(&options.Destination, 0o600, func(output io.Writer) error {
		exported, err := c.Export(ctx, output, options.Options)
		if err == nil && exported.HasReassignment && !isLast {
			return errReassignment
		}
		result.Summary = exported.Summary
		result.HasReassignment = exported.HasReassignment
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
