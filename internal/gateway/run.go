package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/gateway/audit"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/gateway/token"
	"pickett.example/maskstore/internal/monitor"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/util/reload"
)

const (
	readHeaderTimeout = 10 * time.Second
	requestTimeout    = 5 * time.Minute // for both bodies, the waits for memory and the operations together
	idleTimeout       = 2 * time.Minute
	maxHeaderBytes    = 32 << 10
)

// Options are the arguments of Run.
type Options struct {
	Logger  *slog.Logger
	Timeout time.Duration // for one operation on the cluster
	// HeapBytes is the memory limit of the Go runtime, from which the gateway derives what requests may reserve.
	HeapBytes int64

	wrapAuditFile func(*os.File) audit.File // see audit.Options
}

// Run serves the HTTP API until ctx ends, and then finishes the requests in progress.
func Run(ctx context.Context, file config.Gateway, options Options) error {
	client, err := maskstore.Open(ctx, maskstore.Config{
		CAFile: file.CAFile, CertificateFile: file.CertificateFile, KeyFile: file.KeyFile, MapFile: file.MapFile,
		StateDirectory: file.StateDirectory, SecretsFile: file.SecretsFile, RepairAgents: file.RepairAgents, Logger: options.Logger,
	})
	if err != nil {
		return err
	}
	defer client.Close()
	return Serve(ctx, client, file, options)
}

// Serve is Run with a client that the caller has opened.
func Serve(ctx context.Context, client *maskstore.Client, file config.Gateway, options Options) (err error) {
	registry := monitor.NewRegistry("gateway", func() time.Time { return client.Stats().CertificateExpiry })
	registry.MustRegister(statsCollector(client.Stats))
	h, err := openHandler(file, options, records.GetStore(client), registry)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.auditLog.Close()) }()
	listener, certificate, err := openListener(file)
	if err != nil {
		return err
	}
	registry.MustRegister(certificate.newExpiryGauge())
	options.Logger.Info("gateway is listening", "address", listener.Addr(), "tls", certificate != nil)

	group, untilShutdown := errgroup.WithContext(ctx)
	ready := readiness{
		untilShutdown: untilShutdown, certificate: certificate,
		checkAuditLog: h.auditLog.CheckHealth, checkCluster: limitCheckRate(client.CheckHealth),
	}
	// The requests that finish during the shutdown still need the audit log and the current tokens,
	// and a supervisor would kill a gateway whose /livez did not respond.
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	go h.replaySpool(ctx, file.StateDirectory)
	go newCommandGauge(registry, records.GetStore(client)).pollRecord(ctx)
	group.Go(func() error { defer cancel(); return serveHTTP(untilShutdown, listener, h) })
	group.Go(func() error { return monitor.Serve(ctx, file.MonitorListen, registry, ready.check) })
	group.Go(func() error { h.auditLog.FlushPeriodically(ctx); return nil })
	group.Go(func() error { reload.Poll(ctx, options.Logger, "tokens", h.tokens.Reload); return nil })
	if certificate != nil {
		group.Go(func() error { reload.Poll(ctx, options.Logger, "HTTPS certificate", certificate.reload); return nil })
	}
	return group.Wait()
}

// openHandler reads the token file and opens the audit log, which the caller closes.
func openHandler(file config.Gateway, options Options, store recordStore, registry prometheus.Registerer) (*handler, error) {
	keyring, err := envelope.LoadKeyring(file.SecretsFile)
	if err != nil {
		return nil, err
	}
	tokens, err := token.LoadSet(file.TokenFile)
	if err != nil {
		return nil, err
	}
	auditLog, err := openAuditLog(file, options)
	if err != nil {
		return nil, err
	}
	registry.MustRegister(tokenCollector{tokens})
	connections := newConnectionLimit()
	memory := limits.NewMemory(limits.ComputeTotalBytes(options.HeapBytes), func() int { return getConnectionBytes(connections) })
	h := &handler{
		store:       store,
		getRecordID: keyring.GetRecordID,
		tokens:      tokens,
		auditLog:    auditLog,
		metrics:     newMetrics(registry, auditLog, memory),
		logger:      options.Logger,
		timeout:     options.Timeout,
		memory:      memory,
		copyCount:   countWriteCopies(store.GetGroupSize()),
		connections: connections,
		writeQueues: writeQueues{queues: map[writeQueueKey]*writeQueue{}},
	}
	h.untilShutdown, h.beginShutdown = context.WithCancel(context.Background())
	registry.MustRegister(newWatchGauge(&h.watchCount))
	registerEvictionCounters(registry, connections)
	return h, nil
}

func serveHTTP(ctx context.Context, listener net.Listener, h *handler) error {
	metered := meteredListener{Listener: listener, logger: h.logger, limit: h.connections}
	server := &http.Server{
		Handler:           h,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       requestTimeout,
		WriteTimeout:      requestTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ConnContext:       attachConnection,
		ConnState:         metered.recordState,
		ErrorLog:          slog.NewLogLogger(h.logger.Handler(), slog.LevelWarn),

		DisableGeneralOptionsHandler: true, // It would answer without a token.
	}
	defer server.Close()
	server.RegisterOnShutdown(h.beginShutdown)
	served := make(chan error, 1)
	go func() { served <- server.Serve(metered) }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		h.logger.Warn("closed connections whose requests had not finished")
	}
	return nil
}
