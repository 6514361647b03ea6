package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/repair/daemon"
	"pickett.example/maskstore/internal/repair/remote"
)

// ErrNeedsAdministrator means that the restore of a whole backup was started without the administrator's configuration.
var ErrNeedsAdministrator = errors.New("only the administrator can suspend the cluster, so that an interrupted restore " +
	`does not make records read as "not found"; use admin.toml, or select records with --key or --prefix`)

// Suspension keeps clients from the records that a restore has yet to write.
type Suspension struct {
	configuration config.Client
	options       RestoreOptions
	notices       io.Writer
	connection    *daemon.Connection // open during RunRestore
}

// NewSuspension returns ErrNeedsAdministrator if configuration cannot protect the restore that options describe.
func NewSuspension(configuration config.Client, options RestoreOptions, notices io.Writer) (*Suspension, error) {
	if configuration.Admin == nil && !options.IsDryRun && !options.hasSelection() {
		return nil, ErrNeedsAdministrator
	}
	return &Suspension{configuration: configuration, options: options, notices: notices}, nil
}

// RunRestore calls restore, which restores source and returns its counts. For a whole backup, it first suspends
// an empty cluster, and afterwards resumes the partitions whose loss the backup has repaired.
// hasValue is Cluster.HasValue, which is needed only if the servers have records.
func (s *Suspension) RunRestore(
	ctx context.Context, source *Backup, hasValue func() (bool, error), restore func() (bulk.Counts, error),
) (err error) {
	if s.configuration.Admin == nil || s.options.IsDryRun {
		_, err := restore()
		return err
	}
	if s.connection, err = daemon.Connect(ctx, s.configuration.Host, nil); err != nil {
		return err
	}
	defer s.connection.Close()
	if err := s.suspendEmptyCluster(ctx, hasValue); err != nil {
		return err
	}
	suspended := s.connection.Store().Map()
	isForeign := suspended.Recovery.IsAwaitingRestore() && source.Summary.ClusterID != suspended.ClusterID
	if suspended.Recovery.CountSuspendedPartitions() == 0 || (s.options.hasSelection() && !isForeign) {
		_, err := restore()
		return err
	}
	if err := saveRestore(s.configuration.StateDirectory, suspended, source.Summary.Header, false); err != nil {
		return err
	}
	counts, err := restore()
	if s.options.hasSelection() {
		return err
	}
	if err == nil {
		err = saveRestore(s.configuration.StateDirectory, suspended, source.Summary.Header, true)
	}
	if err == nil {
		return s.resumePartitions(ctx, source, suspended, counts)
	}
	if ctx.Err() == nil { // Returned disks refuse the writes of a restore, which may be the cause.
		err = errors.Join(err, s.checkReturnedDisks())
	}
	return err
}

func (s *Suspension) suspendEmptyCluster(ctx context.Context, hasValue func() (bool, error)) (err error) {
	s.connection.RunTask(func() {
		store := s.connection.Store()
		remote.NewCaller(s.connection).ExchangeMaps(store.Map().Servers)
		if !s.options.hasSelection() && store.Map().Recovery.CountSuspendedPartitions() == 0 {
			err = recovery.SuspendEmptyCluster(s.connection, s.newPublisher(ctx), hasValue)
		}
	})
	return err
}

// resumePartitions ends the suspension of the map suspended, if the finished restore of source suffices for that.
func (s *Suspension) resumePartitions(ctx context.Context, source *Backup, suspended *cluster.Map, counts bulk.Counts) error {
	history, err := loadLastExport(s.configuration.StateDirectory)
	if err == nil {
		err = source.CheckRecovery(suspended, counts, history)
	}
	if disksErr := s.checkReturnedDisks(); disksErr != nil {
		return fmt.Errorf("the restore has finished, but the partitions stay suspended: %w", errors.Join(err, disksErr))
	}
	if err != nil {
		return fmt.Errorf(`the restore has finished, but %d partitions stay suspended until "maskstore recover --accept-data-loss": %w`,
			suspended.Recovery.CountSuspendedPartitions(), err)
	}
	s.connection.RunTask(func() { err = recovery.ResumePartitions(suspended, s.newPublisher(ctx)) })
	return err
}

func (s *Suspension) checkReturnedDisks() (err error) {
	s.connection.RunTask(func() { err = recovery.CheckReturnedDisks(s.connection) })
	return err
}

// newPublisher returns a publisher that holds the lock of settle and recover for one epoch at a time.
func (s *Suspension) newPublisher(ctx context.Context) recovery.Publisher {
	return func(edit func(next *cluster.Map) error) error {
		publish, unlock, err := membership.LockRecovery(ctx, s.connection, s.configuration, s.notices)
		if err != nil {
			return err
		}
		defer unlock()
		return publish(edit)
	}
}
