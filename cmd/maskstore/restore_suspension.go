package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/backup"
	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/repair"
	"pickett.example/maskstore/internal/repair/daemon"
)

// runUnderSuspension calls restore, which returns its counts. If that is the administrator's restore of a whole
// backup, it first suspends an empty cluster, and afterwards resumes the partitions whose loss the backup has repaired.
func runUnderSuspension(command *cobra.Command, source *backup.Backup, options backup.RestoreOptions, restore func() (bulk.Counts, error)) error {
	configuration, err := loadConfig(command, config.LoadClient)
	if err != nil {
		return err
	}
	if configuration.Admin == nil || options.IsDryRun {
		_, err := restore()
		return err
	}
	connection, err := daemon.Connect(command.Context(), configuration.Host, nil)
	if err != nil {
		return err
	}
	defer connection.Close()
	a := &administration{connection, command, configuration}
	hasSelection := len(options.Keys)+len(options.Prefixes) > 0
	a.RunTask(func() {
		if a.refreshMap(); !hasSelection && a.Store().Map().Recovery.CountSuspendedPartitions() == 0 {
			err = repair.SuspendEmptyCluster(a, a.publishInTurn, func() (bool, error) { return a.hasValue(options.Timeout) })
		}
	})
	if err != nil {
		return err
	}
	suspended := a.Store().Map()
	isForeign := suspended.Recovery.IsAwaitingRestore() && source.Summary.ClusterID != suspended.ClusterID
	if suspended.Recovery.CountSuspendedPartitions() == 0 || hasSelection && !isForeign {
		_, err := restore()
		return err
	}
	if err := saveRestore(configuration, suspended, source.Summary.Header, false); err != nil {
		return err
	}
	counts, err := restore()
	if hasSelection {
		return err
	}
	if err == nil {
		err = saveRestore(configuration, suspended, source.Summary.Header, true)
	}
	if err != nil {
		if command.Context().Err() == nil { // Returned disks refuse the writes of a restore, which may be the cause.
			a.RunTask(func() { err = errors.Join(err, repair.CheckReturnedDisks(a)) })
		}
		return err
	}
	lastExport, err := loadLastExport(configuration)
	if err == nil {
		err = source.CheckRecovery(suspended, counts, lastExport)
	}
	var disksErr error
	if a.RunTask(func() { disksErr = repair.CheckReturnedDisks(a) }); disksErr != nil {
		return fmt.Errorf("the restore has finished, but the partitions stay suspended: %w", errors.Join(err, disksErr))
	}
	if err != nil {
		return fmt.Errorf(`the restore has finished, but %d partitions stay suspended until "maskstore recover --accept-data-loss": %w`,
			suspended.Recovery.CountSuspendedPartitions(), err)
	}
	a.RunTask(func() { err = repair.ResumePartitions(suspended, a.publishInTurn) })
	return err
}

// hasValue is false if the cluster holds only tombstones.
func (a *administration) hasValue(timeout time.Duration) (bool, error) {
	connection, err := connectBulkCluster(a.command, bulk.Options{})
	if err != nil {
		return false, err
	}
	defer connection.Close()
	return newBackupCluster(connection).HasValue(a.command.Context(), timeout)
}

// publishInTurn is a repair.Publisher that holds the lock of settle and recover for one epoch.
func (a *administration) publishInTurn(edit func(next *cluster.Map) error) error {
	publish, unlock, err := a.lockRecovery()
	if err != nil {
		return err
	}
	defer unlock()
	return publish(edit)
}
