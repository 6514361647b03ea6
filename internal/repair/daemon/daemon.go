// Package daemon runs a repair agent as a process, and serves and fetches its report.
package daemon

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/history/archive"
	"pickett.example/maskstore/internal/monitor"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

const commitSweepInterval = 20 * time.Second

// daemon gives other goroutines access to a running agent.
type daemon struct {
	*Connection
	agent     *agent.Agent
	positions *positionFile
	oldDisks  *oldDiskDirectory
	archive   *archive.Service // may be nil
}

// Run runs a repair agent until ctx ends or one of its listeners fails.
func Run(ctx context.Context, configuration config.Repair, logger *slog.Logger) error {
	connection, err := Connect(ctx, configuration.Host, logger)
	if err != nil {
		return err
	}
	defer connection.Close()
	positions, err := openPositionFile(ctx, configuration.StateDirectory, logger)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", configuration.Listen)
	if err != nil {
		return err
	}
	oldDisks := newOldDiskDirectory(configuration.StateDirectory, logger)
	agent := agent.New(connection, agent.Options{
		Logger: logger, Positions: positions, PositionSigner: positionSigner{connection}, CommitSweepInterval: commitSweepInterval,
		SaveOldDisks: oldDisks.saveServers, AcceptsUnorderedDisks: configuration.AcceptsUnorderedDisks,
	})
	d := &daemon{Connection: connection, agent: agent, positions: positions, oldDisks: oldDisks}
	d.Go(d.agent.Run)
	d.coordinator.StartTask(d.coordinator.KeepMapTrusted)
	group, ctx := errgroup.WithContext(ctx)
	if configuration.ArchiveDirectory != "" {
		retention := time.Duration(configuration.ArchiveRetentionDays) * 24 * time.Hour
		options := archive.Options{Directory: configuration.ArchiveDirectory, Retention: retention, Logger: logger}
		identity := d.Credentials.Identity()
		options.Name = wire.ArchiveName{ID: identity.ID, Site: identity.Site}
		d.archive = archive.StartService(ctx, d.coordinator, options)
		defer d.archive.WaitUntilClosed()
	}
	logger.Info("repair agent started", "id", d.Credentials.Identity().ID, "listen", listener.Addr().String(), "epoch", d.Store().Map().Epoch)

	registry := monitor.NewRegistry("repair", func() time.Time { return d.Credentials.Identity().NotAfter })
	registry.MustRegister(collector{d})
	group.Go(func() error { return monitor.Serve(ctx, configuration.MonitorListen, registry, d.checkReady) })
	group.Go(func() error { return d.serveReport(ctx, listener, logger) })
	positions.saveUntilDone(ctx)
	return group.Wait()
}

func (d *daemon) checkReady() error {
	now := time.Now()
	return errors.Join(d.Credentials.CheckUsable(now, d.Store().IsRevoked), d.positions.checkSaved(now), d.checkArchive())
}

func (d *daemon) getReport() (report agent.Report) {
	d.RunTask(func() { report = d.agent.GetReport() })
	return report
}
