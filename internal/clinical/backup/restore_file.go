package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"pickett.example/maskstore/internal/admin/survivors"
	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/records/envelope"
)

// Input names a backup file, and says how to read it.
type Input struct {
	Path             string
	SecretsPath      string // of the exported cluster
	AllowsIncomplete bool   // accept a backup whose export has omitted records
}

// FileRestore is the argument of RestoreFile.
type FileRestore struct {
	Input         // an empty SecretsPath means that of Configuration
	Options       RestoreOptions
	Configuration config.Client
	// HasNoErasureLog accepts another cluster's backup without that cluster's log of erasures.
	HasNoErasureLog bool
	// Connect opens a connection to the cluster of Configuration.
	Connect func(context.Context, bulk.Options) (*Cluster, error)

	sourceLogPath string // see Cluster.SourceLogPath
}

// Stage says how far VerifyFile or RestoreFile has come. An error may follow any stage.
type Stage uint8

// The values of Stage.
const (
	StageStarted  Stage = iota
	StageRejected       // the file is intact, but omits records; the Summary is valid
	StageFinished       // every selected record has been handled; the Counts are valid too
)

// Result is the outcome of VerifyFile or RestoreFile.
type Result struct {
	Stage   Stage
	Summary Summary
	Counts  bulk.Counts
}

// VerifyFile reads a backup once, so it may be a pipe. It contacts no server. progressOutput may be nil.
func VerifyFile(ctx context.Context, input Input, progressOutput io.Writer) (Result, error) {
	keyring, err := envelope.LoadKeyring(input.SecretsPath)
	if err != nil {
		return Result{}, err
	}
	summary, err := VerifyBackup(ctx, input.Path, keyring, progressOutput)
	if err != nil {
		return Result{}, input.explainReadError(err)
	}
	if err := input.checkOmissions(summary); err != nil {
		return Result{Stage: StageRejected, Summary: summary}, err
	}
	return Result{Stage: StageFinished, Summary: summary}, nil
}

// RestoreFile verifies a backup and restores it. For a whole backup, it first suspends
// an empty cluster, and afterwards resumes the partitions whose loss the backup has repaired.
func RestoreFile(ctx context.Context, restore FileRestore) (result Result, err error) {
	if restore.Configuration.Admin == nil && restore.Options.needsAuthority() {
		return result, ErrNeedsAdministrator
	}
	usesOwnSecrets := restore.SecretsPath == ""
	restore.SecretsPath = cmp.Or(restore.SecretsPath, restore.Configuration.SecretsFile)
	keyring, err := envelope.LoadKeyring(restore.SecretsPath)
	if err != nil {
		return result, err
	}
	source, err := OpenBackup(ctx, restore.Path, keyring, restore.Options.Progress)
	if errors.Is(err, archive.ErrWrongSecrets) && usesOwnSecrets && restore.Configuration.Admin == nil {
		if keyring, err = restore.fetchKeyring(ctx); err == nil {
			source, err = OpenBackup(ctx, restore.Path, keyring, restore.Options.Progress)
		}
	}
	if err != nil {
		return result, restore.explainReadError(err)
	}
	defer source.Close()
	if err := restore.checkOmissions(source.Summary); err != nil {
		return Result{Stage: StageRejected, Summary: source.Summary}, err
	}
	s := &suspension{FileRestore: restore, source: source}
	if s.sourceLogPath, err = restore.findSourceLog(source); err != nil {
		return result, err
	}
	err = s.runRestore(ctx)
	return s.result, err
}

// fetchKeyring returns this host's keys, including those that are published for it.
func (r FileRestore) fetchKeyring(ctx context.Context) (*envelope.Keyring, error) {
	c, err := r.Connect(ctx, r.Options.Options)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return c.Keyring, c.FetchValueKeys(ctx)
}

// restoreRecords connects only now, so that it has the map of the suspension.
func (s *suspension) restoreRecords(ctx context.Context) error {
	c, err := s.Connect(ctx, s.Options.Options)
	if err != nil {
		return err
	}
	defer c.Close()
	c.ErasureLogPath = erasure.GetLogPath(s.Configuration)
	c.SourceLogPath = s.sourceLogPath
	if c.Survivors, err = survivors.Load(s.Configuration.StateDirectory); err != nil {
		return err
	}
	c.CheckAgents = func() error { return erasure.CheckAgentsAreListed(s.Configuration) }
	counts, err := c.Restore(ctx, s.source, s.Options)
	if isFinished(err) {
		s.result = Result{Stage: StageFinished, Summary: s.source.Summary, Counts: counts}
	}
	return err
}

func (i Input) explainReadError(err error) error {
	if errors.Is(err, archive.ErrWrongSecrets) {
		return fmt.Errorf("%w (tried %s; pass the exported cluster's secrets file with --secrets)", err, i.SecretsPath)
	}
	return err
}

func (i Input) checkOmissions(summary Summary) error {
	if count := len(summary.OmittedRecordIDs); count > 0 && !i.AllowsIncomplete {
		return fmt.Errorf("the backup lacks %d records that its export could not read; --allow-incomplete accepts it", count)
	}
	return nil
}
