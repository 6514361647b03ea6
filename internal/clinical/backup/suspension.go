package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/closure"
	"pickett.example/maskstore/internal/clinical/erasure"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/repair/daemon"
	"pickett.example/maskstore/internal/repair/remote"
)

// ErrNeedsAdministrator means that the restore of a whole backup was started without the administrator's configuration.
var ErrNeedsAdministrator = errors.New("only the administrator can suspend the cluster, so that an interrupted restore " +
	`does not make records read as "not found"; use admin.toml, or select records with --key or --prefix`)

// needsAuthority reports whether the restore may have to sign a map.
func (o RestoreOptions) needsAuthority() bool {
	return !o.IsDryRun && !o.hasSelection() && o.Part.finishesRestore()
}

// suspension keeps clients from the records that a restore has yet to write.
type suspension struct {
	FileRestore
	source     *Backup
	connection *daemon.Connection // open during runRestore
	result     Result
}

// runRestore sets s.result.
func (s *suspension) runRestore(ctx context.Context) (err error) {
	if s.Configuration.Admin == nil || s.Options.IsDryRun || !s.Options.Part.finishesRestore() {
		return s.restoreRecords(ctx)
	}
	if s.connection, err = daemon.Connect(ctx, s.Configuration.Host, nil); err != nil {
		return err
	}
	defer s.connection.Close()
	if err := s.suspendEmptyCluster(ctx); err != nil {
		return err
	}
	suspended := s.connection.Store().Map()
	isForeign := suspended.Recovery.IsAwaitingRestore() && s.source.Summary.ClusterID != suspended.ClusterID
	if suspended.Recovery.CountSuspendedPartitions() == 0 || (s.Options.hasSelection() && !isForeign) {
		return s.restoreRecords(ctx)
	}
	s.Options.recordStart = func() error {
		return saveRestore(s.Configuration.StateDirectory, suspended, s.source.Summary.Header, false)
	}
	err = s.restoreRecords(ctx)
	if s.Options.hasSelection() {
		return err
	}
	if endsSuspension(err) {
		if saveErr := saveRestore(s.Configuration.StateDirectory, suspended, s.source.Summary.Header, true); saveErr != nil {
			return errors.Join(err, saveErr)
		}
		return errors.Join(err, s.resumePartitions(ctx, suspended))
	}
	if ctx.Err() == nil { // Returned disks refuse the writes of a restore, which may be the cause.
		err = errors.Join(err, s.checkReturnedDisks())
	}
	return err
}

func (s *suspension) suspendEmptyCluster(ctx context.Context) (err error) {
	hasValue := func() (bool, error) {
		c, err := s.Connect(ctx, bulk.Options{})
		if err != nil {
			return false, err
		}
		defer c.Close()
		return c.HasValue(ctx, s.Options.Timeout)
	}
	s.connection.RunTask(func() {
		store := s.connection.Store()
		remote.NewCaller(s.connection).ExchangeMaps(store.Map().Servers)
		if !s.Options.hasSelection() && store.Map().Recovery.CountSuspendedPartitions() == 0 {
			err = recovery.SuspendEmptyCluster(s.connection, s.newPublisher(ctx), hasValue)
		}
	})
	return err
}

// resumePartitions ends the suspension of the map suspended, if the finished restore suffices for that.
func (s *suspension) resumePartitions(ctx context.Context, suspended *cluster.Map) error {
	history, err := loadLastExport(s.Configuration.StateDirectory)
	if err == nil {
		err = s.source.CheckRecovery(suspended, s.result.Counts, history)
	}
	if disksErr := s.checkReturnedDisks(); disksErr != nil {
		return fmt.Errorf("the restore has finished, but the partitions stay suspended: %w", errors.Join(err, disksErr))
	}
	if err != nil {
		return fmt.Errorf(`the restore has finished, but %d partitions stay suspended until "maskstore recover --accept-data-loss": %w`,
			suspended.Recovery.CountSuspendedPartitions(), err)
	}
	if err := s.repeatClosures(ctx, suspended.ClusterID); err != nil {
		return fmt.Errorf("the restore has finished, but the partitions stay suspended: %w", err)
	}
	s.connection.RunTask(func() { err = recovery.ResumePartitions(suspended, s.newPublisher(ctx)) })
	return err
}

// repeatClosures closes the charts that this cluster, or that of the backup, has closed since the backup.
func (s *suspension) repeatClosures(ctx context.Context, clusterID string) error {
	c, err := s.Connect(ctx, s.Options.Options)
	if err != nil {
		return err
	}
	defer c.Close()
	logPath := erasure.GetLogPath(s.Configuration)
	var foreign []closure.Log
	if sourceID := s.source.Summary.ClusterID; sourceID != clusterID {
		foreign = append(foreign, closure.NewLog(cmp.Or(s.sourceLogPath, logPath), sourceID))
	}
	return closure.RepeatClosures(ctx, c.Cluster, s.Options.Options, closure.NewLog(logPath, clusterID), foreign...)
}

func (s *suspension) checkReturnedDisks() (err error) {
	s.connection.RunTask(func() { err = recovery.CheckReturnedDisks(s.connection) })
	return err
}

// newPublisher returns a publisher that holds the lock of settle and recover for one epoch at a time.
func (s *suspension) newPublisher(ctx context.Context) recovery.Publisher {
	return func(edit func(next *cluster.Map) error) error {
		publish, unlock, err := membership.LockRecovery(ctx, s.connection, s.Configuration, cmp.Or(s.Options.Progress, io.Discard))
		if err != nil {
			return err
		}
		defer unlock()
		return publish(edit)
	}
}
