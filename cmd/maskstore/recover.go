package main

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/admin/survivors"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/closure"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/cluster/distribution"
)

func newRecoverCommand() *cobra.Command {
	var options recovery.RecoverOptions
	var isJSON bool
	command := addAdministration(&cobra.Command{
		Use:   "recover",
		Short: "Recover partitions from the surviving copies, after too many disks were lost",
		Long: `Put partitions back in service that have too few intact servers for a catch-up.

Each record gets the highest version that b+1 servers hold, so lying servers cannot introduce a
value. If a server has a higher version than that, the record stays undecided for "maskstore settle".
An acknowledged write is lost only if no correct server that takes part still holds it.

The command prints each record that may be stale or is undecided. Keep that list: afterwards the
cluster cannot tell these records from others. Run it with --dry-run first.

Partitions that may have lost writes refuse clients until "maskstore restore" has finished.`,
		Example: "  maskstore recover --config admin.toml --dry-run",
		Args:    cobra.NoArgs,
	}, func(a *administration, _ []string) error { return runRecover(a, options, isJSON) })
	flags := command.Flags()
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "list the records, and change none")
	flags.StringSliceVar(&options.IgnoredIDs, "ignore", nil, "give up the copies on this dead or lying `SERVER`; empty its data directory before it returns")
	flags.BoolVar(&options.AllowsMissingRecords, "allow-missing-records", false, "also recover partitions that at most b servers still have, or whose disks no repair agent has checked")
	flags.BoolVar(&options.AcceptsDataLoss, "accept-data-loss", false, "serve clients without a restore, although records may be stale or read as not found")
	addDiscardUnreadableFlag(command, &options.DiscardsUnreadable)
	flags.BoolVar(&isJSON, "json", false, "print one JSON object for each record, and a last one with the totals")
	return command
}

func runRecover(a *administration, options recovery.RecoverOptions, isJSON bool) error {
	keyring, err := a.configuration.LoadKeyring(a.Store().Map())
	if err != nil {
		return err
	}
	if !options.IsDryRun {
		publish, unlock, err := a.lockRecovery()
		if err != nil {
			return err
		}
		defer unlock()
		ballots, err := survivors.Load(a.configuration.StateDirectory)
		if err != nil {
			return err
		}
		options.Publish, options.SaveBallot = publish, ballots.Save
	}
	printLine := func(report any, text string) (err error) {
		if isJSON {
			return json.NewEncoder(a.command.OutOrStdout()).Encode(report)
		}
		_, err = fmt.Fprintln(a.command.OutOrStdout(), text)
		return err
	}
	options.ReportRecord = func(found recovery.RecoveredRecord) error {
		record := recovery.DescribeRecord(keyring, found)
		return printLine(record, record.String())
	}
	resumesPartitions := options.AcceptsDataLoss && !options.IsDryRun
	options.AcceptsDataLoss = false
	summary, err := recovery.Recover(a, options)
	if err == nil && resumesPartitions {
		err = resumeWithoutErasedValues(a, options.Publish)
		summary.SuspendedPartitionCount = a.Store().Map().Recovery.CountSuspendedPartitions()
	}
	if err == nil || summary.RecoveredPartitionCount+summary.FailedPartitionCount > 0 {
		err = errors.Join(err, printLine(summary, recovery.FormatSummary(summary, options.IsDryRun)))
	}
	if err == nil && !options.IsDryRun && a.Store().Map().Recovery.CountSuspendedPartitions() == 0 { // otherwise restore does it
		return runWithEraser(a.command, bulk.Options{}, func(eraser *erasure.Eraser) error {
			return eraser.RepeatAfterRecovery(a.command.Context())
		})
	}
	return explainRecoveryError(summary, err)
}

// resumeWithoutErasedValues repeats the erasures and closures while clients are still refused. A client could otherwise
// read or edit a returned value, and its new value would have a lower version than the lost tombstone.
func resumeWithoutErasedValues(a *administration, publish recovery.Publisher) error {
	suspended := a.Store().Map()
	if suspended.Recovery.CountSuspendedPartitions() == 0 {
		return nil
	}
	err := runWithEraser(a.command, bulk.Options{}, func(eraser *erasure.Eraser) error {
		if err := eraser.RepeatBeforeResumption(a.command.Context()); err != nil {
			return err
		}
		log := closure.NewLog(eraser.LogPath, eraser.ClusterID)
		return closure.RepeatClosures(a.command.Context(), eraser.Cluster, eraser.Options, log)
	})
	if err != nil {
		return fmt.Errorf("the partitions stay suspended: %w", err)
	}
	return recovery.ResumePartitions(suspended, publish)
}

func explainRecoveryError(summary recovery.Summary, err error) error {
	switch {
	case errors.Is(err, recovery.ErrTooFewSurvivors):
		return fmt.Errorf("%w\nrestore a backup into a new cluster, or pass --allow-missing-records", err)
	case errors.Is(err, recovery.ErrUncheckedSurvivors):
		return fmt.Errorf("%w\nstart a repair agent; only if it cannot activate them, pass --allow-missing-records", err)
	case errors.Is(err, distribution.ErrListUnavailable):
		return fmt.Errorf("%w\nkeep the data of these servers, and pass --ignore only for one that is known to lie: %v", err, summary.BlockingIDs)
	case len(summary.BlockingIDs) > 0:
		return fmt.Errorf("%w\nstart or repair these servers, or give up their copies with --ignore: %v", err, summary.BlockingIDs)
	case len(summary.FailedIDs) > 0:
		return fmt.Errorf("%w\nkeep the data of these servers, repair them unless they only restarted, and run the command again: %v", err, summary.FailedIDs)
	}
	return explainReadErrors(err)
}

func addDiscardUnreadableFlag(command *cobra.Command, discardsUnreadable *bool) {
	command.Flags().BoolVar(discardsUnreadable, "discard-unreadable", false, "give up the versions that servers cannot read, if their read errors are permanent")
}

func explainReadErrors(err error) error {
	if errors.Is(err, recovery.ErrReadErrors) {
		return fmt.Errorf("%w\nrepair the disks of these servers; only if the errors are permanent, pass --discard-unreadable", err)
	}
	return err
}

func (a *administration) lockRecovery() (publish recovery.Publisher, unlock func(), err error) {
	return membership.LockRecovery(a.command.Context(), a, a.configuration, a.command.ErrOrStderr())
}
