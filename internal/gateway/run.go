package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/monitor"
	"pickett.example/maskstore/internal/reload"
)

const (
	readHeaderTimeout = 10 * time.Second
	requestTimeout    = 5 * time.Minute // for both bodies, the waits for memory and the operations together
	idleTimeout       = 2 * time.Minute
	maxHeaderBytes    = 32 << 10

	healthCheckInterval = 250 * time.Millisecond
	healthCheckTimeout  = 2 * time.Second
)

// Options are the arguments of Run.
type Options struct {
	Logger  *slog.Logger
	Timeout time.Duration // for one operation on the cluster
}

// Run serves the HTTP API until ctx ends, and then finishes the requests in progress.
func Run(ctx context.Context, file config.Gateway, options Options) (err error) {
	client, err := maskstore.Open(ctx, maskstore.Config{
		CAFile: file.CAFile, CertificateFile: file.CertificateFile, KeyFile: file.KeyFile, MapFile: file.MapFile,
		StateDirectory: file.StateDirectory, SecretsFile: file.SecretsFile, RepairAgents: file.RepairAgents, Logger: options.Logger,
	})
	if err != nil {
		return err
	}
	defer client.Close()
	registry := monitor.NewRegistry("gateway", func() time.Time { return client.Stats().CertificateExpiry })
	registry.MustRegister(statsCollector(client.Stats))
	h, err := openHandler(file, options, clientStore{client}, registry)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.auditLog.close()) }()
	listener, certificate, err := openListener(file)
	if err != nil {
		return err
	}
	if h.auditLog.file.info.Mode().IsRegular() {
		h.auditLog.reportSpoolError(h.auditLog.openSpool(getSpoolPrefix(file)))
	}
	options.Logger.Info("gateway is listening", "address", listener.Addr(), "tls", certificate != nil)

	checkCluster := limitCheckRate(client.CheckHealth)
	checkReadiness := func() error {
		auditResult := make(chan error, 1)
		go func() { auditResult <- h.auditLog.checkHealth() }()
		clusterError := checkCluster()
		return errors.Join(<-auditResult, clusterError)
	}
	group, untilShutdown := errgroup.WithContext(ctx)
	// The requests that finish during the shutdown still need the audit log and the current tokens.
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error { defer cancel(); return serveHTTP(untilShutdown, listener, h) })
	group.Go(func() error { return monitor.Serve(untilShutdown, file.MonitorListen, registry, checkReadiness) })
	group.Go(func() error { h.auditLog.maintainPeriodically(ctx); return nil })
	group.Go(func() error { reload.Poll(ctx, options.Logger, "token file", h.tokens.reload); return nil })
	if certificate != nil {
		group.Go(func() error { reload.Poll(ctx, options.Logger, "HTTPS certificate", certificate.reload); return nil })
	}
	return group.Wait()
}

// limitCheckRate returns a function that reuses check's result for healthCheckInterval,
// because the monitoring listener has no authentication and each check loads the servers.
func limitCheckRate(check func(context.Context) error) func() error {
	var mutex sync.Mutex
	var checkedAt time.Time
	var err error
	return func() error {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(checkedAt) >= healthCheckInterval {
			ctx, cancel := context.WithTimeout(context.Background(), healthCheckTimeout)
			defer cancel()
			err = check(ctx)
			checkedAt = time.Now()
		}
		return err
	}
}

// openHandler reads the token file and opens the audit log, which the caller closes.
func openHandler(file config.Gateway, options Options, store recordStore, registry prometheus.Registerer) (*handler, error) {
	keyring, err := envelope.LoadKeyring(file.SecretsFile)
	if err != nil {
		return nil, err
	}
	tokens, err := loadTokens(file.TokenFile)
	if err != nil {
		return nil, err
	}
	auditLog, err := openAuditLog(file.AuditLogFile, options.Logger, max(options.Timeout, healthCheckTimeout))
	if err != nil {
		return nil, err
	}
	return &handler{
		store: store,
		getSmallRecord: func(ctx context.Context, key string) (maskstore.Record, error) {
			record, err := store.Get(coordinator.WithSmallValueOnly(ctx), key)
			if len(record.Value) > maxSmallReadBytes {
				return maskstore.Record{}, coordinator.ErrLargeValue
			}
			return record, err
		},
		getRecordID:    keyring.GetRecordID,
		tokens:         tokens,
		auditLog:       auditLog,
		metrics:        newMetrics(registry, auditLog),
		logger:         options.Logger,
		timeout:        options.Timeout,
		operations:     semaphore.NewWeighted(maxConcurrentOperations),
		unauditedBytes: semaphore.NewWeighted(maxUnauditedBytes),
		grownValues:    semaphore.NewWeighted(maxGrownValueCount),
		uploadBudget:   newMemoryBudget(uploadBudgetBytes),
		writeQueues:    writeQueues{queues: map[writeQueueKey]*writeQueue{}},
		batchBudget:    newMemoryBudget(batchBudgetBytes),
		valueBudget:    newMemoryBudget(valueBudgetBytes),
		writeBudget:    newMemoryBudget(writeBudgetBytes),
		spareBudget:    newMemoryBudget(spareBudgetBytes),
	}, nil
}

func serveHTTP(ctx context.Context, listener net.Listener, h *handler) error {
	metered := newMeteredListener(listener, h.logger)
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
