package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/clinical/fhirimport"
	"pickett.example/maskstore/internal/clinical/forensics"
	"pickett.example/maskstore/internal/records"
)

// revertExclusively holds the lock of the bulk commands, unless options.IsDryRun.
func revertExclusively(
	ctx context.Context, command *cobra.Command, store *records.Store, options forensics.RevertOptions,
) (forensics.RevertReport, error) {
	var bulkOptions bulk.Options
	cluster, err := connectBulkCluster(command, bulkOptions)
	if err != nil {
		return forensics.RevertReport{}, err
	}
	defer cluster.Close()
	revert := func(cluster *bulk.Cluster) (forensics.RevertReport, error) {
		options.Ledgers = (&fhirimport.Cluster{Cluster: cluster}).NewRevertGuard(bulkOptions, options.Since)
		report, err := forensics.Revert(ctx, store, options)
		if err != nil {
			err = fmt.Errorf("the revert is incomplete; run the command again: %w", err)
		}
		return report, err
	}
	if options.IsDryRun {
		return revert(cluster)
	}
	lock, err := commandlock.Acquire(ctx, &bulk.StateStore{Cluster: cluster}, commandlock.Command{Kind: commandlock.KindRevert})
	if err != nil {
		return forensics.RevertReport{}, err
	}
	options.CheckWrite = lock.CheckWrite
	report, err := revert(lock.NewCluster())
	return report, lock.Finish(ctx, err)
}
